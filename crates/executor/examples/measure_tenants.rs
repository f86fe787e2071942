//! Runs the wakes of `workloads/national.toml` on many volumes through one pool, as an inline worker
//! does, and prints the CPU time per commit. `journal/decisions/shared-schemas.md` has results.
//!
//! Usage: `measure_tenants VOLUME_COUNT BUDGET_MIB[,BUDGET_MIB...] [FLAG...]`. The flags are:
//! - `no-statistics` and `no-variants`: omit ANALYZE, and the columns that differ between volumes.
//! - `dedicated`: give each volume a connection of its own.
//! - `used-tables`: drop the tables that no transaction uses.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use lazypage_core::script::{RowidAllocator, Script, Statement, Value};
use lazypage_core::{PageSize, VolumeId};
use lazypage_executor::{
    Connection, ConnectionPool, MemorySource, RunMode, RunOptions, read_thread_cpu_time,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

/// These numbers are those of one node in three, at scale 0.1.
const AWAKE_DEVICE_COUNT: usize = 160;
const WAKE_COUNT: usize = 4000;
const MAX_ROW_COUNT: f64 = 7000.0;
/// The transactions use the first tables of the schema.
const USED_TABLE_COUNT: usize = 23;
const WAKE_STEPS: [&str; 8] = [
    "list_jobs",
    "job_view",
    "job_update",
    "read_last_change",
    "job_update",
    "read_last_change",
    "job_update",
    "read_last_change",
];

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

thread_local! {
    static HEAP_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_BYTES.set(HEAP_BYTES.get() + layout.size() as isize);
        // SAFETY: guaranteed by the caller.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP_BYTES.set(HEAP_BYTES.get() - layout.size() as isize);
        // SAFETY: guaranteed by the caller.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn iterate_array(value: Option<&toml::Value>) -> impl Iterator<Item = &toml::Value> {
    value.and_then(toml::Value::as_array).into_iter().flatten()
}

fn get_text(value: &toml::Value) -> &str {
    value.as_str().expect("a string")
}

fn build_volume(schema: &toml::Value, rank: usize, flags: &[String]) -> Result<MemorySource> {
    let mut plain = rusqlite::Connection::open_in_memory()?;
    let utf8 = rusqlite::functions::FunctionFlags::SQLITE_UTF8;
    for name in ["random_int", "random_text", "random_blob"] {
        let random = RefCell::new(StdRng::seed_from_u64((rank * 100 + name.len()) as u64));
        plain.create_scalar_function(name, 2, utf8, move |call| {
            let number = random.borrow_mut().random_range(call.get::<i64>(0)?..=call.get(1)?);
            Ok(match name {
                "random_int" => rusqlite::types::Value::Integer(number),
                _ => "x".repeat(number as usize).into(),
            })
        })?;
    }
    plain.execute_batch(get_text(&schema["schema_sql"]))?;
    let row_count = (MAX_ROW_COUNT / (rank as f64).powf(0.8)).max(120.0) as i64;
    let has_flag = |name| flags.iter().any(|flag| flag == name);
    for sql in iterate_array(schema.get("populate")).map(get_text) {
        let is_skipped = (has_flag("no-statistics") && sql.starts_with("ANALYZE"))
            || (has_flag("no-variants") && sql.contains("sqlite_schema"));
        if !is_skipped {
            plain.execute_batch(&sql.replace(":row_count", &row_count.to_string()))?;
        }
    }
    if has_flag("used-tables") {
        let sql = format!(
            "SELECT group_concat('DROP TABLE ' || name, ';') FROM (SELECT name FROM sqlite_schema
            WHERE type = 'table' AND name NOT LIKE 'sqlite%' ORDER BY rowid LIMIT -1 OFFSET {USED_TABLE_COUNT})"
        );
        let drops: String = plain.query_row(&sql, [], |row| row.get(0))?;
        plain.execute_batch(&format!("PRAGMA foreign_keys = OFF; {drops}; VACUUM"))?;
    }
    Ok(MemorySource::new(PageSize::default(), &plain.serialize("main")?))
}

/// `name` is that of a transaction or of a mix.
fn generate_script(schema: &toml::Value, name: &str, random: &mut StdRng) -> Result<Script> {
    if let Some(mix) = schema["mixes"].get(name).and_then(toml::Value::as_table) {
        let mix = Vec::from_iter(mix);
        let (name, _) = mix.choose_weighted(random, |entry| entry.1.as_integer().unwrap_or(0))?;
        return generate_script(schema, name, random);
    }
    let entries = iterate_array(schema["transactions"][name].get("statements"));
    let statements = Vec::from_iter(entries.map(|entry| Statement {
        bind: iterate_array(entry.get("bind")).map(|name| get_text(name).into()).collect(),
        ..Statement::new(get_text(&entry["sql"]))
    }));
    let mut parameters = Vec::new();
    let names = schema["parameters"].as_table().expect("a table").keys().map(String::as_str);
    for name in BTreeSet::from_iter(names.chain(["now_ms"])) {
        if statements.iter().any(|statement| statement.sql.contains(&format!(":{name}"))) {
            let value = match name {
                "event_uuid" | "note" | "long_text" => Value::Text("n".repeat(36)),
                _ => Value::Integer(random.random_range(1..=4)),
            };
            parameters.push((name.to_owned(), value));
        }
    }
    Ok(Script { statements, parameters, ..Script::default() })
}

struct Request {
    volume_index: usize,
    /// The volume before the request.
    source: MemorySource,
    script: Script,
    is_write: bool,
}

/// Interleaves the wakes. A device records each write.
fn generate_requests(schema: &toml::Value, volumes: &[MemorySource]) -> Result<Vec<Request>> {
    let (random, allocator) = (&mut StdRng::seed_from_u64(1), RowidAllocator::new(1));
    let indexes = Vec::from_iter(0..volumes.len());
    let (mut requests, mut awake_devices) = (Vec::new(), Vec::new());
    let devices =
        volumes.iter().map(|volume| Connection::open(volume.clone(), &Default::default()));
    let mut devices = devices.collect::<lazypage_core::Result<Vec<_>>>()?;
    while requests.len() < WAKE_COUNT * WAKE_STEPS.len() {
        while awake_devices.len() < AWAKE_DEVICE_COUNT {
            let index =
                indexes.choose_weighted(random, |index| (*index as f64 + 1.0).powf(-0.6))?;
            awake_devices.push((*index, WAKE_STEPS.iter()));
        }
        let device_index = random.random_range(..AWAKE_DEVICE_COUNT);
        let (volume_index, steps) = &mut awake_devices[device_index];
        let (volume_index, Some(&name)) = (*volume_index, steps.next()) else {
            _ = awake_devices.swap_remove(device_index);
            continue;
        };
        let (source, is_write) = (volumes[volume_index].fork_volume(), name == "job_update");
        let mut script = generate_script(schema, name, random)?;
        if is_write {
            allocator.reserve_rowids(&mut script)?;
            let result =
                devices[volume_index].run_script(&script, &RunMode::RecordChecked.into())?;
            script = result.script.ok_or("a recording has a script")?.to_wire();
            volumes[volume_index].apply_pages(&result.changes.ok_or("a write changes pages")?)?;
        }
        requests.push(Request { volume_index, source, script, is_write });
    }
    Ok(requests)
}

/// Returns the CPU time, and the pool's bytes afterwards.
#[inline(never)]
fn run_requests(
    requests: &[Request],
    budget_bytes: isize,
    is_dedicated: bool,
) -> Result<(Duration, isize)> {
    let (pool, initial_bytes) = (ConnectionPool::with_capacity(usize::MAX), HEAP_BYTES.get());
    let initial_time = read_thread_cpu_time().ok_or("this system has no CPU clock")?;
    for Request { volume_index, source, script, is_write } in requests {
        let options = match is_write {
            true => RunMode::Verify.into(),
            false => RunOptions { discard_rows: true, ..RunOptions::default() },
        };
        let volume_id = VolumeId((*volume_index as u128).to_le_bytes());
        let mut connection = pool.acquire_connection(volume_id, source.clone())?;
        if is_dedicated {
            connection.open_dedicated_connection()?;
        }
        connection.run_script(script, &options)?;
        drop(connection);
        while HEAP_BYTES.get() - initial_bytes > budget_bytes && pool.close_oldest_connection() {}
    }
    let time = read_thread_cpu_time().unwrap_or_default() - initial_time;
    Ok((time, HEAP_BYTES.get() - initial_bytes))
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [volume_count, budgets, flags @ ..] = &arguments[..] else {
        return Err("expected VOLUME_COUNT and BUDGET_MIB[,BUDGET_MIB...]".into());
    };
    let workload: toml::Table = include_str!("../../../workloads/enterprise.toml").parse()?;
    let schema = &workload["schemas"]["enterprise"];
    let volumes = (1..=volume_count.parse()?).map(|rank| build_volume(schema, rank, flags));
    let requests = generate_requests(schema, &volumes.collect::<Result<Vec<_>>>()?)?;
    let commit_count = requests.iter().filter(|request| request.is_write).count() as u32;
    let is_dedicated = flags.iter().any(|flag| flag == "dedicated");
    for budget_mib in budgets.split(',') {
        let (time, byte_count) =
            run_requests(&requests, budget_mib.parse::<isize>()? << 20, is_dedicated)?;
        let (time_us, used_mib) = ((time / commit_count).as_micros(), byte_count >> 20);
        println!("{time_us} µs per commit, with {used_mib} of {budget_mib} MiB");
    }
    Ok(())
}
