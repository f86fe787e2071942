//! `lazypage node`: request handling, routing, admission and the per-volume sequencer.

mod config;

pub use config::{NodeAddress, NodeConfig, Tuning};

/// Makes this node an initial voter. Run once on each initial node, before its first start.
pub async fn bootstrap_node(_config: &NodeConfig) -> anyhow::Result<()> {
    anyhow::bail!("not implemented")
}

/// Serves until `shutdown` completes, then hands over leadership and returns.
pub async fn run_node(
    _config: NodeConfig,
    _shutdown: impl Future<Output = ()> + Send,
) -> anyhow::Result<()> {
    anyhow::bail!("not implemented")
}
