//! A resolution discards only what its conflict lists, and ends that conflict or fails.

use super::*;

/// Returns the table, the name and `mine` of each discardable column.
fn list_discardable_values(conflict: &WriteConflict) -> Vec<String> {
    let rows = conflict.rows.iter().filter(|row| row.cause == RowCause::Discardable);
    let cells = rows.flat_map(|row| row.columns.iter().map(move |column| (&row.table, column)));
    cells.map(|(table, column)| format!("{table}.{}={}", column.name, column.mine)).collect()
}

#[test]
fn conflict_without_an_assigned_row_lists_each_change_that_keep_theirs_discards() {
    let edits = [
        "SELECT status FROM job WHERE id = 2; UPDATE job SET hours = 1 WHERE id = 1; \
         INSERT INTO event (job_id, text) VALUES (1, 'arrived')",
        "UPDATE job SET hours = 2, note = 'kept' WHERE id = 1",
    ];
    let rival_sql = "UPDATE job SET status = 'held' WHERE id = 2";
    let (volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &edits, rival_sql);
    let conflict = get_only_conflict(&device);
    assert_eq!(conflict.rows[0].cause, RowCause::Read);
    let expected = ["job.hours=2", "event.job_id=1", "event.text='arrived'"];
    assert_eq!(list_discardable_values(&conflict), expected);

    let (mine, theirs) = (Resolution::KeepMine, Resolution::KeepTheirs);
    for mixed in [[&theirs, &mine, &mine], [&mine, &theirs, &mine]] {
        let resolution = Resolution::PerRow(mixed.map(Clone::clone).to_vec());
        let error = device.resolve_conflict(&conflict.token, &resolution).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument);
    }
    resolve_and_sync(&device, &Resolution::PerRow(vec![theirs; 3]));
    assert_eq!(volume.read_verified(JOB_SQL), "open,0,kept".into());
    assert_eq!(volume.read_verified("SELECT count(*) FROM event"), 0.into());
}

#[test]
fn failed_statement_is_listed_with_the_other_changes_of_its_write() {
    let edit = "UPDATE job SET hours = 1 WHERE id = 1; INSERT INTO event (job_id) VALUES (2)";
    let rival_sql = "DELETE FROM job WHERE id = 2";
    let (_volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &[edit], rival_sql);
    let conflict = get_only_conflict(&device);
    assert_eq!((conflict.rows[0].cause, &conflict.rows[0].table[..]), (RowCause::Failed, "event"));
    assert_eq!(list_discardable_values(&conflict), ["job.hours=1"]);
}

#[test]
fn keep_mine_fails_for_a_write_that_names_a_discarded_row() {
    let edits = [
        "SELECT status FROM job WHERE id = 2; INSERT INTO setting VALUES ('s0', 1)",
        "SAVEPOINT inner; REPLACE INTO setting VALUES ('s0', 2); ROLLBACK TO inner; RELEASE inner; \
         UPDATE job SET hours = 1 WHERE id = 1",
    ];
    let rival_sql = "UPDATE job SET status = 'held' WHERE id = 2";
    let (_volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &edits, rival_sql);
    device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepTheirs).unwrap();
    assert_eq!(device.sync().unwrap().refused.len(), 1);

    let conflict = get_only_conflict(&device);
    let error = device.resolve_conflict(&conflict.token, &Resolution::KeepMine).unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidArgument);
    assert!(error.message.contains("force it or discard it"), "{error}");
    resolve_and_sync(&device, &Resolution::KeepTheirs);
}

#[test]
fn external_content_index_adds_no_row_to_a_conflict() {
    let schema_sql = format!(
        "{SCHEMA_SQL}
        CREATE VIRTUAL TABLE job_text USING fts5(status, note, content=job, content_rowid=id);
        INSERT INTO job_text (job_text) VALUES ('rebuild');
        CREATE TRIGGER index_job AFTER UPDATE ON job BEGIN
            INSERT INTO job_text (job_text, rowid, status, note)
                VALUES ('delete', old.id, old.status, old.note);
            INSERT INTO job_text (rowid, status, note) VALUES (new.id, new.status, new.note);
        END;"
    );
    let edits = ["UPDATE job SET hours = 1, note = 'new seal' WHERE id = 1"];
    let rival_sql = "UPDATE job SET hours = 2, status = 'on hold' WHERE id = 1";
    let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &edits, rival_sql);
    let [row] = get_only_conflict(&device).rows.try_into().unwrap();
    assert_eq!(Vec::from_iter(row.columns.iter().map(|column| &column.name)), ["hours"]);
    resolve_and_sync(&device, &Resolution::KeepTheirs);
    assert_eq!(volume.read_verified(JOB_SQL), "on hold,2,new seal".into());
    volume.commit_sql("INSERT INTO job_text (job_text, rank) VALUES ('integrity-check', 1); UPDATE job SET hours = 3");
}
