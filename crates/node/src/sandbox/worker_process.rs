//! The inside of a worker: runs one script after another, with pages from its node.
//!
//! The kernel ends the process with SIGPROF when a script has used up its CPU time, wherever it is.

use std::{
    fs::File,
    os::{fd::AsFd, unix::net::UnixStream},
    sync::Arc,
    time::Duration,
};

use lazypage_core::{PageIndex, Result, bail, count_memory_bytes, limits::MAX_INLINE_COMMIT_BYTES};
use lazypage_executor::{
    ConnectionPool, DirtyPages, Execution, PooledConnection, Sandbox, is_terminal_error,
};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};

use super::{
    Changes, PageList, ScriptOutput, ScriptResult,
    heap_limit::limit_heap,
    inline_process::serve_inline_jobs,
    pipes::WorkerDescriptors,
    protocol::{Job, NodeMessage, Priority, WorkerEvent},
    remote_source::{Channel, RemoteSource},
    worker_pool::WORKER_BUFFER_BYTES,
};

/// The argument with which the node's executable must call [`run_sql_worker`].
pub const WORKER_COMMAND: &str = "sql-worker";
/// The further argument that makes it an inline worker.
pub const INLINE_ARGUMENT: &str = "inline";
/// A job of low priority gets about a tenth of a core that the node also needs.
const NICENESS: i32 = 10;
/// The default size of a main thread's stack.
const STACK_BYTES: usize = 8 << 20;

/// Sets the CPU time after which the process ends, and returns the previous one. Zero means never.
pub fn replace_cpu_timer(remaining: Duration) -> Duration {
    // SAFETY: all zeros are a valid timer, and both pointers are valid during the call.
    let previous = unsafe {
        let [mut timer, mut previous]: [libc::itimerval; 2] = std::mem::zeroed();
        timer.it_value.tv_sec = remaining.as_secs() as _;
        timer.it_value.tv_usec = remaining.subsec_micros() as _;
        assert_eq!(
            libc::setitimer(libc::ITIMER_PROF, &timer, &mut previous),
            0,
            "setitimer failed"
        );
        previous.it_value
    };
    Duration::from_secs(previous.tv_sec as u64) + Duration::from_micros(previous.tv_usec as u64)
}

/// The changed pages that have not been sent.
pub struct UnsentPages {
    pages: DirtyPages,
    indexes: std::vec::IntoIter<PageIndex>,
}

impl UnsentPages {
    fn take_batch(&mut self) -> Result<PageList> {
        let page_count = MAX_INLINE_COMMIT_BYTES / self.pages.get_page_size().as_usize();
        (self.indexes.by_ref().take(page_count))
            .map(|index| Ok((index, self.pages.get_page(index)?.expect("the page has changed"))))
            .collect()
    }
}

/// Runs the script of `job`. For a pinned one, it also reads the pages that an edit of its rows needs.
pub fn run_on_connection(
    connection: &mut PooledConnection<'_, RemoteSource>,
    job: &Job<'_>,
) -> Result<Execution> {
    match job.is_pinned {
        true => {
            connection.open_dedicated_connection()?.trace_pinned_script(&job.script, &job.options)
        }
        false => connection.run_script(&job.script, &job.options),
    }
}

/// Builds the reply for `result`. `unsent` receives the changed pages that do not fit it.
pub fn convert_execution(
    result: Result<Execution>,
    unsent: &mut Option<UnsentPages>,
) -> Result<ScriptResult> {
    let mut execution = match result {
        Err(error) if is_terminal_error(&error) => return Ok(Err(error)),
        result => result?,
    };
    let mut changes = None;
    if let Some(pages) = execution.changes {
        let page_count = pages.get_page_count();
        let indexes = Vec::from_iter(pages.get_indexes().iter()).into_iter();
        let mut remaining = UnsentPages { pages, indexes };
        let (pages, has_more) = (remaining.take_batch()?, remaining.indexes.len() > 0);
        execution.keys.limit_size();
        changes = Some(Changes { page_count, pages, has_more, keys: execution.keys });
        *unsent = has_more.then_some(remaining);
    }
    let read = execution.read_token.map(|token| {
        let results =
            execution.earlier_rows.into_iter().chain([std::mem::take(&mut execution.rows)]);
        Box::new((results.map(Into::into).collect(), token))
    });
    let (rows, recorded_script) = (execution.rows, execution.script.map(Box::new));
    Ok(Ok(ScriptOutput { rows, recorded_script, changes, read }))
}

struct WorkerProcess {
    channel: Arc<Mutex<Channel>>,
    connections: ConnectionPool<RemoteSource>,
    unsent: Option<UnsentPages>,
}

impl WorkerProcess {
    fn run_job(&mut self, mut job: Job<'_>) -> Result<ScriptResult> {
        let source = RemoteSource::new(self.channel.clone(), &job, None);
        let limits = job.options.sandbox.unwrap_or_default();
        job.options.to_mut().sandbox = Some(Sandbox { max_cpu_time: Duration::MAX, ..limits });
        // A recording copies the script, and adds an expectation to each statement.
        let max_heap_bytes =
            limits.max_memory_bytes + 2 * WORKER_BUFFER_BYTES + 8 * count_memory_bytes(&job.script);
        self.unsent = None;
        replace_cpu_timer(job.max_cpu_time);
        let result = self
            .connections
            .acquire_connection(job.volume_id, source)
            .and_then(|mut it| limit_heap(max_heap_bytes, || run_on_connection(&mut it, &job)));
        replace_cpu_timer(Duration::ZERO);
        convert_execution(result, &mut self.unsent)
    }

    /// On Linux each thread has its own niceness, which it cannot lower again.
    fn run_job_at_low_priority(&mut self, job: Job<'_>) -> Result<ScriptResult> {
        std::thread::scope(|scope| {
            let thread =
                std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || {
                    // The job still runs if this is not permitted.
                    _ = rustix::process::nice(NICENESS);
                    self.run_job(job)
                });
            thread?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

/// Confines this process to half of the processors that the node can use. A low priority is not
/// enough: a thread that wakes on a busy processor still waits for it (`journal/decisions/sandbox.md`).
#[cfg(target_os = "linux")]
fn restrict_processors() -> std::io::Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let allowed = sched_getaffinity(None)?;
    let allowed = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|index| allowed.is_set(*index)));
    let usable_count = std::thread::available_parallelism()?.get().min(allowed.len());
    let groups = Vec::from_iter(allowed.rchunks_exact((usable_count / 2).max(1)));
    // Under a CPU quota, the nodes of other containers have the same processors to choose from.
    let has_quota = usable_count < allowed.len();
    let host_name = std::fs::read("/proc/sys/kernel/hostname").unwrap_or_default();
    let seed = if has_quota { lazypage_core::page::compute_checksum(&host_name) } else { 0 };
    let mut chosen = CpuSet::new();
    groups[seed as usize % groups.len()].iter().for_each(|index| chosen.set(*index));
    Ok(sched_setaffinity(None, &chosen)?)
}

/// Serves the node at the other end of the standard input, and ends the process when that has gone.
pub fn run_sql_worker() -> Result<std::convert::Infallible> {
    let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    // The worker still works if this is not permitted.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    // SAFETY: this only restores the default action, in case the node's parent ignored the signal.
    unsafe { libc::signal(libc::SIGPROF, libc::SIG_DFL) };
    if std::env::args_os().nth(2).is_some_and(|argument| argument == INLINE_ARGUMENT) {
        return serve_inline_jobs(WorkerDescriptors::receive(&socket)?);
    }
    let duplicate_socket = || socket.as_fd().try_clone_to_owned().map(File::from);
    let channel = Arc::new(Mutex::new(Channel::new(duplicate_socket()?, duplicate_socket()?)));
    #[cfg(target_os = "linux")]
    let _ = restrict_processors();
    std::thread::spawn(move || {
        // A hang-up is reported without being requested.
        while poll(&mut [PollFd::new(&socket, PollFlags::empty())], None).is_err() {}
        std::process::exit(0);
    });

    let connections = ConnectionPool::with_capacity(1);
    let mut process = WorkerProcess { channel: channel.clone(), connections, unsent: None };
    loop {
        let message = channel.lock().receive_message()?;
        let event = match (message, &mut process.unsent) {
            (NodeMessage::Run(job, Priority::Normal), _) => {
                WorkerEvent::Finished(process.run_job(*job))
            }
            (NodeMessage::Run(job, Priority::Low), _) => {
                WorkerEvent::Finished(process.run_job_at_low_priority(*job))
            }
            (NodeMessage::ReadMorePages, Some(unsent)) => {
                WorkerEvent::MorePages(unsent.take_batch())
            }
            _ => bail!(Internal, "the node sent a message out of turn"),
        };
        channel.lock().send_event(event)?;
    }
}
