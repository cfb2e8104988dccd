//! Frames from other nodes, each note handed to the part that it is for, and frames to them.

use embedps_protocol::peer::{Body, Frame, Lives, Note};
use embedps_protocol::{Address, Claim, Level, Membership, Position, ReplicaId, ShardId, Time};

use super::Node;
use crate::context::{Context, Env};
use crate::group::{Replica, Sender};
use crate::link::{Outgoing, forwarding};
use crate::{Output, Screened};

impl Node {
    /// A frame from another node has arrived.
    pub fn handle_frame(&mut self, now: Time, frame: Frame) {
        self.handle_screened_frame(now, frame, Vec::new());
    }

    /// As [`Node::handle_frame`], with what [`Screened::of_frame`] has found on another task.
    pub fn handle_screened_frame(&mut self, now: Time, frame: Frame, screened: Vec<Option<Screened>>) {
        self.set_time(now);
        if self.screen(&frame) && self.cx.hear_level(frame.levels) {
            self.hear_claim(&frame);
            self.ask_for_newer_map(&frame);
            self.end_arrival(!frame.has_just_started && frame.map_version == self.cx.map_version());
            self.cx.census.hear(&self.cx.env, &frame);
            self.gathering.hear(&frame.from, frame.map_version);
            self.cx.delays.hear(self.cx.now, &self.cx.env.limits, &frame.from, frame.delay);
            let echo = self.cx.links.hear(&frame.from, &frame.link);
            let (out_of_memory, map_version) = (frame.out_of_memory, frame.map_version);
            let sender = Sender { node: &frame.from, out_of_memory, map_version, echo, via: None };
            let mut screened = screened.into_iter();
            for mut note in frame.notes {
                if self.cx.links.receive(sender.node, &mut note) {
                    self.cx.cover("kept payload put back");
                }
                match note {
                    Note::Relay(request) => {
                        self.handle_relay(sender.node, request, screened.next().flatten())
                    }
                    Note::Replica { shard, ref body, .. }
                        if frame.levels.speaks.newest < Level::THIRD
                            && self
                                .replicas
                                .get(&shard)
                                .is_some_and(|it| it.bars_old_release(&self.cx, body)) =>
                    {
                        self.cx.cover("shard with tables in doubt ignores the old release")
                    }
                    note => self.handle_note(&sender, note),
                }
            }
        }
    }

    pub(super) fn handle_note(&mut self, sender: &Sender, note: Note) {
        match note {
            Note::Replica { shard, from, to, lives, history, committed, last_update, body } => {
                let named =
                    if let Body::Raft(message) = &body { message.commit } else { Position::default() };
                let claim = Claim { history, position: committed.unwrap_or(named) };
                self.deliver(sender, shard, (from, to), (&lives, claim, last_update), body)
            }
            Note::Report { process, shards, maps, basis } => {
                self.handle_report(sender, process, shards, (maps, basis))
            }
            Note::Recorded { process, shards, map, earlier_maps } => {
                self.handle_recorded(process, shards, map, &earlier_maps)
            }
            Note::Invite { shard, leader, members } => {
                self.handle_invite(sender.node, shard, leader, members)
            }
            Note::Announce(announcement) => self.handle_announce(sender, *announcement),
            Note::Silences(silences) => self.discovery.silences = silences,
            Note::Relief(relief) => self.discovery.set_relief(relief),
            Note::DiskSharers(others) => self.disk_capacity.share_with(others),
            Note::Uploads(waits) => self.cx.env.uploads.hear(self.cx.env.now, sender.node, waits),
            Note::Crowded(key) => self.cx.memory.unfit_restore = Some(key),
            Note::Welcome { leads } => {
                let is_by_tree = sender.via.is_some() && self.gathering.hear_answer();
                self.discovery.welcomed(sender, leads, is_by_tree, &self.cx)
            }
            Note::WantMap => self.send_map(sender.node, sender.map_version),
            Note::Map(update) => self.handle_map(sender.node, update),
            Note::Relay(request) => self.handle_relay(sender.node, request, None),
            Note::Relayed { process, connection, response } => {
                self.handle_relayed(process, connection, *response)
            }
            Note::RollCall { shard, nonce, forced, ending } => {
                self.answer_roll_call(sender.node, (shard, nonce), forced, &ending)
            }
            Note::Present { shard, nonce, holding, may_save } => {
                if let Some(call) = self.roll_calls.get_mut(&shard) {
                    call.hear(sender.node, nonce, holding, may_save);
                }
            }
            Note::Probe { .. } => self.cx.send(sender.node, Note::Probed),
            Note::Ping => self.cx.send(sender.node, Note::Pong),
            Note::Pong => self.cx.links.handle_pong(sender.node),
            Note::Probed => self.cx.links.handle_probed(sender.node),
            Note::Fragment(fragment) => {
                if let Some(note) = self.cx.links.handle_fragment(sender.node, &fragment) {
                    self.cx.cover("tail arrives in fragments");
                    self.handle_note(&Sender { echo: None, ..*sender }, note);
                }
            }
            Note::GotFragment { id, offset } => self.cx.links.handle_got_fragment(sender.node, id, offset),
            Note::Lobby(note) => self.handle_lobby(sender.node, note),
            Note::Forward { ref to, .. } if *to != self.cx.address => {
                self.gathering.pass_on(&mut self.cx, sender, note)
            }
            Note::Forward { from, note, .. } => {
                if let Some(note) = forwarding::open(note) {
                    self.cx.cover("note arrives by way of another node");
                    self.handle_note(
                        &Sender { node: &from, echo: None, via: Some(sender.node), ..*sender },
                        note,
                    );
                }
            }
        }
    }

    fn deliver(
        &mut self,
        sender: &Sender,
        shard: ShardId,
        (from, to): (ReplicaId, ReplicaId),
        known: (&Lives, Claim, Option<Position>),
        body: Body,
    ) {
        if let Some((replica, cx)) = self.touch(shard).filter(|(replica, _)| replica.id() == to) {
            replica.handle_note(cx, sender, from, known, body);
        } else if self.cx.placement(shard).is_some() && !matches!(body, Body::Absent) {
            // A node that has yet to hear of a child may be about to found that very replica.
            if sender.may_vouch_for(&self.cx, shard) {
                self.remains.hear(&self.cx, shard, to, &body);
            }
            let ((lives, history, committed, last_update), body) = (Default::default(), Body::Absent);
            self.cx.send(
                sender.node,
                Note::Replica { shard, from: to, to: from, lives, history, committed, last_update, body },
            );
        }
    }

    fn handle_invite(&mut self, node: &Address, shard: ShardId, leader: ReplicaId, members: Membership) {
        if self.cx.placement(shard).is_none() || self.cx.stopping {
            return;
        }
        self.bury(shard);
        // A replica that could be read would retire now. The one that is given up must, if it comes back.
        self.cx.given_up.retire_record(&mut self.cx.out, &mut self.cx.disk, shard, &members.history.replaced);
        if self.cx.has_room_to_join(shard, &members) && !self.replicas.contains_key(&shard) {
            self.replicas.insert(shard, Replica::invited(&mut self.cx, shard, members.clone()));
        }
        self.with(shard, |replica, cx| replica.handle_invite(cx, node, leader, members));
    }

    /// Behind a narrow uplink, whoever is sent entries last stays behind, and wins no election. That must not be the only quick peer.
    pub(super) fn favour_quick_peers(&mut self) {
        let Context { links, delays, env: Env { limits, now, .. }, .. } = &mut self.cx;
        if delays.own().recent > limits.slow_margin {
            links.put_last(|node| delays.of(*now, node).is_some_and(|it| it.usual > limits.slow_margin));
        }
    }

    pub(super) fn emit_frame(&mut self, Outgoing { to, lane, header: link, notes }: Outgoing) {
        let cx = &mut self.cx;
        let (from, cluster) = (cx.address.clone(), cx.map.as_ref().map(|map| map.cluster));
        let (map_version, delay) = (cx.map_version(), cx.delays.stamp(cx.now, &to));
        let (out_of_memory, has_just_started) = (cx.memory.out_of_memory, cx.arrival.is_recent());
        let frame = Frame {
            from,
            cluster,
            levels: cx.level_offer(),
            map_version,
            out_of_memory,
            has_just_started,
            delay,
            link,
            notes,
        };
        cx.out.outputs.push(Output::Frame(to, lane, frame));
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::codec::encode;
    use embedps_protocol::peer::Announcement;

    use super::*;
    use crate::disk::Found;
    use crate::link::FRAME_BYTES;
    use crate::{Config, Limits};

    #[test]
    fn notes_without_payloads_are_packed_by_their_size_too() {
        let config =
            Config { address: "a".into(), zone: String::new(), join: Vec::new(), limits: Limits::default() };
        let mut node = Node::new(config, Found::default(), 1, Time::default());
        let note = Note::Announce(Box::new(Announcement { zone: "z".repeat(50_000), ..Default::default() }));
        (0..100).for_each(|_| node.cx.send(&"b".into(), note.clone()));
        let sizes: Vec<_> = (node.poll(Time::default()))
            .filter_map(|output| {
                if let Output::Frame(.., frame) = output { Some(encode(frame).byte_len()) } else { None }
            })
            .collect();
        assert!(sizes.len() == 5 && sizes.iter().all(|bytes| *bytes <= FRAME_BYTES), "{sizes:?}");
    }
}
