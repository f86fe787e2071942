//! The roofline of one volume: a workload's writes, one after another and in memory, on plain
//! SQLite and on the executor's connection. Also how often page-level validation would refuse them.
//!
//! `cargo run --release -p lazypage-sim --example serial_path -- benchmarks/workloads/saturation.toml`

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use lazypage_core::script::{Script, Value};
use lazypage_core::{PageIndex, PageSet, PageSize};
use lazypage_executor::{
    Connection, ConnectionOptions, PageSource, RunMode, Sandbox, SourceSnapshot,
};
use lazypage_sim::database::{convert_to_sqlite, generate_database, open_database, read_constants};
use lazypage_sim::plan::Plan;
use lazypage_sim::random::create_stream;
use lazypage_sim::transaction::TransactionSource;
use lazypage_sim::workload::Workload;
use rand::Rng;
use rusqlite::config::DbConfig;
use rusqlite::types::Value as SqliteValue;

const TRANSACTION_COUNT: usize = 100_000;
const TRACED_TRANSACTION_COUNT: usize = 5000;
const PAGE_BYTES: usize = 4096;
/// The size of the executor's page cache.
const CACHE_BYTES: usize = 16 << 20;

struct MemorySource {
    bytes: Vec<u8>,
    version: u128,
}

impl PageSource for MemorySource {
    fn get_page_size(&self) -> PageSize {
        PageSize::default()
    }

    fn begin_read(&mut self) -> lazypage_core::Result<SourceSnapshot> {
        let page_count = (self.bytes.len() / PAGE_BYTES) as u32;
        Ok(SourceSnapshot { page_count, version: self.version })
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> lazypage_core::Result<()> {
        page.copy_from_slice(&self.bytes[index as usize * PAGE_BYTES..][..PAGE_BYTES]);
        Ok(())
    }
}

/// Runs `script` and publishes its changes. Returns the pages that it wrote.
fn execute_script(connection: &mut Connection<MemorySource>, script: &Script) -> Result<PageSet> {
    let changes = connection.run_script(script, &RunMode::Verify.into())?.changes;
    let changes = changes.context("a transaction changed nothing")?;
    let (source, mut written_pages) = (connection.get_source_mut(), PageSet::default());
    source.bytes.resize(changes.get_page_count() as usize * PAGE_BYTES, 0);
    for entry in changes.iter() {
        let (index, page) = entry?;
        source.bytes[index as usize * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&page);
        written_pages.insert(index);
    }
    source.version += 1;
    let version = source.version;
    connection.confirm_changes(version);
    Ok(written_pages)
}

fn execute_plainly(connection: &rusqlite::Connection, script: &Script) -> Result<()> {
    let convert = |(name, value): &'_ (String, Value)| (name.clone(), convert_to_sqlite(value));
    let mut variables: Vec<(String, SqliteValue)> = script.parameters.iter().map(convert).collect();
    connection.prepare_cached("BEGIN")?.raw_execute()?;
    for statement in &script.statements {
        let mut prepared = connection.prepare_cached(&statement.sql)?;
        for index in 1..=prepared.parameter_count() {
            let name = &prepared.parameter_name(index).context("an unnamed parameter")?[1..];
            let variable = variables.iter().rfind(|(other, _)| other == name);
            prepared.raw_bind_parameter(index, &variable.context("an undefined parameter")?.1)?;
        }
        let mut rows = prepared.raw_query();
        if let Some(row) = rows.next()? {
            for (index, name) in statement.bind.iter().enumerate() {
                variables.push((name.clone(), row.get(index)?));
            }
            while rows.next()?.is_some() {}
        }
    }
    Ok(connection.prepare_cached("COMMIT")?.raw_execute().map(drop)?)
}

fn measure_rate(
    name: &str,
    scripts: &[Script],
    execute: impl FnMut(&Script) -> Result<()>,
) -> Result<()> {
    let start = Instant::now();
    scripts.iter().try_for_each(execute)?;
    println!("{name}: {:.0} transactions/s", scripts.len() as f64 / start.elapsed().as_secs_f64());
    Ok(())
}

fn main() -> Result<()> {
    let path = PathBuf::from(std::env::args_os().nth(1).context("usage: serial_path WORKLOAD")?);
    let plan = Plan::new(Workload::load_file(&path)?, 1.0)?;
    let directory = tempfile::tempdir()?;
    let database_file = directory.path().join("database.sqlite");
    generate_database(&plan, 0, &database_file)?;
    let schema = plan.get_schema(0);
    let constants = &read_constants(&open_database(&database_file)?, schema)?;
    let step = plan.workload.devices[0].while_awake.as_ref().context("no while_awake step")?;
    let random = &mut create_stream(plan.workload.seed, "serial path", "", 0);
    let draw_script = |_| {
        let device_index = random.random_range(0..plan.devices.len() as u64);
        let source = TransactionSource { schema, constants, device_index };
        Ok(source.draw_transaction(step, 0.0, random)?.script)
    };
    let scripts: Vec<Script> = (0..TRANSACTION_COUNT).map(draw_script).collect::<Result<_>>()?;

    // A commit to `:memory:` scans the whole page cache, which this VFS avoids.
    let mut plain = rusqlite::Connection::open("file:/plain?vfs=memdb")?;
    plain.restore("main", &database_file, None::<fn(rusqlite::backup::Progress)>)?;
    // Otherwise SQLite prepares a statement again whenever its parameters change.
    plain.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    plain.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = -16384")?;
    plain.set_prepared_statement_cache_capacity(256);
    measure_rate("plain SQLite", &scripts, |script| execute_plainly(&plain, script))?;
    drop(plain);

    let open_connection = || {
        let mut bytes = std::fs::read(&database_file)?;
        bytes.reserve(TRANSACTION_COUNT * PAGE_BYTES);
        let sandbox = Some(Sandbox::default());
        let options = ConnectionOptions { cache_bytes: CACHE_BYTES, sandbox, ..Default::default() };
        anyhow::Ok(Connection::open(MemorySource { bytes, version: 1 }, &options)?)
    };
    let mut connection = open_connection()?;
    measure_rate("executor", &scripts, |script| execute_script(&mut connection, script).map(drop))?;

    connection = open_connection()?;
    let trace_script = |script| {
        connection.start_page_trace();
        let written_pages = execute_script(&mut connection, script)?;
        Ok((connection.take_page_trace(), written_pages))
    };
    let traces = scripts[..TRACED_TRANSACTION_COUNT].iter().map(trace_script);
    let mut traces: Vec<(PageSet, PageSet)> = traces.collect::<Result<_>>()?;
    // A validator could merge the header's counters by itself.
    traces.iter_mut().for_each(|(_, written_pages)| _ = written_pages.remove(0));
    for distance in [1, 10, 120] {
        let compute_percent = |select: fn(&(PageSet, PageSet)) -> &PageSet| {
            let windows = traces.windows(distance + 1);
            let refused_count = windows.clone().filter(|window| {
                let pages = select(&window[distance]);
                window[..distance].iter().any(|(_, written)| !written.is_disjoint(pages))
            });
            100.0 * refused_count.count() as f64 / windows.len() as f64
        };
        let (read_percent, write_percent) =
            (compute_percent(|it| &it.0), compute_percent(|it| &it.1));
        println!(
            "{distance} commits behind: {read_percent:.1}% read a changed page, \
             {write_percent:.1}% write one"
        );
    }
    Ok(())
}
