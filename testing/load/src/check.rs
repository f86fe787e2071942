//! The last phase of a run: the invariants and `integrity_check` of each database.

use std::sync::Arc;

use anyhow::Result;
use lazypage_client::{Client, MemoryStore, ReadOptions, ReplicaOptions, Script, Statement, Value};

use crate::database::{Variables, open_database, query_rows};
use crate::results::Violations;
use crate::setup::{DatabaseContext, UNTIMED_TIMEOUT, retry_transient};

/// Returns all rows of a statement with the given variables.
type Query<'a> = dyn Fn(&str, &Variables) -> Result<Vec<Vec<Value>>> + 'a;

impl DatabaseContext<'_> {
    /// Exports the latest snapshot and checks the file with plain SQLite.
    pub fn check_export(&self) -> Result<Violations> {
        let directory = tempfile::tempdir_in(self.scratch_directory)?;
        let path = directory.path().join("exported.sqlite");
        let admin = self.connection.create_admin(UNTIMED_TIMEOUT);
        admin.export_file(&self.format_volume_name(), None, &path, |_| {})?;
        let connection = open_database(&path)?;
        let query = |sql: &str, variables: &Variables| query_rows(&connection, sql, variables);
        let mut violations = self.check_invariants(&query);
        let result = query("PRAGMA integrity_check(5)", &Variables::new());
        self.compare_result("integrity_check", result, Value::Text("ok".into()), &mut violations);
        Ok(violations)
    }

    /// Runs the invariants on a new replica, which fetches only the pages that they read.
    pub fn check_replica(&self) -> Result<Violations> {
        let client = Client::new(self.connection.transport.clone(), &self.connection.token);
        let (volume, store) = (self.format_volume_name(), Arc::new(MemoryStore::default()));
        let client = client.with_timeout(UNTIMED_TIMEOUT);
        let replica = client.open_replica_in(&volume, store, ReplicaOptions::default())?;
        retry_transient(|| replica.sync())?;
        Ok(self.check_invariants(&|sql, variables| {
            let parameters = variables.clone().into_iter().collect();
            let script =
                Script { statements: vec![Statement::new(sql)], parameters, ..Script::default() };
            Ok(retry_transient(|| replica.query_script(&script, ReadOptions::default()))?.rows.rows)
        }))
    }

    fn check_invariants(&self, query: &Query) -> Violations {
        let schema = self.plan.get_schema(self.database_index);
        let mut variables = self.catalog.constants[&self.database_index].clone();
        for name in schema.transactions.keys() {
            let count = self.catalog.commit_counts.get_count(self.database_index, name);
            variables.insert(format!("acknowledged_{name}"), Value::Integer(count as i64));
        }
        let mut violations = Violations::default();
        for (name, sql) in &schema.invariants {
            let subject = format!("invariant {name}");
            self.compare_result(
                &subject,
                query(sql, &variables),
                Value::Integer(1),
                &mut violations,
            );
        }
        violations
    }

    fn compare_result(
        &self,
        subject: &str,
        result: Result<Vec<Vec<Value>>>,
        expected: Value,
        violations: &mut Violations,
    ) {
        let problem = match result {
            Ok(rows) if rows == [[expected]] => return,
            Ok(rows) => format!("returned {:?}", &rows[..rows.len().min(5)]),
            Err(error) => format!("failed: {error:#}"),
        };
        violations.add_violation(format!("{}: {subject} {problem}", self.format_volume_name()));
    }
}
