//! Makes connections, and has the kernel end those that lead nowhere.
//!
//! Left alone, TCP backs off to minutes between retransmissions, so a connection would stay useless long
//! after a partition has healed. Ours fail after [`DEAD_AFTER`], and their owner makes another.

use std::io;
use std::time::Duration;

use embedps_protocol::Address;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

use crate::{Error, Purpose, Reader, Secret, Writer, handshake};

/// How long sent bytes may go unconfirmed. A process that is paused for three seconds keeps its connections.
const DEAD_AFTER: Duration = Duration::from_secs(5);
/// An idle connection is probed after this long. That only clears away dead ones that nobody uses, and a node
/// may have thousands.
const PROBE_AFTER: Duration = Duration::from_secs(15);
/// For each address of a host. The kernel tries again after a second; later tries come too rarely to wait for.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The two directions of an authenticated connection, which may go to different tasks.
#[allow(missing_docs)]
pub struct Connection {
    pub reader: Reader,
    pub writer: Writer,
}

/// Resolves the address, connects and proves the secret. It gives up by itself, within seconds.
pub async fn connect(address: &Address, purpose: Purpose, secret: &Secret) -> Result<Connection, Error> {
    let mut stream = dial(address).await?;
    tune(&stream)?;
    let handshake = handshake::call(&mut stream, purpose, secret);
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| Error::TimedOut)??;
    Ok(split(stream))
}

/// Has the caller prove the secret. It gives up by itself, within seconds.
pub async fn accept(mut stream: TcpStream, secret: &Secret) -> Result<(Purpose, Connection), Error> {
    tune(&stream)?;
    let handshake = handshake::answer(&mut stream, secret);
    let purpose = timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| Error::TimedOut)??;
    Ok((purpose, split(stream)))
}

async fn dial(address: &Address) -> Result<TcpStream, Error> {
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the host has no address").into();
    for candidate in lookup_host(address.as_str()).await? {
        failure = match timeout(CONNECT_TIMEOUT, TcpStream::connect(candidate)).await {
            // Dialling a dead local port often enough connects a socket to itself, which blocks the port.
            Ok(Ok(stream)) if stream.local_addr()? == candidate => {
                SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
                io::Error::from(io::ErrorKind::ConnectionRefused).into()
            }
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => error.into(),
            Err(_) => Error::TimedOut,
        };
    }
    Err(failure)
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    let keepalive = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(DEAD_AFTER);
    socket.set_tcp_keepalive(&keepalive)?;
    socket.set_tcp_user_timeout(Some(DEAD_AFTER))
}

fn split(stream: TcpStream) -> Connection {
    let (input, output) = stream.into_split();
    Connection { reader: Reader::new(input), writer: Writer::new(output) }
}
