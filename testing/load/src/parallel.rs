//! Runs blocking work on a bounded number of threads.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;

/// Returns the number of threads that the machine runs at once.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Applies `function` to `items`, starting them in order, and returns the results in that order.
/// After an error, no further item is started.
pub fn map_parallel<T: Sync, R: Send>(
    items: &[T],
    thread_count: usize,
    function: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let next_index = AtomicUsize::new(0);
    let process_items = || {
        let mut results = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(item) = items.get(index) else { return results };
            let result = function(item);
            if result.is_err() {
                next_index.store(items.len(), Ordering::Relaxed);
            }
            results.push((index, result));
        }
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..thread_count.max(1).min(items.len())).map(|_| scope.spawn(process_items)).collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results.flat_map(|r| r.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    });
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
