//! Accepts callers' connections, within a bound, and ends them in good order.
//!
//! Until one of its calls has been admitted, a connection has a seat among the [`strangers`], as at a node.
//!
//! A gRPC channel looks for gateways only when it has lost a connection. So each is ended at some age, or an added gateway would get no calls.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use embedps_net::{descriptor_limit, strangers};
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::caller::{Caller, InTurns, TURN_BYTES};
use crate::tls::Tls;

const MAX_ADMITTED: usize = 8192;
const MAX_STRANGERS: usize = 1024;
const MAX_CALLS_PER_CONNECTION: u32 = 256;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// A call gets to add to its answer only while less than this is unsent.
const MAX_UNSENT_BYTES: usize = 32 << 10;
/// Calls that were given up before they were begun, as during a stall. One turn cannot hold more: each takes two frames.
const MAX_CANCELLED_CALLS: usize = TURN_BYTES / (2 * FRAME_HEAD_BYTES);
const FRAME_HEAD_BYTES: usize = 9;
/// A connection on which no call has been admitted is then closed. A gRPC channel opens another by itself.
const STRANGER_LIFE: Duration = Duration::from_secs(30);
const PING_PERIOD: Duration = Duration::from_secs(60);
/// How long a connection that is being closed has for sending its answers. A health watch would never end by itself.
const DRAIN_TIME: Duration = Duration::from_secs(10);

struct Site {
    tls: Option<Tls>,
    routes: Router,
    call_timeout: Duration,
    max_age: Duration,
    /// Where connections are served. The strangers' thread only greets them.
    workers: Handle,
    admitted: Semaphore,
    /// Each connection that is being served holds a receiver.
    is_stopping: watch::Sender<bool>,
}

pub(crate) async fn serve(
    listener: TcpListener,
    tls: Option<Tls>,
    routes: Router,
    (call_timeout, max_age): (Duration, Duration),
    stop: impl Future,
) -> io::Result<()> {
    let admitted = Semaphore::new(MAX_ADMITTED.min(descriptor_limit() / 2));
    let (workers, is_stopping) = (Handle::current(), watch::Sender::new(false));
    let site = Arc::new(Site {
        tls,
        routes,
        call_timeout,
        max_age,
        workers,
        admitted,
        is_stopping: is_stopping.clone(),
    });
    let seats = (descriptor_limit() / 8).clamp(1, MAX_STRANGERS);
    let accepting = strangers::spawn("listener", listener, seats, move |stream, _, _| {
        let greeting = site.clone().greet(stream);
        async move { greeting.await.unwrap_or(false) }
    })?;
    stop.await;
    is_stopping.send_replace(true);
    accepting.abort();
    is_stopping.closed().await;
    Ok(())
}

impl Site {
    /// Lasts as long as the caller is a stranger, and says whether it was welcome. To drop it ends the connection.
    async fn greet(self: Arc<Self>, stream: TcpStream) -> io::Result<bool> {
        stream.set_nodelay(true)?;
        let caller = Arc::new(Caller::new(stream.peer_addr()?, stream.local_addr()?));
        let (stream, (seat, left)) = (strangers::hand_to(&self.workers, stream)?, oneshot::channel());
        match &self.tls {
            Some(tls) => {
                let stream = timeout(STRANGER_LIFE, tls.acceptor().accept(stream)).await??;
                self.workers.spawn(self.clone().answer(stream, caller, seat))
            }
            None => self.workers.spawn(self.clone().answer(stream, caller, seat)),
        };
        Ok(left.await.is_ok())
    }

    async fn answer(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        caller: Arc<Caller>,
        mut seat: oneshot::Sender<()>,
    ) {
        let is_stopping = self.is_stopping.subscribe();
        let (outstayed, has_outstayed) = oneshot::channel();
        let mut talking = pin!(self.talk(stream, &caller, has_outstayed));
        let gets_a_place = async {
            let place = async {
                caller.until_admitted().await;
                self.admitted.acquire().await
            };
            timeout(STRANGER_LIFE, place).await.map_err(|_| outstayed.send(()))
        };
        let is_pushed_out = async {
            seat.closed().await;
            !*is_stopping.borrow()
        };
        let _place = tokio::select! {
            biased;
            Ok(place) = gets_a_place => place,
            true = is_pushed_out => return,
            () = &mut talking => return,
        };
        let _ = seat.send(());
        talking.await;
    }

    async fn talk(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        caller: &Arc<Caller>,
        has_outstayed: oneshot::Receiver<()>,
    ) {
        let (routes, from) = (TowerToHyperService::new(self.routes.clone()), caller.clone());
        let service = service_fn(move |request| routes.call(from.begin_call(request)));
        let mut connection = pin!(
            http2::Builder::new(TokioExecutor::new())
                .timer(TokioTimer::new())
                .keep_alive_interval(PING_PERIOD)
                .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
                .max_pending_accept_reset_streams(MAX_CANCELLED_CALLS)
                .max_header_list_size(MAX_HEADER_BYTES)
                .max_send_buf_size(MAX_UNSENT_BYTES)
                .serve_connection(TokioIo::new(InTurns { stream, caller: caller.clone() }), service)
        );
        let mut is_stopping = self.is_stopping.subscribe();
        // Those that were made together should not all come back together.
        let age = self.max_age.mul_f64(1.0 - embedps_net::random() as f64 / u64::MAX as f64 / 4.0);
        tokio::select! {
            () = sleep(age) => {}
            () = in_turns(caller, &mut connection) => return,
            Ok(()) = has_outstayed => {}
            _ = is_stopping.wait_for(|it| *it) => {}
        }
        connection.as_mut().graceful_shutdown();
        let has_had_its_time = async {
            sleep(DRAIN_TIME).await;
            if caller.was_admitted() {
                sleep(self.call_timeout).await;
            }
        };
        tokio::select! {
            () = in_turns(caller, &mut connection) => {}
            () = has_had_its_time => {}
        }
    }
}

async fn in_turns(caller: &Caller, mut connection: impl Future + Unpin) {
    poll_fn(|cx| {
        caller.begin_turn();
        pin!(&mut connection).poll(cx).map(drop)
    })
    .await;
}
