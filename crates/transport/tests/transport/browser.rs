//! What a client of another kind or version sees: plain HTTP/1.1, CORS and version negotiation.

use std::sync::Arc;

use lazypage_core::ErrorKind;
use lazypage_core::wire::{Frame, encode_envelope, encode_frame};
use lazypage_transport::keys::DEVICE_SERVER_FILE;
use lazypage_transport::server::BrowserCertificate;
use lazypage_transport::{NativeTransport, Protocol, quinn};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

fn get_provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn build_connector(root: &CertificateDer<'static>) -> tokio_rustls::TlsConnector {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(root.clone()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(get_provider());
    let config =
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    Arc::new(config.with_no_client_auth()).into()
}

#[tokio::test(flavor = "multi_thread")]
async fn browser_gets_cors_headers_and_the_operator_certificate_also_after_its_renewal() {
    let directory = tempfile::tempdir().unwrap();
    let browser_key = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let files = BrowserCertificate {
        certificate_file: directory.path().join("chain.pem"),
        key_file: directory.path().join("key.pem"),
    };
    std::fs::write(&files.certificate_file, browser_key.cert.pem()).unwrap();
    std::fs::write(&files.key_file, browser_key.signing_key.serialize_pem()).unwrap();
    let cluster =
        TestCluster::start_with(1, |config| config.browser_certificate = Some(files.clone())).await;

    let connector = build_connector(browser_key.cert.der());
    let send_request = async |request_line: &str, body: &[u8]| {
        let socket = tokio::net::TcpStream::connect(&cluster.endpoints[0]).await.unwrap();
        let mut stream = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
        let length = body.len();
        let head = format!(
            "{request_line} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n"
        );
        stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await.unwrap();
        let response = String::from_utf8_lossy(&response).into_owned();
        assert!(response.contains("access-control-allow-origin: *"), "{response}");
        assert!(response.contains("alt-svc: h3=\":443\""), "{response}");
        response
    };
    assert!(
        send_request("OPTIONS /lazypage/v4", b"")
            .await
            .contains("access-control-allow-methods: POST")
    );
    assert!(send_request("POST /lazypage/v1", b"").await.starts_with("HTTP/1.1 404"));
    assert!(send_request("GET /lazypage/v4", b"").await.starts_with("HTTP/1.1 405"));
    let response =
        send_request("POST /lazypage/v4", &encode_envelope(&build_envelope(10, 0)).unwrap()).await;
    assert!(response.contains(&*String::from_utf8_lossy(&encode_frame(&Frame::Done).unwrap())));

    let renewed_key = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    std::fs::write(&files.certificate_file, renewed_key.cert.pem()).unwrap();
    std::fs::write(&files.key_file, renewed_key.signing_key.serialize_pem()).unwrap();
    let connector = build_connector(renewed_key.cert.der());
    let connect_until_verified = async {
        loop {
            let socket = tokio::net::TcpStream::connect(&cluster.endpoints[0]).await.unwrap();
            if connector.connect("localhost".try_into().unwrap(), socket).await.is_ok() {
                break;
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, connect_until_verified).await.unwrap();

    let native_transport = NativeTransport::new(&cluster.build_config(Protocol::Https)).unwrap();
    run_exchange(&native_transport, 1, 1).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn server_of_another_version_gives_unsupported_version() {
    let cluster = TestCluster::start(0).await;
    let identity_path = cluster.key_directory.path().join(DEVICE_SERVER_FILE);
    let chain = vec![CertificateDer::from_pem_file(&identity_path).unwrap()];
    let builder = rustls::ServerConfig::builder_with_provider(get_provider());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut tls_config = builder
        .with_single_cert(chain, PrivateKeyDer::from_pem_file(&identity_path).unwrap())
        .unwrap();
    tls_config.alpn_protocols = vec![b"lazypage/999".to_vec()];
    let crypto = quinn::crypto::rustls::QuicServerConfig::try_from(tls_config).unwrap();
    let server_config = quinn::ServerConfig::with_crypto(Arc::new(crypto));
    let endpoint = quinn::Endpoint::server(server_config, ([127, 0, 0, 1], 0).into()).unwrap();

    let mut config = cluster.build_config(Protocol::Quic);
    config.endpoints = vec![endpoint.local_addr().unwrap().to_string()];
    tokio::spawn(async move {
        while let Some(incoming) = endpoint.accept().await {
            let _ = incoming.await;
        }
    });
    let error = run_exchange(&NativeTransport::new(&config).unwrap(), 1, 1).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::UnsupportedVersion, "{error}");
}
