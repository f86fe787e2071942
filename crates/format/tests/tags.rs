//! Compares the tags of all serialized types with those in `tags.txt`.
//!
//! A new tag passes. A recorded one must keep its name and type. `UPDATE_TAGS=1` rewrites the file,
//! which each release must do, so that the next one cannot change its tags.

use std::{collections::BTreeSet, env, fs, path::Path};

use quote::ToTokens;
use syn::{Attribute, Fields, Item};

const CRATE_NAMES: [&str; 9] =
    ["consensus", "core", "layers", "node", "placement", "replica", "shard", "store", "transport"];

fn format_tokens(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    attributes
        .iter()
        .filter(|attribute| attribute.path().is_ident(name))
        .map(format_tokens)
        .collect()
}

fn is_decoded(attributes: &[Attribute]) -> bool {
    format_attributes(attributes, "derive").contains("Deserialize")
}

fn list_field_tags(owner: &str, fields: &Fields, lines: &mut Vec<String>) {
    let mut tag = 0;
    for field in fields {
        let options = format_attributes(&field.attrs, "serde");
        if options.contains("(skip)") {
            continue;
        }
        let annotation =
            ["Required::<", "Optional::<"].iter().find_map(|name| options.split_once(name));
        if let Some((_, rest)) = annotation {
            let stated_tag: u32 = rest.split_once('>').unwrap().0.parse().unwrap();
            assert!(stated_tag >= tag, "tag {stated_tag} of {owner} is reused or out of order");
            tag = stated_tag;
        }
        let kind = if options.contains("Optional::<") { " optional" } else { "" };
        lines.push(format!(
            "{owner} {tag} {}:{}{kind}",
            format_tokens(&field.ident),
            format_tokens(&field.ty)
        ));
        tag += 1;
    }
}

/// Returns one line for each field and variant that `source` declares.
fn list_tags(crate_name: &str, source: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for item in syn::parse_file(source).unwrap().items {
        match item {
            Item::Struct(item) if is_decoded(&item.attrs) => {
                list_field_tags(&format!("{crate_name}::{}", item.ident), &item.fields, &mut lines);
            }
            Item::Enum(item) if is_decoded(&item.attrs) => {
                for (tag, variant) in item.variants.iter().enumerate() {
                    let owner = format!("{crate_name}::{}", item.ident);
                    lines.push(format!("{owner} {tag} {}", variant.ident));
                    list_field_tags(
                        &format!("{owner}::{}", variant.ident),
                        &variant.fields,
                        &mut lines,
                    );
                }
            }
            _ => {}
        }
    }
    lines
}

/// Configuration files name their fields, and the sandbox's messages stay within one program.
fn list_path_tags(crate_name: &str, path: &Path) -> Vec<String> {
    if path.ends_with("config.rs") || path.ends_with("sandbox") {
        Vec::new()
    } else if path.is_dir() {
        let paths =
            BTreeSet::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        paths.iter().flat_map(|path| list_path_tags(crate_name, path)).collect()
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        list_tags(crate_name, &fs::read_to_string(path).unwrap())
    } else {
        Vec::new()
    }
}

fn find_changed_tags<'a>(recorded: &'a str, current: &[String]) -> Vec<&'a str> {
    let current: BTreeSet<&str> = current.iter().map(String::as_str).collect();
    recorded.lines().filter(|line| !current.contains(line)).collect()
}

#[test]
fn recorded_tags_are_unchanged() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut current = vec![format!("release {}", env!("CARGO_PKG_VERSION"))];
    for name in CRATE_NAMES {
        current.extend(list_path_tags(name, &directory.join(format!("../{name}/src"))));
    }
    let path = directory.join("tests/tags.txt");
    if env::var_os("UPDATE_TAGS").is_some() {
        fs::write(&path, current.join("\n") + "\n").unwrap();
    }
    let recorded = fs::read_to_string(&path).unwrap();
    let changed = find_changed_tags(&recorded, &current);
    assert!(
        changed.is_empty(),
        "these lines of tags.txt no longer hold (docs/internals/formats.md): {changed:#?}"
    );
}

#[test]
fn renumbered_or_reused_tag_is_detected() {
    let list_item_tags =
        |item| list_tags("test", &format!("#[derive(Deserialize)] enum E {{ {item} }}"));
    let recorded = list_item_tags("A { x: u8, y: u8 }, B").join("\n");
    for (item, expected_count) in [
        ("A { x: u8, #[serde(skip)] w: u8, y: u8, z: u8 }, B { z: u8 }, C", 0),
        ("A { x: u8, z: u8, y: u8 }, B", 1),
        ("A { x: u8, z: u8 }, B", 1),
        ("A { x: u8, y: bool }, B", 1),
        ("A { x: u8, #[serde(with = \"Required::<5>\")] y: u8 }, B", 1),
        ("B, A { x: u8, y: u8 }", 2),
    ] {
        assert_eq!(
            find_changed_tags(&recorded, &list_item_tags(item)).len(),
            expected_count,
            "{item}"
        );
    }
}
