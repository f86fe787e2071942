//! The metrics of all simulated nodes together.

use std::sync::{Arc, atomic::AtomicU64};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};

/// Records only the nodes' SQL runs, the writes of preludes that needed none, and offloaded prefetches.
#[derive(Clone, Default)]
pub struct RunRecorder {
    pub run_count: Arc<AtomicU64>,
    pub cache_hit_count: Arc<AtomicU64>,
    pub served_offload_count: Arc<AtomicU64>,
    pub failed_offload_count: Arc<AtomicU64>,
}

impl Recorder for RunRecorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        match key.name() {
            "lazypage_inline_scripts_total" | "lazypage_worker_scripts_total" => {
                Counter::from_arc(self.run_count.clone())
            }
            "lazypage_prelude_cache_hits_total" => Counter::from_arc(self.cache_hit_count.clone()),
            "lazypage_offloaded_prefetches_total" => {
                Counter::from_arc(match key.labels().any(|label| label.value() == "served") {
                    true => self.served_offload_count.clone(),
                    false => self.failed_offload_count.clone(),
                })
            }
            _ => Counter::noop(),
        }
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}
