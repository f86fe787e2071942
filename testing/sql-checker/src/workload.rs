//! One volume's schema, and everything that its applications were told.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use lazypage_client::{
    ConflictToken, Lsn, Outcome, Replica, Resolution, RowConflict, TransactionId, Value, WriteMode,
    WriteOptions,
};
use lazypage_core::{PageSize, script::RowidSequence};
use lazypage_history::Recorder;
use lazypage_replica::derive_retry_id;
use parking_lot::Mutex;
use rand::rngs::StdRng;

use crate::{
    content::{Changes, Content, Row, RowKey},
    machine::Files,
    plain::build_database_file,
    schema::{Template, generate_schema},
};

/// The commit of the initial database.
pub const INITIAL_LSN: Lsn = 1;
/// More than the number of times that one write is queued again.
const MAX_ATTEMPT_COUNT: usize = 128;

/// How often each situation was checked.
pub type Coverage = BTreeMap<&'static str, u64>;

/// The position of a write in [`Log::writes`].
pub type WriteIndex = usize;

#[derive(Clone, Debug)]
pub struct Query {
    pub sql: String,
    pub rows: Vec<Row>,
}

/// A call of `resolve_conflict`.
#[derive(Clone, Debug)]
pub struct ConflictResolution {
    pub token: ConflictToken,
    pub rows: Vec<RowConflict>,
    /// One for each of `rows`.
    pub row_resolutions: Vec<Resolution>,
    /// Whether the conflict consists of this write alone.
    pub is_only_write: bool,
    /// The writes that the resolving replica had queued after this write, and before the call.
    pub newer_writes: Vec<WriteIndex>,
    /// The snapshots that the replica can have had from the listing to the end of the call.
    pub lsns: RangeInclusive<Lsn>,
}

#[derive(Debug)]
pub struct Write {
    pub id: TransactionId,
    pub device_index: usize,
    pub mode: WriteMode,
    pub statements: Vec<Template>,
    /// The read whose token the write is based on.
    pub based_on: Option<Query>,
    /// For an interactive transaction, the rows of each statement, or `None` if it failed.
    pub results: Option<Vec<Option<Vec<Row>>>>,
    /// What the write changed in the device's reads, if they were possible before and after it.
    pub local_changes: Option<Changes>,
    /// The tag of each existing row that those changes alter or newly reference.
    pub named_rows: Vec<(RowKey, Value)>,
    /// The writes that were queued without an error when it was submitted, each with the number of its
    /// resolutions at that time.
    pub seen_writes: Vec<(WriteIndex, usize)>,
    pub fate: Fate,
}

/// What applications did with a write after it was queued.
#[derive(Debug, Default)]
pub struct Fate {
    /// How often it was retried, forced or resolved.
    pub repetition_count: usize,
    /// The application asked by name for a run on newer data, without checks.
    pub was_forced: bool,
    /// The writes that the outbox listed before it while it was blocked, each with its
    /// `repetition_count` at the first such time.
    pub possible_blockers: BTreeMap<WriteIndex, usize>,
    pub resolutions: Vec<ConflictResolution>,
    /// The application was told that the write was not applied, and then gave it up.
    pub is_abandoned: bool,
    /// It may have ended without a commit and without a report: its device crashed while queueing
    /// it or lost its files, or a resolution or another copy may have dropped it.
    pub may_be_dropped: bool,
    /// More than one copy of a replica has had it.
    pub is_shared: bool,
    /// The snapshots that the write was reported to have made.
    pub reported_lsns: Vec<Lsn>,
    /// The distinct reservations of rowids that its attempts were sent with.
    pub rowid_sequences: Vec<RowidSequence>,
    /// The answer of the servers at the end.
    pub outcome: Option<Outcome>,
}

impl Write {
    /// Returns whether the commit must equal the local run.
    pub fn is_checked(&self) -> bool {
        self.mode != WriteMode::Script && !self.fate.was_forced && self.fate.resolutions.is_empty()
    }
}

/// All rows that a device showed while it was offline, or had an empty outbox.
pub struct View {
    pub device_index: usize,
    pub lsn: Lsn,
    pub content: Content,
    /// The writes of this replica that were not in its outbox.
    pub finished_writes: Vec<WriteIndex>,
    /// Those that were queued without an error, in order.
    pub queued_writes: Vec<WriteIndex>,
}

/// A copy of a replica, with the state of its application.
pub struct Backup {
    pub files: Files,
    pub own_writes: Vec<WriteIndex>,
    pub outbox: Vec<WriteIndex>,
}

#[derive(Default)]
pub struct Log {
    pub writes: Vec<Write>,
    /// The write of each id that an attempt may have.
    pub write_indexes: BTreeMap<TransactionId, WriteIndex>,
    /// The [`Fate::rowid_sequences`] that were sent before their write was added.
    early_rowid_sequences: Vec<(TransactionId, RowidSequence)>,
    pub views: Vec<View>,
    /// Queries that included no write of their device, by snapshot.
    pub queries: BTreeMap<Lsn, Vec<Query>>,
    /// Conflicts that were listed on a snapshot without queued writes.
    pub listed_conflicts: Vec<(Lsn, RowConflict)>,
    pub backups: Vec<Arc<Backup>>,
    pub coverage: Coverage,
    /// The number of writes that were generated, also those that were not queued.
    pub generated_count: usize,
}

impl Log {
    pub fn add_write(&mut self, write: Write) -> WriteIndex {
        let ids = std::iter::successors(Some(write.id), |id| Some(derive_retry_id(*id)));
        let index = self.writes.len();
        self.write_indexes.extend(ids.take(MAX_ATTEMPT_COUNT).map(|id| (id, index)));
        self.writes.push(write);
        for (id, sequence) in std::mem::take(&mut self.early_rowid_sequences) {
            self.add_rowid_sequence(id, sequence);
        }
        index
    }

    pub fn add_rowid_sequence(&mut self, id: TransactionId, sequence: RowidSequence) {
        let Some(index) = self.write_indexes.get(&id) else {
            return self.early_rowid_sequences.push((id, sequence));
        };
        let sequences = &mut self.writes[*index].fate.rowid_sequences;
        if sequences.iter().all(|it| it.reservation != sequence.reservation) {
            sequences.push(sequence);
        }
    }

    pub fn find_write_index(&self, id: TransactionId) -> WriteIndex {
        *self.write_indexes.get(&id).unwrap_or_else(|| panic!("P2: no write has the id {id}"))
    }

    pub fn get_fate(&mut self, id: TransactionId) -> &mut Fate {
        let index = self.find_write_index(id);
        &mut self.writes[index].fate
    }

    pub fn count_event(&mut self, name: &'static str, count: impl Into<u64>) {
        *self.coverage.entry(name).or_default() += count.into();
    }
}

/// What the applications of one volume share.
pub struct Workload {
    pub volume_name: String,
    /// Without faults, no call may fail with a transient error.
    pub(crate) has_faults: bool,
    /// Whether most writes are on two rows.
    pub(crate) is_contended: bool,
    pub(crate) recorder: Recorder,
    pub(crate) schema: Template,
    pub(crate) log: Mutex<Log>,
    pub(crate) initial_file: Vec<u8>,
}

impl Workload {
    /// Generates a schema and its initial rows.
    pub fn generate(
        volume_name: &str,
        has_faults: bool,
        recorder: Recorder,
        random: &mut StdRng,
    ) -> Arc<Self> {
        Self::from_schema(volume_name, has_faults, recorder, generate_schema(random)).into()
    }

    /// Like [`Self::generate`] under faults. Most writes change, delete or reinsert one of two rows.
    pub fn generate_contended(
        volume_name: &str,
        recorder: Recorder,
        random: &mut StdRng,
    ) -> Arc<Self> {
        let workload = Self::from_schema(volume_name, true, recorder, generate_schema(random));
        Self { is_contended: true, ..workload }.into()
    }

    /// Like [`Self::generate`], for a [`SingleWriter`](crate::SingleWriter) or a
    /// [`ResolvingWriter`](crate::ResolvingWriter) under faults.
    pub fn generate_exact(volume_name: &str, recorder: Recorder, random: &mut StdRng) -> Arc<Self> {
        Self::from_schema(volume_name, true, recorder, crate::exact::generate_schema(random)).into()
    }

    fn from_schema(
        volume_name: &str,
        has_faults: bool,
        recorder: Recorder,
        schema: Template,
    ) -> Self {
        let initial_file = build_database_file(&schema.render_for_device());
        let volume_name = volume_name.into();
        Self {
            volume_name,
            has_faults,
            is_contended: false,
            recorder,
            schema,
            log: Mutex::default(),
            initial_file,
        }
    }

    /// Returns the page size with which the caller must create the volume.
    pub fn get_page_size(&self) -> PageSize {
        let page_bytes = u16::from_be_bytes([self.initial_file[16], self.initial_file[17]]);
        PageSize::new(page_bytes.into()).expect("SQLite wrote the header")
    }

    /// Commits the initial database to the empty volume.
    pub(crate) fn load_database(&self, replica: &Replica) -> lazypage_client::Result<()> {
        let mut transaction = replica.begin_pages()?;
        for (index, page) in (0..).zip(self.initial_file.chunks(transaction.get_page_size())) {
            transaction.write_page(index, page)?;
        }
        transaction.commit(&WriteOptions::default()).map(drop)
    }

    /// Returns the counts of what the applications did, and of what has been audited.
    pub fn get_coverage(&self) -> Coverage {
        self.log.lock().coverage.clone()
    }
}
