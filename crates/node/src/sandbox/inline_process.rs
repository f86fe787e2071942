//! The inside of an inline worker: runs short scripts, and keeps their connections.

use std::{borrow::Cow, collections::BTreeMap, os::fd::AsFd, sync::Arc, time::Duration};

use lazypage_core::{
    ErrorKind, PageSize, Result, bail,
    script::{Script, Statement},
};
use lazypage_executor::{
    Connection, ConnectionPool, ContentVersion, MemorySource, PooledConnection, RunMode,
    attempt_short_run, read_thread_cpu_time,
};
use lazypage_layers::SharedFrames;
use parking_lot::Mutex;

use super::{
    ScriptResult,
    heap_limit::{get_heap_growth, limit_heap},
    inline::MAX_CPU_TIME,
    pipes::WorkerDescriptors,
    protocol::{InlineJob, Job, NodeMessage, WorkerEvent},
    remote_source::{Channel, RemoteSource},
    worker_process::{convert_execution, replace_cpu_timer, run_on_connection},
};

/// The process ends if one script makes its heap grow by more.
pub const FATAL_HEAP_BYTES: usize = 32 << 20;
/// A worker keeps the schemas and statements of this many volumes, if its memory suffices.
const MAX_VOLUME_COUNT: usize = 4096;
/// The heap of about 120 catalogs with their statements. Even the smallest worker may keep more.
const MANY_CATALOGS_BYTES: isize = 32 << 20;
/// No further script of a batch starts after this CPU time, so that the node's thread can yield.
const MAX_BATCH_TIME: Duration = Duration::from_millis(1);

/// By [`InlineJob::connection_id`]. A dropped one returns to its pool.
type KeptConnections<'a> = BTreeMap<u64, PooledConnection<'a, RemoteSource>>;

/// Runs jobs until the node has gone.
pub fn serve_inline_jobs(descriptors: WorkerDescriptors) -> Result<std::convert::Infallible> {
    let WorkerDescriptors { reader, writer, shared_memory } = descriptors;
    // Without the mapping, the worker asks for every page.
    let frames = shared_memory.and_then(|memory| SharedFrames::open_read_only(memory.as_fd()).ok());
    let frames = frames.map(Arc::new);
    let channel = &Arc::new(Mutex::new(Channel::new(reader, writer)));
    load_code()?;
    let pool = ConnectionPool::with_capacity(MAX_VOLUME_COUNT);
    let mut kept_connections = KeptConnections::new();
    loop {
        let NodeMessage::RunInline(job) = channel.lock().receive_message()? else {
            bail!(Internal, "the node sent a message out of turn")
        };
        let InlineJob {
            mut job,
            later_scripts,
            shared_pages,
            previous_id,
            mut confirmed_version,
            kept_ids,
            connection_id,
            max_retained_bytes,
        } = *job;
        let max_retained_bytes = isize::try_from(max_retained_bytes).unwrap_or(isize::MAX);
        let shared_pages = frames.clone().zip(shared_pages).map(Arc::new);
        let mut connection = previous_id.and_then(|id| kept_connections.remove(&id));
        kept_connections.retain(|id, _| kept_ids.contains(id));
        let (mut later_scripts, mut batch_time) = (later_scripts.iter(), Duration::ZERO);
        loop {
            let step_count = pool.count_loading_steps();
            let initial_time = read_thread_cpu_time().unwrap_or_default();
            replace_cpu_timer(job.max_cpu_time);
            let result = limit_heap(FATAL_HEAP_BYTES, || {
                let source = RemoteSource::new(channel.clone(), &job, shared_pages.clone());
                run_inline_job(&job, source, confirmed_version.take(), &pool, &mut connection)
            });
            replace_cpu_timer(Default::default());
            let cpu_time = read_thread_cpu_time().unwrap_or_default().saturating_sub(initial_time);
            batch_time += cpu_time;
            // A script that ends with a long call was not interrupted, but must earn its penalty too.
            let result = result.filter(|_| cpu_time <= MAX_CPU_TIME);
            let may_continue = matches!(result, Some(Ok(_))) && batch_time < MAX_BATCH_TIME;
            let next_script = later_scripts.next().filter(|_| may_continue);
            channel.lock().send_event(WorkerEvent::FinishedInline {
                result,
                cpu_time,
                has_many_catalogs: get_heap_growth() > MANY_CATALOGS_BYTES,
                has_loaded_tables: pool.count_loading_steps() > step_count,
                has_next_script: next_script.is_some(),
            })?;
            kept_connections.extend(connection.take().map(|it| (connection_id, it)));
            while get_heap_growth() > max_retained_bytes
                && (pool.close_oldest_connection() || kept_connections.pop_first().is_some())
            {
            }
            let Some(script) = next_script else { break };
            job.script = Cow::Borrowed(script);
            connection = kept_connections.remove(&connection_id);
        }
    }
}

/// Runs a script, so that the page faults of a new process do not count against its first job.
fn load_code() -> Result<()> {
    let sql = ["CREATE TABLE t (a UNIQUE)", "INSERT INTO t VALUES (1)", "SELECT max(a) FROM t"];
    let script = Script { statements: sql.map(Statement::new).into(), ..Script::default() };
    Connection::open(MemorySource::new(PageSize::default(), &[]), &Default::default())?
        .run_script(&script, &RunMode::RecordChecked.into())
        .map(drop)
}

/// Continues `connection`, or sets it. Returns `None` if the script has reached an inline limit.
fn run_inline_job<'a>(
    job: &Job<'_>,
    source: RemoteSource,
    confirmed_version: Option<ContentVersion>,
    pool: &'a ConnectionPool<RemoteSource>,
    connection: &mut Option<PooledConnection<'a, RemoteSource>>,
) -> Option<Result<ScriptResult>> {
    let result = attempt_short_run(MAX_CPU_TIME, || {
        let connection = match &mut *connection {
            Some(connection) => {
                *connection.get_source_mut() = source;
                confirmed_version.inspect(|version| connection.confirm_changes(*version));
                connection
            }
            empty => empty.insert(pool.acquire_connection(job.volume_id, source)?),
        };
        run_on_connection(connection, job)
    });
    let Some(result) =
        result.filter(|it| !it.as_ref().is_err_and(|error| error.kind == ErrorKind::LimitExceeded))
    else {
        connection.take().iter_mut().for_each(PooledConnection::prevent_reuse);
        return None;
    };
    connection.iter_mut().for_each(|connection| connection.get_source_mut().drop_pages());
    let mut unsent = None;
    Some(convert_execution(result, &mut unsent)).filter(|_| unsent.is_none())
}
