//! Checks that each relative link in the manual leads to a file, and to a heading if it names one.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// The journal is left out. It tells of files that have since gone.
const FOLDERS: [&str; 6] = [".", "docs", "tools/check", "tools/lab", "tools/scale", "tools/sim"];

pub fn check() -> Result<()> {
    let mut broken = Vec::new();
    for folder in FOLDERS {
        for entry in fs::read_dir(folder)? {
            let page = entry?.path();
            if page.extension().is_some_and(|it| it == "md") {
                broken.extend(broken_links(&page)?.map(|it| format!("{}: {it}", page.display())));
            }
        }
    }
    ensure!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
    Ok(())
}

fn broken_links(page: &Path) -> Result<impl Iterator<Item = String>> {
    let text = fs::read_to_string(page)?;
    let links = Parser::new_ext(&text, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            Some(dest_url.into_string())
        }
        _ => None,
    });
    Ok(Vec::from_iter(links.filter(|it| !it.contains("://") && !leads_somewhere(page, it)))
        .into_iter())
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.into() } else { page.with_file_name("").join(file) };
    let has_anchor = |text: String| {
        headings(&text).contains(anchor) || text.contains(&format!("<a id=\"{anchor}\""))
    };
    if anchor.is_empty() {
        target.exists()
    } else {
        fs::read_to_string(target).is_ok_and(has_anchor)
    }
}

/// As GitHub names them.
fn headings(text: &str) -> BTreeSet<String> {
    let (mut names, mut title) = (BTreeSet::new(), String::new());
    for event in Parser::new(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => title.clear(),
            Event::Text(words) | Event::Code(words) => title += &words,
            Event::End(TagEnd::Heading(_)) => {
                let mut name = title.to_lowercase().replace(' ', "-");
                name.retain(|it| it.is_alphanumeric() || "-_".contains(it));
                names.insert(name);
            }
            _ => {}
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_to_a_missing_file_or_heading_is_found() {
        let folder = tempfile::tempdir().unwrap();
        let page = folder.path().join("a.md");
        let links =
            "[a](#the-gos-way) [b](a.md) [c](b.md) [d](a.md#other) [e](https://example.org)";
        fs::write(&page, format!("# The `go`'s way\n\n{links}\n")).unwrap();
        assert_eq!(Vec::from_iter(broken_links(&page).unwrap()), ["b.md", "a.md#other"]);
    }
}
