//! Bounds what the holders of tokens can make a node hold: connections, requests under way and unread rows.
//!
//! Each role has a quota of its own, so readers that misbehave take nothing from trainers, and neither can
//! lock out nodes and operators. Those hold the cluster's secret, with which one may as well stop the
//! cluster, so they have no quota and pay nothing for this.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_net::{Error, Reader};
use embedps_protocol::Role;
use embedps_protocol::codec::{MAX_MESSAGE_BYTES, head_bytes};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::lobby::complain;

/// Decoded, a head can take many times its size. Only `recover`, with its map, needs a longer one.
const MAX_HEAD_BYTES: usize = 64 << 10;
/// Four million IDs for one shard.
const MAX_READ_REQUEST_BYTES: usize = 32 << 20;
/// A request of this size needs no room, so probes and small pulls never wait behind large pushes.
const SMALL_BYTES: usize = 16 << 10;
/// A request that holds room must arrive within this, and a second more for each [`SLOWEST_BYTES_PER_S`].
const ARRIVAL_PATIENCE: Duration = Duration::from_secs(5);
const SLOWEST_BYTES_PER_S: u64 = 4 << 20;

pub(crate) struct Quotas {
    pub(crate) train: Arc<Quota>,
    pub(crate) read: Arc<Quota>,
}

/// What all connections of one role share.
pub(crate) struct Quota {
    connections: Arc<Semaphore>,
    requests: Pool,
    rows: Pool,
}

/// Room, in bytes. One message takes half of it at most, so it fits however large it is, and a sender that
/// stalls does not stop the rest.
struct Pool {
    room: Arc<Semaphore>,
    bound_bytes: usize,
}

/// One client's connection.
pub(crate) struct Guest {
    pub(crate) role: Role,
    place: Option<(Arc<Quota>, OwnedSemaphorePermit)>,
}

impl Quotas {
    /// `None` if the role has too many connections.
    pub(crate) fn admit(&self, role: Role) -> Option<Guest> {
        let quota = match role {
            Role::Owner => return Some(Guest { role, place: None }),
            Role::Train => &self.train,
            Role::Read => &self.read,
        };
        let Ok(permit) = quota.connections.clone().try_acquire_owned() else {
            complain(format_args!("too many connections with {role}; raise `ulimit -n` or --memory-limit"));
            return None;
        };
        Some(Guest { role, place: Some((quota.clone(), permit)) })
    }
}

impl Quota {
    pub(crate) fn new(connections: usize, request_bytes: usize, row_bytes: usize) -> Arc<Self> {
        let pool = |bound_bytes| Pool { room: Arc::new(Semaphore::new(bound_bytes)), bound_bytes };
        let connections = Arc::new(Semaphore::new(connections));
        Arc::new(Self { connections, requests: pool(request_bytes), rows: pool(row_bytes) })
    }

    pub(crate) fn room_for_rows(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.rows.room.clone().try_acquire_many_owned(self.rows.price(bytes)).ok()
    }
}

impl Pool {
    fn price(&self, bytes: usize) -> u32 {
        bytes.min(self.bound_bytes / 2) as u32
    }
}

impl Guest {
    pub(crate) fn quota(&self) -> Option<Arc<Quota>> {
        self.place.as_ref().map(|(quota, _)| quota.clone())
    }

    /// The next request, which is safe to decode, and the room to keep until the inbox has taken it.
    pub(crate) async fn read(
        &self,
        reader: &mut Reader,
    ) -> Result<(Bytes, Option<OwnedSemaphorePermit>), Error> {
        let Some((quota, _)) = &self.place else { return Ok((reader.read_bytes().await?, None)) };
        let length = reader.announced_bytes().await?;
        if length <= SMALL_BYTES {
            return Ok((reader.read_bytes().await?, None));
        }
        at_most(length, if self.role == Role::Read { MAX_READ_REQUEST_BYTES } else { MAX_MESSAGE_BYTES })?;
        let room = quota.requests.room.clone().acquire_many_owned(quota.requests.price(length)).await.ok();
        let patience = ARRIVAL_PATIENCE + Duration::from_secs(length as u64 / SLOWEST_BYTES_PER_S);
        let bytes = timeout(patience, reader.read_bytes()).await.map_err(|_| Error::TimedOut)??;
        at_most(head_bytes(&bytes), MAX_HEAD_BYTES)?;
        Ok((bytes, room))
    }
}

fn at_most(bytes: usize, limit_bytes: usize) -> Result<(), Error> {
    if bytes <= limit_bytes { Ok(()) } else { Err(Error::Oversized { bytes, limit_bytes }) }
}
