//! The private copy of the view on which failed writes run again.

use std::sync::Arc;

use lazypage_conflict::{ColumnOrigin, Layer, ScratchDatabase};
use lazypage_core::{
    Result, TransactionId, bail,
    script::{ResultExpectation, Rows, Script},
};
use lazypage_executor::{DirtyPages, Omission, RunMode, RunOptions};
use lazypage_replica::WriteMode;

use super::{ReadOptions, read::create_read_options, session::Session};
use crate::Replica;

pub(crate) struct ScratchSessions<'a> {
    replica: &'a Replica,
    current: Session,
    /// Opened by the first write.
    rebased: Option<Session>,
    last_changes: Option<DirtyPages>,
}

impl<'a> ScratchSessions<'a> {
    pub fn open(replica: &'a Replica) -> Result<Self> {
        let current = replica.open_read_session(ReadOptions::default())?;
        Ok(Self { replica, current, rebased: None, last_changes: None })
    }

    fn get_rebased_session(&mut self) -> Result<&mut Session> {
        let reader = self.current.get_reader();
        match &mut self.rebased {
            Some(session) => Ok(session),
            slot => {
                Ok(slot.insert(self.replica.open_session(reader.view.clone(), reader.may_fetch)?))
            }
        }
    }
}

impl ScratchDatabase for ScratchSessions<'_> {
    fn load_script(&mut self, id: TransactionId) -> Result<Script> {
        Ok(self.replica.read_write_script(id)?.unwrap_or_default())
    }

    fn run_query(
        &mut self,
        script: Script,
        layer: Layer,
    ) -> Result<(Rows, Option<ResultExpectation>)> {
        let rebased = self.rebased.as_mut().filter(|_| layer == Layer::Rebased);
        let session = rebased.unwrap_or(&mut self.current);
        let execution = session.run_script(&Arc::new(script), create_read_options())?;
        let query = execution.read_token.and_then(|mut token| token.queries.pop());
        Ok((execution.rows, query.and_then(|query| query.statement.expect?.result)))
    }

    fn list_column_origins(&mut self, sql: &str) -> Result<Vec<ColumnOrigin>> {
        self.rebased.as_mut().unwrap_or(&mut self.current).get_connection().list_column_origins(sql)
    }

    fn list_external_index_tables(&mut self) -> Result<Vec<String>> {
        let session = self.rebased.as_mut().unwrap_or(&mut self.current);
        session.get_connection().list_external_index_tables()
    }

    fn record_write(&mut self, script: Script, mode: WriteMode) -> Result<Script> {
        let mode = match mode {
            WriteMode::Script => RunMode::RecordScript,
            WriteMode::Checked | WriteMode::Strict => RunMode::RecordChecked,
        };
        let session = self.get_rebased_session()?;
        session.allow_partial_writes();
        let options = RunOptions { discard_rows: true, keep_large_samples: true, ..mode.into() };
        let execution = session.run_script(&Arc::new(script), options)?;
        if session.get_omission() >= Omission::Writes {
            bail!(
                NotResident,
                "a trigger or cascade of the write needs a page that is not resident"
            );
        }
        self.last_changes = execution.changes;
        Ok(execution.script.expect("a recording mode returns the script"))
    }

    fn apply_last_write(&mut self) -> Result<()> {
        let changes = self.last_changes.take();
        self.get_rebased_session()?.apply_changes(changes.as_ref())
    }

    fn discard_writes(&mut self) -> Result<()> {
        (self.rebased, self.last_changes) = (None, None);
        Ok(())
    }
}
