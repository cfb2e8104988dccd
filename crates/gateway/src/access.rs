//! Finds the client under which a call reaches the cluster, before a byte of its message is read.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use embedps_client::Client;
use embedps_net::Sources;
use tokio::sync::OnceCell;
use tonic::Status;

use crate::clients::Clients;

const SEND_A_TOKEN: &str =
    "send a token from `embedps token --role read` as the metadata `authorization: Bearer TOKEN`";
/// The kernel's list of sockets can skip one if others close while it is read.
const LIST_READS: usize = 3;

#[derive(Clone)]
pub(crate) struct Access {
    pub(crate) guests: Guests,
    pub(crate) clients: Arc<Clients>,
}

/// Who may call without a token, and so under the gateway's own.
#[derive(Clone, Copy)]
pub(crate) enum Guests {
    Nobody,
    /// As at a node that was given no secret. That user could read the default secret anyway.
    OwnUser,
    Anybody,
}

/// The other end of one connection.
pub(crate) struct Caller {
    theirs: SocketAddr,
    ours: SocketAddr,
    is_own_user: OnceCell<bool>,
    was_admitted: AtomicBool,
}

impl Guests {
    pub(crate) fn new(anonymous: bool, own: &Sources) -> Self {
        match own {
            _ if anonymous => Self::Anybody,
            Sources { default_file: Some(_), .. } => Self::OwnUser,
            _ => Self::Nobody,
        }
    }
}

/// Passes the call on with its [`Client`], or turns it down.
pub(crate) async fn admit(
    State(access): State<Access>,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Response {
    match access.client_for(&caller, request.headers_mut().remove(AUTHORIZATION)).await {
        Ok(client) => {
            caller.was_admitted.store(true, Relaxed);
            request.extensions_mut().insert(client);
            next.run(request).await
        }
        Err(status) => status.into_http(),
    }
}

impl Access {
    async fn client_for(
        &self,
        caller: &Caller,
        authorization: Option<HeaderValue>,
    ) -> Result<Client, Status> {
        match (authorization.as_ref().map(bearer_token), self.guests) {
            (Some(Some(token)), _) => self.clients.of(token).await,
            (None, Guests::Anybody) => Ok(self.clients.own.clone()),
            (None, Guests::OwnUser) if caller.is_own_user().await => Ok(self.clients.own.clone()),
            _ => Err(Status::unauthenticated(SEND_A_TOKEN)),
        }
    }
}

fn bearer_token(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = authorization.to_str().ok()?.trim().split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim())
}

impl Caller {
    pub(crate) fn new(theirs: SocketAddr, ours: SocketAddr) -> Self {
        Self { theirs, ours, is_own_user: OnceCell::new(), was_admitted: false.into() }
    }

    /// Whether any of its calls was.
    pub(crate) fn was_admitted(&self) -> bool {
        self.was_admitted.load(Relaxed)
    }

    /// The kernel lists this machine's sockets with their users. A socket for IPv6 can call an address of IPv4.
    async fn is_own_user(&self) -> bool {
        let find = async || {
            for _ in 0..LIST_READS {
                let mut sockets = String::new();
                for list in ["/proc/net/tcp", "/proc/net/tcp6"] {
                    sockets += &tokio::fs::read_to_string(list).await.unwrap_or_default();
                }
                if let Some(user) = self.user_in(&sockets) {
                    return user == rustix::process::geteuid().as_raw();
                }
            }
            false
        };
        self.theirs.ip().to_canonical().is_loopback() && *self.is_own_user.get_or_init(find).await
    }

    fn user_in(&self, sockets: &str) -> Option<u32> {
        // One that has been closed is listed as root's.
        const ESTABLISHED: &str = "01";
        let is = |listed, end: SocketAddr| listed_end(listed) == Some((end.ip().to_canonical(), end.port()));
        sockets.lines().find_map(|line| match *Vec::from_iter(line.split_whitespace()) {
            [_, from, to, ESTABLISHED, _, _, _, user, ..] if is(from, self.theirs) && is(to, self.ours) => {
                user.parse().ok()
            }
            _ => None,
        })
    }
}

/// The kernel prints an address as 32-bit words in its own byte order.
fn listed_end(text: &str) -> Option<(IpAddr, u16)> {
    let (words, port) = text.split_once(':')?;
    let word = |at: usize| Some(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let ip =
        <[u8; 4]>::try_from(&*bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(&*bytes).map(IpAddr::from));
    Some((ip.ok()?.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_callers_open_socket_names_its_user() {
        let caller = Caller::new("127.0.0.1:16".parse().unwrap(), "127.0.0.1:32".parse().unwrap());
        let user = |ip: &str, from, to, state| {
            caller.user_in(&format!("0: {ip}:{from} {ip}:{to} {state} 0:0 0:0 0 1000 0 1"))
        };
        assert_eq!(user("0100007F", "0010", "0020", "01"), Some(1000));
        assert_eq!(user("0000000000000000FFFF00000100007F", "0010", "0020", "01"), Some(1000));
        assert_eq!(user("0100007F", "0020", "0010", "01"), None, "that is the gateway's end");
        assert_eq!(user("0100007F", "0010", "0020", "05"), None, "that one is closed");
        assert_eq!(user("0200007F", "0010", "0020", "01"), None);
    }
}
