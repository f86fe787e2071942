//! Scripts that need a worker process, and faults of the server.

use std::time::Duration;

use futures::{TryStreamExt, executor::block_on};
use lazypage_client::{ErrorKind, MemoryStore, Value, WriteMode, WriteOptions, parse_script};
use lazypage_cluster::{ClusterOptions, Role};
use lazypage_core::{
    Access, Outcome, PageSet,
    wire::{Exchange, Frame, Operation, Prefetch},
};

use super::{
    ENDLESS_SERIES, SUM_VISITS,
    requests::{Connection, create_write, wait_for_outcome},
};
use crate::{
    command_line::wait_until,
    support::{JOBS_SQL, Volume, create_options, format_increment, start_cluster},
};

/// Returns the process ids of the workers of all nodes, except for the inline ones.
fn list_workers(volume: &Volume) -> Vec<i32> {
    list_children(volume, "sql-worker\0")
}

/// Returns the field `utime` of proc(5), in units of 10 ms.
fn read_user_ticks(pid: i32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    status.rsplit_once(')')?.1.split_whitespace().nth(11)?.parse().ok()
}

fn send_signal(pid: i32, signal: i32) {
    // SAFETY: the call takes only integers.
    assert_eq!(unsafe { libc::kill(pid, signal) }, 0);
}

/// Returns the children of all nodes whose command line ends with `suffix`.
fn list_children(volume: &Volume, suffix: &str) -> Vec<i32> {
    let nodes = volume.cluster.list_processes().into_iter().filter(|it| it.role == Role::Node);
    (nodes.flat_map(|node| std::fs::read_dir(format!("/proc/{}/task", node.pid.unwrap())).unwrap()))
        .filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("children")).ok())
        .flat_map(|text| Vec::from_iter(text.split_whitespace().map(|pid| pid.parse().unwrap())))
        .filter(|pid| {
            std::fs::read_to_string(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|it| it.ends_with(suffix))
        })
        .collect()
}

fn create_isolated_volume() -> Volume {
    Volume::create_on(start_cluster(ClusterOptions::for_tests()), JOBS_SQL)
}

#[test]
fn single_calls_that_would_take_minutes_are_refused() {
    let volume = Volume::create(
        "CREATE VIRTUAL TABLE search USING fts5(body); CREATE VIRTUAL TABLE old USING fts4(body);
        CREATE TABLE checked (text, CHECK (trim(text, replace(text, 'a', 'b') || 'a') = ''));
        INSERT INTO search VALUES (replace(printf('%.*c', 100000, 'a'), 'a', 'a '));
        INSERT INTO old SELECT body FROM search;",
    );
    let (long_text, many_terms) = ("printf('%.*c', 8000000, 'a')", "a ".repeat(9));
    let connection = Connection::open(&volume);
    for sql in [
        format!("SELECT snippet(search, 0, '[', ']', '', 10) FROM search('{many_terms}')"),
        format!(
            "SELECT rank FROM search('{many_terms}') WHERE rank MATCH 'snippet(0, 1, 2, 3, 10)'"
        ),
        format!("SELECT instr({long_text}, substr({long_text}, 4000000) || 'b')"),
        format!("SELECT {long_text} LIKE '%' || substr({long_text}, 1, 4000) || 'b'"),
        "INSERT INTO checked VALUES (printf('%.*c', 200000, 'a'))".into(),
    ] {
        let Outcome::Refused(error) = connection.decide_script(&sql) else { panic!("{sql}") };
        assert_eq!(error.kind, ErrorKind::LimitExceeded, "{sql}: {error}");
    }
}

#[test]
fn results_do_not_depend_on_the_inline_limits() {
    let volume = Volume::create(
        "CREATE TABLE result (value); CREATE VIRTUAL TABLE search USING fts5(body);
        CREATE VIRTUAL TABLE old USING fts4(body);
        INSERT INTO search VALUES ('one two'); INSERT INTO old VALUES ('one two');",
    );
    let connection = Connection::open(&volume);
    let series = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300000)";
    let cases: [(String, Value); _] = [
        ("length(printf('%.*c', 8000000, 'a'))".into(), 8_000_000.into()),
        ("instr(printf('%.*cb', 9000, 'a'), printf('%.*cb', 999, 'a'))".into(), 8002.into()),
        ("SELECT highlight(search, 0, '[', ']') FROM search('two')".into(), "one [two]".into()),
        ("SELECT offsets(old) FROM old WHERE old MATCH 'two'".into(), "0 0 4 3".into()),
        (format!("{series} SELECT length(group_concat(1, '')) FROM n"), 300_000.into()),
    ];
    for (expression, expected) in cases {
        connection.decide_script(&format!("INSERT INTO result VALUES (({expression}))"));
        let actual = volume.read_verified("SELECT value FROM result");
        assert_eq!(actual, expected, "{expression}");
        connection.decide_script("DELETE FROM result");
    }
}

#[test]
fn large_changes_commit_between_small_writes() {
    let volume = Volume::create(JOBS_SQL);
    let connection = Connection::open(&volume);
    let insert = "INSERT INTO note (job_id, text) SELECT id, hex(randomblob(2500)) FROM job";
    let scripts =
        (0..3).flat_map(|_| [insert.to_owned(), format_increment(1), format_increment(2)]);
    let calls = Vec::from_iter(scripts.map(|sql| connection.start_call(create_write(&sql))));
    for outcome in calls.into_iter().map(wait_for_outcome) {
        assert!(matches!(outcome, Ok(Outcome::Committed { .. })), "{outcome:?}");
    }
    assert_eq!(volume.read_verified("SELECT sum(length(text)) FROM note"), 30_000_000.into());
    assert_eq!(volume.read_verified(SUM_VISITS), 6.into());
}

#[test]
fn prefetch_sends_every_page_of_a_long_scan_and_sees_its_prelude() {
    let volume = Volume::create(
        "PRAGMA page_size = 512; CREATE TABLE item (id INTEGER PRIMARY KEY, quantity, text);
        CREATE TABLE flag (is_set);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 60000)
        INSERT INTO item SELECT i, 1, randomblob(400) FROM n",
    );
    let prefetch = Prefetch {
        prelude: vec![parse_script("INSERT INTO flag VALUES (1)", &[])],
        scripts: vec![parse_script("SELECT sum(quantity) FROM flag CROSS JOIN item", &[])],
        ..Prefetch::default()
    };
    let connection = Connection::open(&volume);
    let frames = connection.start_call(Operation::Fetch { lsn: None, prefetch });
    let (mut page_count, mut sent_pages) = (0, PageSet::default());
    for frame in block_on(frames.try_collect::<Vec<_>>()).unwrap() {
        match frame {
            Frame::Snapshot(info) => page_count = info.page_count,
            Frame::Pages(pages) => sent_pages.extend(pages.iter().map(|page| page.index)),
            frame => assert!(matches!(frame, Frame::Revalidated { .. }), "{frame:?}"),
        }
    }
    assert!(page_count > 60_000);
    assert_eq!(sent_pages.len(), u64::from(page_count));
}

#[test]
fn flood_gets_two_workers_which_end_when_the_client_has_gone() {
    let volume = create_isolated_volume();
    let connection = Connection::open(&volume);
    let endless = format!("{ENDLESS_SERIES} SELECT count(*) FROM n");
    let mut calls = Vec::from_iter((0..100).map(|_| connection.start_call(create_write(&endless))));
    wait_until("two workers run", || list_workers(&volume).len() == 2);
    assert!(matches!(wait_for_outcome(calls.remove(0)), Ok(Outcome::Refused(_)) | Err(_)));
    assert!(list_workers(&volume).len() <= 4, "two run, and two may be ending");
    // The other scripts would take 100 s, and an idle worker stays for 30 s.
    drop(calls);
    wait_until("no worker runs", || list_workers(&volume).is_empty());
}

#[test]
fn count_of_a_large_table_in_memory_needs_a_worker() {
    let options = ClusterOptions { node_count: 1, ..ClusterOptions::for_tests() };
    let volume = Volume::create_on(start_cluster(options), "CREATE TABLE item (text)");
    let connection = Connection::open(&volume);
    // Each strict commit is small enough to stay in the node's memory, and runs on the device.
    let device = volume.create_device();
    let insert = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
        INSERT INTO item SELECT zeroblob(3000) FROM n";
    for _ in 0..10 {
        device.execute(insert, &[], &create_options(WriteMode::Strict)).unwrap();
    }
    let Outcome::Unchanged { rows, .. } = connection.decide_script("SELECT count(*) FROM item")
    else {
        panic!("the query has failed")
    };
    assert_eq!(rows.rows, [[5000.into()]]);
    assert!(!list_workers(&volume).is_empty());
}

#[test]
fn killed_worker_leaves_its_write_undecided() {
    let volume = create_isolated_volume();
    let connection = Connection::open(&volume);
    let call =
        connection.start_call(create_write(&format!("{ENDLESS_SERIES} SELECT max(i) FROM n")));
    // The node replaces a worker that dies before it has received its script.
    let find_busy_worker =
        || list_workers(&volume).into_iter().find(|pid| read_user_ticks(*pid) >= Some(10));
    wait_until("a worker runs the script", || find_busy_worker().is_some());
    send_signal(find_busy_worker().unwrap(), libc::SIGKILL);
    assert_eq!(wait_for_outcome(call).unwrap_err().kind, ErrorKind::Unavailable);
}

#[test]
fn corrupt_page_leaves_a_write_undecided_until_it_is_repaired() {
    let volume = Volume::create(JOBS_SQL);
    let (connection, device) = (Connection::open(&volume), volume.create_device());
    let replace_root_page = |page: &[u8]| {
        let mut transaction = device.begin_pages().unwrap();
        let previous = transaction.read_page(1).unwrap().to_vec();
        transaction.write_page(1, page).unwrap();
        transaction.commit(&WriteOptions::default()).unwrap();
        previous
    };
    let intact_page = replace_root_page(&[0xFF; 4096]);
    let needs_worker = "SELECT length(randomblob(8000000))";
    let writes = ["SELECT 1", needs_worker]
        .map(|sql| create_write(&format!("{sql}; {}", format_increment(1))));
    for write in &writes {
        let error = wait_for_outcome(connection.start_call(write.clone())).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corrupt, "{error}");
    }
    replace_root_page(&intact_page);
    writes.into_iter().for_each(|write| drop(wait_for_outcome(connection.start_call(write))));
    assert_eq!(volume.read_verified(SUM_VISITS), 2.into());
}

#[test]
fn transaction_with_100_mb_of_parameters_commits_with_a_submit_token() {
    let volume = Volume::create("CREATE TABLE photo (id INTEGER PRIMARY KEY, image BLOB)");
    let lifetime = Duration::from_secs(3600);
    let token = volume.cluster.issue_token("tablet", &[&volume.name], Access::Submit, lifetime);
    let device = volume.open_device(MemoryStore::default(), |client| {
        client.set_token(token.as_ref().unwrap());
        client
    });
    device.sync().unwrap();
    let photos = Vec::from_iter((0..20).map(|byte| Value::Blob(vec![byte; 5_000_000])));
    let sql = format!("INSERT INTO photo (image) VALUES {}", ["(?)"; 20].join(", "));
    device.execute(&sql, &photos, &create_options(WriteMode::Checked)).unwrap();
    let sql = "SELECT sum(length(image)) + count(DISTINCT substr(image, -1)) FROM photo";
    assert_eq!(volume.read_verified(sql), 100_000_020.into());
}

#[test]
fn worker_leaves_half_of_the_processors_to_its_node() {
    let volume = create_isolated_volume();
    let outcome = Connection::open(&volume)
        .decide_script("UPDATE job SET visits = length(printf('%.*c', 8000000, 'a')) WHERE id = 1");
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    let [worker_pid] = list_workers(&volume)[..] else { panic!("expected one worker") };
    let status = std::fs::read_to_string(format!("/proc/{worker_pid}/status")).unwrap();
    let mask = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed:")).unwrap();
    let allowed_count: u32 =
        mask.chars().filter_map(|it| it.to_digit(16)).map(u32::count_ones).sum();
    let core_count = std::thread::available_parallelism().unwrap().get() as u32;
    assert_eq!(allowed_count, (core_count / 2).max(1));
}

#[test]
fn short_script_commits_once_although_its_process_dies_or_hangs() {
    let options = ClusterOptions { node_count: 1, ..ClusterOptions::for_tests() };
    let volume = Volume::create_on(start_cluster(options), JOBS_SQL);
    for signal in [libc::SIGSTOP, libc::SIGKILL] {
        let mut pids = Vec::new();
        wait_until("an inline worker runs", || {
            pids = list_children(&volume, "inline\0");
            !pids.is_empty()
        });
        pids.into_iter().for_each(|pid| send_signal(pid, signal));
        let outcome = Connection::open(&volume).decide_script(&format_increment(1));
        assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    }
    assert_eq!(volume.read_verified(SUM_VISITS), 2.into());
}

#[test]
fn endless_scripts_do_not_hold_up_another_volume() {
    check_burst_of_endless_scripts(false);
}

#[test]
fn endless_scripts_after_a_refused_one_do_not_hold_up_another_volume() {
    check_burst_of_endless_scripts(true);
}

fn check_burst_of_endless_scripts(has_prior_refusal: bool) {
    let options = ClusterOptions { node_count: 1, ..ClusterOptions::for_tests() };
    let slow_volume = Volume::create_on(start_cluster(options), JOBS_SQL);
    let other_volumes = [(); 4].map(|()| Volume::create_on(slow_volume.cluster.clone(), JOBS_SQL));
    // Together these take 200 s of CPU time, which is longer than any call below waits.
    let endless = format!("{}; {ENDLESS_SERIES} SELECT count(*) FROM n", format_increment(1));
    let connection = Connection::open(&slow_volume);
    if has_prior_refusal {
        let Outcome::Refused(error) = connection.decide_script(&endless) else {
            panic!("it has ended")
        };
        assert_eq!(error.kind, ErrorKind::LimitExceeded);
    }
    for volume in &other_volumes {
        let _calls =
            Vec::from_iter((0..100).map(|_| connection.start_call(create_write(&endless))));
        wait_until("two workers run", || list_workers(&slow_volume).len() >= 2);
        for sql in ["SELECT 1", "SELECT length(randomblob(8000000))"] {
            let sql = format!("{sql}; {}", format_increment(1));
            let outcome = Connection::open(volume).decide_script(&sql);
            assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
        }
    }
}

/// Returns the niceness of a thread of `pid` that has used 10 ticks of CPU time. See proc(5).
fn find_busy_niceness(pid: i32) -> Option<i32> {
    std::fs::read_dir(format!("/proc/{pid}/task")).ok()?.find_map(|task| {
        let text = std::fs::read_to_string(task.ok()?.path().join("stat")).ok()?;
        let get_field = |index| text.split(' ').nth(index)?.parse::<i32>().ok();
        get_field(18).filter(|_| get_field(13) >= Some(10))
    })
}

#[test]
fn script_that_holds_the_turn_has_the_priority_of_its_node() {
    let volume = create_isolated_volume();
    let Operation::Exchange(exchange) =
        create_write(&format!("{ENDLESS_SERIES} SELECT max(i) FROM n"))
    else {
        unreachable!("a write is in an exchange")
    };
    // With a ticket, an administrator's long script runs only in its turn.
    let connection = Connection::open(&volume);
    let _call =
        connection.start_call(Operation::Exchange(Exchange { ticket: Some(1), ..exchange }));
    let mut niceness = None;
    wait_until("the script runs", || {
        niceness = list_workers(&volume).into_iter().find_map(find_busy_niceness);
        niceness.is_some()
    });
    // SAFETY: the call takes only integers.
    assert_eq!(niceness, Some(unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }));
}
