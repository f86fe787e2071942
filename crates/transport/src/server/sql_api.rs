//! The HTTP side of `POST /v1/volumes/V/query` and `/execute`: paths, headers and status codes.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, StreamExt};
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Response, StatusCode};
use lazypage_core::json::convert_error;
use lazypage_core::{Error, ErrorKind, Result, error};
use percent_encoding::percent_decode_str;

use super::RequestContext;
use super::https::{ResponseBody, build_response};
use super::request::{RequestBuffer, RequestService, SqlEndpoint, SqlRequest};
use super::session::Session;

pub(super) const PATH_PREFIX: &str = "/v1/";

/// Answers a request whose path starts with [`PATH_PREFIX`]. `upload` reads its body.
pub(super) async fn serve_request(
    head: &Parts,
    upload: impl Future<Output = Result<RequestBuffer>>,
    context: RequestContext,
    session: Arc<Session>,
    service: Arc<RequestService>,
) -> Response<ResponseBody> {
    let Some((volume, endpoint)) = parse_path(head.uri.path()) else {
        let error = error!(InvalidArgument, "the path is not /v1/volumes/NAME/query or /execute");
        return build_error_response(StatusCode::NOT_FOUND, &error);
    };
    if head.method != Method::POST {
        let error = error!(InvalidArgument, "the method is {}, and not POST", head.method);
        return build_error_response(StatusCode::METHOD_NOT_ALLOWED, &error);
    }
    // The body is read first, because a client that is still sending it may miss the response.
    let upload = upload.await;
    let authentication = find_bearer_token(head)
        .and_then(|token| Ok((token.to_owned(), service.handler.verify_token(token)?)));
    let (token, claims) = match authentication {
        Ok(authentication) => authentication,
        Err(error) if error.kind == ErrorKind::PermissionDenied => {
            return build_error_response(StatusCode::UNAUTHORIZED, &error);
        }
        Err(error) => return build_error_response(choose_status(&error), &error),
    };
    let result = async {
        let (body, _permit) = upload?.into_parts();
        let request = SqlRequest { volume, endpoint, token, claims, body };
        service.handler.handle_sql_request(request, context).await
    };
    match result.await {
        Ok(body) => {
            session.mark_served();
            build_json_response(StatusCode::OK, session.track_delivery(body))
        }
        Err(error) => build_error_response(choose_status(&error), &error),
    }
}

fn parse_path(path: &str) -> Option<(String, SqlEndpoint)> {
    let path = path.strip_prefix(PATH_PREFIX)?.strip_prefix("volumes/")?;
    let (volume, endpoint) = match path.rsplit_once('/')? {
        (volume, "query") => (volume, SqlEndpoint::Query),
        (volume, "execute") => (volume, SqlEndpoint::Execute),
        _ => return None,
    };
    Some((percent_decode_str(volume).decode_utf8().ok()?.into_owned(), endpoint))
}

fn find_bearer_token(head: &Parts) -> Result<&str> {
    let value = head.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("Bearer") => Ok(token.trim()),
        _ => Err(error!(PermissionDenied, "the request lacks `Authorization: Bearer TOKEN`")),
    }
}

fn choose_status(error: &Error) -> StatusCode {
    use ErrorKind::*;
    match error.kind {
        Corrupt | Io | Internal => StatusCode::INTERNAL_SERVER_ERROR,
        // A status below 500 says that nothing was applied.
        _ if error.may_be_applied => StatusCode::SERVICE_UNAVAILABLE,
        InvalidArgument | SqlError | Unsupported | LimitExceeded => StatusCode::BAD_REQUEST,
        TokenExpired => StatusCode::UNAUTHORIZED,
        PermissionDenied => StatusCode::FORBIDDEN,
        VolumeNotFound => StatusCode::NOT_FOUND,
        Conflict | TransactionIdReused | SchemaOutdated | OutcomeUnknown => StatusCode::CONFLICT,
        Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

fn build_error_response(status: StatusCode, error: &Error) -> Response<ResponseBody> {
    let mut response = build_json_response(status, format!("{}\n", convert_error(error)).into());
    let headers = response.headers_mut();
    if status == StatusCode::UNAUTHORIZED {
        headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    if status == StatusCode::METHOD_NOT_ALLOWED {
        headers.insert(header::ALLOW, HeaderValue::from_static("OPTIONS, POST"));
    }
    if let Some(delay_ms) = error.retry_after_ms {
        headers.insert(header::RETRY_AFTER, delay_ms.div_ceil(1000).into());
    }
    response
}

fn build_json_response(status: StatusCode, body: Bytes) -> Response<ResponseBody> {
    let length = HeaderValue::from(body.len());
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")];
    let mut response = build_response(status, &headers, stream::iter([body]).boxed());
    response.headers_mut().insert(header::CONTENT_LENGTH, length);
    response
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_volume_name_survives_its_path(name: String) {
            let path = format!("/v1/volumes/{}/query", utf8_percent_encode(&name, NON_ALPHANUMERIC));
            prop_assert_eq!(parse_path(&path), Some((name, SqlEndpoint::Query)));
        }
    }

    #[test]
    fn other_paths_are_not_found() {
        for path in ["/v1/volumes/query", "/v1/volumes/a/sync", "/v1/volumes/%ff/query", "/v1/"] {
            assert_eq!(parse_path(path), None, "{path}");
        }
    }
}
