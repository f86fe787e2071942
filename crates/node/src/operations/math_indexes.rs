//! Rebuilds the math indexes of a volume that an earlier release has written.
//!
//! Until that commit, SQL on the volume uses the C library, as that release did. So a failed
//! rebuild fails no request.

use std::{collections::BTreeMap, sync::Arc};

use lazypage_core::{
    Access, Outcome, Result, TransactionId, VolumeId,
    limits::check_limit,
    script::{Script, Statement},
    wire::WriteRef,
};
use lazypage_executor::{MathLibrary, REBUILD_MATH_INDEXES_SQL, find_index_library};
use lazypage_sequencer::TicketUse;
use lazypage_shard::SnapshotView;
use lazypage_transport::token::Claims;

use super::{
    Context,
    write::{Intent, Writer},
};
use crate::sequencer::WriteView;

/// The device name of the commit.
const DEVICE_NAME: &str = "lazypage-upgrade";
const MAX_SCHEMA_PAGE_COUNT: usize = 2048;

/// Returns whether this request is to call [`rebuild_math_indexes`]. Other requests do not wait for it.
pub fn claim_math_check(context: &Context<'_>, volume_id: VolumeId) -> bool {
    let volume_ids = &context.node.math_checked_volume_ids;
    let is_first = volume_ids.get(&volume_id).is_none();
    if is_first {
        volume_ids.insert(volume_id, ());
    }
    is_first
}

pub async fn rebuild_math_indexes(context: &Context<'_>, volume_id: VolumeId) {
    if let Err(error) = try_rebuild_math_indexes(context, volume_id).await {
        tracing::warn!(%volume_id, %error, "cannot rebuild the indexes on math functions");
        if error.kind.is_transient() {
            context.node.math_checked_volume_ids.remove(&volume_id);
        }
    }
}

async fn try_rebuild_math_indexes(context: &Context<'_>, volume_id: VolumeId) -> Result<()> {
    let (head, catalog, ..) = context.shard.get_key_catalog(volume_id)?;
    if head.snapshot.page_count == 0 || catalog.has_all_commits() {
        return Ok(());
    }
    if read_index_library(context.shard.open_head(volume_id)?).await? != Some(MathLibrary::Platform)
    {
        return Ok(());
    }
    let (device, access) = (DEVICE_NAME.to_owned(), Access::Admin);
    let claims = &Claims { device, access, tables: None, ..context.claims.clone() };
    let context = &Context { claims, ..*context };
    let script = Script {
        statements: vec![Statement::new(REBUILD_MATH_INDEXES_SQL)],
        time_ms: context.node.clock.read_time_ms(),
        user_version: head.minimum_user_version,
        ..Script::default()
    };
    let (created_lsn, digest) = (Some(head.snapshot.id.lsn), script.compute_digest());
    let reference = WriteRef { id: TransactionId(rand::random()), created_lsn, is_supplied: false };
    let intent =
        Intent::Script { script: Arc::new(script), view: WriteView::new(created_lsn, &[]) };
    // An administrator's write with a ticket has the limits of a migration.
    let ticket = Some(TicketUse { ticket: rand::random(), ends_reservation: true });
    let writer = Writer::open(context, volume_id)?;
    match writer.decide_write(reference, digest, &intent, ticket).await?.outcome {
        Outcome::Refused(error) => Err(error),
        _ => Ok(()),
    }
}

/// Each round fetches the pages of the schema that the previous round has skipped.
async fn read_index_library(view: SnapshotView) -> Result<Option<MathLibrary>> {
    let (mut pages, mut missing_indexes) = (BTreeMap::new(), vec![0]);
    loop {
        let fetched_pages = view.read_raw_pages(&missing_indexes).await?;
        pages.extend(missing_indexes.drain(..).zip(fetched_pages));
        let mut read_page = |index, page: &mut [u8]| {
            page.fill(0);
            match pages.get(&index) {
                Some(fetched) => page.copy_from_slice(&fetched.bytes),
                None => missing_indexes.push(index),
            }
            Ok(())
        };
        let library =
            find_index_library(&pages[&0].bytes, view.get_info().page_count, &mut read_page)?;
        if library.is_some() || missing_indexes.is_empty() {
            return Ok(library);
        }
        let page_count = pages.len() + missing_indexes.len();
        check_limit("the schema's page count", page_count, MAX_SCHEMA_PAGE_COUNT)?;
    }
}
