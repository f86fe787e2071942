//! The conformance suite against a real S3-compatible server.

use std::net::TcpListener;
use std::process::Stdio;
use std::time::Duration;

use lazypage_store::{ObjectStorageConfig, S3Config, open_object_storage};
use object_store::ObjectStoreExt;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::conformance::run_conformance_suite;
use crate::proxy::Proxy;
use crate::support::*;

const IDENTITIES: &str = r#"{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}"#;

fn build_config(endpoint: String) -> S3Config {
    S3Config {
        endpoint,
        region: "us-east-1".into(),
        bucket: "bucket".into(),
        prefix: "cluster".into(),
        access_key_id: "test-key".into(),
        secret_access_key: "test-secret".into(),
        session_token: None,
        use_credential_chain: false,
        disable_conditional_put: false,
        allow_http: true,
        timeout: Duration::from_secs(5),
    }
}

fn open_bucket(
    config: S3Config,
) -> lazypage_core::Result<std::sync::Arc<dyn object_store::ObjectStore>> {
    open_object_storage(&ObjectStorageConfig::S3(config), "unused".as_ref())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS: set LAZYPAGE_WEED to its `weed` program"]
async fn seaweedfs_conforms() {
    let program = std::env::var_os("LAZYPAGE_WEED").expect("LAZYPAGE_WEED is not set");
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("identities.json"), IDENTITIES).unwrap();
    let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    let port_options = ["master", "volume", "filer", "s3"].iter().zip(ports.chunks(2)).flat_map(
        |(role, ports)| {
            [format!("-{role}.port={}", ports[0]), format!("-{role}.port.grpc={}", ports[1])]
        },
    );
    let build_command = || {
        let mut command = Command::new(&program);
        command
            .current_dir(directory.path())
            .kill_on_drop(true)
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        command
    };
    let _server = build_command()
        .args([
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
        ])
        .args(["-master.volumeSizeLimitMB=256", "-volume.max=16", "-volume.minFreeSpace=0"])
        .args(["-s3", "-s3.config=identities.json", "-s3.port.iceberg=0"])
        .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
        .args(port_options)
        .spawn()
        .unwrap();

    let proxy = Proxy::start().await;
    let s3_address = ([127, 0, 0, 1], ports[6]).into();
    *proxy.target.lock() = Some(s3_address);
    wait_until(async || tokio::net::TcpStream::connect(s3_address).await.is_ok()).await;
    let master_option = format!("-master=127.0.0.1:{}.{}", ports[0], ports[1]);
    let filer_option = format!("-filer=127.0.0.1:{}.{}", ports[4], ports[5]);
    let mut shell = build_command()
        .args(["shell", &master_option, &filer_option])
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    shell.stdin.take().unwrap().write_all(b"s3.bucket.create -name bucket\n").await.unwrap();
    shell.wait().await.unwrap();
    let config = build_config(format!("http://{}", proxy.address));
    let storage = open_bucket(config.clone()).unwrap();
    // A new master stalls writes for some seconds after its first one, while it creates volumes.
    for _ in 0..20 {
        wait_until(async || storage.put(&"ready".into(), "ready".into()).await.is_ok()).await;
    }

    // The default timeout, since deleting 1,000 objects is one request.
    let default_storage =
        open_bucket(S3Config { timeout: Duration::from_secs(30), ..config.clone() }).unwrap();
    run_conformance_suite(&*default_storage, &*storage, std::slice::from_ref(&proxy)).await;

    *proxy.throttle_count.lock() = 3;
    put_objects(&*storage, 0..1).await;
    assert_eq!(std::mem::replace(&mut *proxy.throttle_count.lock(), 3), 0);
    verify_objects(&*storage, 0..1).await;
    assert_eq!(*proxy.throttle_count.lock(), 0);

    let unauthorized =
        open_bucket(S3Config { secret_access_key: "wrong".into(), ..config }).unwrap();
    let error = unauthorized.get(&build_path(0)).await.unwrap_err();
    assert!(matches!(error, object_store::Error::PermissionDenied { .. }), "{error}");
}
