//! Compares the keys and defaults in the documentation with those of the cluster file.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use lazypage_cluster::Deployment;
use serde_json::Value;

const CONFIGURATION_PAGE: &str = include_str!("../../../docs/operating/configuration.md");

/// Returns the dotted name and the default of each key in the tables of the configuration page.
fn list_documented_keys() -> Vec<(String, Option<&'static str>)> {
    let (mut prefix, mut keys) = (String::new(), Vec::new());
    for line in CONFIGURATION_PAGE.lines() {
        if let Some(table) = line.strip_prefix("## `[") {
            prefix = table.replace("]`", ".");
        } else if let Some(row) = line.strip_prefix("| `") {
            let (name, rest) = row.split_once("` | ").unwrap();
            let default = rest.strip_prefix('`').map(|text| text.split('`').next().unwrap());
            keys.push((format!("{prefix}{name}"), default));
        }
    }
    keys
}

/// Includes the key that a generated file omits while it has its default value.
fn serialize_all_keys(deployment: &Deployment) -> Value {
    let mut keys = serde_json::to_value(deployment).unwrap();
    keys["tuning"]["inline_sql_memory_bytes"] = deployment.tuning.inline_sql_memory_bytes.into();
    keys
}

fn list_leaf_keys(name: &str, value: &Value) -> Vec<String> {
    let Value::Object(fields) = value else { return vec![name.trim_matches('.').to_owned()] };
    fields.iter().flat_map(|(key, value)| list_leaf_keys(&format!("{name}.{key}"), value)).collect()
}

/// Returns the Markdown files in `directory` and its subdirectories.
fn list_pages(directory: &Path) -> Vec<PathBuf> {
    let mut pages = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            pages.extend(list_pages(&path));
        } else if path.extension().is_some_and(|extension| extension == "md") {
            pages.push(path);
        }
    }
    pages
}

#[test]
fn the_configuration_page_lists_every_key_and_no_other() {
    let defaults = serialize_all_keys(&Deployment::default());
    let mut expected_keys = BTreeSet::from_iter(list_leaf_keys("", &defaults));
    expected_keys.retain(|key| key != "machines" && key != "s3");
    let documented_keys = list_documented_keys().into_iter().map(|(name, _)| name);
    assert_eq!(BTreeSet::from_iter(documented_keys), expected_keys);
}

#[test]
fn the_documented_defaults_are_the_real_ones() {
    let defaults = serialize_all_keys(&Deployment::default());
    for (name, default) in list_documented_keys() {
        let pointer = format!("/{}", name.replace('.', "/"));
        let documented = default.map_or(Value::Null, |default| {
            let deployment: Deployment = toml::from_str(&format!("{name} = {default}")).unwrap();
            serialize_all_keys(&deployment).pointer(&pointer).unwrap().clone()
        });
        assert_eq!(Some(&documented), defaults.pointer(&pointer), "{name}");
    }
}

#[test]
fn other_pages_link_only_to_keys_that_exist() {
    let keys = list_documented_keys();
    let mut link_count = 0;
    for path in list_pages(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs")) {
        let page = fs::read_to_string(&path).unwrap();
        for (end, _) in page.match_indices("`](") {
            if !page[end..].split(')').next().unwrap().contains("configuration.md") {
                continue;
            }
            let name = page[..end].rsplit('`').next().unwrap();
            let is_key = keys.iter().any(|(key, _)| key.rsplit('.').next() == Some(name));
            assert!(is_key, "{} names the unknown key {name}", path.display());
            link_count += 1;
        }
    }
    assert!(link_count > 0);
}
