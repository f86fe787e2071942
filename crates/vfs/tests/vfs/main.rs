//! The VFS under an ordinary SQLite library, as the loadable extension uses it.

mod erasure;
mod files;
mod random_sql;
mod support;
mod traps;
