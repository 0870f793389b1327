//! Checks that messages between nodes change only in ways that other releases can read.
//!
//! [`LOCK`] has a line for each numbered field and variant that has ever been sent. A line's number
//! keeps its meaning for ever, and a field that is added to a known message must be an `Option`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use quote::ToTokens;
use syn::{Attribute, Fields, Item, LitInt, LitStr, parenthesized};

const LOCK: &str = "crates/protocol/wire.lock";

const HEADING: &str = "\
# Every numbered field and variant of the messages between nodes: `cargo xtask wire` checks and adds to it.
# After a rename, edit the name here. When one is no longer sent, put `retired` after its number.
";

/// These are between a worker and its own NIC, which is the same program.
const LOCAL_FILES: [&str; 2] = ["transport/src/nic_shell.rs", "transport/src/verbs.rs"];

const RETIRED: &str = "retired";

/// By a struct, enum or variant and a number in it: what that number means.
type Schema = BTreeMap<(String, u32), String>;

/// Fails if the source and the lock differ at all.
pub fn check() -> Result<()> {
    let (locked, source) = read()?;
    let added = additions(&locked, &source)?;
    ensure!(added.is_empty(), "run `cargo xtask wire` to add to {LOCK}:\n{}", format(&added));
    Ok(())
}

/// Adds to the lock what is new in the source, if other releases can read it.
pub fn update() -> Result<()> {
    let (mut locked, source) = read()?;
    locked.append(&mut additions(&locked, &source)?);
    Ok(fs::write(LOCK, format!("{HEADING}{}", format(&locked)))?)
}

fn read() -> Result<(Schema, Schema)> {
    let mut source = Schema::new();
    read_source(Path::new("crates"), &mut source)?;
    Ok((parse(&fs::read_to_string(LOCK).context(LOCK)?).context(LOCK)?, source))
}

fn additions(locked: &Schema, source: &Schema) -> Result<Schema> {
    for (key @ (owner, number), was) in locked {
        let is = source.get(key).map_or(RETIRED, String::as_str);
        ensure!(
            is == was,
            "{owner} {number} is `{is}`, but other releases have `{was}`: see {LOCK}"
        );
    }
    let mut added = source.clone();
    added.retain(|key, _| !locked.contains_key(key));
    for ((owner, number), meaning) in &added {
        let is_required =
            meaning.split_once(": ").is_some_and(|(_, it)| !it.starts_with("Option<"));
        if is_required && is_known(locked, owner) {
            bail!("{owner} {number} `{meaning}` must be an Option, since other releases omit it");
        }
    }
    Ok(added)
}

/// A variant with no fields has no lines of its own, and is found in its enum's.
fn is_known(locked: &Schema, owner: &str) -> bool {
    locked.iter().any(|((it, _), meaning)| it == owner || format!("{it}::{meaning}") == owner)
}

fn format(schema: &Schema) -> String {
    schema
        .iter()
        .map(|((owner, number), meaning)| format!("{owner} {number} {meaning}\n"))
        .collect()
}

fn parse(lock: &str) -> Result<Schema> {
    let parse_line = |line: &str| {
        let (owner, rest) = line.split_once(' ')?;
        let (number, meaning) = rest.split_once(' ')?;
        Some(((owner.into(), number.parse().ok()?), meaning.into()))
    };
    let lines = lock.lines().filter(|line| !line.starts_with('#'));
    lines.map(|line| parse_line(line).with_context(|| format!("cannot read `{line}`"))).collect()
}

fn read_source(path: &Path, schema: &mut Schema) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| read_source(&entry?.path(), schema));
    }
    let name = path.to_string_lossy();
    let module = name.strip_prefix("crates/").and_then(|it| it.strip_suffix(".rs"));
    let Some((package, module)) = module.and_then(|it| it.split_once("/src/")) else {
        return Ok(());
    };
    if LOCAL_FILES.iter().any(|file| path.ends_with(file)) {
        return Ok(());
    }
    let module = format!("{package}::{}", module.trim_end_matches("/mod").replace('/', "::"));
    read_messages(&module, &fs::read_to_string(path)?, schema).with_context(|| name.to_string())
}

/// Only a file's own items count, and so none in a module of tests.
fn read_messages(module: &str, source: &str, schema: &mut Schema) -> Result<()> {
    for item in syn::parse_file(source)?.items {
        match item {
            Item::Struct(item) if is_message(&item.attrs) => {
                read_fields(&format!("{module}::{}", item.ident), &item.fields, schema)?;
            }
            Item::Enum(item) if is_message(&item.attrs) => {
                let owner = format!("{module}::{}", item.ident);
                for variant in &item.variants {
                    let (number, _) = read_attributes(&variant.attrs)?;
                    schema.insert((owner.clone(), number), variant.ident.to_string());
                    read_fields(&format!("{owner}::{}", variant.ident), &variant.fields, schema)?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn is_message(attributes: &[Attribute]) -> bool {
    let mut derives = attributes.iter().filter(|it| it.path().is_ident("derive"));
    derives.any(|it| it.to_token_stream().to_string().contains("Encode"))
}

fn read_fields(owner: &str, fields: &Fields, schema: &mut Schema) -> Result<()> {
    let is_skipped = |it: &Attribute| it.to_token_stream().to_string() == "# [cbor (skip)]";
    for field in fields.iter().filter(|field| !field.attrs.iter().any(is_skipped)) {
        let (number, codec) = read_attributes(&field.attrs)?;
        let name = field.ident.as_ref().map_or("_".into(), ToString::to_string);
        let kind = field.ty.to_token_stream().to_string().replace(' ', "");
        let codec = codec.map(|it| format!(" with {it}")).unwrap_or_default();
        schema.insert((owner.into(), number), format!("{name}: {kind}{codec}"));
    }
    Ok(())
}

/// The number, which is 0 for the one field of a transparent type, and any module that encodes it.
fn read_attributes(attributes: &[Attribute]) -> syn::Result<(u32, Option<String>)> {
    let (mut number, mut codec) = (0, None);
    for attribute in attributes {
        if attribute.path().is_ident("n") {
            number = attribute.parse_args::<LitInt>()?.base10_parse()?;
        } else if attribute.path().is_ident("cbor") {
            attribute.parse_nested_meta(|option| {
                if option.path.is_ident("n") || option.path.is_ident("b") {
                    let digits;
                    parenthesized!(digits in option.input);
                    number = digits.parse::<LitInt>()?.base10_parse()?;
                } else if option.path.is_ident("with") {
                    codec = Some(option.value()?.parse::<LitStr>()?.value());
                } else {
                    return Err(option.error("teach `cargo xtask wire` what this option means"));
                }
                Ok(())
            })?;
        }
    }
    Ok((number, codec))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELEASED: &str = "#[n(0)] Ping, #[n(1)] Ask { #[n(0)] id: u64, #[n(1)] tokens: u32 },";

    fn schema(variants: &str) -> Schema {
        let mut schema = Schema::new();
        let source = format!("#[derive(Encode)] enum Call {{ {variants} }}");
        read_messages("test", &source, &mut schema).unwrap();
        parse(&format(&schema)).unwrap()
    }

    #[test]
    fn only_changes_that_other_releases_can_read_are_accepted() {
        for (from, to, is_accepted) in [
            ("Ping,", "Ping, #[n(2)] Hint(#[n(0)] u8),", true),
            ("u32 }", "u32, #[n(2)] zone: Option<u8> }", true),
            ("Ping,", "Ping(#[n(0)] Option<u8>),", true),
            ("u32 }", "u32, #[n(2)] zone: u8 }", false),
            ("Ping,", "Ping(#[n(0)] u8),", false),
            ("u32", "u64", false),
            ("#[n(1)] tokens", r#"#[cbor(n(1), with = "packed")] tokens"#, false),
            ("#[n(0)] Ping,", "", false),
            ("#[n(0)] id: u64, #[n(1)]", "#[n(1)] id: u64, #[n(0)]", false),
        ] {
            let outcome = additions(&schema(RELEASED), &schema(&RELEASED.replace(from, to)));
            assert_eq!(outcome.is_ok_and(|added| !added.is_empty()), is_accepted, "{from} to {to}");
        }
    }

    #[test]
    fn a_retired_number_is_never_used_again() {
        let locked = parse("test::Call 0 retired").unwrap();
        assert!(additions(&locked, &schema("#[n(1)] Ping")).is_ok());
        assert!(additions(&locked, &schema("#[n(0)] Ping")).is_err());
    }
}
