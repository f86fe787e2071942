//! Derives the expectations of `checked` writes in the exchange that carries them.

use std::collections::HashMap;

use lazypage_core::{
    ErrorKind, Lsn, Result, TransactionId, VolumeId,
    script::Script,
    wire::{Write, WriteBody, WriteRef},
};
use lazypage_shard::SnapshotView;

use super::Context;
use crate::{blocking::run_blocking, prefetch::record_scripts};

/// A script with its expectations. The error is final.
pub type Recording = Result<Box<Script>>;
/// By the id of the write.
pub type Recordings = HashMap<TransactionId, Recording>;

/// One script of the sequence that runs on the device's snapshot.
struct Step {
    /// Set if its write has no outcome yet.
    reference: Option<WriteRef>,
    script: Script,
    /// The position of its write in the exchange, if that is to be recorded.
    write_index: Option<usize>,
}

/// Records the `writes` at `indexes` on the snapshot `lsn`, with `prelude` and the earlier writes
/// applied. Each then requires those of them whose rows it uses, as it would on the device.
pub async fn record_writes(
    context: &Context<'_>,
    volume_id: VolumeId,
    writes: &mut [Write],
    indexes: &[u16],
    lsn: Lsn,
    prelude: Vec<(Option<WriteRef>, Script)>,
) -> Result<Recordings> {
    let Some(&last_index) = indexes.iter().max() else { return Ok(Recordings::new()) };
    let mut steps: Vec<Step> = prelude
        .into_iter()
        .map(|(reference, script)| Step { reference, script, write_index: None })
        .collect();
    for (index, write) in (0..=last_index).zip(&*writes) {
        if let WriteBody::Script(script) = &write.body {
            let write_index = indexes.contains(&index).then_some(index.into());
            steps.push(Step {
                reference: Some(write.reference),
                script: Script::clone(script),
                write_index,
            });
        }
    }
    let write_indexes: Vec<usize> = steps.iter().filter_map(|step| step.write_index).collect();
    let record = async {
        let view = context.shard.open_snapshot(volume_id, lsn).await?;
        run_blocking(move || record_steps(view, steps)).await
    };
    let results = match record.await {
        Err(error) if error.kind == ErrorKind::SnapshotExpired => {
            vec![(Err(error), Vec::new()); write_indexes.len()]
        }
        results => results?,
    };
    let mut recordings = Recordings::new();
    for (index, (recording, requires)) in write_indexes.into_iter().zip(results) {
        writes[index].requires.extend(requires);
        recordings.insert(writes[index].reference.id, recording);
    }
    Ok(recordings)
}

/// Returns the recording and the requirements of each step that has a `write_index`.
fn record_steps(view: SnapshotView, steps: Vec<Step>) -> Result<Vec<(Recording, Vec<WriteRef>)>> {
    let (headers, scripts): (Vec<_>, Vec<_>) =
        steps.into_iter().map(|step| ((step.reference, step.write_index), step.script)).unzip();
    let mut headers = headers.into_iter();
    let (mut undecided, mut results) = (Vec::<(WriteRef, Box<Script>)>::new(), Vec::new());
    record_scripts(view, &scripts, |recording| {
        let (reference, write_index) = headers.next().unwrap_or_default();
        if write_index.is_some() {
            let is_required = |earlier| recording.as_ref().is_ok_and(|it| it.depends_on(earlier));
            let required = undecided.iter().filter(|(_, earlier)| is_required(earlier));
            results.push((recording.clone(), required.map(|(reference, _)| *reference).collect()));
        }
        undecided.extend(reference.zip(recording.ok()));
        Ok(())
    })?;
    Ok(results)
}
