//! Applies the files in `patches/` to SQLite's amalgamation.
//!
//! `build.rs` includes this file as a module. The browser build compiles it as a program, so it
//! uses only the standard library.
//!
//! Files are processed in the order of their names. A `.c` file is appended to the amalgamation.
//! A `.patch` file has hunks that start with a line `@@ comment`. Each other line of a hunk starts
//! with ` ` (context), `-` (removed) or `+` (added). The context and the removed lines must occur
//! exactly once. Names that contain `.native.` are left out on wasm.

use std::path::{Path, PathBuf};
use std::{env, fs};

/// The check-in of SQLite 3.55.0. The patches use its private fields, so a hunk that still matches
/// another source proves nothing.
const SQLITE_SOURCE_ID: &str =
    "2026-12-07 14:18:39 c63252be05c68d554991a6c822b67595ea358916c16f2c27d1c611000e56a985";

fn read_text(path: &Path) -> String {
    let text = fs::read_to_string(path);
    text.unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()))
        .replace("\r\n", "\n")
}

/// Returns the text of `sqlite3.c` in `source_directory`, with the patches applied.
pub fn patch_amalgamation(
    source_directory: &Path,
    patch_directory: &Path,
    is_native: bool,
) -> String {
    let mut source = read_text(&source_directory.join("sqlite3.c"));
    let source_id = source.lines().find_map(|line| line.strip_prefix("#define SQLITE_SOURCE_ID "));
    assert_eq!(
        source_id.map(|text| text.trim().trim_matches('"')),
        Some(SQLITE_SOURCE_ID),
        "the patches do not support the SQLite source in {}",
        source_directory.display()
    );
    let entries = fs::read_dir(patch_directory).expect("patch_directory must be readable");
    let mut paths: Vec<_> = entries.map(|entry| entry.expect("a directory entry").path()).collect();
    paths.sort();
    for path in paths {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if !is_native && name.contains(".native.") {
            continue;
        }
        if name.ends_with(".c") {
            source.push_str(&read_text(&path));
        } else if name.ends_with(".patch") {
            for hunk in format!("\n{}", read_text(&path)).split("\n@@").skip(1) {
                apply_hunk(&mut source, hunk, &name);
            }
        }
    }
    source
}

fn apply_hunk(source: &mut String, hunk: &str, file_name: &str) {
    let mut lines = hunk.trim_end().lines();
    let comment = lines.next().unwrap_or_default().trim();
    let (mut old_text, mut new_text) = ("\n".to_owned(), "\n".to_owned());
    for line in lines {
        let (marker, text) = line.split_at_checked(1).unwrap_or((" ", ""));
        assert!(" -+".contains(marker), "{file_name}: the line {line:?} has no marker");
        if marker != "+" {
            old_text.extend([text, "\n"]);
        }
        if marker != "-" {
            new_text.extend([text, "\n"]);
        }
    }
    let offsets: Vec<_> = source.match_indices(&old_text).map(|(offset, _)| offset).collect();
    let [offset] = offsets[..] else {
        panic!("{file_name}: the hunk {comment:?} matches {} times", offsets.len());
    };
    source.replace_range(offset..offset + old_text.len(), &new_text);
}

/// Writes the patched sources for wasm.
#[allow(dead_code, reason = "unused in build.rs")]
fn main() -> std::io::Result<()> {
    let arguments: Vec<PathBuf> = env::args_os().skip(1).map(PathBuf::from).collect();
    let [source_directory, patch_directory, output_directory] = &arguments[..] else {
        panic!("usage: patch_sqlite SOURCE_DIRECTORY PATCH_DIRECTORY OUTPUT_DIRECTORY");
    };
    fs::create_dir_all(output_directory)?;
    let source = patch_amalgamation(source_directory, patch_directory, false);
    let header = read_text(&source_directory.join("sqlite3.h"));
    for (name, text) in [("sqlite3.c", source), ("sqlite3.h", header)] {
        // An unchanged modification time avoids a recompilation.
        let path = output_directory.join(name);
        if fs::read_to_string(&path).ok().as_ref() != Some(&text) {
            fs::write(path, text)?;
        }
    }
    Ok(())
}
