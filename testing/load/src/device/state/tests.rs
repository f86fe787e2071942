//! The application's retries, against a server that refuses every fourth write that it runs.

use lazypage_client::{Error, ErrorKind};

use super::*;
use crate::device::process::Reply;

#[test]
fn attempts_for_a_backlog_with_conflicts_are_linear_in_its_length() {
    const WRITE_COUNT: usize = 400;
    let mut state = DeviceState::new(Mode::Checked, false, RandomStream::seed_from_u64(0));
    let draw = |name: &str, _: &mut RandomStream| {
        let (script, delays_ms, empty_results) = Default::default();
        let (name, kind) = (name.to_owned(), TransactionKind::Write);
        Ok(DrawnTransaction { name, kind, script, delays_ms, empty_results })
    };
    state.begin_window(false);
    state.begin_wake(0.0, 1.0, &vec!["update".to_owned(); WRITE_COUNT], &draw);
    // The refusal of each write in flight, if it has one.
    let mut refusals = VecDeque::<Option<ErrorKind>>::new();
    let (mut calls, mut attempt_count, mut run_count) = (Vec::new(), 0, 0);
    while !state.is_idle() {
        calls.extend(state.take_tasks(false));
        // The device submits all that it may before an outcome arrives.
        calls.sort_by_key(|task| !matches!(task, Task::Call(Call::Wait { .. })));
        let Some(Task::Call(call)) = calls.pop() else { panic!("the device makes no call") };
        let reply = match call {
            Call::Run { .. } => {
                let is_blocked = refusals.iter().any(Option::is_some);
                attempt_count += 1;
                run_count += usize::from(!is_blocked);
                let conflict = run_count.is_multiple_of(4).then_some(ErrorKind::Conflict);
                refusals.push_back(is_blocked.then_some(ErrorKind::Blocked).or(conflict));
                Reply::Submitted { transaction_id: TransactionId::default(), handle: None }
            }
            Call::Wait { .. } if let Some(kind) = refusals.pop_front().flatten() => {
                Reply::Refused(Error::new(kind, "refused"))
            }
            _ => Reply::Finished { attempt_count: 1 },
        };
        state.finish_call(&call, reply, 0.0, false);
    }
    assert!(attempt_count < 4 * WRITE_COUNT, "{attempt_count} attempts");
}
