//! Bounds what clients can make a node hold: connections, requests under way and unread answers.
//!
//! Each role has a quota of its own, so readers that misbehave take nothing from trainers, and neither can
//! lock out nodes and operators. Those hold the cluster's secret, with which one may as well stop the
//! cluster. But workers may hold the secret too. So its requests need room as well, and its connections share
//! the trainers' descriptors. When those are gone, or the memory for connections, a few more are left in which the newest caller displaces the oldest.
//! A command needs its connection only for a moment, so it gets in however many workers there are.
//!
//! Of a request that is too large for the node, only the head and the IDs are kept. That is enough to refuse it, and to
//! keep its rows from expiring.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use embedps_net::strangers::complain;
use embedps_net::{Error, Reader, descriptor_limit};
use embedps_protocol::codec::{self, DecodeError, MAX_MESSAGE_BYTES, MAX_READ_REQUEST_BYTES, head_bytes};
use embedps_protocol::{MAX_TABLES, Request, Role, Team};
use embedps_table::batch::Keeper;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::limits::MemoryBudget;
use crate::memory::{MemoryGate, Sender};
use crate::pool::Pool;
use crate::uploads::{UploadPermit, UploadPool, UploadSpeed};

/// A role gets one connection for this much of the node's memory. Their buffers take a fifth of it at worst.
const MEMORY_BYTES_PER_CONNECTION: u64 = 512 << 10;
/// The secret gets one for this much of the slack, since its holders are trusted to read their answers. An idle connection takes a
/// third of that, or three fifths under TLS.
const SLACK_BYTES_PER_OWNER: u64 = 32 << 10;
/// The overflow has this part of the descriptors, and of the secret's other places.
const OVERFLOW_DIVISOR: usize = 32;

/// Decoded, a head can take many times its size. Only `recover`, with its map, and a restore need a longer one.
const MAX_HEAD_BYTES: usize = 64 << 10;
/// A restore names and defines all its tables in one head. Table definitions grow far less when they are decoded.
const MAX_RESTORE_HEAD_BYTES: usize = MAX_TABLES * 384;
/// A request up to this size bypasses the upload pool, so probes and small pulls never wait behind large pushes.
pub(crate) const SMALL_BYTES: usize = 16 << 10;
/// A request's ID lies within this many bytes of its start.
const ID_BYTES: usize = 64;

pub(crate) struct Quotas {
    pub(crate) owner: Arc<Quota>,
    pub(crate) train: Arc<Quota>,
    pub(crate) read: Arc<Quota>,
    /// File descriptors, shared by trainers and by callers who hold the secret.
    pub(crate) descriptors: Pool,
    pub(crate) overflow: Overflow,
}

/// The places for callers who hold the secret and find no descriptor or no memory left.
pub(crate) struct Overflow {
    places: usize,
    /// Signals that close the connections in these places, the oldest first.
    connections: Mutex<VecDeque<Weak<Notify>>>,
}

impl Overflow {
    pub(crate) fn new(places: usize) -> Self {
        Self { places, connections: Mutex::default() }
    }

    fn enter(&self, displace: &Arc<Notify>) {
        let mut connections = self.connections.lock().expect("a panic aborts the process");
        connections.retain(|slot| slot.strong_count() > 0);
        if connections.len() >= self.places
            && let Some(oldest) = connections.pop_front().and_then(|oldest| oldest.upgrade())
        {
            oldest.notify_one();
        }
        connections.push_back(Arc::downgrade(displace));
    }
}

/// What all connections of one role share.
pub(crate) struct Quota {
    connections: Arc<Semaphore>,
    /// Each connection of a team holds a reference to its entry.
    teams: Mutex<BTreeMap<Team, Weak<()>>>,
    max_request_bytes: usize,
    requests: UploadPool,
    answers: Pool,
}

/// One connection's place in its role's quota. Dropping it frees the place.
pub(crate) struct ClientSlot {
    pub(crate) role: Role,
    quota: Arc<Quota>,
    displace: Arc<Notify>,
    speed: UploadSpeed,
    _place: Option<OwnedSemaphorePermit>,
    _team: Arc<()>,
    _descriptor: Option<OwnedSemaphorePermit>,
}

pub(crate) enum Read {
    /// The request, and its share of the upload pool, which must be kept until the inbox has taken the request.
    Arrived(RawRequest, Option<UploadPermit>),
    /// The request with this ID was [too slow](crate::uploads), and has been passed over.
    GaveWay(u64),
}

/// A request that has been read, and is safe to decode.
#[derive(Clone)]
pub(crate) struct RawRequest {
    pub(crate) bytes: Bytes,
    /// Whether the request exceeded the node's limit, so that its payload was not kept.
    is_too_large: bool,
}

impl Quotas {
    /// With the strangers' connections, these leave an eighth of the descriptors for files and nodes.
    pub(crate) fn new(budget: &MemoryBudget) -> Self {
        let most = ((budget.row_bytes + budget.slack_bytes) / MEMORY_BYTES_PER_CONNECTION) as usize;
        let owners = (budget.slack_bytes / SLACK_BYTES_PER_OWNER) as usize;
        let connections = |divisor| most.min(descriptor_limit() / divisor);
        let push_bytes = (embedps_protocol::max_push_bytes(budget.row_bytes) as usize).min(MAX_MESSAGE_BYTES);
        let answer_bytes = budget.share(32, 512 << 20);
        Self {
            owner: Quota::new(owners, push_bytes, answer_bytes),
            train: Quota::new(connections(2), push_bytes, answer_bytes),
            read: Quota::new(connections(8), budget.share(32, MAX_MESSAGE_BYTES), answer_bytes),
            descriptors: Pool::new((descriptor_limit() / 2).min(u32::MAX as usize)),
            overflow: Overflow::new(descriptor_limit().min(owners) / OVERFLOW_DIVISOR),
        }
    }

    /// `None` if the role or the team has too many connections.
    pub(crate) fn admit(&self, role: Role, team: Team) -> Option<ClientSlot> {
        let quota = match role {
            Role::Owner => &self.owner,
            Role::Train => &self.train,
            Role::Read => &self.read,
        };
        let free_descriptors = if role > Role::Read { self.descriptors.free_bytes() } else { usize::MAX };
        let Some(_team) = quota.count_in(team, free_descriptors) else {
            complain(format_args!(
                "too many connections with {role} of one prefix; raise `ulimit -n` or --memory-limit"
            ));
            return None;
        };
        let (place, displace) = (quota.connections.clone().try_acquire_owned().ok(), Arc::default());
        let descriptor = (role > Role::Read).then(|| self.descriptors.try_take(1)).flatten();
        if place.is_none() || (role > Role::Read && descriptor.is_none()) {
            complain(format_args!("too many connections with {role}; raise `ulimit -n` or --memory-limit"));
            if role != Role::Owner {
                return None;
            }
            self.overflow.enter(&displace);
        }
        let speed = UploadSpeed::default();
        Some(ClientSlot {
            role,
            quota: quota.clone(),
            displace,
            speed,
            _team,
            _place: place,
            _descriptor: descriptor,
        })
    }
}

impl Quota {
    pub(crate) fn new(connections: usize, max_request_bytes: usize, answer_bytes: usize) -> Arc<Self> {
        let connections = Arc::new(Semaphore::new(connections.min(Semaphore::MAX_PERMITS)));
        let (requests, answers) = (UploadPool::new(max_request_bytes), Pool::new(answer_bytes));
        Arc::new(Self { connections, teams: Mutex::default(), max_request_bytes, requests, answers })
    }

    /// Counts one more connection of the team for as long as the result is kept, unless that is beyond its share.
    fn count_in(&self, team: Team, free_descriptors: usize) -> Option<Arc<()>> {
        let mut teams = self.teams.lock().expect("a panic aborts the process");
        teams.retain(|_, count| count.strong_count() > 0);
        let count = teams.get(&team).and_then(Weak::upgrade).unwrap_or_default();
        teams.insert(team, Arc::downgrade(&count));
        let (held, free) =
            (Arc::strong_count(&count) - 1, self.connections.available_permits().min(free_descriptors));
        (team == Team::UNCONFINED || held < Team::share(held + free, 0)).then_some(count)
    }
}

impl ClientSlot {
    /// Ends when the connection must make way for a newer one.
    pub(crate) async fn displaced(&self) {
        self.displace.notified().await;
    }

    pub(crate) fn reserve(&self) -> Pool {
        self.quota.answers.clone()
    }

    /// Fails for a length that no real client would announce, which ends the connection.
    pub(crate) fn check_length(&self, length: usize) -> Result<(), Error> {
        at_most(length, if self.role == Role::Read { MAX_READ_REQUEST_BYTES } else { MAX_MESSAGE_BYTES })
    }

    /// Reads the next request. It may take any time to arrive, but an upload that stalls ends its connection.
    pub(crate) async fn read(&self, reader: &mut Reader, gate: &MemoryGate) -> Result<Read, Error> {
        let (length, is_owner) = (reader.announced_bytes().await?, self.role == Role::Owner);
        let (max_bytes, arrivals) = (self.quota.max_request_bytes, reader.arrivals());
        let is_too_large = length > max_bytes;
        if length <= SMALL_BYTES {
            let _coming = gate.let_in(Sender::Client, length).await;
            let bytes = arrivals.unless_silent(reader.read_bytes()).await?;
            return Ok(Read::Arrived(RawRequest { bytes, is_too_large: false }, None));
        }
        let max_head_bytes = if is_owner { codec::MAX_HEAD_BYTES } else { MAX_HEAD_BYTES };
        let held_bytes = if is_too_large && self.role == Role::Read { 0 } else { length.min(max_bytes) };
        // An oversized request is refused for good and has no second try, so it must not be made to give way.
        let (requests, is_lasting) = (&self.quota.requests, is_too_large || self.speed.is_slow_with(length));
        let mut room = if held_bytes == 0 { None } else { Some(requests.take(held_bytes, is_lasting).await) };
        // The memory gate comes after the role's pool. Otherwise clients could hold everybody up just by announcing large requests.
        let _coming = gate.let_in(Sender::Client, held_bytes).await;
        let read = async {
            if !is_too_large {
                return reader.read_bytes().await;
            }
            let mut keeper = Keeper::new(held_bytes.saturating_sub(2 * MAX_HEAD_BYTES));
            let head = reader.read_head(max_head_bytes, |bytes| keeper.feed(bytes)).await?;
            at_most(size_of::<u32>() + head_bytes(&head), head.len())?;
            Ok(codec::leave_out(&head, max_bytes, keeper.finish()))
        };
        let bytes = match &mut room {
            Some(room) => requests.try_out(room, &self.speed, arrivals.unless_silent(read)).await,
            None => Some(arrivals.unless_silent(read).await),
        };
        let Some(bytes) = bytes.transpose()? else {
            drop(room);
            let start = arrivals.unless_silent(reader.pass_over(ID_BYTES)).await?;
            return Ok(Read::GaveWay(Request::id_in(&start)?));
        };
        let is_restore = self.role == Role::Train && Request::is_restore(&bytes);
        at_most(head_bytes(&bytes), if is_restore { MAX_RESTORE_HEAD_BYTES } else { max_head_bytes })?;
        Ok(Read::Arrived(RawRequest { bytes, is_too_large }, room))
    }
}

impl RawRequest {
    pub(crate) fn decode(self) -> Result<Request, DecodeError> {
        if self.is_too_large { codec::decode_without_payloads(self.bytes) } else { codec::decode(self.bytes) }
    }
}

fn at_most(bytes: usize, limit_bytes: usize) -> Result<(), Error> {
    if bytes <= limit_bytes { Ok(()) } else { Err(Error::Oversized { bytes, limit_bytes }) }
}
