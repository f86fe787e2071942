use futures::poll;
use lazypage_core::ErrorKind;

use super::*;

#[tokio::test(start_paused = true)]
async fn busy_volume_leaves_permits_for_others() {
    let admission = Admission::new(2);
    let _held = admission.acquire_permit("busy", false).await.unwrap();
    let error = admission.acquire_permit("busy", false).await.err().unwrap();
    assert_eq!((error.kind, error.retry_after_ms.is_some()), (ErrorKind::Overloaded, true));
    assert!(admission.acquire_permit("quiet", true).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn wake_under_way_is_admitted_before_a_new_one() {
    let admission = Admission::new(2);
    let first = admission.acquire_permit("a", false).await.unwrap();
    let _second = admission.acquire_permit("b", false).await.unwrap();
    let mut abandoned = Box::pin(admission.acquire_permit("c", false));
    let mut new_wake = Box::pin(admission.acquire_permit("d", true));
    let mut under_way = Box::pin(admission.acquire_permit("e", false));
    for waiter in [&mut abandoned, &mut new_wake, &mut under_way] {
        assert!(poll!(waiter).is_pending());
    }
    drop((abandoned, first));
    assert!(poll!(&mut new_wake).is_pending());
    drop(under_way.await.unwrap());
    let _permit = new_wake.await.unwrap();
    assert_eq!(admission.count_requests(), (2, 0));
}
