//! Accepts connections, has each prove the secret, and feeds what it sends to the inbox.
//!
//! Strangers cost a bounded number of handshakes. When there are too many the oldest is dropped, not the
//! newest refused, so sockets that are held open in silence cannot lock the cluster's own nodes out.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use embedps_net::{Connection, Error, Purpose, Secret};
use embedps_protocol::codec::decode;
use embedps_protocol::peer::Lane;
use embedps_replica::ConnectionId;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;

use crate::clients;
use crate::express::Express;
use crate::inbox::Inbox;

const MAX_HANDSHAKES: usize = 4096;
/// After a failed `accept`, which most likely lacked a descriptor.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// Between two complaints in the log, which a caller must not be able to flood.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(5);

pub(crate) async fn run(listener: TcpListener, secret: Secret, inbox: Inbox, express: Express) {
    let mut handshakes = VecDeque::<AbortHandle>::new();
    for id in (0..).map(ConnectionId) {
        match listener.accept().await {
            Ok((stream, from)) => {
                let admitting = admit(stream, from, id, secret.clone(), inbox.clone(), express.clone());
                handshakes.push_back(tokio::spawn(admitting).abort_handle());
            }
            Err(error) => {
                complain(format_args!("cannot accept a connection: {error}; check `ulimit -n`"));
                handshakes.drain(..handshakes.len().div_ceil(2)).for_each(|oldest| oldest.abort());
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
        while let Some(oldest) = handshakes.front()
            && (oldest.is_finished() || handshakes.len() > MAX_HANDSHAKES)
        {
            oldest.abort();
            handshakes.pop_front();
        }
    }
}

async fn admit(
    stream: TcpStream,
    from: SocketAddr,
    id: ConnectionId,
    secret: Secret,
    inbox: Inbox,
    express: Express,
) {
    let (purpose, connection) = match embedps_net::accept(stream, &secret).await {
        Ok(admitted) => admitted,
        Err(error) => return ended(from, &error),
    };
    // In a task of its own, out of reach of the bound on handshakes.
    express.spawn(purpose == Purpose::Peer(Lane::Control), async move {
        let served = match purpose {
            Purpose::Client => clients::serve(id, connection, &inbox).await,
            Purpose::Peer(lane) => read_frames(lane, connection, &inbox).await,
        };
        if let Err(error) = served {
            ended(from, &error);
        }
    });
}

async fn read_frames(lane: Lane, mut connection: Connection, inbox: &Inbox) -> Result<(), Error> {
    loop {
        let bytes = connection.reader.read_bytes().await?;
        let size = bytes.len();
        inbox.frame(lane, decode(bytes)?, size).await;
    }
}

fn ended(from: SocketAddr, error: &Error) {
    match error {
        Error::Io(_) | Error::Closed | Error::TimedOut => tracing::debug!("lost {from}: {error}"),
        _ => complain(format_args!("dropped a connection from {from}: {error}")),
    }
}

fn complain(complaint: std::fmt::Arguments) {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST.lock().expect("a panic aborts the process");
    if last.is_none_or(|last| last.elapsed() >= COMPLAINT_PERIOD) {
        *last = Some(Instant::now());
        tracing::warn!("{complaint}");
    }
}
