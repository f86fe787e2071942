//! One device against the model of the servers, with lost, duplicated and reordered messages,
//! crashes and a weak token.

use std::collections::VecDeque;

use lazypage_core::{
    Access, ErrorKind, Outcome,
    wire::{Frame, Operation},
};
use lazypage_replica::{CallId, MemoryStore, OutboxEntry};
use proptest::{prelude::*, sample::Index};

use crate::{server::Server, support::*};

#[derive(Clone, Debug)]
enum Step {
    Queue {
        key: u64,
        photo_bytes: usize,
        is_background: bool,
        is_conflicting: bool,
    },
    Poll,
    RequestSync,
    /// The servers handle a request. It stays in the network if `is_duplicated`.
    Serve {
        request: Index,
        is_duplicated: bool,
    },
    Receive(Index),
    Fail(Index),
    LoseChunk,
    Crash,
    SetAccess(Access),
    Retry(Index),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let photo_bytes = prop::sample::select(&[0, 0, 0, 20_000, 70_000][..]);
    prop_oneof![
        4 => (0..4u64, photo_bytes, any::<bool>(), prop::bool::weighted(0.15)).prop_map(
            |(key, photo_bytes, is_background, is_conflicting)| {
                Step::Queue { key, photo_bytes, is_background, is_conflicting }
            }
        ),
        8 => Just(Step::Poll),
        1 => Just(Step::RequestSync),
        8 => (any::<Index>(), prop::bool::weighted(0.2))
            .prop_map(|(request, is_duplicated)| Step::Serve { request, is_duplicated }),
        16 => any::<Index>().prop_map(Step::Receive),
        2 => any::<Index>().prop_map(Step::Fail),
        1 => prop_oneof![
            Just(Step::LoseChunk),
            Just(Step::Crash),
            prop::sample::select(&[Access::Read, Access::Write, Access::Write][..]).prop_map(Step::SetAccess),
        ],
        1 => any::<Index>().prop_map(Step::Retry),
    ]
}

struct Simulation {
    store: MemoryStore,
    driver: Driver,
    server: Server,
    /// A request of a crashed process has no call.
    requests: Vec<(Option<CallId>, Operation)>,
    replies: Vec<(CallId, VecDeque<Frame>)>,
    /// For each write by its number, its key and whether it is a background write.
    writes: Vec<(u64, bool)>,
    /// For each write, its first sequence.
    sequences: Vec<u64>,
    /// The numbers of the writes that were queued again, and so commit after later ones.
    reordered_numbers: Vec<u8>,
}

impl Simulation {
    fn queue_write(&mut self, key: u64, photo_bytes: usize, is_background: bool) {
        let (number, mut script) = (self.writes.len() as u8, create_script(key));
        script.statements[0].parameters.push(vec![number; photo_bytes].into());
        let mut entry = create_script_entry(number, script);
        entry.is_background = is_background;
        self.driver.device.state.enqueue_entry(entry).unwrap();
        self.sequences
            .push(self.driver.device.state.find_entry(create_id(number)).unwrap().sequence);
        self.writes.push((key, is_background));
    }

    fn retry_write(&mut self, choice: Index) {
        let state = &mut self.driver.device.state;
        let ids: Vec<_> = state.iterate_failed_entries().map(OutboxEntry::get_id).collect();
        if !ids.is_empty() {
            state.retry_entry(*choice.get(&ids), false).unwrap();
        }
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::Queue { key, photo_bytes, is_background, is_conflicting } => {
                let id = create_id(self.writes.len() as u8);
                self.server.conflicting_ids.extend(is_conflicting.then_some(id));
                self.queue_write(key, photo_bytes, is_background);
            }
            Step::Poll => {
                self.requests.extend(self.driver.poll_call().map(|it| (Some(it.id), it.operation)));
            }
            Step::RequestSync => _ = self.driver.device.request_sync(Vec::new(), None),
            Step::Serve { request, is_duplicated } if !self.requests.is_empty() => {
                let (id, operation) = self.requests.remove(request.index(self.requests.len()));
                self.requests.extend(is_duplicated.then(|| (None, operation.clone())));
                let frames = self.server.build_reply(operation);
                self.replies.extend(id.map(|id| (id, frames.into())));
            }
            Step::Receive(choice) if !self.replies.is_empty() => {
                let position = choice.index(self.replies.len());
                let (id, frames) = &mut self.replies[position];
                match frames.pop_front() {
                    Some(frame) => self.driver.device.handle_frame(*id, frame),
                    None => self.driver.send_reply(self.replies.remove(position).0, []),
                }
            }
            Step::Fail(choice) => {
                let requested = self.requests.iter().filter_map(|(id, _)| *id);
                let ids: Vec<_> = requested.chain(self.replies.iter().map(|(id, _)| *id)).collect();
                if !ids.is_empty() {
                    self.driver.fail_call(*choice.get(&ids), ErrorKind::Unavailable);
                }
            }
            Step::LoseChunk => _ = self.server.chunks.pop_last(),
            Step::Crash => {
                self.store = MemoryStore::from_files(self.store.copy_files());
                self.driver.device = lazypage_replica::Device::new(open_state(&self.store));
                self.requests.iter_mut().for_each(|(id, _)| *id = None);
                self.replies.clear();
            }
            Step::SetAccess(access) => self.driver.access = Some(access),
            Step::Retry(choice) => self.retry_write(choice),
            Step::Serve { .. } | Step::Receive(_) => {}
        }
        self.check_view();
    }

    /// A read sees the snapshot and the live entries. Together they have no write twice, and every
    /// write that has not failed.
    fn check_view(&mut self) {
        let state = &self.driver.device.state;
        let is_requeued =
            |entry: &&OutboxEntry| entry.sequence != self.sequences[usize::from(entry.digest.0[0])];
        self.reordered_numbers
            .extend(state.iterate_entries().filter(is_requeued).map(|entry| entry.digest.0[0]));
        let included_count = state.get_lsn().unwrap().saturating_sub(2) as usize;
        let included = &self.server.list_commit_numbers()[..included_count];
        for number in 0..self.writes.len() as u8 {
            let entry = state.iterate_entries().find(|entry| entry.digest.0[0] == number);
            let is_included = included.contains(&number);
            assert!(is_included || entry.is_some(), "write {number} was dropped");
            assert!(
                !(is_included && entry.is_some_and(|it| it.is_live() && !it.is_opaque)),
                "write {number} is shown twice"
            );
        }
    }

    /// Delivers every message in order, and retries every failed write, until the outbox is empty.
    fn drain_outbox(&mut self) {
        self.driver.access = None;
        for _ in 0..2000 {
            if list_ids(&self.driver.device.state).is_empty() {
                return;
            }
            self.run_step(Step::Poll);
            if self.requests.is_empty() && self.replies.is_empty() {
                let state = &mut self.driver.device.state;
                let id = state.iterate_failed_entries().next().map(OutboxEntry::get_id);
                id.into_iter().for_each(|id| _ = state.retry_entry(id, false).unwrap());
                self.run_step(Step::RequestSync);
                self.run_step(Step::Poll);
            }
            for (id, operation) in std::mem::take(&mut self.requests) {
                let frames = self.server.build_reply(operation);
                self.replies.extend(id.map(|id| (id, frames.into())));
            }
            for (id, frames) in std::mem::take(&mut self.replies) {
                self.driver.send_reply(id, frames);
                self.check_view();
            }
        }
        panic!(
            "the outbox does not drain: {:?}",
            self.driver.device.state.iterate_entries().collect::<Vec<_>>()
        );
    }
}

proptest! {
    #[test]
    fn every_write_commits_once_and_in_order(
        steps in prop::collection::vec(generate_step(), 0..300),
    ) {
        let store = MemoryStore::default();
        let mut simulation = Simulation {
            driver: Driver::create(&store, []),
            store,
            server: Server::default(),
            requests: Vec::new(),
            replies: Vec::new(),
            writes: Vec::new(),
            sequences: Vec::new(),
            reordered_numbers: Vec::new(),
        };
        steps.into_iter().for_each(|step| simulation.run_step(step));
        simulation.drain_outbox();

        let Simulation { server, writes, reordered_numbers, .. } = simulation;
        let mut numbers = server.list_commit_numbers();
        let is_ordered = |number: &u8| {
            !reordered_numbers.contains(number)
                && matches!(server.outcomes.get(&create_id(*number)), Some(Outcome::Committed { .. }))
        };
        let ordered: Vec<u8> = numbers.iter().copied().filter(is_ordered).collect();
        for (position, &first) in ordered.iter().enumerate() {
            for &overtaken in ordered[position..].iter().filter(|&&later| later < first) {
                let (key, is_background) = writes[usize::from(overtaken)];
                let is_independent = key != writes[usize::from(first)].0;
                prop_assert!(is_background && is_independent, "{first} overtook {overtaken}");
            }
        }
        numbers.sort_unstable();
        prop_assert_eq!(numbers, Vec::from_iter(0..writes.len() as u8));
    }
}
