//! The HTTP endpoints for monitoring: Prometheus metrics, liveness and readiness.

use std::sync::LazyLock;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::net::TcpListener;

/// How often histogram samples are drained, whether or not anyone reads the metrics.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// The recorder of the process. `None` if the application has installed another.
static RECORDER: LazyLock<Option<PrometheusHandle>> = LazyLock::new(|| {
    // Every histogram is in seconds. Buckets, unlike quantiles, add up over nodes and intervals.
    let bounds: Vec<_> = (-33..=18).map(|step| (f64::from(step) / 3.0).exp2()).collect();
    PrometheusBuilder::new().set_buckets(&bounds).ok()?.install_recorder().ok()
});

fn render_metrics(recorder: &PrometheusHandle) -> String {
    if let Some(usage) = memory_stats::memory_stats() {
        metrics::gauge!("process_resident_memory_bytes").set(usage.physical_mem as f64);
    }
    recorder.render()
}

/// Installs the process's metrics recorder, and returns a future that serves `/metrics`,
/// `/health/live` and `/health/ready` until it is dropped. An error of `check_readiness` is the
/// body of a reply with status 503.
pub fn serve_monitoring(
    listener: TcpListener,
    check_readiness: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
) -> impl Future<Output = ()> + Send {
    let recorder = RECORDER.as_ref();
    let get_readiness = move || {
        std::future::ready(match check_readiness() {
            Ok(()) => (StatusCode::OK, String::new()),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
        })
    };
    let router = Router::new()
        .route("/metrics", get(async move || recorder.map(render_metrics).unwrap_or_default()))
        .route("/health/live", get(async || StatusCode::OK))
        .route("/health/ready", get(get_readiness));
    let run_upkeep = async move {
        while let Some(recorder) = recorder {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            recorder.run_upkeep();
        }
    };
    async move {
        let _ = tokio::join!(axum::serve(listener, router).into_future(), run_upkeep);
    }
}
