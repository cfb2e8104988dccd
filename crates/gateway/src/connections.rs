//! Accepts callers' connections, within a bound, and ends them in good order.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::access::Caller;
use crate::tls::Tls;

const MAX_CONNECTIONS: usize = 8192;
const MAX_CALLS_PER_CONNECTION: u32 = 256;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// A connection on which no call has been admitted is then closed. A gRPC channel opens another by itself.
const STRANGER_LIFE: Duration = Duration::from_secs(30);
const PING_PERIOD: Duration = Duration::from_secs(60);
/// How long a connection that is being closed may finish its calls. A health watch would never end by itself.
const DRAIN_TIME: Duration = Duration::from_secs(10);
/// After a failure to accept, as for lack of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

struct Site {
    tls: Option<Tls>,
    routes: Router,
    stopped: SetOnce<()>,
}

pub(crate) async fn serve(listener: TcpListener, tls: Option<Tls>, routes: Router, stop: impl Future) {
    let site = Arc::new(Site { tls, routes, stopped: SetOnce::new() });
    let (mut connections, mut stop) = (JoinSet::new(), pin!(stop));
    loop {
        tokio::select! {
            _ = &mut stop => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => drop(connections.spawn(site.clone().greet(stream))),
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
    drop(listener);
    let _ = site.stopped.set(());
    let _ = timeout(DRAIN_TIME, connections.join_all()).await;
}

impl Site {
    async fn greet(self: Arc<Self>, stream: TcpStream) -> std::io::Result<()> {
        stream.set_nodelay(true)?;
        let caller = Arc::new(Caller::new(stream.peer_addr()?, stream.local_addr()?));
        match &self.tls {
            Some(tls) => {
                self.answer(timeout(STRANGER_LIFE, tls.acceptor().accept(stream)).await??, caller).await
            }
            None => self.answer(stream, caller).await,
        }
        Ok(())
    }

    async fn answer(&self, stream: impl AsyncRead + AsyncWrite + Unpin + 'static, caller: Arc<Caller>) {
        let service = TowerToHyperService::new(self.routes.clone().layer(Extension(caller.clone())));
        let mut connection = pin!(
            http2::Builder::new(TokioExecutor::new())
                .timer(TokioTimer::new())
                .keep_alive_interval(PING_PERIOD)
                .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
                .max_header_list_size(MAX_HEADER_BYTES)
                .serve_connection(TokioIo::new(stream), service)
        );
        let stays_a_stranger = async {
            sleep(STRANGER_LIFE).await;
            !caller.was_admitted()
        };
        tokio::select! {
            _ = &mut connection => return,
            true = stays_a_stranger => {}
            () = self.stopped.wait() => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = timeout(DRAIN_TIME, connection).await;
    }
}
