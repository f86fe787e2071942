//! Reduces wire messages to the events of a history.

use lazypage_core::{
    Error,
    script::Rows,
    wire::{self, AdminReply, Frame, Operation, VolumeAdminOperation, WriteBody},
};

use crate::event::{Chunk, Fingerprint, Outcome, PageCommit, Reply, Request, Target, Write};

pub(crate) fn translate_request(operation: &Operation) -> Request {
    let mut request = Request::default();
    match operation {
        Operation::Exchange(exchange) => {
            for write in &exchange.writes {
                let previous_id = request.writes.last().map(|previous| previous.id);
                let predecessor = previous_id.or(write.after.map(|after| after.id));
                request.writes.push(Write { predecessor, ..translate_write(write) });
            }
            request.released_leases.clone_from(&exchange.released_leases);
            if let Some(sync) = &exchange.sync {
                (request.target, request.lease_id) = (Target::Head, Some(sync.lease_id));
                request.held.clone_from(&sync.prefetch.held);
            }
        }
        Operation::Fetch { lsn, prefetch } => {
            request.target = lsn.map_or(Target::Head, Target::Snapshot);
            request.held.clone_from(&prefetch.held);
        }
        Operation::Changes { until, .. } => {
            request.target = until.map_or(Target::Head, Target::Snapshot);
        }
        Operation::Stage(chunk) => {
            let pages = (chunk.pages.iter())
                .map(|(index, page)| (*index, Fingerprint::from_compressed(*index, &page.0)));
            let key = (chunk.transaction_id, chunk.base_lsn, chunk.index);
            request.chunk = Some(Chunk { key, pages: pages.collect() });
        }
        Operation::Query(_) => request.target = Target::Head,
        Operation::Execute(write) => {
            request.writes.extend(write.clone().into_exchange(0).writes.iter().map(translate_write))
        }
        Operation::FindOutcome(reference, ..) => request.lookup_id = Some(reference.id),
        Operation::Admin(VolumeAdminOperation::Info) => request.target = Target::Head,
        Operation::Admin(VolumeAdminOperation::Delete { .. } | VolumeAdminOperation::Purge) => {
            request.is_deletion = true;
        }
        Operation::Admin(VolumeAdminOperation::RevokeLease { lease_id }) => {
            request.released_leases.push(*lease_id);
        }
        Operation::Admin(VolumeAdminOperation::Restore { transaction_id, .. }) => {
            request.writes.push(Write { id: *transaction_id, ..Write::default() });
        }
        Operation::Admin(_)
        | Operation::ListStagedChunks { .. }
        | Operation::Subscribe
        | Operation::WaitForChange(_)
        | Operation::StageSpliced { .. }
        | Operation::StageValue(_)
        | Operation::ListStagedValues(_) => {}
    }
    request
}

fn translate_write(write: &wire::Write) -> Write {
    let commit = match &write.body {
        WriteBody::Script(_)
        | WriteBody::StagedScript(_)
        | WriteBody::Cancel(_)
        | WriteBody::CancelUndated { .. } => None,
        WriteBody::Pages(commit) => Some(PageCommit {
            base_lsn: commit.base_lsn,
            base_hash: commit.base_hash,
            page_count: commit.page_count,
            pages: (commit.pages.iter())
                .map(|(index, content)| (*index, Fingerprint::from_content(*index, content)))
                .collect(),
            chunk_count: commit.chunk_count,
        }),
    };
    let requires = write.requires.iter().map(|required| required.id).collect();
    let is_cancellation =
        matches!(write.body, WriteBody::Cancel(_) | WriteBody::CancelUndated { .. });
    let (id, digest) = (write.reference.id, write.digest);
    Write { id, digest, predecessor: None, requires, commit, is_cancellation }
}

pub(crate) fn translate_error(error: &Error) -> Reply {
    Reply::Failure(error.kind, error.message.clone())
}

/// Returns `None` for a frame that no promise concerns.
pub(crate) fn translate_frame(frame: &Frame) -> Option<Reply> {
    Some(match frame {
        Frame::Outcome { id, outcome } => Reply::Outcome(*id, translate_outcome(outcome)),
        Frame::Error(error) | Frame::Undecided { error, .. } => translate_error(error),
        Frame::Snapshot(snapshot) => Reply::Snapshot(*snapshot),
        Frame::Admin(AdminReply::Volume(volume)) => Reply::Snapshot(volume.head),
        Frame::Admin(AdminReply::Log(commits)) => {
            Reply::Log(commits.iter().map(|commit| (commit.lsn, commit.transaction_id)).collect())
        }
        Frame::Head(snapshot) => Reply::Head(*snapshot),
        Frame::Changes { since, until, pages } => Reply::Changes(*since, *until, pages.clone()),
        Frame::Revalidated { changed } => Reply::Revalidated(changed.clone()),
        Frame::Pages(pages) => Reply::Pages(
            (pages.iter())
                .map(|it| (it.index, it.version, Fingerprint::from_content(it.index, &it.content)))
                .collect(),
        ),
        _ => return None,
    })
}

fn translate_outcome(outcome: &lazypage_core::Outcome) -> Outcome {
    let hash_rows = |rows: &Rows| {
        xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&rows.rows).unwrap_or_default())
    };
    match outcome {
        lazypage_core::Outcome::Committed { snapshot, rows } => {
            Outcome::Committed(*snapshot, hash_rows(rows))
        }
        lazypage_core::Outcome::Unchanged { lsn, rows } => {
            Outcome::Unchanged(*lsn, hash_rows(rows))
        }
        lazypage_core::Outcome::Refused(error) => Outcome::Refused(error.kind),
    }
}
