//! What the disk has done. A read that works after earlier ones have failed brings back what was given up.

use embedps_protocol::{ShardId, Time};

use super::{Node, strangers};
use crate::disk::{DiskEvent, Ticket};
use crate::group::Replica;
use crate::machine::{map_in, tables_in};

impl Node {
    /// The disk has done something that [`Output::Log`] or [`Output::Checkpoint`] asked for.
    pub fn handle_disk(&mut self, now: Time, event: DiskEvent) {
        self.set_time(now);
        match event {
            DiskEvent::Synced(ticket) => {
                self.cx.handle_synced(ticket);
                self.write_map();
                self.continue_init();
                let waiting = self.replicas.iter().filter(|(_, replica)| replica.awaits_sync());
                self.touched.extend(waiting.map(|(shard, _)| *shard));
            }
            DiskEvent::ReadFailed(_, ticket) if self.cx.transfers.unwanted_reads.contains(&ticket) => {}
            DiskEvent::Piece { ticket, .. } if self.cx.transfers.unwanted_reads.remove(&ticket) => {}
            DiskEvent::ReadFailed(shard, ticket) if self.awaits_end(shard, ticket) => {}
            DiskEvent::Head { shard, ticket, head } if self.awaits_end(shard, ticket) => {
                self.handle_end(shard, head.ok())
            }
            DiskEvent::ReadFailed(shard, _) => self.cx.given_up.note_failed_read(shard),
            DiskEvent::Head { shard, ticket, head } => {
                if self.is_readable_again(shard, ticket, head.is_ok()) {
                    let head = head.ok().filter(|head| strangers::admit(&mut self.cx, shard, head));
                    self.checkpoints.extend(head.map(|head| (shard, head)));
                    self.salvage_map();
                    self.salvage_tables(shard);
                    self.revive(shard);
                }
            }
            DiskEvent::Entries { shard, ticket, entries }
                if self.is_readable_again(shard, ticket, entries.is_ok()) =>
            {
                self.revive(shard)
            }
            DiskEvent::Piece { shard, ticket, piece }
                if self.is_readable_again(shard, ticket, piece.is_ok()) =>
            {
                self.revive(shard)
            }
            DiskEvent::Entries { shard, ticket, entries } => {
                self.with(shard, |replica, cx| replica.handle_entries(cx, ticket, entries));
            }
            DiskEvent::SetAside { shard, id, kept } => self.handle_set_aside(shard, id, kept.map(|it| *it)),
            DiskEvent::Written { shard, ticket, ok } => {
                self.with(shard, |replica, cx| replica.handle_written(cx, ticket, ok));
            }
            DiskEvent::Piece { shard, ticket, piece } => {
                self.with(shard, |replica, cx| replica.handle_piece(cx, ticket, piece));
            }
        }
    }

    /// Whether this was the repetition of a failed read, and has worked. A successor is left alone, unless it is stranded.
    fn is_readable_again(&mut self, shard: ShardId, ticket: Ticket, is_sound: bool) -> bool {
        self.cx.given_up.rereads.finish(self.cx.now, shard, ticket)
            && is_sound
            && self.replicas.get(&shard).is_none_or(|successor| successor.is_stranded(&self.cx))
            && !self.cx.stopping
    }

    fn revive(&mut self, shard: ShardId) {
        if self.cx.given_up.has_record(shard) {
            self.with(shard, Replica::yield_to_forerunner);
        }
        if let Some(replica) = Replica::revive(&mut self.cx, shard, self.checkpoints.get(&shard)) {
            self.replicas.insert(shard, replica);
            self.touched.insert(shard);
        }
    }

    /// Without its log, and with no peer that has a map, the node would belong to no cluster until its next start.
    fn salvage_map(&mut self) {
        let head = self.checkpoints.get(&ShardId::CATALOG).filter(|_| self.cx.map.is_none());
        if let Some(map) = head.and_then(map_in) {
            self.adopt_map(map);
        }
    }

    /// As the start would have done, had it been able to read this checkpoint.
    fn salvage_tables(&mut self, shard: ShardId) {
        let relic = self.checkpoints.get(&shard).filter(|_| !self.cx.given_up.has_record(shard));
        let both = self.salvaged_tables.take().into_iter().chain(relic.and_then(tables_in));
        self.salvaged_tables = both.max_by_key(|(it, _)| it.version);
    }
}
