//! A running cluster under attack, while an honest client pushes and nodes restart.
//!
//! A client can do no lasting harm except by the operator's commands: afterwards the cluster must still serve.
//! A node that lies can break any promise, since Raft trusts its members. Even so, no node may panic or run away.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use embedps_protocol::codec::Message;
use embedps_protocol::peer::{Body, Frame, Note, RaftKind, RaftMessage};
use embedps_protocol::{
    Access, Answer, ClusterId, ClusterMap, Decline, Durability, LevelOffer, Levels, MapDelta, MapUpdate, Op,
    Position, Refusal, Request, Response, Role, Settings,
};
use embedps_replica::disk::Trust;

use crate::client::{Client, FILL_REQUEST, READ_CUT_REQUEST, SHARD};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::forge::{NAMES, forge, mutate, numbers};
use crate::operator;
use crate::rows::SPECS;

const MAX_STEPS: usize = 400;
/// Several elections and announcements.
const SETTLING_ROUNDS: usize = 60;
const MAX_WAITING_ROUNDS: usize = 2_000;
/// An order is carried out only if it is repeated.
const MAX_REPEATS: usize = 8;
const MAX_KNOWN_NUMBERS: usize = 64;

/// Sends a cluster of one or three nodes hostile requests, and then checks that it still saves a push.
///
/// Returns the rare paths that the nodes took, so that a test can tell whether the attack still gets anywhere.
pub fn attack_by_requests(input: &[u8]) -> BTreeSet<&'static str> {
    let mut attack = Attack::begin(input);
    // By chance alone, only one attack in hundreds gets to a restored table.
    if input.len().is_multiple_of(32) {
        attack.restore();
    }
    attack.run(|attack| attack.hostile_request(false));
    attack.expect_service();
    attack.into_paths()
}

/// Also changes, forges and repeats the frames between the nodes, restarts them, and plays the operator.
pub fn attack_by_frames(input: &[u8]) -> BTreeSet<&'static str> {
    let mut attack = Attack::begin(input);
    // By chance alone, no shard is ever left without a replica while a node still has the map.
    if input.len().is_multiple_of(8) {
        attack.cluster.lose(SHARD);
        (0..SETTLING_ROUNDS).for_each(|_| attack.round());
        attack.operate();
    }
    forge_frames(attack)
}

/// As [`attack_by_frames`], while the shard is split again and again.
pub fn attack_splits(input: &[u8]) -> BTreeSet<&'static str> {
    let mut attack = Attack::begin(input);
    attack.until(|it| it.client.push(&mut it.dice, None), |_| true);
    attack.until(|_| Op::SetShards { shards: 4 }, |_| true);
    forge_frames(attack)
}

fn forge_frames(mut attack: Attack) -> BTreeSet<&'static str> {
    attack.run(|attack| match attack.dice.below(16) {
        0 => attack.hostile_request(true),
        1 | 2 => attack.fault(),
        3 => attack.lie_for_a_while(),
        4 => attack.hostile_map(),
        _ => attack.hostile_frame(),
    });
    (0..SETTLING_ROUNDS).for_each(|_| attack.round());
    attack.into_paths()
}

pub(crate) struct Attack<'a> {
    dice: Dice<'a>,
    pub(crate) cluster: Cluster,
    client: Client,
    /// The rare answers that were given.
    paths: BTreeSet<&'static str>,
    /// The last frame that carried each kind of note, cut down to that note. Rare kinds get their share so.
    specimens: BTreeMap<[u64; 3], (usize, Frame)>,
}

impl<'a> Attack<'a> {
    pub(crate) fn begin(input: &'a [u8]) -> Self {
        let mut dice = Dice::new(input);
        let (nodes, replicas) = [(3, 3), (3, 3), (4, 3), (1, 1)][dice.below(4)];
        let durability = if dice.one_in(4) { Durability::Memory } else { Durability::Disk };
        let settings = Settings { shards: 1, replicas, durability, grace: Duration::from_millis(300) };
        // Some clusters were made by the last release, and their upgrade is yet to be finalized.
        let is_upgraded = input.len() % 4 == 3 && durability == Durability::Disk;
        let levels =
            if is_upgraded { Levels::new(1, 1 + (input.len() / 4 % 3) as u16) } else { Levels::OURS };
        let (cluster, client) =
            (Cluster::new(nodes, levels), Client::new("honest", SPECS[dice.below(SPECS.len())]));
        let mut attack = Self { dice, cluster, client, paths: BTreeSet::new(), specimens: BTreeMap::new() };
        let init = Op::Init { cluster: ClusterId(9), nodes: nodes as u32, settings };
        attack.until(|_| init.clone(), |answer| matches!(answer, Answer::Map(_)));
        for node in (0..nodes).filter(|_| is_upgraded) {
            (0..SETTLING_ROUNDS).for_each(|_| attack.round());
            attack.cluster.restart(node, Some(Trust::Current));
        }
        if attack.client.open_table().level() > levels.newest {
            for op in operator::finalize(NAMES[..nodes].iter().map(|name| (*name).into()).collect()) {
                attack.until(|_| op.clone(), |answer| matches!(answer, Answer::Done));
            }
            attack.paths.insert("level raised");
        }
        attack.start_client();
        attack
    }

    /// Panics unless a new client can save a push.
    pub(crate) fn expect_service(&mut self) {
        self.client = Client::new("afterwards", SPECS[0]);
        self.start_client();
        self.until(|it| it.client.push(&mut it.dice, None), |answer| matches!(answer, Answer::Saved { .. }));
    }

    fn into_paths(mut self) -> BTreeSet<&'static str> {
        self.paths.extend(self.cluster.machines.iter().flat_map(|machine| machine.node.coverage().keys()));
        self.paths
    }

    fn restore(&mut self) {
        let version = self.cluster.machines[0].node.map().map_or(0, |map| map.tables.version);
        self.until(|it| it.client.begin_restore(version), |_| true);
        self.until(|it| it.client.mark_loaded(version + 1), |_| true);
        self.until(|it| it.client.finish_restore(), |_| true);
        self.start_client();
    }

    fn start_client(&mut self) {
        self.until(|it| it.client.open_table(), |answer| matches!(answer, Answer::Table { .. }));
        self.until(|it| it.client.open_session(), |answer| matches!(answer, Answer::Session(_)));
        // Each request may have opened a session, and the newest is the one that lasts.
        (0..8).for_each(|_| self.round());
    }

    /// Asks all nodes again and again until one gives the answer.
    fn until(&mut self, op: impl Fn(&mut Self) -> Op, wanted: impl Fn(&Answer) -> bool) {
        (0..8).for_each(|_| self.round());
        self.cluster.responses.clear();
        for round in 0..MAX_WAITING_ROUNDS {
            if round % 8 == 0 {
                let op = op(self);
                self.ask_all(&Client::request(op));
            }
            self.round();
            let mut answers = self.cluster.responses.drain(..).filter_map(|response| response.result.ok());
            if answers.any(|answer| wanted(&answer)) {
                return;
            }
        }
        panic!("the cluster does not serve {:?}", op(self));
    }

    fn run(&mut self, strike: impl Fn(&mut Self)) {
        for _ in 0..MAX_STEPS {
            match self.dice.below(8) {
                _ if self.dice.is_spent() => break,
                0 | 1 => self.round(),
                2 => (0..self.dice.below(16)).for_each(|_| self.round()),
                3 | 4 => {
                    let request = Request { relay: self.dice.one_in(4), ..self.honest_request() };
                    self.ask_all(&request);
                    self.round();
                }
                _ => strike(self),
            }
        }
    }

    pub(crate) fn round(&mut self) {
        let seen = self.cluster.responses.len();
        self.cluster.round();
        for response in &self.cluster.responses[seen..] {
            self.paths.extend(self.client.is_saved_by_child(response).then_some("push saved by a child"));
            self.client.hear(response);
            self.paths.extend(rare_answer(response));
        }
        for (to, frame) in &self.cluster.in_flight {
            for note in &frame.notes {
                self.specimens.insert(
                    kind(note),
                    (*to, Frame { notes: vec![note.clone()], from: frame.from.clone(), ..*frame }),
                );
            }
        }
    }

    fn ask_all(&mut self, request: &Request) {
        (0..self.cluster.machines.len()).for_each(|node| self.cluster.ask(node, request.clone()));
    }

    fn honest_request(&mut self) -> Request {
        let map = self.cluster.machines[0].node.map();
        map.inspect(|map| self.client.follow_splits(&mut self.dice, map));
        let op = self.client.any_op(&mut self.dice, &map.map(|map| map.tables.clone()).unwrap_or_default());
        self.in_epoch(op)
    }

    fn in_epoch(&self, op: Op) -> Request {
        let epoch = self.cluster.machines[0].node.map().map(|map| map.ranges.epoch_for(&op));
        let request = Client::request(op);
        Request { epoch: epoch.unwrap_or(request.epoch), ..request }
    }

    fn hostile_request(&mut self, as_operator: bool) {
        let honest = self.honest_request();
        self.learn(honest.clone());
        let op = match self.dice.below(8) {
            0..=2 => mutate(&mut self.dice, honest).map(|request| request.op),
            3 | 4 if as_operator => return self.operate(),
            _ => forge(&mut self.dice),
        };
        match op {
            Some(
                Op::SetNodeState { .. }
                | Op::SetRepairs { .. }
                | Op::SetQuota { .. }
                | Op::Rule { .. }
                | Op::SetShards { .. }
                | Op::Split { .. }
                | Op::Recover(_),
            ) if !as_operator => {}
            // That many shards are allowed, and take seconds.
            Some(Op::Init { settings: Settings { shards: 9..=Settings::MAX_SHARDS, .. }, .. }) | None => {}
            Some(mut op) => {
                let token = Access { role: Role::Train, prefix: "w".parse().ok(), levels: Levels::OURS };
                let map = || self.cluster.machines[0].node.map().cloned();
                // What is turned away goes on too, since a holder of the secret could send it.
                let _ = self.dice.one_in(8).then(|| token.admit(&mut op, map));
                let (node, cluster) = (self.dice.below(8), self.dice.one_in(16).then_some(ClusterId(1)));
                let relay = self.dice.one_in(4);
                for to in (0..self.cluster.machines.len()).filter(|to| node > 3 || node == *to) {
                    self.cluster.ask(to, Request { cluster, relay, id: 0, ..self.in_epoch(op.clone()) });
                }
            }
        }
    }

    /// Sends a node the requests of one of the operator's commands, and changes some of them.
    fn operate(&mut self) {
        let to = self.dice.below(self.cluster.machines.len());
        for op in operator::command(&mut self.dice, &self.cluster.machines[to].node, self.cluster.now) {
            let honest = Client::request(op);
            let request = if self.dice.one_in(4) { mutate(&mut self.dice, honest) } else { Some(honest) };
            for request in std::iter::repeat_n(request, self.dice.below(MAX_REPEATS)).flatten() {
                self.cluster.ask(to, request);
                (0..4).for_each(|_| self.round());
            }
        }
    }

    fn fault(&mut self) {
        let node = self.dice.below(self.cluster.machines.len());
        match self.dice.below(8) {
            0 => self.cluster.restart(node, None),
            1 => self.cluster.restart(node, Some(Trust::Current)),
            2 => self.cluster.restart(node, Some(Trust::Unproven)),
            3 => self.cluster.restart(node, Some(Trust::RolledBack)),
            4 => {
                self.cluster.begin_stop(node);
                (0..self.dice.below(64)).for_each(|_| self.round());
                self.cluster.restart(node, Some(Trust::Current));
            }
            _ => self.cluster.machines[node].deaf_rounds = self.dice.below(128),
        }
    }

    /// Puts one note of the attacker's ahead of all that is on its way.
    fn hostile_frame(&mut self) {
        let nth = self.dice.below(self.specimens.len());
        let in_flight = if self.dice.one_in(2) { self.dice.pick(&self.cluster.in_flight) } else { None };
        let Some((mut to, mut frame)) = in_flight.or(self.specimens.values().nth(nth)).cloned() else {
            return;
        };
        let Some(note) = self.dice.pick(&frame.notes).cloned() else { return };
        self.learn(note.clone());
        let dice = &mut self.dice;
        let note = match (dice.below(16), note) {
            (0, note) => Some(note),
            (1, _) => forge(dice),
            (2, note) => {
                (to, frame) = (dice.below(self.cluster.machines.len()), forge(dice).unwrap_or(frame));
                Some(note)
            }
            (3..=6, Note::Replica { shard, from, to, lives, history, committed, last_update, .. }) => {
                forge(dice).map(|body| Note::Replica {
                    shard,
                    from,
                    to,
                    lives,
                    history,
                    committed,
                    last_update,
                    body,
                })
            }
            (
                7..=10,
                Note::Replica {
                    shard,
                    from,
                    to,
                    lives,
                    history,
                    committed,
                    last_update,
                    body: Body::Raft(real),
                },
            ) => {
                let body = forge(dice).map(|forged| Body::Raft(blend(dice, real, forged)));
                body.map(|body| Note::Replica {
                    shard,
                    from,
                    to,
                    lives,
                    history,
                    committed,
                    last_update,
                    body,
                })
            }
            (11, note) => {
                let header = Frame { notes: Vec::new(), ..frame };
                frame = mutate(dice, header.clone()).unwrap_or(header);
                Some(note)
            }
            (_, note) => mutate(dice, note),
        };
        if let Some(note) = note {
            self.cluster.in_flight.insert(0, (to, Frame { notes: vec![note], ..frame }));
        }
    }

    /// Gives a node a map that is newer than its own. It will pass that on, and `recover` will build on it.
    fn hostile_map(&mut self) {
        let to = self.dice.below(self.cluster.machines.len());
        let Some(map) = self.cluster.machines[to].node.map().cloned() else { return };
        let from = map.lineage.last();
        let delta = MapDelta {
            from,
            to: Position { index: map.version.wrapping_add(1), ..from },
            changes: Vec::new(),
        };
        let note = if self.dice.one_in(2) {
            forge(&mut self.dice)
                .map(|changes| Note::Map(MapUpdate::Deltas(vec![MapDelta { changes, ..delta }])))
        } else {
            let map = ClusterMap { version: delta.to.index, ..ClusterMap::clone(&map) };
            mutate(&mut self.dice, Note::Map(MapUpdate::Whole(map.into())))
        };
        let (from, notes) = (NAMES[0].into(), note.into_iter().collect());
        self.cluster.in_flight.push((
            to,
            Frame {
                from,
                cluster: None,
                levels: LevelOffer::OURS,
                map_version: 0,
                out_of_memory: false,
                has_just_started: false,
                delay: Default::default(),
                link: Default::default(),
                notes,
            },
        ));
    }

    /// Changes the rare notes as they occur. An answer to a nonce can be faked at no other moment.
    fn lie_for_a_while(&mut self) {
        for _ in 0..self.dice.below(64) {
            for note in self.cluster.in_flight.iter_mut().flat_map(|(_, frame)| &mut frame.notes) {
                let is_rare = match note {
                    Note::Replica { body, .. } => {
                        matches!(
                            body,
                            Body::Parcel { .. } | Body::Tell { .. } | Body::Fetch { .. } | Body::Tail(_)
                        )
                    }
                    Note::Announce(_) | Note::Welcome { .. } => false,
                    _ => true,
                };
                if is_rare
                    && self.dice.one_in(3)
                    && let Some(mutant) = mutate(&mut self.dice, note.clone())
                {
                    *note = mutant;
                }
            }
            self.round();
        }
    }

    fn learn(&mut self, message: impl Message) {
        let known = &mut self.dice.known;
        known.splice(..0, numbers(message));
        known.truncate(MAX_KNOWN_NUMBERS);
    }
}

/// The answers that show that a request has named something that exists.
fn rare_answer(response: &Response) -> Option<&'static str> {
    Some(match &response.result {
        Ok(Answer::Writers(page)) if page.writers.iter().any(|it| !it.positions.is_empty()) => {
            "positions read"
        }
        Ok(Answer::Changes { pages, .. }) if pages.iter().flatten().any(|it| !it.next.is_scanning()) => {
            "changes followed"
        }
        Ok(Answer::Refused(Refusal::Fenced)) => "writer fenced",
        Ok(Answer::Table { table, .. }) if table.origin != table.id => "table restored",
        Ok(Answer::Rows(_)) if response.id == READ_CUT_REQUEST => "cut read",
        Ok(Answer::Done) if response.id == FILL_REQUEST => "rows of a snapshot loaded",
        Err(Decline::WrongEpoch(_)) => "old range declined",
        Err(Decline::LacksPush) => "forged claim declined",
        _ => return None,
    })
}

/// A forged message whose terms and indexes are near enough to a real one's to pass the first checks.
fn blend(dice: &mut Dice, real: RaftMessage, forged: RaftMessage) -> RaftMessage {
    let mut near = |number| if dice.one_in(4) { dice.instead_of(number) } else { number };
    let term = near(real.term);
    let [position, commit] = [real.position.max(real.commit), real.commit].map(|at| Position {
        term: near(at.term),
        index: near(at.index),
        ..at
    });
    let mut entries = forged.entries;
    for (nth, entry) in (1..).zip(&mut entries) {
        entry.position = Position { term, index: position.index.wrapping_add(nth), ..position };
    }
    let kind = if entries.len() > 1 { RaftKind::Append } else { forged.kind };
    RaftMessage { kind, term, position, commit, entries, ..forged }
}

/// Equal for notes of the same variant, down to the kind of a Raft message and whether it has entries.
fn kind(note: &Note) -> [u64; 3] {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    match note {
        Note::Replica { shard, body: Body::Raft(message), .. } => {
            [shard.0.into(), message.kind as u64, message.entries.len().min(1) as u64]
        }
        Note::Replica { shard, body, .. } => {
            [shard.0.into(), hasher.hash_one(std::mem::discriminant(body)), 2]
        }
        note => [0, hasher.hash_one(std::mem::discriminant(note)), 3],
    }
}
