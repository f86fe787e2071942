//! Chooses the math library of each statement, on a connection with several databases.
//!
//! The C library builds the math indexes of an ordinary database, and the portable library normally
//! those of a volume. A function cannot tell for which database it is called.
//!
//! Invariant: a statement computes with the library that has built every math index that it opens.
//! One that opens indexes of both libraries fails. It need not call a function: SQLite can take a value
//! from an index, and `INSERT ... SELECT *` can copy index entries. So the start of a statement and
//! each access to a volume's math index are checked too.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::sync::atomic::Ordering;

use lazypage_core::{Error, PageSet, Result, bail, error};
use lazypage_vfs::{FCNTL_USES_PLATFORM_MATH, MathLibrary, with_environment};

use super::programs::{OpenedTree, list_opened_trees, query_math_roots};
use crate::host_connection::{HostConnection, HostSchema, RunningStatement};
use crate::registry::find_open_file;
use crate::trace::{probe_trace, run_untraced};
use crate::words::strip_keyword;

const SQLITE_OK: c_int = 0;

/// The math indexes of one database.
struct MathIndexes {
    library: MathLibrary,
    root_numbers: PageSet,
}

impl MathIndexes {
    fn read(connection: HostConnection, schema: &HostSchema) -> Result<Self> {
        let root_numbers = query_math_roots(connection, schema)?;
        Ok(Self { library: find_library(connection, schema)?, root_numbers })
    }

    fn may_contain(&self, tree: &OpenedTree) -> bool {
        (tree.root_number)
            .map_or(!self.root_numbers.is_empty(), |number| self.root_numbers.contains(number))
    }
}

fn is_volume(schema: &HostSchema) -> bool {
    find_open_file(schema.name_address).is_ok()
}

/// Returns the library of the committed math indexes of the volume `schema`, if it is locked and has any.
fn find_committed_library(
    connection: HostConnection,
    schema: &HostSchema,
) -> Result<Option<MathLibrary>> {
    let mut uses_platform_math: c_int = -1;
    let argument = (&raw mut uses_platform_math).cast();
    // SAFETY: `argument` has the type that the file control requires.
    let code = unsafe { connection.control_file(schema, FCNTL_USES_PLATFORM_MATH, argument) };
    match (code, uses_platform_math) {
        (SQLITE_OK, -1) => Ok(None),
        (SQLITE_OK, 0) => Ok(Some(MathLibrary::Portable)),
        (SQLITE_OK, _) => Ok(Some(MathLibrary::Platform)),
        _ => {
            bail!(SqlError, "reading the schema of {:?} failed with code {code}", schema.get_name())
        }
    }
}

/// Returns the library that builds the math indexes of `schema`.
fn find_library(connection: HostConnection, schema: &HostSchema) -> Result<MathLibrary> {
    match is_volume(schema) {
        true => Ok(find_committed_library(connection, schema)?.unwrap_or(MathLibrary::Portable)),
        false => Ok(MathLibrary::Platform),
    }
}

/// Lists the running statements that may be inside `sqlite3_step`. SQLite 3.40 clears a statement's
/// row when a step begins, and later versions only when the last one ends.
fn list_executing_statements(connection: HostConnection) -> Vec<RunningStatement> {
    let (with_row, without_row): (Vec<_>, Vec<_>) = (connection.iterate_running_statements())
        .filter(|statement| !statement.is_blob_handle())
        .partition(|statement| statement.has_row());
    if without_row.is_empty() { with_row } else { without_row }
}

/// VACUUM copies the indexes of one database unchanged, through a temporary one.
fn is_running_vacuum(connection: HostConnection) -> bool {
    let mut statements = connection.iterate_running_statements();
    statements.any(|statement| strip_keyword(&statement.read_sql(), "vacuum").is_some())
}

fn create_conflict_error(first: &HostSchema, second: &HostSchema) -> Error {
    error!(
        SqlError,
        "one statement cannot use indexes on math functions of both {:?} and {:?}, which different \
         math libraries have built; use two statements, or NOT INDEXED on one table",
        first.get_name(),
        second.get_name()
    )
}

/// Returns the library for the statements that open `trees`, or `None` if no database has a preference.
fn choose_for_trees(
    schemas: &[HostSchema],
    trees: &[OpenedTree],
    read_indexes: impl Fn(&HostSchema) -> Result<MathIndexes>,
) -> Result<Option<MathLibrary>> {
    let (mut required, mut preferred) = (None, None);
    for (schema_index, schema) in schemas.iter().enumerate() {
        let trees = Vec::from_iter(trees.iter().filter(|tree| tree.schema_index == schema_index));
        if trees.is_empty() {
            continue;
        }
        let indexes = read_indexes(schema)?;
        if trees.iter().any(|tree| indexes.may_contain(tree))
            && let Some((library, other)) = required.replace((indexes.library, schema))
            && library != indexes.library
        {
            return Err(create_conflict_error(other, schema));
        }
        // Computed values are stored in a written database, and looked up in one with math indexes.
        let has_math_index = !indexes.root_numbers.is_empty();
        let is_written = trees.iter().any(|tree| tree.is_written);
        let rank = (is_written, has_math_index, is_volume(schema));
        if (schema.is_durable || has_math_index)
            && preferred.is_none_or(|(highest_rank, _)| highest_rank < rank)
        {
            preferred = Some((rank, indexes.library));
        }
    }
    Ok(required.map(|(library, _)| library).or(preferred.map(|(_, library)| library)))
}

fn list_executing_trees(connection: HostConnection, schemas: &[HostSchema]) -> Vec<OpenedTree> {
    let statements = list_executing_statements(connection).into_iter();
    statements.flat_map(|statement| list_opened_trees(connection, statement, schemas)).collect()
}

/// Returns the library for the statement that is calling a math function.
pub fn choose_library(connection: HostConnection) -> Result<MathLibrary> {
    let schemas = connection.list_schemas();
    let locked_schemas = Vec::from_iter(schemas.iter().filter(|schema| schema.has_lock));
    let library = match locked_schemas[..] {
        [] => None,
        [schema] if schema.is_durable => Some(find_library(connection, schema)?),
        _ if is_running_vacuum(connection) => None,
        _ => {
            let trees = list_executing_trees(connection, &schemas);
            choose_for_trees(&schemas, &trees, |schema| MathIndexes::read(connection, schema))?
        }
    };
    match (library, schemas.iter().find(|schema| schema.is_durable)) {
        (Some(library), _) => Ok(library),
        (None, Some(schema)) => find_library(connection, schema),
        (None, None) => Ok(MathLibrary::Platform),
    }
}

/// Interrupts `statement`, which is starting, if it opens math indexes of both libraries. It covers
/// the pages of a write transaction, whose accesses the VFS does not see.
pub fn check_starting_statement(connection: HostConnection, statement: RunningStatement) {
    let schemas = connection.list_schemas();
    let may_have_written_index = |schema: &HostSchema| {
        schema.has_write_lock
            && find_open_file(schema.name_address).is_ok_and(|(_, state)| {
                state.may_have_created_math_index.load(Ordering::Relaxed)
                    || find_committed_library(connection, schema) != Ok(None)
            })
    };
    // The extension itself runs statements in file methods, where no database may be read.
    if connection.is_autocommit()
        || (statement.is_read_only() && !has_from_clause(statement))
        || schemas.iter().filter(|schema| schema.name_address != 0).count() < 2
        || !schemas.iter().any(may_have_written_index)
    {
        return;
    }
    let trees = list_opened_trees(connection, statement, &schemas);
    if trees.iter().all(|tree| tree.schema_index == trees[0].schema_index) {
        return;
    }
    // Reading a schema can reload it, which can change the program.
    let read_indexes = |schema: &HostSchema| MathIndexes::read(connection, schema);
    _ = choose_for_trees(&schemas, &trees, read_indexes);
    let trees = list_opened_trees(connection, statement, &schemas);
    if let Err(error) = choose_for_trees(&schemas, &trees, read_indexes) {
        with_environment(|environment| environment.error = Some(error));
        connection.interrupt_statements();
    }
}

fn has_from_clause(statement: RunningStatement) -> bool {
    crate::words::has_keyword(&statement.read_sql(), &["from"])
}

/// Fails if the statement that is accessing a math index of a volume opens one of another library.
/// Call it from a file method of that volume, whose file name has the address `volume_address`.
pub fn check_index_access(
    connection: HostConnection,
    volume_address: usize,
    root_number: u32,
    library: MathLibrary,
    write_check: &mut UntracedWriteCheck,
) -> Result<()> {
    let schemas = connection.list_schemas();
    let is_accessed = |schema: &HostSchema| schema.name_address == volume_address;
    let is_writing = schemas.iter().any(|schema| schema.has_write_lock);
    // A query that ended during a COMMIT would start that commit again.
    let is_committing =
        is_writing && connection.is_autocommit() && connection.find_running_write().is_none();
    if is_committing || is_running_vacuum(connection) {
        return Ok(());
    }
    let compatible_names = write_check.compatible_names.get_or_insert_default();
    let mut has_other_library = false;
    for schema in schemas.iter().filter(|schema| schema.has_lock && !is_accessed(schema)) {
        let indexes = MathIndexes::read(connection, schema)?;
        if indexes.library == library || indexes.root_numbers.is_empty() {
            compatible_names.insert(schema.get_name().into_owned());
        } else {
            has_other_library = true;
        }
    }
    if !has_other_library {
        return Ok(());
    }
    let read_indexes = |schema: &HostSchema| match is_accessed(schema) {
        true => Ok(MathIndexes { library, root_numbers: PageSet::from_iter([root_number]) }),
        false => MathIndexes::read(connection, schema),
    };
    choose_for_trees(&schemas, &list_executing_trees(connection, &schemas), read_indexes).map(drop)
}

/// Replaces [`check_starting_statement`] on a connection that lacks the extension's trace callback.
#[derive(Default)]
pub struct UntracedWriteCheck {
    /// Set once the transaction has accessed a math index of the volume: the locked databases that
    /// have none of another library.
    compatible_names: Option<BTreeSet<String>>,
}

impl UntracedWriteCheck {
    /// Fails if a statement after BEGIN may have copied entries of another library into the volume.
    pub fn check_commit(
        &self,
        connection: HostConnection,
        volume_address: usize,
        changes_schema: bool,
    ) -> Result<()> {
        let is_unchecked = |schema: &HostSchema| {
            schema.has_lock
                && schema.name_address != volume_address
                && (self.compatible_names.as_ref())
                    .map_or(changes_schema, |names| !names.contains(&*schema.get_name()))
        };
        // `check_index_access` covers a single statement, and a backup is rebuilt.
        let is_commit_statement = connection.find_running_write().is_none()
            && connection.iterate_running_statements().next().is_some();
        if is_commit_statement
            && let Some(schema) = connection.list_schemas().into_iter().find(is_unchecked)
            && !probe_trace(|| run_untraced(|| connection.query_text("SELECT 1"))).1
        {
            bail!(
                SqlError,
                "without the extension's trace callback, a transaction that uses an index on a math \
                 function of a volume cannot write that volume and read {:?}; read it before BEGIN",
                schema.get_name()
            );
        }
        Ok(())
    }
}
