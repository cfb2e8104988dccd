//! Connections to other nodes: one for each node and lane, made when there is something to send.
//!
//! Sending never waits. A frame is dropped if its node cannot be reached or its lane is full, and the
//! protocol sends again what still matters. A name that leads to another node counts as out of reach, and is
//! looked up again.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use embedps_net::{Callee, Connection, Credentials, Error, Outbox, Purpose, now};
use embedps_protocol::peer::{Frame, Lane};
use embedps_protocol::{Address, Time};

use crate::express::Express;
use crate::identity::OwnIdentity;

/// A connection that has carried nothing for this long, or at most twice as long, is closed.
const IDLE_AFTER: Duration = Duration::from_secs(60);
const MIN_BACKOFF: Duration = Duration::from_millis(10);
/// Well under an election's timeout, so a node that comes back hears its leaders before it stands.
const MAX_BACKOFF: Duration = Duration::from_millis(160);
/// For a wrong secret, certificate or version, which only a person will change.
const REFUSED_BACKOFF: Duration = Duration::from_secs(1);
/// Nodes never start at quite the same moment, so a shorter silence is not worth a line in the log.
const WARN_AFTER: Duration = Duration::from_secs(2);

/// The bulk of a frame is shared with the log's cache and with the frames to other followers.
fn bound_bytes(lane: Lane) -> usize {
    match lane {
        Lane::Control => 4 << 20,
        Lane::Log => 128 << 20,
        Lane::Copy => 64 << 20,
    }
}

pub(crate) struct Peers {
    own: OwnIdentity,
    credentials: Credentials,
    express: Express,
    max_lane_bytes: usize,
    /// Each with whether it was used since the last sweep.
    links: BTreeMap<(Address, Lane), (Outbox, bool)>,
    next_sweep: Time,
}

impl Peers {
    pub(crate) fn new(
        own: OwnIdentity,
        credentials: Credentials,
        express: Express,
        max_lane_bytes: usize,
    ) -> Self {
        Self {
            own,
            credentials,
            express,
            max_lane_bytes,
            links: BTreeMap::new(),
            next_sweep: now() + IDLE_AFTER,
        }
    }

    pub(crate) fn send(&mut self, to: Address, lane: Lane, frame: Frame) {
        let (outbox, used) = self.links.entry((to, lane)).or_insert_with_key(|(to, _)| {
            let outbox = Outbox::new(bound_bytes(lane).min(self.max_lane_bytes));
            let link =
                keep_link(to.clone(), lane, outbox.clone(), self.own.clone(), self.credentials.clone());
            self.express.spawn(lane == Lane::Control, link);
            (outbox, true)
        });
        *used = true;
        let _ = outbox.send(frame);
        if now() >= self.next_sweep {
            self.sweep();
        }
    }

    fn sweep(&mut self) {
        self.next_sweep = now() + IDLE_AFTER;
        self.links.retain(|_, (outbox, used)| {
            if !*used {
                outbox.close();
            }
            std::mem::take(used)
        });
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.links.values().map(|(outbox, _)| outbox.queued_bytes()).sum()
    }

    pub(crate) async fn flush(self) {
        for (outbox, _) in self.links.values() {
            outbox.drained_to(0).await;
        }
    }
}

/// Logs why a node is out of reach, without repeating itself, and when it is back.
pub(crate) struct Trouble {
    whom: String,
    since: Option<Time>,
    /// The kind of the last error that was logged.
    warned: Option<Discriminant<Error>>,
}

impl Trouble {
    pub(crate) fn new(whom: String) -> Self {
        Self { whom, since: None, warned: None }
    }

    pub(crate) fn failed(&mut self, error: &Error) {
        let failing_for = now() - *self.since.get_or_insert_with(now);
        let is_telling =
            error.is_permanent() || matches!(error, Error::WrongNode(_) | Error::WrongCluster(_));
        let is_news = self.warned.is_none_or(|kind| is_telling && kind != discriminant(error));
        if is_news && (is_telling || failing_for >= WARN_AFTER) {
            tracing::warn!("cannot reach {}: {error}", self.whom);
            self.warned = Some(discriminant(error));
        }
    }

    pub(crate) fn ended(&mut self) {
        self.since = None;
        if self.warned.take().is_some() {
            tracing::info!("{} can be reached again", self.whom);
        }
    }
}

async fn keep_link(to: Address, lane: Lane, outbox: Outbox, own: OwnIdentity, credentials: Credentials) {
    let (mut backoff, mut trouble) = (MIN_BACKOFF, Trouble::new(to.to_string()));
    loop {
        outbox.filled().await;
        if outbox.is_closed() {
            return;
        }
        let callee = Callee::Member(own.get().cluster);
        let error = match embedps_net::connect(&to, callee, Purpose::Peer(lane), &credentials).await {
            Ok(connection) => {
                trouble.ended();
                backoff = MIN_BACKOFF;
                let Err(error) = carry(connection, &outbox, &credentials).await else { return };
                error
            }
            Err(error) => error,
        };
        outbox.clear();

        if lane == Lane::Control {
            trouble.failed(&error);
        }
        tokio::time::sleep(if error.is_permanent() { REFUSED_BACKOFF } else { backoff }).await;
        backoff = (backoff * 2).min(MAX_BACKOFF);
    }
}

async fn carry(connection: Connection, outbox: &Outbox, credentials: &Credentials) -> Result<(), Error> {
    let Connection { mut reader, mut writer, pass, .. } = connection;
    tokio::select! {
        result = credentials.unless_withdrawn(&pass, writer.drain(outbox)) => result,
        // Nothing comes back. Reading shows the connection's end before a frame is lost to it.
        result = reader.read_bytes() => result.and(Err(Error::Stranger)),
    }
}
