//! Tunnels through the HTTP proxy that `HTTPS_PROXY` or `ALL_PROXY` names.

use bytes::Bytes;
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper::header::{HOST, HeaderValue, PROXY_AUTHORIZATION};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use lazypage_core::{Result, bail, error};
use tokio::net::TcpStream;

use super::connection::convert_network_error;

/// A proxy, and the endpoint to reach through it.
pub(super) struct Tunnel {
    /// The `host:port` of the proxy.
    pub proxy_endpoint: String,
    authorization: Option<HeaderValue>,
    target_endpoint: String,
}

impl Tunnel {
    /// Returns the tunnel to `endpoint`, unless there is no proxy or `NO_PROXY` excludes it.
    pub fn find(matcher: &Matcher, endpoint: &str) -> Result<Option<Self>> {
        let uri = format!("https://{endpoint}").parse().map_err(convert_network_error)?;
        let Some(proxy) = matcher.intercept(&uri) else { return Ok(None) };
        let (Some("http"), Some(host)) = (proxy.uri().scheme_str(), proxy.uri().host()) else {
            bail!(Unavailable, "the proxy {} is not an http:// URL", proxy.uri());
        };
        Ok(Some(Self {
            proxy_endpoint: format!("{host}:{}", proxy.uri().port_u16().unwrap_or(80)),
            authorization: proxy.basic_auth().cloned(),
            target_endpoint: endpoint.to_owned(),
        }))
    }

    /// Sends CONNECT on `socket`, which is connected to the proxy, and returns it as the tunnel.
    pub async fn establish(&self, socket: TcpStream) -> Result<TcpStream> {
        let describe = |cause: &dyn std::fmt::Display| {
            error!(Unavailable, "proxy {}: {cause}", self.proxy_endpoint)
        };
        let mut request =
            hyper::Request::connect(&self.target_endpoint).header(HOST, &self.target_endpoint);
        if let Some(authorization) = &self.authorization {
            request = request.header(PROXY_AUTHORIZATION, authorization);
        }
        let request = request.body(Empty::<Bytes>::new()).map_err(|cause| describe(&cause))?;
        let (mut sender, driver) =
            http1::handshake(TokioIo::new(socket)).await.map_err(|cause| describe(&cause))?;
        let upgrade = async {
            let response = sender.send_request(request).await.map_err(|cause| describe(&cause))?;
            if !response.status().is_success() {
                return Err(describe(&format_args!("the status is {}", response.status())));
            }
            hyper::upgrade::on(response).await.map_err(|cause| describe(&cause))
        };
        let drive = async { driver.with_upgrades().await.map_err(|cause| describe(&cause)) };
        let (upgraded, ()) = tokio::try_join!(upgrade, drive)?;
        // A TLS server sends nothing before the ClientHello, so no byte has been read ahead.
        let parts = upgraded.downcast::<TokioIo<TcpStream>>();
        Ok(parts.map_err(|_| describe(&"the tunnel is not a TCP stream"))?.io.into_inner())
    }
}
