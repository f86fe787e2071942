//! Detects a worker process that is stopped or blocked, and so never reaches its CPU limit.

use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Checks are counted instead of time, since the node may be paused together with its worker.
const STALLED_CHECK_COUNT: u32 = 5;
/// The indexes in `/proc/PID/stat`, after the command name.
const STATE_INDEX: usize = 0;
const USER_TIME_INDEX: usize = 11;

#[derive(Debug, PartialEq, Eq)]
struct Activity {
    cpu_tick_count: u64,
    is_runnable: bool,
}

fn parse_activity(stat_line: &str) -> Option<Activity> {
    let fields = Vec::from_iter(stat_line.rsplit_once(')')?.1.split_whitespace());
    let parse_count = |index: usize| fields.get(index)?.parse::<u64>().ok();
    Some(Activity {
        cpu_tick_count: parse_count(USER_TIME_INDEX)? + parse_count(USER_TIME_INDEX + 1)?,
        is_runnable: *fields.get(STATE_INDEX)? == "R",
    })
}

/// Returns the CPU time of the process, and whether any of its threads is runnable.
fn read_activity(process_id: u32) -> Option<Activity> {
    let read_file = |path| parse_activity(&std::fs::read_to_string(path).ok()?);
    let directory = std::path::PathBuf::from(format!("/proc/{process_id}"));
    let threads = std::fs::read_dir(directory.join("task")).ok()?.flatten();
    let is_runnable =
        threads.filter_map(|it| read_file(it.path().join("stat"))).any(|it| it.is_runnable);
    Some(Activity { is_runnable, ..read_file(directory.join("stat"))? })
}

/// Completes once the process has neither used nor waited for a processor in [`STALLED_CHECK_COUNT`]
/// consecutive checks. Without `/proc`, it never completes.
pub async fn wait_for_stall(process_id: Option<u32>) {
    let (mut previous, mut stalled_count) = (None, 0);
    while stalled_count < STALLED_CHECK_COUNT {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let activity = process_id.and_then(read_activity);
        let is_stalled =
            activity.as_ref().is_some_and(|it| !it.is_runnable) && activity == previous;
        stalled_count = if is_stalled { stalled_count + 1 } else { 0 };
        previous = activity;
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn command_name_does_not_shift_the_fields() {
        let activity = parse_activity("7 (a) R b) T 1 7 7 0 -1 0 9 0 0 0 120 30 0 0 20 0 2");
        assert_eq!(activity, Some(Activity { cpu_tick_count: 150, is_runnable: false }));
        assert_eq!(parse_activity("7 (a) R 1"), None);
    }

    #[tokio::test(start_paused = true)]
    async fn process_with_a_runnable_thread_is_not_stalled() {
        let stall = wait_for_stall(Some(std::process::id()));
        assert!(tokio::time::timeout(100 * CHECK_INTERVAL, stall).await.is_err());
    }
}
