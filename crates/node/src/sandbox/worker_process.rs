//! The inside of a worker: runs one script after another, with pages from its node.
//!
//! The kernel ends the process with SIGPROF when a script has used up its CPU time, wherever it is.

use std::{
    collections::VecDeque,
    io::{Read, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    sync::Arc,
    time::Duration,
};

use lazypage_core::{
    CompressedPage, PageIndex, PageSet, PageSize, Result, bail, count_memory_bytes,
    limits::MAX_INLINE_COMMIT_BYTES,
};
use lazypage_script::{
    ConnectionPool, DirtyPages, PageSource, RunOptions, Sandbox, SourceSnapshot, is_terminal_error,
};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};

use super::{
    Changes, PageList, ScriptOutput, ScriptResult,
    heap_limit::limit_heap,
    protocol::{
        Job, LENGTH_BYTES, NodeMessage, WorkerEvent, WorkerMessage, decode_message, encode_message,
    },
    run_on_connection,
    worker_pool::WORKER_BUFFER_BYTES,
};

/// The argument with which the node's executable must call [`run_sql_worker`].
pub const WORKER_COMMAND: &str = "sql-worker";
/// A worker gets about a tenth of a core that the node also needs.
const NICENESS: i32 = 10;
/// Two, so that a read of an interior page does not drop the leaves that were read ahead.
const KEPT_BATCH_COUNT: usize = 2;

/// The worker's end of the socket.
struct Channel {
    socket: UnixStream,
    /// For the next message.
    read_indexes: Vec<PageIndex>,
}

impl Channel {
    fn send_event(&mut self, event: WorkerEvent) -> Result<()> {
        let read_indexes = std::mem::take(&mut self.read_indexes);
        Ok(self.socket.write_all(&encode_message(&WorkerMessage { read_indexes, event })?)?)
    }

    fn receive_message(&mut self) -> Result<NodeMessage<'static>> {
        let mut length = [0; LENGTH_BYTES];
        self.socket.read_exact(&mut length)?;
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        self.socket.read_exact(&mut body)?;
        decode_message(&body)
    }
}

struct RemoteSource {
    channel: Arc<Mutex<Channel>>,
    page_size: PageSize,
    snapshot: SourceSnapshot,
    /// The latest replies of the node: the first index, and consecutive pages.
    batches: VecDeque<(PageIndex, Vec<CompressedPage>)>,
    read_pages: PageSet,
    cpu_time_per_page: Duration,
}

impl RemoteSource {
    fn find_page(&self, index: PageIndex) -> Option<&CompressedPage> {
        self.batches
            .iter()
            .find_map(|(first, pages)| pages.get(index.checked_sub(*first)? as usize))
    }
}

impl PageSource for RemoteSource {
    fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        Ok(self.snapshot)
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let mut channel = self.channel.lock();
        channel.read_indexes.extend(self.read_pages.insert(index).then_some(index));
        if let Some(found) = self.find_page(index) {
            return found.decompress_into(page);
        }
        let extension = self.cpu_time_per_page * channel.read_indexes.len() as u32;
        if !extension.is_zero() {
            replace_cpu_timer(replace_cpu_timer(Duration::ZERO) + extension);
        }
        channel.send_event(WorkerEvent::PageMiss(index))?;
        let pages = match channel.receive_message()? {
            NodeMessage::Pages(pages) if !pages.is_empty() => pages,
            _ => bail!(NotResident, "the node did not send page {index}"),
        };
        pages[0].decompress_into(page)?;
        self.batches.truncate(KEPT_BATCH_COUNT - 1);
        self.batches.push_front((index, pages));
        Ok(())
    }
}

/// Sets the CPU time after which the process ends, and returns the previous one. Zero means never.
fn replace_cpu_timer(remaining: Duration) -> Duration {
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
struct UnsentPages {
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

struct WorkerProcess {
    channel: Arc<Mutex<Channel>>,
    connections: ConnectionPool<RemoteSource>,
    unsent: Option<UnsentPages>,
}

impl WorkerProcess {
    fn run_job(&mut self, job: Job<'_>) -> Result<ScriptResult> {
        let Job {
            volume_id,
            page_size,
            page_count,
            version,
            script,
            options,
            is_pinned,
            max_cpu_time,
            cpu_time_per_page,
        } = job;
        let source = RemoteSource {
            channel: self.channel.clone(),
            page_size,
            snapshot: SourceSnapshot { page_count, version },
            batches: VecDeque::new(),
            read_pages: PageSet::default(),
            cpu_time_per_page,
        };
        let limits = options.sandbox.unwrap_or_default();
        let sandbox = Some(Sandbox { max_cpu_time: Duration::MAX, ..limits });
        let options = RunOptions { sandbox, ..options.into_owned() };
        // A recording copies the script, and adds an expectation to each statement.
        let max_heap_bytes =
            limits.max_memory_bytes + 2 * WORKER_BUFFER_BYTES + 8 * count_memory_bytes(&script);
        self.unsent = None;
        replace_cpu_timer(max_cpu_time);
        let result =
            (self.connections.acquire_connection(volume_id, source)).and_then(|mut connection| {
                limit_heap(max_heap_bytes, || {
                    run_on_connection(&mut connection, &script, &options, is_pinned)
                })
            });
        replace_cpu_timer(Duration::ZERO);
        let execution = match result {
            Err(error) if is_terminal_error(&error) => return Ok(Err(error)),
            result => result?,
        };
        let mut changes = None;
        if let Some(pages) = execution.changes {
            let page_count = pages.get_page_count();
            let indexes = Vec::from_iter(pages.get_indexes().iter()).into_iter();
            let mut unsent = UnsentPages { pages, indexes };
            let (pages, has_more) = (unsent.take_batch()?, unsent.indexes.len() > 0);
            changes = Some(Changes {
                page_count,
                pages,
                has_more,
                rowid_changes: execution.rowid_changes,
            });
            self.unsent = has_more.then_some(unsent);
        }
        let (rows, recorded_script) = (execution.rows, execution.script.map(Box::new));
        Ok(Ok(ScriptOutput { rows, recorded_script, changes, read: None }))
    }
}

/// Confines this process to half of the processors that the node can use. A low priority is not
/// enough: a thread that wakes on a busy processor still waits for it (`journal/sandbox.md`).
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
    // The worker still works if one of these three is not permitted.
    #[cfg(target_os = "linux")]
    let _ = restrict_processors();
    let _ = rustix::process::nice(NICENESS);
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    // SAFETY: this only restores the default action, in case the node's parent ignored the signal.
    unsafe { libc::signal(libc::SIGPROF, libc::SIG_DFL) };
    let watched_socket = socket.try_clone()?;
    std::thread::spawn(move || {
        // A hang-up is reported without being requested.
        while poll(&mut [PollFd::new(&watched_socket, PollFlags::empty())], None).is_err() {}
        std::process::exit(0);
    });

    let channel = Arc::new(Mutex::new(Channel { socket, read_indexes: Vec::new() }));
    let connections = ConnectionPool::with_capacity(1);
    let mut process = WorkerProcess { channel: channel.clone(), connections, unsent: None };
    loop {
        let message = channel.lock().receive_message()?;
        let event = match (message, &mut process.unsent) {
            (NodeMessage::Run(job), _) => WorkerEvent::Finished(process.run_job(*job)),
            (NodeMessage::ReadMorePages, Some(unsent)) => {
                WorkerEvent::MorePages(unsent.take_batch())
            }
            _ => bail!(Internal, "the node sent a message out of turn"),
        };
        channel.lock().send_event(event)?;
    }
}
