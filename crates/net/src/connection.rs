//! Makes connections, and has the kernel end those that lead nowhere.
//!
//! Left alone, TCP backs off to minutes between retransmissions, so a connection would stay useless long
//! after a partition has healed. Ours fail after [`DEAD_AFTER`], and their owner makes another.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::peer::Lane;
use embedps_protocol::{Address, Identity};
use futures_util::stream::{self, StreamExt};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, split};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::credentials::Held;
use crate::handshake::Greetings;
use crate::life::PROBE_AFTER;
use crate::read_ahead::ReadAhead;
use crate::route::{Route, cork};
use crate::secret::Secret;
use crate::traffic::{Packets, tcp_info};
use crate::{
    Callee, Credentials, Error, Names, Pass, Purpose, Reader, SendQueue, Writer, handshake, identity, tls,
    tunnel,
};

/// How long sent bytes may go unconfirmed. A process that is paused for three seconds keeps its connections.
const DEAD_AFTER: Duration = Duration::from_secs(5);
/// The same at a client's end. It goes round a broken way only once it knows, and its worker waits meanwhile.
const CLIENT_DEAD_AFTER: Duration = Duration::from_secs(4);
/// The longest wait before a lost packet is sent again. Behind a long queue TCP learns to wait ten seconds or more,
/// and would keep to that when the queue is gone.
const MAX_RETRANSMIT_MS: libc::c_int = 2000;
/// The option that sets it, from Linux 6.15 on.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// With its headers this fits the least MTU of IPv6. So small notes get through a wrong MTU, however many TCP joins.
const CONTROL_SEGMENT_BYTES: u32 = 1200;
/// For each address of a host. The kernel tries again after a second; later tries come too rarely to wait for.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// All the workers of a job may call a node at once, which takes a slow one many seconds. If either side gave up sooner,
/// that work would be lost and asked for again. A caller's first message takes no work of the node's, so it is due within
/// [`HANDSHAKE_TIMEOUT`].
const CROWD_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
const RELOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// A service's name may have an address for each of a thousand nodes, and a few are enough to find the rest.
const MAX_SEED_ADDRESSES: usize = 16;
const PARALLEL_MEETINGS: usize = 64;
/// A caller's stream [reads ahead](ReadAhead) by itself, so its reader needs room only for heads.
const CALLER_BUFFER_BYTES: usize = 1 << 10;

/// What a connection is for, and how long its handshake may take.
type Errand = (Purpose, Duration);

/// An authenticated connection. Its two directions may go to different tasks.
#[allow(missing_docs)]
pub struct Connection {
    pub reader: Reader,
    pub writer: Writer,
    pub pass: Pass,
    /// Of the node that listened, when the connection was made.
    pub identity: Identity,
}

/// Whether a client's bytes wait for the far end to make room for them.
///
/// The kernel takes that for a dead connection too, though a proxy may be passing earlier bytes on, or the node be reading
/// others' requests first. So its deadline is lifted until all have left, and the caller must go by what arrives meanwhile.
#[derive(Default)]
pub struct Backlog {
    is_waiting: bool,
}

impl Backlog {
    /// Call it in each [`crate::LOOK_PERIOD`], which is well within that deadline.
    #[allow(unsafe_code)]
    pub fn look(&mut self, reader: &Reader) -> bool {
        let Some(socket) = reader.meter.socket() else { return false };
        // These are `tcpi_snd_mss`, `tcpi_notsent_bytes` and `tcpi_snd_wnd`. A kernel without the last has no such deadline.
        let Some([segment_bytes, unsent_bytes, room_bytes]) =
            tcp_info::<58>(socket).map(|info| [4, 36, 57].map(|word| info[word]))
        else {
            return false;
        };
        let is_waiting = unsent_bytes > 0 && (self.is_waiting || room_bytes < segment_bytes);
        if std::mem::replace(&mut self.is_waiting, is_waiting) != is_waiting {
            // SAFETY: the reader keeps the socket open.
            let socket = unsafe { BorrowedFd::borrow_raw(socket) };
            let _ = SockRef::from(&socket).set_tcp_user_timeout((!is_waiting).then_some(CLIENT_DEAD_AFTER));
        }
        is_waiting
    }
}

/// As [`Names::connect`], for a caller that dials once.
pub async fn connect(
    address: &Address,
    callee: Callee,
    purpose: Purpose,
    credentials: &Credentials,
) -> Result<Connection, Error> {
    Names::default().connect(address, callee, purpose, credentials).await
}

impl Names {
    /// Looks the address up, and tries each result until it has proved a secret to the node that is meant. It gives
    /// up by itself, within seconds.
    pub async fn connect(
        &self,
        address: &Address,
        callee: Callee,
        purpose: Purpose,
        credentials: &Credentials,
    ) -> Result<Connection, Error> {
        self.connect_on(address, callee, (purpose, HANDSHAKE_TIMEOUT), credentials).await
    }

    /// The same for one of many workers. It goes round a node that is slow to greet it, so it can afford to wait.
    pub async fn connect_worker(
        &self,
        address: &Address,
        callee: Callee,
        credentials: &Credentials,
    ) -> Result<Connection, Error> {
        self.connect_on(address, callee, (Purpose::Client, CROWD_HANDSHAKE_TIMEOUT), credentials).await
    }

    async fn connect_on(
        &self,
        address: &Address,
        callee: Callee,
        errand: Errand,
        credentials: &Credentials,
    ) -> Result<Connection, Error> {
        let mut failure = Error::Closed;
        for candidate in self.look_up(address).await? {
            let reached = call(address, candidate, errand, credentials).await;
            match reached.and_then(|link| callee.check(address, &link.identity).map(|()| link)) {
                Ok(connection) => return Ok(connection),
                // What a node has said tells more than that another address leads nowhere.
                Err(error) if matches!(failure, Error::Io(_) | Error::Closed | Error::TimedOut) => {
                    failure = error
                }
                Err(_) => {}
            }
        }
        self.doubt(address);
        Err(failure)
    }
}

/// Finds out who is at each address of each seed, and hangs up. What has not ended within `patience` is left out.
pub async fn meet(
    seeds: Vec<Address>,
    purpose: Purpose,
    credentials: &Credentials,
    patience: Duration,
) -> Vec<(Address, Result<Identity, Error>)> {
    let met = meet_by_address(seeds, purpose, credentials, patience).await;
    met.into_iter().map(|(seed, _, reached)| (seed, reached)).collect()
}

/// As [`meet`], and says which address each was, unless the seed has none.
pub async fn meet_by_address(
    seeds: Vec<Address>,
    purpose: Purpose,
    credentials: &Credentials,
    patience: Duration,
) -> Vec<(Address, Option<SocketAddr>, Result<Identity, Error>)> {
    // A service's name may lead elsewhere each time.
    let names = &Names::default();
    let look_up = |seed: Address| async move {
        let candidates = match names.look_up(&seed).await {
            // Sorted, so that all who look the name up pick the same few.
            Ok(found) => BTreeSet::from_iter(found).into_iter().take(MAX_SEED_ADDRESSES).map(Ok).collect(),
            Err(error) => vec![Err(Error::from(error))],
        };
        stream::iter(std::iter::repeat(seed).zip(candidates))
    };
    let greet = |(seed, candidate): (Address, Result<SocketAddr, Error>)| async move {
        let address = candidate.as_ref().ok().copied();
        let reached =
            async { Ok(call(&seed, candidate?, (purpose, HANDSHAKE_TIMEOUT), credentials).await?.identity) }
                .await;
        (seed, address, reached)
    };
    let candidates = stream::iter(seeds).map(look_up).buffer_unordered(PARALLEL_MEETINGS).flatten();
    candidates.map(greet).buffer_unordered(PARALLEL_MEETINGS).take_until(sleep(patience)).collect().await
}

/// If it is turned away, it looks whether the files behind the credentials have changed.
async fn call(
    address: &Address,
    candidate: SocketAddr,
    errand: Errand,
    credentials: &Credentials,
) -> Result<Connection, Error> {
    let held = credentials.held();
    let result = try_each_secret(address, candidate, errand, credentials, &held).await;
    if result.as_ref().is_err_and(Error::is_permanent) && credentials.has_files() {
        let shared = credentials.clone();
        let reloaded = timeout(RELOAD_TIMEOUT, spawn_blocking(move || shared.reload())).await;
        let newer = credentials.held();
        if !Arc::ptr_eq(&held, &newer) {
            return try_each_secret(address, candidate, errand, credentials, &newer).await;
        }
        if let (Err(Error::WrongSecret), Ok(Ok(reloaded))) = (&result, reloaded)
            && credentials.has_rejected_secrets()
            && let Some(fault) = reloaded.errors.into_iter().next()
        {
            return Err(Error::Unreplaced(fault));
        }
    }
    result
}

async fn try_each_secret(
    address: &Address,
    candidate: SocketAddr,
    (purpose, patience): Errand,
    credentials: &Credentials,
    held: &Held,
) -> Result<Connection, Error> {
    let mut failure = Error::WrongSecret;
    for secret in &credentials.secrets_for(held, candidate.ip()) {
        let stream = dial(candidate, purpose).await?;
        tune(&stream, if purpose == Purpose::Client { CLIENT_DEAD_AFTER } else { DEAD_AFTER })?;
        match in_time(patience, enter(stream, address, purpose, secret, credentials, held)).await {
            Err(Error::WrongSecret) => {}
            Err(Error::Expired) => failure = Error::Expired,
            Err(error) => return Err(error),
            Ok(mut connection) => {
                connection.reader.buffer_bytes = CALLER_BUFFER_BYTES;
                return Ok(connection);
            }
        }
    }
    Err(failure)
}

/// The caller's side of [`accept`].
async fn enter(
    mut stream: TcpStream,
    address: &Address,
    purpose: Purpose,
    secret: &Secret,
    credentials: &Credentials,
    held: &Held,
) -> Result<Connection, Error> {
    let (ours, socket) = (credentials.versions(), stream.as_raw_fd());
    SendQueue(socket).expect_dialogue();
    let (greetings, mut stream) = if let Some(connector) = &held.connector {
        let mut stream = tls::connect(connector, tls::server_name(address)?, stream).await?;
        (Greetings::call(&mut stream, purpose, secret, ours).await?, stream)
    } else {
        let greetings = Greetings::call(&mut stream, purpose, secret, ours).await?;
        let route = Route::choose(&mut stream).await?;
        if !credentials.trusts(secret) && !route.ends_at_own_user(&stream)? {
            return Err(Error::WrongSecret);
        }
        if let Route::Direct(binding) = route {
            SendQueue(socket).expect_dialogue();
            let pass = greetings.prove(&mut stream, secret, &binding).await?;
            let reached = identity::hear(&mut stream).await?;
            let (input, output) = stream.into_split();
            return Ok(join(socket, (ReadAhead::new(input), output), pass, reached));
        }
        (greetings, tls::connect(&tunnel::connector(), tls::any_name(), stream).await?)
    };
    let binding = tls::binding(stream.get_ref().1)?;
    let pass = greetings.prove(&mut stream, secret, &binding).await?;
    let reached = identity::hear(&mut stream).await?;
    Ok(join(socket, split(stream), pass, reached))
}

/// Has the caller prove a secret or a token, and tells it whom it has reached. It gives up by itself, within seconds.
pub async fn accept(
    mut stream: TcpStream,
    own: Identity,
    credentials: &Credentials,
) -> Result<(Purpose, Connection), Error> {
    tune(&stream, DEAD_AFTER)?;
    let (held, ours, socket) = (credentials.held(), credentials.versions(), stream.as_raw_fd());
    in_time(CROWD_HANDSHAKE_TIMEOUT, async {
        let (greetings, mut stream) = if let Some(acceptor) = &held.acceptor {
            let mut stream = insist_on_tls(acceptor, stream, &handshake::USE_TLS).await?;
            (Greetings::answer(&mut stream, ours).await?, stream)
        } else {
            // Each of the node's two turns is one packet. Closing the socket sends what is held back too.
            cork(&stream, true);
            let greetings = in_time(HANDSHAKE_TIMEOUT, Greetings::answer(&mut stream, ours)).await?;
            SendQueue(socket).expect_dialogue();
            let route = Route::offer(&mut stream).await?;
            if let Route::Direct(binding) = route {
                cork(&stream, true);
                let (purpose, pass) = greetings.check(&mut stream, held.secrets(), &binding).await?;
                identity::say(&mut stream, &own).await?;
                SendQueue(socket).expect_dialogue();
                cork(&stream, false);
                return Ok((purpose, join(socket, stream.into_split(), pass, own)));
            }
            (greetings, tls::accept(&tunnel::acceptor(), stream, CROWD_HANDSHAKE_TIMEOUT).await?)
        };
        let binding = tls::binding(stream.get_ref().1)?;
        let (purpose, pass) = greetings.check(&mut stream, held.secrets(), &binding).await?;
        identity::say(&mut stream, &own).await?;
        tls::trust(&mut stream);
        Ok((purpose, join(socket, split(stream), pass, own)))
    })
    .await
}

/// For one short request of another protocol, from anybody. It is under TLS if the node has a certificate, and
/// a caller without TLS is then told `refusal`.
pub async fn accept_anybody(
    stream: TcpStream,
    credentials: &Credentials,
    refusal: &[u8],
) -> Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>, Error> {
    tune(&stream, DEAD_AFTER)?;
    Ok(match &credentials.held().acceptor {
        Some(acceptor) => {
            Box::new(in_time(HANDSHAKE_TIMEOUT, insist_on_tls(acceptor, stream, refusal)).await?)
        }
        None => Box::new(stream) as Box<dyn handshake::Stream + Send>,
    })
}

async fn insist_on_tls(
    acceptor: &TlsAcceptor,
    mut stream: TcpStream,
    refusal: &[u8],
) -> Result<tls::Accepted, Error> {
    let began = Instant::now();
    if !in_time(HANDSHAKE_TIMEOUT, tls::begins(&stream)).await? {
        handshake::turn_away(&mut stream, refusal).await;
        return Err(Error::TheyLackTls);
    }
    tls::accept(acceptor, stream, HANDSHAKE_TIMEOUT.saturating_sub(began.elapsed())).await
}

/// Boxed, so that the handshake's large state does not stay in the task of every connection.
async fn in_time<T>(
    patience: Duration,
    handshake: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    timeout(patience, Box::pin(handshake)).await.map_err(|_| Error::TimedOut)?
}

async fn dial(to: SocketAddr, purpose: Purpose) -> Result<TcpStream, Error> {
    let socket = socket_for(to)?;
    let socket = if purpose == Purpose::Client { crate::descriptors::move_up(socket)? } else { socket };
    match purpose {
        Purpose::Client => SendQueue(socket.as_raw_fd()).prepare_call(),
        // Set before the connection is made, it holds for both ways.
        Purpose::Peer(Lane::Control) => _ = SockRef::from(&socket).set_tcp_mss(CONTROL_SEGMENT_BYTES),
        Purpose::Peer(_) => {}
    }
    let stream = timeout(CONNECT_TIMEOUT, socket.connect(to)).await.map_err(|_| Error::TimedOut)??;
    // Dialling a dead local port often enough connects a socket to itself, which blocks the port.
    if stream.local_addr()? == to {
        SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
    }
    Ok(stream)
}

/// A socket to connect or to listen with.
///
/// BBR spreads a step's burst out at the rate it has seen lately, which is mostly idle time. It must go before the
/// connection is made, or the kernel goes on pacing. Another choice of the operator's is left alone, and so is BBR
/// where the kernel allows nothing else.
pub fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let options = SockRef::from(&socket);
    if options.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let _ = options.set_tcp_congestion(b"cubic");
    }
    Ok(socket)
}

/// All the workers of a job, or all rankers, may connect at once.
pub const LISTEN_BACKLOG: u32 = 4096;

/// Gives a listener that was bound in the usual way the [`LISTEN_BACKLOG`].
pub fn widen_backlog(listener: &tokio::net::TcpListener) -> io::Result<()> {
    SockRef::from(listener).listen(LISTEN_BACKLOG as i32)
}

fn tune(stream: &TcpStream, dead_after: Duration) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    limit_retransmit_wait(stream);
    let keepalive = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(dead_after);
    socket.set_tcp_keepalive(&keepalive)?;
    socket.set_tcp_user_timeout(Some(dead_after))
}

/// An older kernel refuses the option, and keeps its own limit.
#[allow(unsafe_code)]
fn limit_retransmit_wait(stream: &TcpStream) {
    let (value, size) = (MAX_RETRANSMIT_MS, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel only reads `size` bytes at `value`, which outlives the call.
    unsafe {
        libc::setsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            (&raw const value).cast(),
            size,
        )
    };
}

fn join(
    socket: RawFd,
    (input, output): (impl AsyncRead + Send + Unpin + 'static, impl AsyncWrite + Send + Unpin + 'static),
    pass: Pass,
    identity: Identity,
) -> Connection {
    let (mut reader, mut writer, packets) = (Reader::new(input), Writer::new(output), Packets::of(socket));
    reader.meter.count_packets(packets.clone());
    writer.meter.count_packets(packets);
    Connection { reader, writer, pass, identity }
}
