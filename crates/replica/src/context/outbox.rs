//! What the parts of a node want done, in order, and what they have counted. Nothing in it acts on a part.

use std::collections::BTreeMap;

use embedps_protocol::peer::Note;
use embedps_protocol::{Address, Counters, MapDelta, Response, ShardId};

use crate::asker::{Asker, Route};
use crate::disk::{CheckpointOp, Ticket};
use crate::push::Bundles;
use crate::{Limits, Output, RowJob};

pub(crate) struct Outbox {
    pub(crate) outputs: Vec<Output>,
    pub(crate) notes: Vec<(Address, Note)>,
    /// Applied by the node's replica of the catalog, and not yet by the node.
    pub(crate) deltas: Vec<MapDelta>,
    /// For each node that has relayed a push, its process.
    pub(crate) relays: BTreeMap<u64, Address>,
    pub(crate) bundles: Bundles,
    pub(crate) counters: Counters,
    pub(crate) coverage: BTreeMap<&'static str, u64>,
    /// The last tick in which a committed entry had to wait for the rows to finish earlier ones.
    pub(crate) rows_lagged_in: Option<u64>,
    last_ticket: u64,
}

impl Outbox {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            outputs: Vec::new(),
            notes: Vec::new(),
            deltas: Vec::new(),
            relays: BTreeMap::new(),
            bundles: Bundles::new(limits.turn, limits.bundle_patience),
            counters: Counters::default(),
            coverage: BTreeMap::new(),
            rows_lagged_in: None,
            last_ticket: 0,
        }
    }

    pub(crate) fn ticket(&mut self) -> Ticket {
        self.last_ticket += 1;
        Ticket(self.last_ticket)
    }

    /// Counts a rare path, so that the simulator can tell whether it ever gets there.
    pub(crate) fn cover(&mut self, path: &'static str) {
        *self.coverage.entry(path).or_default() += 1;
    }

    pub(crate) fn send(&mut self, to: &Address, note: Note) {
        self.notes.push((to.clone(), note));
    }

    pub(crate) fn page(&mut self, shard: ShardId, ticket: Ticket, draft: Vec<embedps_table::PageDraft>) {
        self.outputs.push(Output::Page(shard, ticket, draft));
    }

    pub(crate) fn rows(&mut self, shard: ShardId, job: RowJob) {
        self.outputs.push(Output::Rows(shard, job));
    }

    pub(crate) fn checkpoint(&mut self, shard: ShardId, op: CheckpointOp) {
        self.outputs.push(Output::Checkpoint(shard, op));
    }

    pub(crate) fn respond(&mut self, to: Asker, response: Response) {
        match to.route {
            Route::Relay { process } => {
                if let Some(node) = self.relays.get(&process).cloned() {
                    let response = Box::new(response);
                    self.send(&node, Note::Relayed { process, connection: to.connection.0, response });
                }
            }
            Route::Reader => self.outputs.push(Output::Response(to.connection, response)),
            Route::Direct | Route::EntryNode => {
                let send = |response| self.outputs.push(Output::Response(to.connection, response));
                self.bundles.answer(to.connection, response, send);
            }
        }
    }
}
