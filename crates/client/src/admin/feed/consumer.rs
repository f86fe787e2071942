//! Reads the commits of all volumes. A large or failing volume, or a shard without a leader, does not
//! stop the others.

use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use futures::{executor::block_on, future::BoxFuture};
use lazypage_core::{
    Error, ErrorKind, Lsn, Result, VolumeId, error,
    wire::{
        AdminReply, ClusterOperation, FeedOperation, Frame, Omission, Request, VolumeAdminOperation,
    },
};

use super::{Admin, CommitDecoder, FeedCommit, decode_batches};

/// A consumer that has caught up reads this often. Fewer and larger batches cost the servers less.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// After this time, the other volumes continue while a large commit is read.
const LARGE_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the memory. With several, a request that stalls does not delay the large commits of other volumes.
const MAX_LARGE_COMMIT_READ_COUNT: usize = 4;

/// The request for a commit that was too large or too slow for a batch. It runs on its own thread.
struct LargeCommitRead {
    volume_id: VolumeId,
    lsn: Lsn,
    /// The commit is `None` if its volume has been purged.
    receiver: Receiver<Result<Option<FeedCommit>>>,
}

impl LargeCommitRead {
    fn start(admin: &Admin, placeholder: &FeedCommit) -> Result<Self> {
        let (admin, name) = (admin.clone(), placeholder.volume.clone());
        let (volume_id, lsn) = (placeholder.volume_id, placeholder.lsn);
        let read_commit = move || {
            let operation = VolumeAdminOperation::ReadFeedCommit { lsn };
            match admin.manage_volume_by_id(&name, volume_id, operation).and_then(decode_batches) {
                Ok(batches) => Ok(CommitDecoder::default().decode_commits(batches)?.pop()),
                Err(error) if error.kind == ErrorKind::VolumeNotFound => Ok(None),
                Err(error) => {
                    let cause = &error.message;
                    let message =
                        format!("cannot read LSN {lsn} of volume {name:?} ({volume_id}): {cause}");
                    Err(Error { message, ..error })
                }
            }
        };
        let (sender, receiver) = mpsc::sync_channel(1);
        let builder = thread::Builder::new().name("lazypage-feed".into());
        (builder.spawn(move || drop(sender.send(read_commit()))))
            .map_err(|cause| error!(Io, "cannot start a thread: {cause}"))?;
        Ok(Self { volume_id, lsn, receiver })
    }

    /// Returns the result, if the request ends within `timeout`.
    fn wait_for_result(&self, timeout: Duration) -> Option<Result<Option<FeedCommit>>> {
        match self.receiver.recv_timeout(timeout) {
            Ok(result) => Some(result),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => {
                Some(Err(error!(Internal, "the thread that reads LSN {} has ended", self.lsn)))
            }
        }
    }
}

/// The result of [`Consumer::read_batch`].
#[derive(Debug)]
pub struct ConsumerBatch {
    /// The oldest unacknowledged commits of the volumes that can be read.
    pub commits: Vec<FeedCommit>,
    /// Why the commits of some volume or shard are missing. They stay unacknowledged.
    pub error: Option<Error>,
}

/// Reads the commits of all volumes, those of each volume in order. One process at a time should use a name.
pub struct Consumer {
    admin: Admin,
    name: String,
    decoder: CommitDecoder,
    has_caught_up: bool,
    /// Started with the last read, so the time to process its commits does not add to the lag. It is
    /// absent if the next read need not wait.
    poll_timer: Option<BoxFuture<'static, ()>>,
    is_first_read: bool,
    /// Each is for the first unacknowledged commit of another volume.
    large_commit_reads: Vec<LargeCommitRead>,
    /// The start of the consecutive reads that have ended with an error.
    failure_start_time: Option<Instant>,
    /// The error of the last batch, which the next [`Self::read_commits`] returns.
    unreported_error: Option<Error>,
}

/// Returns whether the commits in `frames` may be delivered although the reply has ended with `error`.
fn is_usable_reply(frames: &[Frame], error: &Error) -> bool {
    use ErrorKind::{InvalidArgument, PermissionDenied, TokenExpired};
    let is_batch_end =
        |frame| matches!(frame, &Frame::Admin(AdminReply::FeedPart { is_last: true, .. }));
    !matches!(error.kind, InvalidArgument | PermissionDenied | TokenExpired)
        && frames.iter().any(is_batch_end)
}

fn is_placeholder(commit: &FeedCommit) -> bool {
    commit.omission == Some(Omission::TooLarge)
}

impl Consumer {
    pub(super) fn new(admin: Admin, name: String) -> Self {
        Self {
            admin,
            name,
            decoder: CommitDecoder::default(),
            has_caught_up: false,
            poll_timer: None,
            is_first_read: true,
            large_commit_reads: Vec::new(),
            failure_start_time: None,
            unreported_error: None,
        }
    }

    /// Returns whether the last read has returned every unacknowledged commit.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Returns the oldest commits that are not acknowledged, or none if all are. So it returns the same
    /// ones again until [`Self::acknowledge_commits`]. Once it has caught up, it reads every 250 ms at most.
    ///
    /// While a volume or a shard cannot be read, calls alternate between the commits of the others and
    /// that error. It is `SnapshotExpired` if a volume's next commit is no longer retained.
    pub fn read_commits(&mut self) -> Result<Vec<FeedCommit>> {
        if let Some(error) = self.unreported_error.take() {
            return Err(error);
        }
        match self.read_batch()? {
            ConsumerBatch { commits, error: Some(error) } if commits.is_empty() => Err(error),
            ConsumerBatch { commits, error } => {
                self.unreported_error = error;
                Ok(commits)
            }
        }
    }

    /// Like [`Self::read_commits`], and returns the error of a volume or a shard together with the commits
    /// of the others. A transient error is returned only once it has lasted for the client's timeout.
    pub fn read_batch(&mut self) -> Result<ConsumerBatch> {
        loop {
            self.poll_timer.take().map(block_on);
            let poll_timer = self.admin.transport.sleep(POLL_INTERVAL);
            self.has_caught_up = false;
            let batch = self.request_batch()?;
            self.is_first_read = false;
            if self.has_caught_up || batch.commits.is_empty() {
                self.poll_timer = Some(poll_timer);
            }
            if self.has_caught_up || !batch.commits.is_empty() || batch.error.is_some() {
                return Ok(batch);
            }
        }
    }

    fn request_batch(&mut self) -> Result<ConsumerBatch> {
        let operation = ClusterOperation::Feed(FeedOperation::Read { consumer: self.name.clone() });
        let mut frames =
            self.admin.repeat_request(Request::Cluster(operation), true, is_usable_reply)?;
        let error = match frames.pop_if(|frame| matches!(frame, Frame::Error(_))) {
            Some(Frame::Error(error)) => Some(error),
            _ => None,
        };
        let batches = decode_batches(frames)?;
        let is_complete = error.is_none() && !batches.iter().any(|batch| batch.has_more);
        let mut commits = self.decoder.decode_commits(batches)?;

        self.failure_start_time =
            error.as_ref().map(|_| self.failure_start_time.unwrap_or_else(Instant::now));
        let has_timed_out =
            self.failure_start_time.is_some_and(|time| time.elapsed() >= self.admin.timeout);
        let error = error.filter(|error| has_timed_out || !error.kind.is_transient());

        let result = self.replace_placeholders(&mut commits, is_complete);
        self.has_caught_up = is_complete && matches!(result, Ok(false));
        Ok(ConsumerBatch { commits, error: result.err().or(error) })
    }

    /// Replaces one placeholder of a large commit by that commit. It removes the other placeholders, and the
    /// later commits of their volumes, also if it fails. Returns whether it has removed any.
    fn replace_placeholders(
        &mut self,
        commits: &mut Vec<FeedCommit>,
        is_complete: bool,
    ) -> Result<bool> {
        let result = self.poll_large_commit(commits, is_complete);
        let (old_count, mut stopped_id) = (commits.len(), None);
        commits.retain(|commit| {
            if is_placeholder(commit) {
                stopped_id = Some(commit.volume_id);
            }
            stopped_id != Some(commit.volume_id)
        });
        commits.extend(result?);
        Ok(commits.len() < old_count)
    }

    /// Returns a large commit whose request has ended. If there is none, it first starts a request for a
    /// placeholder in `commits`. `is_complete` says whether those are all unacknowledged commits.
    fn poll_large_commit(
        &mut self,
        commits: &[FeedCommit],
        is_complete: bool,
    ) -> Result<Option<FeedCommit>> {
        let reads = &mut self.large_commit_reads;
        reads.retain(|read| {
            let first = commits.iter().find(|commit| commit.volume_id == read.volume_id);
            first.map_or(!is_complete, |first| first.lsn == read.lsn && is_placeholder(first))
        });
        for index in 0..reads.len() {
            if let Some(result) = reads[index].wait_for_result(Duration::ZERO) {
                reads.remove(index);
                return result;
            }
        }
        // A program may make only one call, so that waits longer, and for any commit of a volume.
        let timeout = if self.is_first_read { self.admin.timeout } else { LARGE_COMMIT_TIMEOUT };
        let volumes = commits.chunk_by(|left, right| left.volume_id == right.volume_id);
        let candidates = Vec::from_iter(volumes.filter_map(|commits| {
            let index = commits.iter().position(is_placeholder)?;
            let is_requested = reads.iter().any(|read| read.volume_id == commits[0].volume_id);
            (!is_requested && (index == 0 || self.is_first_read))
                .then_some((index, &commits[index]))
        }));
        if candidates.is_empty() || reads.len() >= MAX_LARGE_COMMIT_READ_COUNT {
            return Ok(None);
        }
        let (index, placeholder) = candidates[rand::random_range(0..candidates.len())];
        let read = LargeCommitRead::start(&self.admin, placeholder)?;
        read.wait_for_result(timeout).unwrap_or_else(|| {
            // A later batch may lack the volume's earlier commits, although they are not acknowledged.
            reads.extend((index == 0).then_some(read));
            Ok(None)
        })
    }

    /// Releases `commits`, and the earlier commits of their volumes.
    pub fn acknowledge_commits(&self, commits: &[FeedCommit]) -> Result<()> {
        self.acknowledge_positions(commits.iter().map(|commit| (commit.volume_id, commit.lsn)))
    }

    /// Releases the commits of each volume up to an LSN, whether they were read or not.
    pub fn acknowledge_positions(
        &self,
        positions: impl IntoIterator<Item = (VolumeId, Lsn)>,
    ) -> Result<()> {
        let mut last_lsns = BTreeMap::<VolumeId, Lsn>::new();
        for (volume_id, lsn) in positions {
            last_lsns.entry(volume_id).and_modify(|last| *last = lsn.max(*last)).or_insert(lsn);
        }
        if last_lsns.is_empty() {
            return Ok(());
        }
        let (consumer, positions) = (self.name.clone(), last_lsns.into_iter().collect());
        self.admin.manage_feed(FeedOperation::Acknowledge { consumer, positions }).map(drop)
    }
}
