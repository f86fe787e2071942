//! The HTTP clients of a bucket: how they resolve names, and when a request times out.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lazypage_transport::peer::resolve_address;
use object_store::ClientOptions;
use object_store::client::{
    DnsFuture, DnsResolver, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest,
    HttpResponse, HttpService, ReqwestConnector,
};
use rand::seq::SliceRandom;

/// The library's own resolver needs a thread of the runtime's bounded blocking pool.
#[derive(Debug)]
struct Resolver;

impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let address = format!("{host}:0");
        Box::pin(async move {
            let mut addresses = resolve_address(&address).await?;
            // As the library does, to spread the connections over the servers.
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(|address| address.ip()).collect())
        })
    }
}

/// An extension of a put to a remote bucket, with the timeout of each of its HTTP requests.
#[derive(Clone, Copy, Debug)]
pub(super) struct UploadTimeout(pub Duration);

#[derive(Debug)]
pub(super) struct Connector {
    /// If present, a request without an [`UploadTimeout`] fails only after this long without a received byte.
    pub idle_timeout: Option<Duration>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_dns_resolver(Arc::new(Resolver));
        let connect = |options: ClientOptions| ReqwestConnector::default().connect(&options);
        let Some(idle_timeout) = self.idle_timeout else { return connect(options) };
        let options = options.with_timeout_disabled();
        Ok(HttpClient::new(RemoteService {
            // The timeout of the first read includes the upload, so a put cannot use this client.
            read_client: connect(options.clone().with_read_timeout(idle_timeout))?,
            upload_client: connect(options)?,
        }))
    }
}

#[derive(Debug)]
struct RemoteService {
    read_client: HttpClient,
    upload_client: HttpClient,
}

#[async_trait]
impl HttpService for RemoteService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(&UploadTimeout(timeout)) = request.extensions().get() else {
            return self.read_client.execute(request).await;
        };
        let upload = async {
            let (parts, body) = self.upload_client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(parts, body.bytes().await?.into()))
        };
        (tokio::time::timeout(timeout, upload).await)
            .map_err(|cause| HttpError::new(HttpErrorKind::Timeout, cause))?
    }
}
