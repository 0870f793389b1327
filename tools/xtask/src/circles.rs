//! Modules with the same parent must not import each other in a circle.
//!
//! A module counts together with its submodules. Those may use what their parent defines, as when
//! one type's methods fill several files. A name that the parent only passes on is followed to the
//! submodule that it came from.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::{Context, Result, bail};
use cargo_metadata::camino::Utf8Path;
use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree};

/// From the crate's root.
type Path = Vec<String>;

/// Which submodules of one module use which.
type Graph<'a> = BTreeMap<&'a str, BTreeSet<&'a str>>;

/// Every module of a crate, with the paths that it spells.
#[derive(Default)]
struct Modules(BTreeMap<Path, Vec<Path>>);

/// `root` is a crate's `lib.rs` or `main.rs`.
pub fn check(root: &Utf8Path) -> Result<()> {
    let mut modules = Modules::default();
    let directory = root.parent().context("a file is in a directory")?;
    modules.read(Path::new(), root, directory)?;
    for (parent, graph) in modules.graphs() {
        let mut visited = BTreeSet::new();
        for module in graph.keys() {
            if let Some(circle) = find_circle(&graph, &mut vec![module], &mut visited) {
                let place = directory.join(parent.join("/"));
                bail!("{place}: {circle}: move what they share into a module below them all");
            }
        }
    }
    Ok(())
}

/// Depth-first search from the end of `trail`.
fn find_circle<'a>(
    graph: &Graph<'a>,
    trail: &mut Vec<&'a str>,
    visited: &mut BTreeSet<&'a str>,
) -> Option<String> {
    let (&last, earlier) = trail.split_last()?;
    if let Some(start) = earlier.iter().position(|&it| it == last) {
        return Some(trail[start..].join(" uses "));
    }
    if !visited.insert(last) {
        return None;
    }
    for &used in graph.get(last).into_iter().flatten() {
        trail.push(used);
        if let Some(circle) = find_circle(graph, trail, visited) {
            return Some(circle);
        }
        trail.pop();
    }
    None
}

impl Modules {
    fn read(&mut self, module: Path, file: &Utf8Path, directory: &Utf8Path) -> Result<()> {
        let mut names = Names::default();
        let text = fs::read_to_string(file).with_context(|| format!("cannot read {file}"))?;
        names.visit_file(&syn::parse_file(&text).with_context(|| format!("cannot parse {file}"))?);
        for name in &names.submodules {
            let (inner, flat) = (directory.join(name), directory.join(format!("{name}.rs")));
            let file = if flat.exists() { flat } else { inner.join("mod.rs") };
            self.read([&module[..], std::slice::from_ref(name)].concat(), &file, &inner)?;
        }
        let paths = names.paths.iter().map(|path| absolute(&module, path)).collect();
        self.0.insert(module, paths);
        Ok(())
    }

    /// The module that defines what `path` names.
    fn home<'a>(&'a self, path: &'a [String]) -> &'a [String] {
        let length = (0..=path.len()).rfind(|&it| self.0.contains_key(&path[..it])).unwrap_or(0);
        let (module, rest) = path.split_at(length);
        let is_source = |it: &&Path| {
            it.len() > length + 1
                && it.starts_with(module)
                && it.last() == rest.first()
                && self.0.contains_key(&it[..=length])
        };
        self.0[module].iter().find(is_source).map_or(module, |source| self.home(source))
    }

    fn graphs(&self) -> BTreeMap<&[String], Graph<'_>> {
        let mut graphs = BTreeMap::<_, Graph<'_>>::new();
        for (user, paths) in &self.0 {
            for used in paths.iter().map(|path| self.home(path)) {
                if let Some(fork) = user.iter().zip(used).position(|(one, other)| one != other) {
                    let graph = graphs.entry(&user[..fork]).or_default();
                    graph.entry(&user[fork]).or_default().insert(&used[fork]);
                }
            }
        }
        graphs
    }
}

/// Another crate's path comes out as a name inside `module`, which is harmless.
fn absolute(module: &[String], path: &[String]) -> Path {
    let mut whole = module.to_vec();
    for segment in path {
        match segment.as_str() {
            "crate" => whole.clear(),
            "super" => _ = whole.pop(),
            "self" => {}
            _ => whole.push(segment.clone()),
        }
    }
    whole
}

/// What one file spells, leaving out its inline modules, which are tests.
#[derive(Default)]
struct Names {
    submodules: Vec<String>,
    paths: Vec<Vec<String>>,
}

impl Names {
    fn add_tree(&mut self, mut path: Vec<String>, tree: &UseTree) {
        match tree {
            UseTree::Path(it) => {
                path.push(it.ident.to_string());
                return self.add_tree(path, &it.tree);
            }
            UseTree::Group(it) => {
                return it.items.iter().for_each(|tree| self.add_tree(path.clone(), tree));
            }
            UseTree::Name(it) => path.push(it.ident.to_string()),
            UseTree::Rename(it) => path.push(it.ident.to_string()),
            UseTree::Glob(_) => {}
        }
        self.paths.push(path);
    }
}

impl Visit<'_> for Names {
    fn visit_item_mod(&mut self, module: &ItemMod) {
        self.submodules.extend(module.content.is_none().then(|| module.ident.to_string()));
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.paths.push(path.segments.iter().map(|it| it.ident.to_string()).collect());
        visit::visit_path(self, path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(files: &[(&str, &str)]) -> Result<()> {
        let directory = tempfile::tempdir()?;
        let directory = Utf8Path::from_path(directory.path()).unwrap();
        files.iter().try_for_each(|(name, text)| fs::write(directory.join(name), text))?;
        check(&directory.join("lib.rs"))
    }

    #[test]
    fn a_circle_is_found_even_through_a_name_that_the_parent_passes_on() {
        let (root, a) = (("lib.rs", "mod a; mod b; pub use a::A;"), ("a.rs", "use crate::b::B;"));
        assert!(verdict(&[root, a, ("b.rs", "use super::Own;")]).is_ok());
        let error = verdict(&[root, a, ("b.rs", "fn f(_: super::A) {}")]).unwrap_err();
        assert!(error.to_string().contains("a uses b uses a"), "{error}");
    }
}
