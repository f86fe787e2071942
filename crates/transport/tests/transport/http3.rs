//! HTTP/3, as the client of the `h3` crate sees it.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use hyper::{Request, Response};
use lazypage_core::wire::{Frame, FrameDecoder, encode_envelope};
use lazypage_transport::quinn::{self, crypto::rustls::QuicClientConfig};
use lazypage_transport::server::BrowserCertificate;

use crate::support::*;

type RequestSender = h3::client::SendRequest<h3_quinn::OpenStreams, Bytes>;

/// Starts a node, with or without a browser certificate, and connects to it with HTTP/3.
async fn connect(
    has_certificate: bool,
) -> (TestCluster, Result<quinn::Connection, quinn::ConnectionError>) {
    let directory = tempfile::tempdir().unwrap();
    let key = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let [certificate_file, key_file] = ["chain", "key"].map(|name| directory.path().join(name));
    std::fs::write(&certificate_file, key.cert.pem()).unwrap();
    std::fs::write(&key_file, key.signing_key.serialize_pem()).unwrap();
    let files = has_certificate.then_some(BrowserCertificate { certificate_file, key_file });
    let cluster =
        TestCluster::start_with(1, |config| config.browser_certificate = files.clone()).await;

    let mut roots = rustls::RootCertStore::empty();
    roots.add(key.cert.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let mut tls = builder.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![b"h3".to_vec()];
    let config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let endpoint = quinn::Endpoint::client("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = cluster.endpoints[0].parse().unwrap();
    let connection = endpoint.connect_with(config, address, "localhost").unwrap().await;
    (cluster, connection)
}

/// Sends `body` in frames of 1,000 bytes, and returns the response.
async fn send_request(
    sender: &mut RequestSender,
    method: &str,
    path: &str,
    body: &[u8],
) -> Response<Vec<u8>> {
    let request = Request::builder().method(method).uri(format!("https://localhost:8443{path}"));
    let mut stream = sender.send_request(request.body(()).unwrap()).await.unwrap();
    for chunk in body.chunks(1000) {
        stream.send_data(Bytes::copy_from_slice(chunk)).await.unwrap();
    }
    // The node need not read the rest of a request that has no body.
    let _ = stream.finish().await;
    let mut response = stream.recv_response().await.unwrap().map(|()| Vec::new());
    while let Some(mut data) = stream.recv_data().await.unwrap() {
        response.body_mut().extend(data.copy_to_bytes(data.remaining()));
    }
    response
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_are_answered_as_over_https_also_after_malformed_ones() {
    let (_cluster, connection) = connect(true).await;
    let connection = connection.unwrap();
    let (mut driver, mut sender) =
        h3::client::new(h3_quinn::Connection::new(connection.clone())).await.unwrap();
    tokio::spawn(async move { driver.wait_idle().await });

    // A truncated frame, a header of a gigabyte, and one that needs a dynamic table.
    for content in [&[1, 9, 0][..], &[1, 0xBF, 0xFF, 0xFF, 0xFF], &[1, 3, 2, 0, 0x80]] {
        let (mut output, mut input) = connection.open_bi().await.unwrap();
        output.write_all(content).await.unwrap();
        let _ = output.finish();
        input.read_to_end(100).await.unwrap_err();
    }
    for (method, path, status) in
        [("OPTIONS", "/", 204), ("POST", "/lazypage/v1", 404), ("GET", "/lazypage/v4", 405)]
    {
        assert_eq!(send_request(&mut sender, method, path, b"").await.status(), status);
    }
    for (request_bytes, reply_bytes) in [(10, 0), (300_000, 3_000_000)] {
        let body = encode_envelope(&build_envelope(request_bytes, reply_bytes)).unwrap();
        let response = send_request(&mut sender, "POST", "/lazypage/v4", &body).await;
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        assert!(response.headers()["alt-svc"].as_bytes().starts_with(b"h3=\":8443\""));
        assert!(response.body().len() > reply_bytes);
        let mut decoder = FrameDecoder::default();
        decoder.push_bytes(response.body());
        let last_frame = std::iter::from_fn(|| decoder.take_frame().unwrap()).last();
        assert!(matches!(last_frame, Some(Frame::Done)), "{last_frame:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_a_browser_certificate_refuses_http3() {
    let error = connect(false).await.1.unwrap_err();
    assert!(error.to_string().contains("protocol"), "{error}");
}
