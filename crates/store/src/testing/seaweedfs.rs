//! A real S3-compatible server on loopback. `LAZYPAGE_WEED` names its `weed` program.

use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use object_store::ObjectStoreExt;

use crate::{ObjectStorageConfig, S3Config, open_object_storage};

const IDENTITIES: &str = r#"{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}"#;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A SeaweedFS with one bucket. Dropping it kills the server.
pub struct SeaweedServer {
    process: Child,
    /// That of its S3 interface.
    pub address: SocketAddr,
}

impl SeaweedServer {
    /// Starts the server in the empty `directory`, and returns once it accepts puts.
    pub async fn start(directory: &Path) -> Self {
        let program = std::env::var_os("LAZYPAGE_WEED").expect("LAZYPAGE_WEED is not set");
        std::fs::write(directory.join("identities.json"), IDENTITIES).unwrap();
        let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
        let roles = ["master", "volume", "filer", "s3"].iter().zip(ports.chunks(2));
        let port_options = roles.flat_map(|(role, ports)| {
            [format!("-{role}.port={}", ports[0]), format!("-{role}.port.grpc={}", ports[1])]
        });
        let build_command = || {
            let mut command = Command::new(&program);
            command.current_dir(directory).stdout(Stdio::null()).stderr(Stdio::null());
            command
        };
        let process = build_command()
            .args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"])
            .args(["-master.telemetry=false", "-master.volumeSizeLimitMB=256"])
            .args(["-volume.max=16", "-volume.minFreeSpace=0"])
            .args(["-s3", "-s3.config=identities.json", "-s3.port.iceberg=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args(port_options)
            .spawn();
        let server = Self { process: process.unwrap(), address: ([127, 0, 0, 1], ports[6]).into() };
        let deadline = Instant::now() + START_TIMEOUT;
        let pause = async || {
            assert!(Instant::now() < deadline, "SeaweedFS has not started in {START_TIMEOUT:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        while TcpStream::connect(server.address).is_err() {
            pause().await;
        }
        let master_option = format!("-master=127.0.0.1:{}.{}", ports[0], ports[1]);
        let filer_option = format!("-filer=127.0.0.1:{}.{}", ports[4], ports[5]);
        let arguments = ["shell", &master_option, &filer_option];
        let mut shell = build_command().args(arguments).stdin(Stdio::piped()).spawn().unwrap();
        shell.stdin.take().unwrap().write_all(b"s3.bucket.create -name bucket\n").unwrap();
        shell.wait().unwrap();
        let config = ObjectStorageConfig::S3(server.get_config("start"));
        let storage = open_object_storage(&config, "unused".as_ref()).unwrap();
        // A new master stalls writes for some seconds after its first one, while it creates volumes.
        for _ in 0..20 {
            while storage.put(&"ready".into(), "ready".into()).await.is_err() {
                pause().await;
            }
        }
        server
    }

    /// Returns the settings of `prefix` in the bucket.
    pub fn get_config(&self, prefix: &str) -> S3Config {
        S3Config {
            endpoint: format!("http://{}", self.address),
            region: "us-east-1".into(),
            bucket: "bucket".into(),
            prefix: prefix.into(),
            access_key_id: "test-key".into(),
            secret_access_key: "test-secret".into(),
            session_token: None,
            use_credential_chain: false,
            disable_conditional_put: false,
            allow_http: true,
            timeout: Duration::from_secs(5),
        }
    }
}

impl Drop for SeaweedServer {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
