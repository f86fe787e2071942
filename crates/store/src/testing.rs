//! A mock of one S3 bucket on loopback, with faults. It checks no signature.
//!
//! Like some compatible servers, it lacks `DeleteObjects`. It also answers as an instance metadata
//! service, for a client that is given its endpoint as such.

mod seaweedfs;

use std::collections::{BTreeMap, HashMap};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
pub use seaweedfs::SeaweedServer;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

use crate::S3Config;

/// The session token of the credentials that the mock's metadata service gives out.
pub const MOCK_ROLE_TOKEN: &str = "role-token";

/// How the mock fails.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum S3Fault {
    /// Every request gets 403.
    Forbidden,
    /// Every put gets 403.
    ReadOnly,
    /// Every request gets 404 `NoSuchBucket`.
    MissingBucket,
    /// A put with `If-None-Match` gets 501.
    NoConditionalPut,
    /// A put without a checksum gets 400, as in a bucket with Object Lock.
    ChecksumRequired,
    /// The next request takes effect, and gets no reply.
    LoseOneReply,
    /// The next put whose conditions hold gets 403, and stays open until
    /// [`S3State::close_interrupted_put`].
    InterruptOnePut,
    /// The next requests get 503 `SlowDown`.
    Throttle {
        /// How many.
        request_count: u32,
    },
}

/// The content of the bucket, and what the mock has seen.
#[derive(Default)]
pub struct S3State {
    /// By key, which starts with `prefix/`.
    pub objects: BTreeMap<String, Bytes>,
    /// Requests to the bucket so far.
    pub request_count: u64,
    /// The session token of the last request to the bucket.
    pub session_token: Option<String>,
    /// A put gets 403 if its key ends with one of these.
    pub refused_put_keys: Vec<String>,
    fault: Option<S3Fault>,
    interrupted_put: Option<Request>,
}

/// Serves on a thread of its own until it is dropped.
pub struct S3Mock {
    address: SocketAddr,
    state: Arc<Mutex<S3State>>,
    _stop_sender: oneshot::Sender<()>,
}

impl S3Mock {
    /// Starts an empty bucket on a free port.
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").expect("loopback has a free port");
        listener.set_nonblocking(true).expect("a new socket accepts the option");
        let address = listener.local_addr().expect("the socket is bound");
        let (state, (stop_sender, stop_receiver)) = (Arc::default(), oneshot::channel());
        let router = Router::new().fallback(handle_request).layer(DefaultBodyLimit::disable());
        let router = router.with_state(Arc::clone(&state));
        std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                tokio::spawn(
                    axum::serve(tokio::net::TcpListener::from_std(listener)?, router).into_future(),
                );
                _ = stop_receiver.await;
                std::io::Result::Ok(())
            })
        });
        Self { address, state, _stop_sender: stop_sender }
    }

    /// Returns the settings of a client of this bucket.
    pub fn get_config(&self) -> S3Config {
        S3Config {
            endpoint: format!("http://{}", self.address),
            region: "test".into(),
            bucket: "bucket".into(),
            prefix: "prefix".into(),
            access_key_id: "mock-key".into(),
            secret_access_key: "mock-secret".into(),
            session_token: None,
            use_credential_chain: false,
            disable_conditional_put: false,
            allow_http: true,
            timeout: Duration::from_secs(30),
        }
    }

    /// Gives access to the objects. Requests wait meanwhile.
    pub fn lock_state(&self) -> MutexGuard<'_, S3State> {
        self.state.lock()
    }

    /// Replaces the fault.
    pub fn set_fault(&self, fault: Option<S3Fault>) {
        self.state.lock().fault = fault;
    }
}

async fn handle_request(
    State(state): State<Arc<Mutex<S3State>>>,
    Query(query): Query<HashMap<String, String>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let Some(key) = uri.path().strip_prefix("/bucket") else {
        return answer_metadata_request(uri.path());
    };
    let get_header = |name| Some(headers.get(name)?.to_str().ok()?.to_owned());
    let request = Request {
        method,
        key: key.trim_start_matches('/').to_owned(),
        list_prefix: query
            .get("list-type")
            .map(|_| query.get("prefix").cloned().unwrap_or_default()),
        is_conditional: headers.contains_key("if-none-match"),
        has_checksum: headers.contains_key("x-amz-checksum-sha256"),
        expected_etag: get_header("if-match"),
        range: get_header("range"),
        body,
    };
    let (response, is_lost) = {
        let mut state = state.lock();
        state.request_count += 1;
        state.session_token = get_header("x-amz-security-token");
        let response =
            state.inject_fault(&request).unwrap_or_else(|| state.answer_request(request));
        (response, state.fault.take_if(|fault| *fault == S3Fault::LoseOneReply).is_some())
    };
    if is_lost { std::future::pending().await } else { response }
}

fn answer_metadata_request(path: &str) -> Response {
    if !path.ends_with("/security-credentials/role") {
        return "role".into_response();
    }
    let keys = r#""AccessKeyId": "role-key", "SecretAccessKey": "role-secret""#;
    format!(r#"{{{keys}, "Token": "{MOCK_ROLE_TOKEN}", "Expiration": "2999-01-01T00:00:00Z"}}"#)
        .into_response()
}

#[derive(Clone)]
struct Request {
    method: Method,
    key: String,
    list_prefix: Option<String>,
    is_conditional: bool,
    has_checksum: bool,
    expected_etag: Option<String>,
    range: Option<String>,
    body: Bytes,
}

fn create_error_response(status: StatusCode, code: &str) -> Response {
    (status, format!("<Error><Code>{code}</Code></Error>")).into_response()
}

fn format_etag(content: &[u8]) -> String {
    format!("\"{:x}\"", xxh3_64(content))
}

impl S3State {
    /// Ends the put of [`S3Fault::InterruptOnePut`] without its body. Like SeaweedFS, the mock stores
    /// an empty object if the conditions of that put hold now.
    pub fn close_interrupted_put(&mut self) {
        let request = self.interrupted_put.take().expect("no put was interrupted");
        self.answer_request(Request { body: Bytes::new(), ..request });
    }

    fn is_precondition_met(&self, request: &Request) -> bool {
        let content = self.objects.get(&request.key);
        match &request.expected_etag {
            Some(etag) => content.is_some_and(|content| format_etag(content) == *etag),
            None => !request.is_conditional || content.is_none(),
        }
    }

    fn inject_fault(&mut self, request: &Request) -> Option<Response> {
        let is_put = request.method == Method::PUT;
        if is_put && self.refused_put_keys.iter().any(|key| request.key.ends_with(key)) {
            return Some(create_error_response(StatusCode::FORBIDDEN, "AccessDenied"));
        }
        if is_put
            && self.fault == Some(S3Fault::InterruptOnePut)
            && self.is_precondition_met(request)
        {
            (self.fault, self.interrupted_put) = (None, Some(request.clone()));
            return Some(create_error_response(StatusCode::FORBIDDEN, "AccessDenied"));
        }
        let (status, code) = match self.fault.as_mut()? {
            S3Fault::Forbidden => (StatusCode::FORBIDDEN, "AccessDenied"),
            S3Fault::ReadOnly if is_put => (StatusCode::FORBIDDEN, "AccessDenied"),
            S3Fault::ChecksumRequired if is_put && !request.has_checksum => {
                let body = "<Error><Code>InvalidRequest</Code><Message>Content-MD5 OR x-amz-checksum- HTTP \
                            header is required for Put Object requests with Object Lock parameters\
                            </Message></Error>";
                return Some((StatusCode::BAD_REQUEST, body).into_response());
            }
            S3Fault::MissingBucket => (StatusCode::NOT_FOUND, "NoSuchBucket"),
            S3Fault::NoConditionalPut if request.is_conditional => {
                (StatusCode::NOT_IMPLEMENTED, "NotImplemented")
            }
            S3Fault::Throttle { request_count } => {
                *request_count = request_count.checked_sub(1)?;
                (StatusCode::SERVICE_UNAVAILABLE, "SlowDown")
            }
            _ => return None,
        };
        Some(create_error_response(status, code))
    }

    fn answer_request(&mut self, request: Request) -> Response {
        let is_precondition_met = self.is_precondition_met(&request);
        let Request { method, key, list_prefix, range, body, .. } = request;
        match (method, self.objects.get(&key), list_prefix) {
            (Method::GET, _, Some(prefix)) => self.list_objects(&prefix).into_response(),
            (Method::GET | Method::HEAD, Some(content), _) => {
                ([("etag", format_etag(content))], read_range(content, range.as_deref()))
                    .into_response()
            }
            (Method::GET | Method::HEAD, None, _) => {
                create_error_response(StatusCode::NOT_FOUND, "NoSuchKey")
            }
            (Method::PUT, ..) if !is_precondition_met => {
                create_error_response(StatusCode::PRECONDITION_FAILED, "PreconditionFailed")
            }
            (Method::PUT, ..) => {
                let etag = format_etag(&body);
                self.objects.insert(key, body);
                [("etag", etag)].into_response()
            }
            (Method::DELETE, ..) => {
                self.objects.remove(&key);
                StatusCode::NO_CONTENT.into_response()
            }
            _ => create_error_response(StatusCode::METHOD_NOT_ALLOWED, "MethodNotAllowed"),
        }
    }

    fn list_objects(&self, prefix: &str) -> String {
        let objects = self.objects.iter().filter(|(key, _)| key.starts_with(prefix));
        let entries = objects.map(|(key, content)| {
            let time = "<LastModified>2020-01-01T00:00:00Z</LastModified>";
            format!("<Contents><Key>{key}</Key><Size>{}</Size>{time}</Contents>", content.len())
        });
        format!("<ListBucketResult>{}</ListBucketResult>", entries.collect::<String>())
    }
}

fn read_range(content: &Bytes, range: Option<&str>) -> Response {
    let bounds = range.and_then(|range| {
        let (first, last) = range.strip_prefix("bytes=")?.split_once('-')?;
        Some((first.parse::<usize>().ok()?, content.len().min(last.parse::<usize>().ok()? + 1)))
    });
    match bounds {
        None => content.clone().into_response(),
        Some((start, end)) if start < end => {
            let header =
                [("content-range", format!("bytes {start}-{}/{}", end - 1, content.len()))];
            (StatusCode::PARTIAL_CONTENT, header, content.slice(start..end)).into_response()
        }
        Some(_) => create_error_response(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange"),
    }
}
