//! Times the runner against plain SQLite in memory, on the `job_update` mix of the field service
//! workload. Run it with `cargo run --release -p lazypage-executor --example measure_runner`.
//!
//! With the argument `script`, `checked` or `recording`, it runs that mode as a node does, on pooled
//! connections, and counts allocations. To count instructions too, run that under
//! `valgrind --tool=callgrind --toggle-collect='*run_pooled*'`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lazypage_core::PageSize;
use lazypage_core::script::{RowidAllocator, Script, Statement, Value};
use lazypage_executor::{
    Connection, ConnectionOptions, ConnectionPool, MemorySource, RunMode, RunOptions, Sandbox,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rusqlite::types::Value as PlainValue;

const ROW_COUNT: i64 = 100_000;
const TRANSACTION_COUNT: usize = 30_000;
const POOLED_TRANSACTION_COUNT: usize = 2000;
const CACHE_BYTES: usize = 64 << 20;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

static ALLOCATION_COUNT: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.fetch_add(1, Ordering::Relaxed);
        // SAFETY: guaranteed by the caller.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: guaranteed by the caller.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn get_text(value: &toml::Value) -> &str {
    value.as_str().expect("a string")
}

fn get_array(value: &toml::Value) -> &[toml::Value] {
    value.as_array().expect("an array")
}

fn build_database(schema: &toml::Value) -> Result<Vec<u8>> {
    let mut plain = rusqlite::Connection::open_in_memory()?;
    let flags = rusqlite::functions::FunctionFlags::SQLITE_UTF8;
    let draw_integer = |call: &mut rusqlite::functions::Context<'_>| {
        Ok(rand::random_range(call.get::<i64>(0)?..=call.get(1)?))
    };
    plain.create_scalar_function("random_int", 2, flags, draw_integer)?;
    plain.create_scalar_function("random_text", 2, flags, move |call| {
        Ok("x".repeat(draw_integer(call)? as usize))
    })?;
    plain.create_scalar_function("random_uuid", 0, flags, |_| Ok("u".repeat(36)))?;
    plain.execute_batch(get_text(&schema["schema_sql"]))?;
    for sql in get_array(&schema["populate"]) {
        plain.execute_batch(&get_text(sql).replace(":row_count", &ROW_COUNT.to_string()))?;
    }
    Ok(plain.serialize("main")?.to_vec())
}

fn generate_script(schema: &toml::Value, random: &mut StdRng) -> Script {
    let mut remaining_weight = random.random_range(0..100);
    let mut mix = schema["mixes"]["job_update"].as_table().expect("a table").iter();
    let is_drawn = |(_, weight): &(&String, &toml::Value)| {
        remaining_weight -= weight.as_integer().expect("a weight");
        remaining_weight < 0
    };
    let name = mix.find(is_drawn).expect("the weights add up to 100").0;
    let convert_statement = |entry: &toml::Value| Statement {
        bind: entry
            .get("bind")
            .map_or(&[][..], get_array)
            .iter()
            .map(|name| get_text(name).into())
            .collect(),
        ..Statement::new(get_text(&entry["sql"]))
    };
    let statements: Vec<_> = get_array(&schema["transactions"][name]["statements"])
        .iter()
        .map(convert_statement)
        .collect();
    let parameters: [(&str, Value); 9] = [
        ("technician_id", random.random_range(1..=16 + ROW_COUNT / 800).into()),
        ("job_offset", random.random_range(0..8).into()),
        ("next_site_id", random.random_range(1..=ROW_COUNT / 10).into()),
        ("part_id", random.random_range(1..=100).into()),
        ("quantity", 2.into()),
        ("now_ms", 1_800_000_000_000_i64.into()),
        ("event_uuid", "u".repeat(36).into()),
        ("note", "n".repeat(130).into()),
        ("long_text", "t".repeat(325).into()),
    ];
    let is_used =
        |(name, _): &(&str, Value)| statements.iter().any(|s| s.sql.contains(&format!(":{name}")));
    let parameters =
        parameters.into_iter().filter(is_used).map(|(name, value)| (name.into(), value)).collect();
    Script { statements, parameters, ..Script::default() }
}

fn measure_plain(file: &[u8], scripts: &[Script]) -> Result<Duration> {
    let mut image = rusqlite::Connection::open_in_memory()?;
    image.deserialize_read_exact("main", file, file.len(), true)?;
    let mut plain = rusqlite::Connection::open_in_memory()?;
    rusqlite::backup::Backup::new(&image, &mut plain)?.step(-1)?;
    plain.set_prepared_statement_cache_capacity(128);
    let convert_parameter = |(name, value): &(String, Value)| match value {
        Value::Integer(integer) => (name.clone(), PlainValue::Integer(*integer)),
        Value::Text(text) => (name.clone(), PlainValue::Text(text.clone())),
        _ => unreachable!("the workload's parameters are integers and text"),
    };
    let started_at = Instant::now();
    for script in scripts {
        let mut variables: HashMap<_, _> =
            script.parameters.iter().map(convert_parameter).collect();
        plain.prepare_cached("BEGIN")?.execute([])?;
        for statement in &script.statements {
            let mut prepared = plain.prepare_cached(&statement.sql)?;
            for position in 1..=prepared.parameter_count() {
                let value = &variables[&prepared.parameter_name(position).expect("a name")[1..]];
                prepared.raw_bind_parameter(position, value)?;
            }
            let mut rows = prepared.raw_query();
            while let Some(row) = rows.next()? {
                for (index, name) in statement.bind.iter().enumerate() {
                    variables.insert(name.clone(), row.get(index)?);
                }
            }
        }
        plain.prepare_cached("COMMIT")?.execute([])?;
    }
    Ok(started_at.elapsed())
}

/// Returns the time, the number of changed pages, and the recorded scripts.
fn measure_runner(
    file: &[u8],
    scripts: &[Script],
    mode: RunMode,
    keeps_cache: bool,
) -> Result<(Duration, usize, Vec<Script>)> {
    let source = MemorySource::new(PageSize::default(), file);
    let options = ConnectionOptions {
        cache_bytes: CACHE_BYTES,
        sandbox: Some(Sandbox::default()),
        ..Default::default()
    };
    let mut connection = Connection::open(source.clone(), &options)?;
    let (options, mut page_count, mut recorded) = (mode.into(), 0, Vec::new());
    let started_at = Instant::now();
    for script in scripts {
        let execution = connection.run_script(script, &options)?;
        let changes = execution.changes.ok_or("a job update changes pages")?;
        page_count += changes.len();
        let version = source.apply_pages(&changes)?;
        if keeps_cache {
            connection.confirm_changes(version);
        }
        recorded.extend(execution.script);
    }
    Ok((started_at.elapsed(), page_count, recorded))
}

/// Returns the number of allocations, including SQLite's.
#[inline(never)]
fn run_pooled(source: &MemorySource, scripts: &[Script], mode: RunMode) -> Result<usize> {
    let (pool, mut allocation_count) = (ConnectionPool::new(), 0);
    let options = RunOptions::from(mode);
    for script in scripts {
        let initial_count = ALLOCATION_COUNT.load(Ordering::Relaxed);
        let execution = pool
            .acquire_connection(Default::default(), source.clone())?
            .run_script(script, &options)?;
        allocation_count += ALLOCATION_COUNT.load(Ordering::Relaxed) - initial_count;
        source.apply_pages(&execution.changes.ok_or("a job update changes pages")?)?;
    }
    Ok(allocation_count)
}

fn compute_mean_bytes(scripts: &[Script]) -> Result<usize> {
    Ok(postcard::to_stdvec(scripts)?.len() / scripts.len())
}

fn main() -> Result<()> {
    let workload: toml::Table = include_str!("../../../workloads/field_service.toml").parse()?;
    let schema = &workload["schemas"]["field_service"];
    let file = build_database(schema)?;
    let mut random = StdRng::seed_from_u64(1);
    let mode_name = std::env::args().nth(1);
    let transaction_count =
        if mode_name.is_some() { POOLED_TRANSACTION_COUNT } else { TRANSACTION_COUNT };
    let mut scripts: Vec<_> =
        (0..transaction_count).map(|_| generate_script(schema, &mut random)).collect();
    let allocator = RowidAllocator::new(1);
    scripts.iter_mut().try_for_each(|script| allocator.reserve_rowids(script))?;
    let (_, page_count, recorded) = measure_runner(&file, &scripts, RunMode::RecordChecked, true)?;
    let uploaded: Vec<_> = recorded.iter().map(Script::to_wire).collect();
    if let Some(name) = mode_name {
        let (scripts, mode) = match name.as_str() {
            "script" => (&scripts, RunMode::Verify),
            "checked" => (&uploaded, RunMode::Verify),
            "recording" => (&scripts, RunMode::RecordChecked),
            _ => return Err(format!("{name} is not script, checked or recording").into()),
        };
        let count = run_pooled(&MemorySource::new(PageSize::default(), &file), scripts, mode)?;
        println!("allocations per transaction, {name}: {}", count / scripts.len());
        return Ok(());
    }
    println!("database: {} MB", file.len() / 1_000_000);
    println!("changed pages per transaction: {:.2}", page_count as f64 / scripts.len() as f64);
    for (name, scripts) in
        [("script", &scripts), ("checked, uploaded", &uploaded), ("checked, stored", &recorded)]
    {
        println!("bytes per transaction, {name}: {}", compute_mean_bytes(scripts)?);
    }
    println!("transactions/s: plain, script, script without cache, checked, recording");
    for _ in 0..3 {
        let durations = [
            measure_plain(&file, &scripts)?,
            measure_runner(&file, &scripts, RunMode::Verify, true)?.0,
            measure_runner(&file, &scripts, RunMode::Verify, false)?.0,
            measure_runner(&file, &uploaded, RunMode::Verify, true)?.0,
            measure_runner(&file, &scripts, RunMode::RecordChecked, true)?.0,
        ];
        println!(
            "{:?}",
            durations.map(|duration| (scripts.len() as f64 / duration.as_secs_f64()) as u64)
        );
    }
    Ok(())
}
