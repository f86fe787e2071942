//! Compiles a private copy of SQLite from the amalgamation that `libsqlite3-sys` ships.
//!
//! The copy has the changes in `patches/`. Every public symbol of it gets the prefix
//! `lazypage_`, so its options and global configuration are independent of any other SQLite in
//! the process. On wasm32, `sqlite-wasm-rs` compiles SQLite: `bindings/browser/build` gives it the
//! patched source.

#[path = "build/patch_sqlite.rs"]
mod patch_sqlite;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{env, fs};

const SYMBOL_PREFIX: &str = "lazypage_";
const PATCH_DIRECTORY: &str = "patches";
/// If set, SQLite's assertions check the patches. They slow every statement down, so only
/// `.ci/checks/sqlite-assertions` sets it (`journal/decisions/sqlite-assertions.md`).
const DEBUG_VARIABLE: &str = "LAZYPAGE_SQLITE_DEBUG";
/// If set, AddressSanitizer and UndefinedBehaviorSanitizer check SQLite. It needs GCC on Linux.
const SANITIZER_VARIABLE: &str = "LAZYPAGE_SQLITE_SANITIZE";

/// Options that affect query plans or results match those of `sqlite-wasm-rs`, so that a browser
/// and a node execute a script identically.
const COMPILE_OPTIONS: &[&str] = &[
    "SQLITE_DEFAULT_MEMSTATUS=0",
    "SQLITE_ENABLE_API_ARMOR",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_DBSTAT_VTAB",
    "SQLITE_ENABLE_FTS3",
    "SQLITE_ENABLE_FTS3_PARENTHESIS",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_ENABLE_MATH_FUNCTIONS",
    "SQLITE_ENABLE_PREUPDATE_HOOK",
    "SQLITE_ENABLE_RTREE",
    "SQLITE_OMIT_DEPRECATED",
    "SQLITE_OMIT_LOAD_EXTENSION",
    "SQLITE_OMIT_SHARED_CACHE",
    "SQLITE_THREADSAFE=2",
];

fn main() {
    for path in ["build.rs", PATCH_DIRECTORY] {
        println!("cargo:rerun-if-changed={path}");
    }
    if env::var("CARGO_CFG_TARGET_FAMILY").is_ok_and(|family| family.contains("wasm")) {
        println!("cargo:rustc-env=LAZYPAGE_SQLITE_PREFIX=");
        return;
    }
    println!("cargo:rustc-env=LAZYPAGE_SQLITE_PREFIX={SYMBOL_PREFIX}");

    let source_directory = PathBuf::from(
        env::var("DEP_SQLITE3_INCLUDE").expect("libsqlite3-sys must have the `bundled` feature"),
    );
    let amalgamation =
        patch_sqlite::patch_amalgamation(&source_directory, PATCH_DIRECTORY.as_ref(), true);
    let mut wrapper: String = find_public_symbols(&amalgamation)
        .into_iter()
        .map(|symbol| format!("#define {symbol} {SYMBOL_PREFIX}{symbol}\n"))
        .collect();
    wrapper.push_str(&amalgamation);
    let wrapper_path = PathBuf::from(env::var("OUT_DIR").expect("OUT_DIR")).join("wrapper.c");
    fs::write(&wrapper_path, wrapper).expect("OUT_DIR must be writable");

    let mut build = cc::Build::new();
    build.file(wrapper_path).warnings(false).opt_level(2);
    // A fused multiply-add would round differently from wasm32 and x86-64.
    build.flag_if_supported("-ffp-contract=off");
    for option in COMPILE_OPTIONS {
        build.flag(format!("-D{option}"));
    }
    if env::var("CARGO_CFG_UNIX").is_ok() {
        build.flag("-DHAVE_LOCALTIME_R").flag("-DHAVE_USLEEP");
    }
    println!("cargo:rerun-if-env-changed={DEBUG_VARIABLE}");
    if env::var_os(DEBUG_VARIABLE).is_some() {
        build.flag("-DSQLITE_DEBUG").opt_level_str("g");
    }
    println!("cargo:rerun-if-env-changed={SANITIZER_VARIABLE}");
    let has_sanitizers = env::var_os(SANITIZER_VARIABLE).is_some();
    if has_sanitizers {
        // A lookaside allocation has no guard bytes.
        build.flag("-DSQLITE_OMIT_LOOKASIDE");
        build.flag("-fsanitize=address,undefined").flag("-fno-sanitize-recover=all");
    }
    build.compile("lazypage_sqlite3");
    if has_sanitizers {
        println!("cargo:rustc-link-lib=asan\ncargo:rustc-link-lib=ubsan");
    }
}

/// Returns the name declared by each line of `amalgamation` that starts with `SQLITE_API`.
fn find_public_symbols(amalgamation: &str) -> BTreeSet<&str> {
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    amalgamation
        .lines()
        .filter_map(|line| line.strip_prefix("SQLITE_API "))
        .filter_map(|declaration| {
            let head = declaration.split(['(', '[', ';', '=']).next()?;
            head.split(is_separator).rfind(|word| !word.is_empty())
        })
        .filter(|symbol| symbol.starts_with("sqlite3"))
        .collect()
}
