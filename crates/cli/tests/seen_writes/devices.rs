//! Drives three devices as applications would, and records what each of them showed.

use std::collections::BTreeMap;

use lazypage_client::{
    Error, ErrorKind, Lsn, Result, Script, Statement, TransactionId, WriteMode, WriteState,
    parse_script,
};
use rand::{Rng, rngs::StdRng};

use crate::{
    content::{Change, Content, Row, RowKey, list_table_queries},
    link::Fault,
    schema::Template,
    statements::generate_write,
    support::{Device, Volume, create_options},
};

const WRITE_COUNT: usize = 200;

#[derive(Debug)]
pub struct Write {
    pub id: TransactionId,
    pub device_index: usize,
    pub mode: WriteMode,
    pub statements: Vec<Template>,
    /// For an interactive transaction, the rows of each statement, or `None` if it failed.
    pub results: Option<Vec<Option<Vec<Row>>>>,
    /// What the write changed in the device's reads, if they were possible before and after it.
    pub local_changes: Option<BTreeMap<RowKey, Change>>,
    pub was_retried: bool,
    pub was_forced: bool,
    /// The application was told that the write was not applied, and gave it up.
    pub was_abandoned: bool,
}

#[derive(Default)]
pub struct History {
    pub writes: Vec<Write>,
    /// What devices with an empty outbox showed after a sync.
    pub synced_views: Vec<(Lsn, Content)>,
    pub lost_reply_count: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum CachePolicy {
    WholeVolume,
    PinnedTables,
    RecentQueries,
}

struct Application<'a> {
    volume: &'a Volume,
    index: usize,
    device: Device,
    cache_policy: CachePolicy,
    /// The latest rows that the device has shown.
    view: Content,
    pinned_part_table: String,
}

pub fn run_devices(volume: &Volume, random: &mut StdRng) -> History {
    let mut history = History::default();
    let policies =
        [CachePolicy::WholeVolume, CachePolicy::PinnedTables, CachePolicy::RecentQueries];
    let mut applications: Vec<_> = (policies.into_iter().enumerate())
        .map(|(index, cache_policy)| Application {
            volume,
            index,
            device: volume.create_device(),
            cache_policy,
            view: Content::default(),
            pinned_part_table: String::new(),
        })
        .collect();
    for application in &mut applications {
        application.synchronize(random, &mut history);
    }
    for write_index in 0..WRITE_COUNT {
        let application = &mut applications[random.random_range(0..policies.len())];
        match random.random_range(0..20) {
            0..=4 => application.synchronize(random, &mut history),
            5 => application.lose_reply(random, &mut history),
            6 => application.device = volume.copy_device(&application.device),
            _ => {}
        }
        application.run_write(random, write_index, &mut history);
    }
    for application in &mut applications {
        application.synchronize(random, &mut history);
    }
    history
}

/// Returns the rows that `device` shows and their snapshot, unless a page is missing.
fn read_view(device: &Device) -> Option<(Lsn, Content)> {
    let mut lsns = Vec::new();
    let content = Content::read(|sql| {
        let result = device.query(sql, &[])?;
        lsns.push(result.view.snapshot.id.lsn);
        Ok((result.rows.columns, result.rows.rows))
    });
    lsns.dedup();
    match content {
        Ok(content) => (lsns.len() == 1).then(|| (lsns[0], content)),
        Err(error) if error.kind == ErrorKind::NotResident => None,
        Err(error) => panic!("a read failed: {error}"),
    }
}

impl Application<'_> {
    /// Syncs, and retries, forces or discards each refused write, until the outbox is empty.
    fn synchronize(&mut self, random: &mut StdRng, history: &mut History) {
        self.device.set_offline(false);
        for round in 0.. {
            assert!(round < 200, "the outbox does not drain: {:#?}", self.device.list_outbox());
            self.device.sync().unwrap();
            let outbox = self.device.list_outbox();
            let Some(entry) = outbox.iter().find(|entry| entry.state != WriteState::Queued) else {
                if outbox.is_empty() {
                    break;
                }
                continue;
            };
            assert_ne!(entry.state, WriteState::Unknown, "{entry:?}");
            let id = entry.transaction_id;
            let index = find_write_index(entry.script.as_ref().unwrap(), history);
            let write = &mut history.writes[index];
            let may_repeat =
                !write.was_forced && write.results.iter().flatten().all(Option::is_some);
            match random.random_range(0..4) {
                0 | 1 if !write.was_retried => {
                    write.was_retried = true;
                    // A write that never ran has no expectations to retry with.
                    if let Err(error) = self.device.retry_write(id) {
                        assert!(error.message.contains("no expectations"), "{error}");
                    }
                }
                2 if may_repeat => {
                    write.was_forced = true;
                    self.device.force_write(id).unwrap();
                }
                _ => {
                    write.was_abandoned = true;
                    self.device.discard_write(id).unwrap();
                }
            }
        }
        self.device.sync().unwrap();
        let (lsn, view) = read_view(&self.device).expect("an online read must succeed");
        match self.cache_policy {
            CachePolicy::WholeVolume => self.device.download_volume(|_, _| true).unwrap(),
            CachePolicy::PinnedTables if view.part_table != self.pinned_part_table => {
                self.pinned_part_table.clone_from(&view.part_table);
                for (table, sql) in list_table_queries(&view.part_table) {
                    self.device.pin_query(table, &parse_script(&sql, &[])).unwrap();
                }
            }
            CachePolicy::PinnedTables | CachePolicy::RecentQueries => {}
        }
        history.synced_views.push((lsn, view.clone()));
        self.view = view;
    }

    /// The servers decide the queued writes, and the device learns few or none of the outcomes.
    fn lose_reply(&mut self, random: &mut StdRng, history: &mut History) {
        let frame_count = random.random_range(0..3);
        self.device.set_offline(false);
        self.device.link.set_fault(Fault::CutAfter(frame_count));
        history.lost_reply_count += usize::from(self.device.sync().is_err());
        self.device.link.set_fault(Fault::None);
        self.device.set_offline(true);
    }

    /// Reads on the device itself, or on a copy of its files, which the device cannot notice.
    fn read_local_view(&self, uses_copy: bool) -> Option<(Lsn, Content)> {
        if !uses_copy {
            return read_view(&self.device);
        }
        let copy = self.volume.copy_device(&self.device);
        copy.set_offline(true);
        read_view(&copy)
    }

    /// Returns whether the outbox says that reads do not show the write `id`.
    fn is_withdrawn(&self, id: TransactionId) -> bool {
        let outbox = self.device.list_outbox();
        outbox.iter().any(|write| write.transaction_id == id && write.error.is_some())
    }

    fn run_write(&mut self, random: &mut StdRng, write_index: usize, history: &mut History) {
        let is_offline = random.random_ratio(4, 5);
        let mode = match random.random_range(0..12) {
            0 => WriteMode::Script,
            1 if !is_offline => WriteMode::Strict,
            _ => WriteMode::Checked,
        };
        let (is_interactive, uses_copy) = (random.random_ratio(1, 3), random.random_ratio(1, 3));
        self.device.set_offline(true);
        let view_before = self.read_local_view(uses_copy);
        if let (Some((_, view)), false) = (&view_before, uses_copy) {
            self.view = view.clone();
        }
        let mut statements = generate_write(random, &self.view, write_index);
        statements[0].0.insert_str(0, &format_marker(write_index));
        self.device.set_offline(is_offline);
        let submission = match is_interactive && mode != WriteMode::Script {
            true => self.submit_transaction(&statements, mode, is_offline),
            false => self.submit_script(&statements, mode, is_offline),
        };
        let Submission { id, results, is_refused } = match submission {
            Ok(Some(submission)) => submission,
            Ok(None) => return,
            Err(error) if is_refusal(&error) || error.kind == ErrorKind::NotResident => return,
            Err(error) => panic!("{error}, for {statements:#?}"),
        };
        let view_after = is_offline.then(|| self.read_local_view(uses_copy)).flatten();
        let local_changes = (view_before.zip(view_after))
            .filter(|(before, after)| before.0 == after.0)
            .map(|(before, after)| before.1.list_changes(&after.1))
            .filter(|changes| !changes.is_empty() || !self.is_withdrawn(id));
        history.writes.push(Write {
            id,
            device_index: self.index,
            mode,
            statements,
            results,
            local_changes,
            was_retried: false,
            was_forced: false,
            was_abandoned: is_refused,
        });
    }

    fn submit_script(
        &self,
        statements: &[Template],
        mode: WriteMode,
        is_offline: bool,
    ) -> Result<Option<Submission>> {
        let build_statement = |template: &Template| Statement {
            optional: true,
            ..Statement::new(template.render_for_device())
        };
        let script = Script {
            statements: statements.iter().map(build_statement).collect(),
            ..Script::default()
        };
        let pending = self.device.submit_script(&script, &create_options(mode))?;
        self.finish_submission(pending, None, is_offline)
    }

    fn submit_transaction(
        &self,
        statements: &[Template],
        mode: WriteMode,
        is_offline: bool,
    ) -> Result<Option<Submission>> {
        let mut transaction = self.device.begin_write(&create_options(mode))?;
        let mut results = Vec::new();
        for template in statements {
            // After a failed insert, `last_insert_rowid()` would be that of an earlier transaction.
            if template.0.contains("last_insert_rowid") && results.last() == Some(&None) {
                return Ok(None);
            }
            results.push(match transaction.execute(&template.render_for_device(), &[]) {
                Err(error) if error.message.contains("constraint failed") => None,
                result => Some(result?.rows),
            });
        }
        self.finish_submission(transaction.submit()?, Some(results), is_offline)
    }

    fn finish_submission(
        &self,
        pending: lazypage_client::PendingWrite,
        results: Option<Vec<Option<Vec<Row>>>>,
        is_offline: bool,
    ) -> Result<Option<Submission>> {
        let Some(id) = pending.get_transaction_id() else { return Ok(None) };
        let is_refused = match (!is_offline).then(|| pending.wait()) {
            Some(Err(error)) if !is_refusal(&error) => panic!("write {id} failed: {error}"),
            Some(Err(_)) => {
                self.device.list_outbox().iter().all(|entry| entry.transaction_id != id)
            }
            Some(Ok(_)) | None => false,
        };
        Ok(Some(Submission { id, results, is_refused }))
    }
}

struct Submission {
    id: TransactionId,
    results: Option<Vec<Option<Vec<Row>>>>,
    /// The write was refused, and is not in the outbox.
    is_refused: bool,
}

fn is_refusal(error: &Error) -> bool {
    use ErrorKind::{Blocked, Conflict, SqlError, StaleSnapshot};
    matches!(error.kind, Blocked | Conflict | SqlError | StaleSnapshot)
}

/// A comment that identifies a write in the outbox, where a retry gives it another id.
fn format_marker(write_index: usize) -> String {
    format!("/* write {write_index} */ ")
}

fn find_write_index(script: &Script, history: &History) -> usize {
    let sql = &script.statements[0].sql;
    let is_match = |write: &Write| write.statements[0].render_for_device() == *sql;
    history.writes.iter().position(is_match).unwrap_or_else(|| panic!("no write has the SQL {sql}"))
}
