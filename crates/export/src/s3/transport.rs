//! Carries the library's requests. A request ends when no byte has moved for a while, however long it has taken.
//!
//! Every failure that may pass comes back as an [`HttpError`], also if S3 has put it into an answer with the status 200.
//! The library's own client can only limit a request's whole time, and hides the status and S3's code in its messages.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::{HeaderValue, IF_NONE_MATCH};
use hyper::{Method, StatusCode};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::{Body, Certificate, Client, NoProxy, Proxy};
use tokio::sync::Notify;
use tokio::time::timeout;

/// A request shows its progress each time that the connection takes so many of its bytes.
const PIECE_BYTES: usize = 16 << 10;
/// Those that Amazon's client for Python retries, whatever their status, and those that stand for a server's error inside a 200.
const TRANSIENT_CODES: [&str; 17] = [
    "BadDigest",
    "BandwidthLimitExceeded",
    "InternalError",
    "LimitExceededException",
    "PriorRequestNotComplete",
    "ProvisionedThroughputExceededException",
    "RequestLimitExceeded",
    "RequestThrottled",
    "RequestThrottledException",
    "RequestTimeout",
    "RequestTimeoutException",
    "ServiceUnavailable",
    "SlowDown",
    "ThrottledException",
    "Throttling",
    "ThrottlingException",
    "TooManyRequestsException",
];

#[derive(Debug)]
pub(super) struct Connector {
    pub(super) idle_time: Duration,
}

#[derive(Debug)]
struct Transport {
    client: Client,
    idle_time: Duration,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client =
            client(options).map_err(|it| object_store::Error::Generic { store: "S3", source: it.into() })?;
        Ok(HttpClient::new(Transport { client, idle_time: self.idle_time }))
    }
}

/// With the library's options that say how to reach the storage.
fn client(options: &ClientOptions) -> anyhow::Result<Client> {
    let option = |key| options.get_config_value(&key);
    let is_on =
        |key| option(key).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()));
    let mut builder = Client::builder()
        .user_agent(concat!("embedps/", env!("CARGO_PKG_VERSION")))
        .http1_only()
        .https_only(!is_on(ClientConfigKey::AllowHttp))
        .danger_accept_invalid_certs(is_on(ClientConfigKey::AllowInvalidCertificates));
    if let Some(time) = option(ClientConfigKey::ConnectTimeout) {
        builder = builder.connect_timeout(humantime::parse_duration(&time)?);
    }
    if let Some(url) = option(ClientConfigKey::ProxyUrl) {
        let excluded = option(ClientConfigKey::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
        if let Some(pem) = option(ClientConfigKey::ProxyCaCertificate) {
            builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
        }
    }
    Ok(builder.build()?)
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let method = request.method().clone();
        // No file is ever replaced, and the library has no way to say so at the end of an upload in parts.
        if method == Method::POST && request.uri().query().is_some_and(|it| it.starts_with("uploadId=")) {
            request.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        }
        let (head, body) = hyper::Response::from(self.send(request).await?).into_parts();
        let body = self.watched(body);
        if method == Method::GET && head.status.is_success() {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let (body, status) = (body.bytes().await?, head.status);
        let text = String::from_utf8_lossy(&body);
        if is_transient(status, &text) {
            return Err(passing(format!("the storage has answered {status}: {}", text.trim())));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

impl Transport {
    /// Returns once the head of the answer has come.
    async fn send(&self, request: HttpRequest) -> Result<reqwest::Response, HttpError> {
        let progress = Arc::new(Notify::new());
        let request = request.map(|body| reporting(body, progress.clone())).try_into().map_err(broken)?;
        let mut answer = pin!(self.client.execute(request));
        loop {
            match select(&mut answer, pin!(timeout(self.idle_time, progress.notified()))).await {
                Either::Left((answer, _)) => return answer.map_err(broken),
                Either::Right((moved, _)) => moved.map_err(|_| idle(self.idle_time))?,
            }
        }
    }

    fn watched(&self, body: Body) -> HttpResponseBody {
        let idle_time = self.idle_time;
        let frames = stream::try_unfold(body, move |mut body| async move {
            let frame = timeout(idle_time, body.frame()).await.map_err(|_| idle(idle_time))?;
            Ok(frame.transpose().map_err(broken)?.map(|frame| (frame, body)))
        });
        HttpResponseBody::new(StreamBody::new(frames))
    }
}

/// Only the bodies of files are large, and the library has put their length among the headers.
fn reporting(body: HttpRequestBody, progress: Arc<Notify>) -> Body {
    if let Some(bytes) = body.as_bytes() {
        return bytes.clone().into();
    }
    let split = |bytes: Bytes| {
        let starts = (0..bytes.len()).step_by(PIECE_BYTES);
        stream::iter(
            starts.map(move |at| Ok::<_, HttpError>(bytes.slice(at..bytes.len().min(at + PIECE_BYTES)))),
        )
    };
    let pieces = body.into_data_stream().map_ok(split).try_flatten().inspect(move |_| progress.notify_one());
    Body::wrap(StreamBody::new(pieces.map_ok(Frame::data)))
}

/// A conflict is with another write of the same file, which may yet fail.
fn is_transient(status: StatusCode, answer: &str) -> bool {
    let mut codes = answer.split("<Code>").skip(1).filter_map(|it| it.split_once("</Code>"));
    (status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED)
        || [StatusCode::REQUEST_TIMEOUT, StatusCode::CONFLICT, StatusCode::TOO_MANY_REQUESTS]
            .contains(&status)
        || codes.any(|(code, _)| TRANSIENT_CODES.contains(&code))
}

pub(super) fn passing(why: String) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, io::Error::other(why))
}

fn idle(time: Duration) -> HttpError {
    passing(format!("no byte has moved for {}", humantime::format_duration(time)))
}

/// The library adds the URL, unless that is secret.
fn broken(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Request, error.without_url())
}
