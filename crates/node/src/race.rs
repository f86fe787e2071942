//! Runs two futures until one ends, in a future that is no larger than both.
//!
//! An `async fn` stores a future that it takes and then pins twice. A request's future is copied when it
//! is boxed, so each such level doubles the memory that a request touches.

use std::{
    pin::{Pin, pin},
    task::{Context, Poll},
};

use tokio::task::coop::unconstrained;

pin_project_lite::pin_project! {
    /// The result of [`race_futures`].
    pub struct Race<Preferred, Other> {
        #[pin]
        preferred: Preferred,
        #[pin]
        other: Other,
    }
}

/// Returns the output of the future that ends first. `preferred` is polled first.
pub fn race_futures<Preferred: Future, Other: Future<Output = Preferred::Output>>(
    preferred: Preferred,
    other: Other,
) -> Race<Preferred, Other> {
    Race { preferred, other }
}

impl<Preferred: Future, Other: Future<Output = Preferred::Output>> Future
    for Race<Preferred, Other>
{
    type Output = Preferred::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let futures = self.project();
        match futures.preferred.poll(context) {
            // `preferred` may have used the task's whole budget, and would then starve a timer in `other`.
            Poll::Pending => pin!(unconstrained(futures.other)).poll(context),
            output => output,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn first_output_is_returned_and_each_future_is_stored_once() {
        assert_eq!(race_futures(ready(1), ready(2)).now_or_never(), Some(1));
        assert_eq!(race_futures(pending(), ready(2)).now_or_never(), Some(2));
        let large = ready([0_u8; 4096]).map(drop);
        assert!(size_of_val(&race_futures(large, pending())) < 4096 + 64);
    }

    #[tokio::test]
    async fn timer_ends_a_future_that_uses_the_whole_budget() {
        let start_time = std::time::Instant::now();
        let work = async {
            while start_time.elapsed().as_secs() < 20 {
                tokio::task::coop::consume_budget().await;
            }
            "work"
        };
        let timer = tokio::time::sleep(std::time::Duration::from_millis(10)).map(|()| "timer");
        assert_eq!(race_futures(work, timer).await, "timer");
    }
}
