//! The other end of one connection, and the bounds on what it can make the gateway hold without a token.
//!
//! Its socket is read in turns, between which the calls that have arrived are begun. A stranger gets no new turn while
//! anything that it has sent may lie unread.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::HeaderName;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::task::AtomicWaker;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::SetOnce;

use crate::byte_pool::BytePool;

pub(crate) const TURN_BYTES: usize = 32 << 10;
/// For one connection's calls of the services that need no token, and what each of those can hold.
const PUBLIC_ROOM_BYTES: usize = 256 << 10;
pub(crate) const HEALTH_CALL_BYTES: usize = 8 << 10;
pub(crate) const REFLECTION_CALL_BYTES: usize = 80 << 10;
/// They carry only a name.
pub(crate) const MAX_PUBLIC_MESSAGE_BYTES: usize = 1 << 10;
/// A few compressed bytes can stand for hundreds of headers, so no others are kept.
const USED_HEADERS: [&str; 3] = ["authorization", "grpc-timeout", "grpc-encoding"];

pub(crate) struct Caller {
    theirs: SocketAddr,
    ours: SocketAddr,
    is_own_user: OnceLock<bool>,
    /// Set by the first of its calls that is.
    admitted: SetOnce<()>,
    public_room: BytePool,
    unread_requests: AtomicUsize,
    turn_bytes_left: AtomicUsize,
    connection: AtomicWaker,
}

/// Lives as long as a request's body.
struct Unread(Arc<Caller>);

/// A stream that is read only in its caller's turns.
pub(crate) struct InTurns<S> {
    pub(crate) stream: S,
    pub(crate) caller: Arc<Caller>,
}

impl Caller {
    pub(crate) fn new(theirs: SocketAddr, ours: SocketAddr) -> Self {
        let (is_own_user, admitted, unread_requests, turn_bytes_left, connection) = Default::default();
        let public_room = BytePool::new(PUBLIC_ROOM_BYTES);
        Self {
            theirs,
            ours,
            is_own_user,
            admitted,
            public_room,
            unread_requests,
            turn_bytes_left,
            connection,
        }
    }

    pub(crate) fn is_own_user(&self) -> bool {
        *self.is_own_user.get_or_init(|| embedps_net::is_own_user(self.theirs, self.ours))
    }

    pub(crate) fn admit(&self) {
        if self.admitted.set(()).is_ok() {
            self.connection.wake();
        }
    }

    pub(crate) fn was_admitted(&self) -> bool {
        self.admitted.initialized()
    }

    pub(crate) async fn until_admitted(&self) {
        self.admitted.wait().await;
    }

    /// To be called each time before the connection is polled.
    pub(crate) fn begin_turn(&self) {
        if self.may_send_more() {
            self.turn_bytes_left.store(TURN_BYTES, SeqCst);
        }
    }

    fn may_send_more(&self) -> bool {
        self.was_admitted() || self.unread_requests.load(SeqCst) == 0
    }

    /// The request as the routes get it, with its caller among its extensions.
    pub(crate) fn begin_call(self: &Arc<Self>, request: Request<Incoming>) -> Request {
        let (mut head, body) = request.into_parts();
        let used = |name| Some((HeaderName::from_static(name), head.headers.remove(name)?));
        head.headers = USED_HEADERS.into_iter().filter_map(used).collect();
        head.extensions.insert(self.clone());
        // A health check reads at once all that it is sent.
        if self.was_admitted() || head.uri.path().starts_with("/grpc.health.") {
            return Request::from_parts(head, Body::new(body));
        }
        self.unread_requests.fetch_add(1, SeqCst);
        let unread = Unread(self.clone());
        let body = body.map_frame(move |frame| {
            let _held = &unread;
            frame
        });
        Request::from_parts(head, Body::new(body))
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        if self.0.unread_requests.fetch_sub(1, SeqCst) == 1 {
            self.0.connection.wake();
        }
    }
}

/// Each connection has its own room for calls that need no token, so that nobody can fail another's health checks.
pub(crate) async fn count_public_call(
    State(bytes): State<usize>,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Response {
    match caller.public_room.take(bytes).await {
        Ok(share) => Arc::new(share).hold_until_sent(next.run(request).await),
        Err(status) => status.into_http(),
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for InTurns<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, caller } = self.get_mut();
        let left = caller.turn_bytes_left.load(SeqCst);
        if left == 0 {
            caller.connection.register(cx.waker());
            if caller.may_send_more() {
                caller.connection.wake();
            }
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(left.min(buffer.remaining())));
        ready!(Pin::new(stream).poll_read(cx, &mut part))?;
        let bytes = part.filled().len();
        buffer.advance(bytes);
        caller.turn_bytes_left.store(left - bytes, SeqCst);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for InTurns<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
