//! How a connection between nodes opens, and the frames that it carries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Note;
use crate::codec::Message;
use crate::layout::{self, Layout};
use crate::{Address, ClusterId, LevelOffer};

/// Two nodes keep a connection for each, so that votes never wait behind rows, nor statuses behind slow ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small and urgent.
    Control,
    /// Entries of the log, and small notes while it is clear.
    Log,
    /// Copies of shards, maps, and probes.
    Copy,
}

/// The first message each way on a connection between nodes. Frames follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's name.
    pub from: Address,
    /// Drawn at each start of the sender.
    pub process: u64,
}

impl Message for Hello {}

/// Follows a caller's [`Hello`]: this connection is the `nth` `of` so many over which one lane's bytes are spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Stripe {
    /// Drawn at random, and the same for all of them.
    pub call: u64,
    pub nth: u8,
    pub of: u8,
}

impl Message for Stripe {}

/// All that one node has to say to another on one lane at one moment, whatever shards it is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// The sender.
    pub from: Address,
    /// The sender's cluster, once it has one.
    pub cluster: Option<ClusterId>,
    /// The sender's. The frame is of its active level.
    pub levels: LevelOffer,
    /// The sender's version of the map, or 0.
    pub map_version: u64,
    /// Whether the sender is at its memory limit.
    pub out_of_memory: bool,
    /// Whether it has run too briefly to have heard of a catalog that its map does not name.
    pub has_just_started: bool,
    /// How the sender is.
    pub delay: Delay,
    /// What concerns the two nodes, and no one shard.
    pub link: LinkHeader,
    /// In order.
    pub notes: Vec<Note>,
}

impl Message for Frame {
    fn layout(&self) -> Layout {
        Layout::of(self.levels.active.unwrap_or_default())
    }

    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        self.notes.iter_mut().for_each(|note| note.payloads(visit));
    }
}

/// The age of a node's oldest unfinished work, and the stamps by which two nodes time their round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// At its last tick, and only of work that waits for no other node.
    pub local_us: u32,
    /// What it has reached for a good part of the last second, or 0 if it leads nothing. A leader is judged by this.
    pub recent_us: u32,
    /// What it must be expected to reach. One that might lead is judged by this.
    pub usual_us: u32,
    /// Whether it has no time to spare.
    pub is_saturated: bool,
    /// Whether its own disk explains its recent delay.
    pub waits_for_disk: bool,
    /// The thousandths of a core that it has lately used.
    pub millicores: u32,
    /// The sender's clock, which means nothing to the receiver.
    pub sent_us: u32,
    /// The receiver's newest `sent_us`, plus the time for which the sender has had it.
    pub echo_us: Option<u32>,
    /// How busy it has lately been, and more if it has a backlog. `None` while it has no pulls to offer.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub strain_percent: Option<u8>,
    /// Whether it has lately lost a lead for being slow.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub was_voted_out: bool,
    /// Whether a crowd should pull from the other members of its shards.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub wants_no_pulls: bool,
    /// For how long a crowd's offers wait in its lines, if those move and it has no time to spare. Otherwise 0.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub line_ms: u32,
}

/// What every frame says about the link that it crosses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkHeader {
    /// The sender's newest round, which is the question of all its freshness proofs.
    pub round: u64,
    /// The receiver's newest round that the sender has heard of.
    pub echo: Option<u64>,
    /// Asks for the receiver's statuses in its next turn.
    pub hurry: bool,
    /// On [`Lane::Log`]: all frames up to the end of this batch have gone before.
    pub batch: Option<u64>,
    /// The receiver's newest batch that the sender has read.
    pub heard_batch: Option<u64>,
}
