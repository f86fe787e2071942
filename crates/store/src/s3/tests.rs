//! The S3 client against a mock on loopback. No test reads the environment's credentials.

use super::*;
use crate::testing::{MOCK_ROLE_TOKEN, S3Fault, S3Mock};

fn open_client(config: &S3Config) -> Arc<dyn ObjectStore> {
    open_bucket(config, || panic!("the credential chain is not configured")).unwrap()
}

async fn create_object(client: &dyn ObjectStore, content: &'static str) -> Result<PutResult> {
    client.put_opts(&"object".into(), content.into(), PutMode::Create.into()).await
}

#[tokio::test]
async fn throttling_is_retried_beyond_the_default_of_the_library() {
    let mock = S3Mock::start();
    mock.set_fault(Some(S3Fault::Throttle { request_count: 12 }));
    create_object(&*open_client(&mock.get_config()), "content").await.unwrap();
    assert_eq!(mock.lock_state().request_count, 13);
}

#[tokio::test]
async fn a_put_whose_reply_times_out_is_repeated_and_finds_its_own_object() {
    let mock = S3Mock::start();
    mock.set_fault(Some(S3Fault::LoseOneReply));
    let client = open_client(&S3Config { timeout: Duration::from_secs(2), ..mock.get_config() });
    let error = create_object(&*client, "content").await.unwrap_err();
    assert!(matches!(error, Error::AlreadyExists { .. }), "{error}");
}

#[tokio::test]
async fn put_to_a_remote_bucket_times_out_and_finds_its_own_object() {
    let mock = S3Mock::start();
    mock.set_fault(Some(S3Fault::LoseOneReply));
    let config = S3Config { timeout: Duration::from_secs(2), ..mock.get_config() };
    let error = create_object(&*open_remote_bucket(&config).unwrap(), "content").await.unwrap_err();
    assert!(matches!(error, Error::AlreadyExists { .. }), "{error}");
}

#[tokio::test]
async fn puts_have_a_checksum_once_the_bucket_demands_one() {
    let mock = S3Mock::start();
    mock.set_fault(Some(S3Fault::ChecksumRequired));
    let client = open_client(&mock.get_config());
    create_object(&*client, "content").await.unwrap();
    client.put(&"other".into(), "content".into()).await.unwrap();
    assert_eq!(mock.lock_state().request_count, 3);
}

#[test]
fn name_lookup_needs_no_thread_of_the_blocking_pool() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.max_blocking_threads(1).enable_all().build().unwrap();
    let (_stall_sender, stall_receiver) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || stall_receiver.recv());
    let mock = S3Mock::start();
    let endpoint = mock.get_config().endpoint.replace("127.0.0.1", "localhost");
    let client = open_client(&S3Config { endpoint, ..mock.get_config() });
    runtime.block_on(create_object(&*client, "content")).unwrap();
}

#[tokio::test]
async fn a_missing_bucket_is_not_a_missing_object() {
    let (mock, path) = (S3Mock::start(), Path::from("object"));
    let client = open_client(&mock.get_config());
    assert!(matches!(client.get(&path).await, Err(Error::NotFound { .. })));
    mock.set_fault(Some(S3Fault::MissingBucket));
    assert!(matches!(client.get(&path).await, Err(Error::Generic { .. })));
    assert!(matches!(client.delete(&path).await, Err(Error::Generic { .. })));
}

#[tokio::test]
async fn no_put_overwrites_and_deletion_needs_no_bulk_request() {
    for disable_conditional_put in [false, true] {
        let mock = S3Mock::start();
        mock.set_fault(disable_conditional_put.then_some(S3Fault::NoConditionalPut));
        let client = open_client(&S3Config { disable_conditional_put, ..mock.get_config() });
        create_object(&*client, "first").await.unwrap();
        assert!(matches!(
            create_object(&*client, "second").await,
            Err(Error::AlreadyExists { .. })
        ));
        assert_eq!(mock.lock_state().objects["prefix/object"], "first");
        client.delete(&"object".into()).await.unwrap();
        assert!(mock.lock_state().objects.is_empty());
    }
}

#[tokio::test]
async fn the_empty_object_of_an_interrupted_put_is_not_listed_and_is_replaced() {
    for disable_conditional_put in [false, true] {
        let mock = S3Mock::start();
        let client = open_client(&S3Config { disable_conditional_put, ..mock.get_config() });
        mock.set_fault(Some(S3Fault::InterruptOnePut));
        create_object(&*client, "first").await.unwrap_err();
        mock.lock_state().close_interrupted_put();
        assert_eq!(mock.lock_state().objects["prefix/object"], "");
        assert_eq!(client.list(None).count().await, 0);

        create_object(&*client, "second").await.unwrap();
        assert_eq!(mock.lock_state().objects["prefix/object"], "second");
        assert_eq!(client.list(None).count().await, 1);
    }
}

#[tokio::test]
async fn a_session_token_comes_from_the_file_or_from_the_credential_chain() {
    let mock = S3Mock::start();
    let config = S3Config { session_token: Some("configured".into()), ..mock.get_config() };
    create_object(&*open_client(&config), "content").await.unwrap();
    assert_eq!(mock.lock_state().session_token.as_deref(), Some("configured"));

    let (access_key_id, secret_access_key) = Default::default();
    let config = S3Config {
        access_key_id,
        secret_access_key,
        use_credential_chain: true,
        ..mock.get_config()
    };
    let other_mock = S3Mock::start();
    let environment = AmazonS3Builder::new()
        .with_metadata_endpoint(&config.endpoint)
        .with_endpoint(other_mock.get_config().endpoint);
    open_bucket(&config, || environment).unwrap().head(&"object".into()).await.unwrap();
    assert_eq!(mock.lock_state().session_token.as_deref(), Some(MOCK_ROLE_TOKEN));
    assert_eq!(other_mock.lock_state().request_count, 0);
}

#[test]
fn ambiguous_or_incomplete_settings_are_refused() {
    let config = S3Mock::start().get_config();
    assert!(!format!("{config:?}").contains(&config.secret_access_key));
    for config in [
        S3Config { allow_http: false, ..config.clone() },
        S3Config { access_key_id: String::new(), ..config.clone() },
        S3Config { use_credential_chain: true, ..config },
    ] {
        let error = open_bucket(&config, || panic!("the settings are checked first")).unwrap_err();
        assert_eq!(error.kind, lazypage_core::ErrorKind::InvalidArgument);
    }
}
