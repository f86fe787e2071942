//! openraft's calls to a peer, carried by the router.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use super::{SnapshotData, Types, Vote, get_term};
use crate::message::{Reply, Request};
use crate::pre_vote::LatestPreVote;
use crate::recovery::AcknowledgementFence;
use crate::router::Router;
use crate::wal::Wal;
use crate::{GroupId, NodeId};

/// The number of unanswered append requests per follower.
const PIPELINE_DEPTH: usize = 8;

/// How long a request that only advances the commit index waits for one with entries to replace it.
const COMMIT_NOTICE_DELAY: Duration = Duration::from_millis(100);

type CallResult<T> = Result<T, RPCError<Types>>;

pub(crate) struct PeerClientFactory {
    pub router: Arc<Router>,
    pub wal: Arc<Wal>,
    pub group_id: GroupId,
    pub is_muted: Arc<AtomicBool>,
    pub fence: Arc<AcknowledgementFence>,
    pub latest_pre_vote: Arc<LatestPreVote>,
}

impl RaftNetworkFactory<Types> for PeerClientFactory {
    type Network = PeerClient;

    async fn new_client(&mut self, target: NodeId, _: &EmptyNode) -> PeerClient {
        PeerClient {
            router: self.router.clone(),
            wal: self.wal.clone(),
            group_id: self.group_id,
            is_muted: self.is_muted.clone(),
            fence: self.fence.clone(),
            latest_pre_vote: self.latest_pre_vote.clone(),
            target,
        }
    }
}

pub(crate) struct PeerClient {
    router: Arc<Router>,
    wal: Arc<Wal>,
    group_id: GroupId,
    is_muted: Arc<AtomicBool>,
    fence: Arc<AcknowledgementFence>,
    latest_pre_vote: Arc<LatestPreVote>,
    target: NodeId,
}

impl PeerClient {
    /// Enqueues `request` before returning, which keeps pipelined requests in order.
    fn send_request(&self, request: Request) -> impl Future<Output = Reply> + use<> {
        self.router.send_request(self.target, self.group_id, request)
    }

    fn build_error(&self) -> Unreachable<Types> {
        Unreachable::from_string(format!("node {} is unavailable", self.target))
    }

    fn send_append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> impl Future<Output = CallResult<AppendResult<Types>>> {
        let is_muted = self.is_muted.load(Ordering::Relaxed);
        let epoch = self.fence.get_epoch(self.target);
        let reply =
            OptionFuture::from((!is_muted).then(|| self.send_request(Request::Append(request))));
        async move {
            let reply = reply.await.filter(|reply| match reply {
                Reply::Appended(log_id) => {
                    self.fence.admit_acknowledgement(self.target, epoch, *log_id)
                }
                _ => true,
            });
            reply.and_then(Reply::into_append_result).ok_or_else(|| self.build_error().into())
        }
    }

    async fn send_vote(&self, request: Request) -> CallResult<VoteResponse<Types>> {
        match self.send_request(request).await {
            Reply::Vote(response) => Ok(response),
            _ => Err(self.build_error().into()),
        }
    }
}

/// Drops each request without entries that another request follows closely. The first request of a
/// stream is a heartbeat or a probe, and is never delayed.
fn coalesce_commit_notices(
    input: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
) -> impl Stream<Item = AppendEntriesRequest<Types>> {
    futures::stream::unfold((input.fuse(), true), |(mut input, is_first)| async move {
        let mut request = input.next().await?;
        if !is_first && request.entries.is_empty() {
            let deadline = tokio::time::Instant::now() + COMMIT_NOTICE_DELAY;
            while request.entries.is_empty()
                && let Ok(Some(next)) = tokio::time::timeout_at(deadline, input.next()).await
            {
                request = next;
            }
        }
        Some((request, (input, false)))
    })
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> CallResult<AppendResult<Types>> {
        self.send_append(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, CallResult<BoxStream<'s, CallResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let client = &*self;
        let results =
            coalesce_commit_notices(input).map(move |request| client.send_append(request));
        Box::pin(std::future::ready(Ok(results.buffered(PIPELINE_DEPTH).boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<Types>> {
        self.send_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<Types>> {
        self.latest_pre_vote.record_request(&request);
        self.send_vote(Request::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        // The log may announce a newer snapshot that is committed without this leader knowing. The
        // checkpoint of the applied one is then deleted, and the target may be needed for a quorum.
        let announced = self.wal.read_group(self.group_id, |log| log.state.snapshot.clone());
        let applied = snapshot.snapshot.snapshot;
        // A deposed leader may have stored its successor's snapshot, which its own vote cannot carry.
        let announced = announced.filter(|it| get_term(&it.log_id) <= vote.leader_id.term);
        let newest = announced.filter(|it| it.log_id > applied.log_id).unwrap_or(applied);
        let request = Request::InstallSnapshot(vote, newest);
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = self.send_request(request) => match reply {
                Reply::InstallSnapshot(response) => Ok(response),
                _ => Err(self.build_error().into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> CallResult<TransferLeaderResponse<Types>> {
        match self.send_request(Request::TransferLeader(request)).await {
            Reply::TransferLeader(response) => Ok(response),
            _ => Err(self.build_error().into()),
        }
    }
}
