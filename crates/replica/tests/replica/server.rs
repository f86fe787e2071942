//! A model of the servers: staged values, outcome records, the order of writes and syncs.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    CompressedPage, Digest, Error, Lsn, Outcome, PageSet, Result, TransactionId, bail, error,
    script::Script,
    wire::{Frame, Operation, VALUE_CHUNK_BYTES, Write, WriteBody},
};
use lazypage_replica::Call;

use crate::support::*;

#[derive(Default)]
pub struct Server {
    pub chunks: BTreeMap<(Digest, u32), Vec<u8>>,
    pub pages: BTreeMap<u32, Vec<u8>>,
    pub received_bytes: usize,
    /// The first byte of each committed write's digest, and its script if that was staged.
    pub commits: Vec<(u8, Option<Script>)>,
    pub outcomes: BTreeMap<TransactionId, Outcome>,
    /// The writes that are refused with `Conflict`.
    pub conflicting_ids: BTreeSet<TransactionId>,
}

impl Server {
    fn read_value(&self, digest: Digest) -> Option<Vec<u8>> {
        let chunks = self.chunks.range((digest, 0)..=(digest, u32::MAX));
        let content: Vec<u8> = chunks.flat_map(|(_, bytes)| bytes).copied().collect();
        (Digest::hash_bytes(&content) == digest).then_some(content)
    }

    fn store_pages(&mut self, pages: Vec<(u32, CompressedPage)>) -> Vec<Frame> {
        assert!(pages.is_sorted_by(|left, right| left.0 < right.0));
        for (index, page) in pages {
            let content = page.decompress(create_snapshot(1).page_size).unwrap().into();
            assert_eq!(self.pages.insert(index, content), None);
        }
        Vec::new()
    }

    /// Another device made snapshot 2.
    fn get_head(&self) -> Lsn {
        2 + self.commits.len() as Lsn
    }

    fn decide_write(&mut self, write: Write) -> Result<Outcome> {
        let id = write.reference.id;
        if let Some(outcome) = self.outcomes.get(&id) {
            return Ok(outcome.clone());
        }
        if !write.after.iter().chain(&write.requires).all(|it| self.outcomes.contains_key(&it.id)) {
            bail!(Unavailable, "an earlier write has not arrived");
        }
        let is_blocked = (write.requires.iter())
            .any(|required| matches!(self.outcomes[&required.id], Outcome::Refused(_)));
        let outcome = match write.body {
            WriteBody::Cancel(kind) => Outcome::Refused(Error::new(kind, "cancelled")),
            _ if is_blocked => Outcome::Refused(error!(Blocked, "a required write failed")),
            _ if self.conflicting_ids.contains(&id) => {
                Outcome::Refused(error!(Conflict, "changed"))
            }
            body => {
                let mut script = None;
                if let WriteBody::StagedScript(staged) = body {
                    let contents = staged.values.iter().map(|value| self.read_value(value.digest));
                    let Some(contents) = contents.collect() else { bail!(NotResident, "lost") };
                    script = Some(staged.assemble_script(contents).unwrap());
                }
                self.commits.push((write.digest.0[0], script));
                create_commit(self.get_head())
            }
        };
        Ok(self.outcomes.entry(id).or_insert(outcome).clone())
    }

    pub fn build_reply(&mut self, operation: Operation) -> Vec<Frame> {
        match operation {
            Operation::ListStagedValues(digests) => {
                let list_chunks = |digest: &Digest| -> PageSet {
                    self.chunks.keys().filter(|key| key.0 == *digest).map(|key| key.1).collect()
                };
                vec![Frame::StagedValues(digests.iter().map(list_chunks).collect())]
            }
            Operation::StageValue(chunk) => {
                self.received_bytes += chunk.bytes.len();
                for (index, bytes) in
                    (chunk.first_index..).zip(chunk.bytes.chunks(VALUE_CHUNK_BYTES))
                {
                    self.chunks.insert((chunk.digest, index), bytes.to_vec());
                }
                Vec::new()
            }
            Operation::ListStagedChunks { .. } => vec![Frame::StagedChunks(Vec::new())],
            Operation::Stage(chunk) => {
                self.received_bytes += chunk.pages.len() * PAGE_BYTES;
                self.store_pages(chunk.pages)
            }
            Operation::StageSpliced { spliced, .. } => {
                let content = self.read_value(spliced.value.digest).unwrap();
                self.store_pages(
                    spliced.build_pages(&content, create_snapshot(1).page_size).unwrap(),
                )
            }
            Operation::FindOutcome(reference, ..) => {
                let outcome = self.outcomes.get(&reference.id).cloned();
                outcome
                    .map(|outcome| Frame::Outcome { id: reference.id, outcome })
                    .into_iter()
                    .collect()
            }
            Operation::Exchange(exchange) => {
                let mut frames = Vec::new();
                for write in exchange.writes {
                    let id = write.reference.id;
                    let result = match frames.last() {
                        Some(Frame::Undecided { .. }) => Err(error!(Unavailable, "not attempted")),
                        _ => self.decide_write(write),
                    };
                    frames.push(match result {
                        Ok(outcome) => Frame::Outcome { id, outcome },
                        Err(error) => Frame::Undecided { id, error },
                    });
                }
                let has_refusal = (frames.iter()).any(|frame| {
                    matches!(frame, Frame::Outcome { outcome: Outcome::Refused(_), .. })
                });
                let sync = exchange.sync.filter(|sync| !sync.only_if_refused || has_refusal);
                frames.extend(sync.map(|_| Frame::Snapshot(create_snapshot(self.get_head()))));
                frames
            }
            other => panic!("unexpected operation {other:?}"),
        }
    }

    /// Answers up to `call_count` calls, one at a time.
    pub fn serve_calls(&mut self, driver: &mut Driver, call_count: usize) {
        for _ in 0..call_count {
            let Some(Call { id, operation, .. }) = driver.poll_call() else { return };
            let frames = self.build_reply(operation);
            driver.send_reply(id, frames);
        }
    }

    pub fn list_commit_numbers(&self) -> Vec<u8> {
        self.commits.iter().map(|(number, _)| *number).collect()
    }
}
