//! Has each caller prove a secret or a token, and then feeds what it sends to the inbox.
//!
//! Handshakes run on the thread for [`strangers`], so their cryptography holds up no row. A connection lasts only as long as the
//! node holds the secret that it was made with.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use embedps_net::strangers::{self, complain};
use embedps_net::{Connection, Credentials, Error, Purpose};
use embedps_protocol::Role;
use embedps_replica::ConnectionId;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::clients;
use crate::express::Express;
use crate::identity::OwnIdentity;
use crate::inbox::Inbox;
use crate::limits::MemoryBudget;
use crate::peers::Exchange;
use crate::quota::Quotas;
use crate::rows::Shards;

const RELOAD_PERIOD: Duration = Duration::from_secs(1);

struct Acceptor {
    own: OwnIdentity,
    credentials: Credentials,
    quotas: Quotas,
    inbox: Inbox,
    shards: Arc<Shards>,
    exchange: Arc<Exchange>,
    /// Where those who are let in are served.
    workers: Handle,
    express: Express,
}

/// Serves until the process ends.
pub(crate) fn spawn(
    listener: TcpListener,
    own: OwnIdentity,
    credentials: Credentials,
    budget: &MemoryBudget,
    (inbox, shards): (Inbox, Arc<Shards>),
    exchange: Arc<Exchange>,
    express: Express,
) -> io::Result<()> {
    if credentials.has_files() {
        // A thread for each, because either may be on a filesystem that hangs.
        for reload in [Credentials::reload_secrets, Credentials::reload_certificates] {
            let (thread, credentials) = (std::thread::Builder::new(), credentials.clone());
            thread.name("credentials".into()).spawn(move || keep_reloading(&credentials, reload))?;
        }
    }
    let acceptor = Arc::new(Acceptor {
        own,
        credentials,
        quotas: Quotas::new(budget),
        inbox,
        shards,
        exchange,
        workers: Handle::current(),
        express,
    });
    strangers::spawn("listener", listener, budget.handshakes(), move |stream, from, number| {
        let acceptor = acceptor.clone();
        async move {
            acceptor
                .admit(stream, from, ConnectionId(number))
                .await
                .map_err(|e| ended(from, &e))
                .unwrap_or(false)
        }
    })
    .map(drop)
}

impl Acceptor {
    /// Says whether others may be kept waiting for callers like this one. Readers must not be able to hold anybody up.
    async fn admit(
        self: Arc<Self>,
        stream: TcpStream,
        from: SocketAddr,
        id: ConnectionId,
    ) -> Result<bool, Error> {
        let stream = strangers::hand_to(&self.workers, stream)?;
        let (purpose, connection) = embedps_net::accept(stream, self.own.get(), &self.credentials).await?;
        let _entered = self.workers.enter();
        let (acceptor, role) = (self.clone(), connection.pass.access.role);
        self.express.spawn(purpose, async move {
            acceptor.serve(id, from, purpose, connection).await.unwrap_or_else(|error| ended(from, &error));
        });
        Ok(role > Role::Read)
    }

    async fn serve(
        &self,
        id: ConnectionId,
        from: SocketAddr,
        purpose: Purpose,
        connection: Connection,
    ) -> Result<(), Error> {
        let Connection { reader, writer, pass, .. } = connection;
        let serving = async {
            match purpose {
                Purpose::Peer(lane) => self.exchange.answer(lane, reader, writer).await,
                Purpose::Client => match self.quotas.admit(pass.access.role, pass.access.team()) {
                    Some(slot) => {
                        clients::serve(
                            id,
                            from,
                            (reader, writer),
                            pass.access.clone(),
                            slot,
                            &self.inbox,
                            &self.shards,
                        )
                        .await
                    }
                    None => Ok(()),
                },
            }
        };
        // Passed by value, it would take its room in the task twice.
        self.credentials.unless_withdrawn(&pass, pin!(serving)).await
    }
}

fn ended(from: SocketAddr, error: &Error) {
    match error {
        Error::Io(_) | Error::Closed | Error::TimedOut => tracing::debug!("lost {from}: {error}"),
        _ => complain(format_args!("dropped a connection from {from}: {error}")),
    }
}

fn keep_reloading(credentials: &Credentials, reload: fn(&Credentials) -> embedps_net::Reloaded) {
    let mut last_errors = Vec::new();
    loop {
        std::thread::sleep(RELOAD_PERIOD);
        let reloaded = reload(credentials);
        if reloaded.has_changed {
            tracing::info!(secrets = credentials.count(), "the credentials have been replaced");
        }
        for error in reloaded.errors.iter().filter(|error| !last_errors.contains(*error)) {
            tracing::warn!("the old credentials stay in use for {error}");
        }
        last_errors = reloaded.errors;
    }
}
