//! What the parts' unit tests build on. There is no replica and no node in it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{
    ClusterId, ClusterMap, Command, Durability, Entry, Epoch, HashRange, HistoryAge, Member, Membership,
    Ownership, Placement, Position, PushTag, ReplicaId, SessionId, Settings, ShardId, SplitStep, Time,
};
use embedps_table::{Init, Optimizer, Table, TableId, TableSet, TableSpec, batch};

use crate::Limits;
use crate::consensus::{Engine, Log};
use crate::context::{Disk, Env, Outbox};
use crate::disk::{Found, Meta, Origin};
use crate::link::Links;
use crate::machine::{Applied, Host, Machine, State};
use crate::memory::Memory;
use crate::storage::Journal;
use crate::view::{Peer, Peers, Presence, View};

pub(crate) const SHARD: ShardId = ShardId(0);
pub(crate) const TABLE: TableId = TableId(1);

pub(crate) fn member(id: u64) -> Member {
    Member { id: ReplicaId(id), node: format!("node{id}").as_str().into() }
}

pub(crate) fn position(index: u64) -> Position {
    Position { term: 1, index, ..Position::default() }
}

/// For one row of the table.
pub(crate) fn gradient() -> Bytes {
    [&batch::header(TABLE, 1, 1)[..], &7u64.to_le_bytes(), &1f32.to_le_bytes()].concat().into()
}

pub(crate) fn tag(session: SessionId, sequence: u64) -> PushTag {
    PushTag { session, sequence, answered_below: 0 }
}

/// What voter 1 of three has, in the only shard of a cluster with one table. Its log is applied up to index 1, and ends there.
pub(crate) struct Scene {
    pub(crate) env: Env,
    pub(crate) out: Outbox,
    pub(crate) memory: Memory,
    pub(crate) disk: Disk,
    pub(crate) links: Links,
    pub(crate) journal: Journal,
    pub(crate) meta: Meta,
    pub(crate) peers: Peers,
    pub(crate) engine: Engine,
    pub(crate) machine: Machine,
}

impl Scene {
    pub(crate) fn new() -> Self {
        let members =
            Membership { voters: (1..=3).map(member).collect(), index: 1, term: 1, ..Membership::default() };
        let placement =
            Placement { members: members.clone(), target: (1..=3).map(|id| member(id).node).collect() };
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let tables = TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] };
        let mut env = Env::new(member(1).node, Limits::default(), Time::default());
        env.map = Some(Arc::new(ClusterMap {
            tables: tables.clone(),
            ..ClusterMap::new(
                ClusterId(1),
                Settings {
                    shards: 1,
                    replicas: 3,
                    durability: Durability::Disk,
                    grace: Settings::DEFAULT_GRACE,
                },
                vec![placement.clone()],
                placement,
            )
            .with_seed(1)
        }));
        let mut machine = Machine::new(SHARD);
        let mut state = State::default();
        state.tables = tables.into();
        machine.replace(state, 0);
        machine.found(&env.limits, position(1), members.clone(), None);
        let mut peers = Peers::default();
        peers.meet_all(&members);
        let meta = Meta {
            id: ReplicaId(1),
            term: 1,
            vote: None,
            commit: 1,
            trust: crate::disk::Trust::Current,
            members,
            lives: Default::default(),
            origin: Origin::Checkpoint(position(1)),
            halted: None,
        };
        Self {
            disk: Disk::new(&Found::default(), env.now),
            links: Links::new(&env.limits, 0),
            journal: Journal::default(),
            meta,
            peers,
            out: Outbox::new(&env.limits),
            memory: Memory::default(),
            engine: Engine::out(Log::after(position(1))),
            machine,
            env,
        }
    }

    /// The view, and what a part may change beside it.
    pub(crate) fn parts(&mut self) -> (View<'_>, &mut Outbox, &mut Links) {
        let Self { env, disk, journal, meta, engine, machine, peers, out, links, .. } = self;
        (View { env, disk, is_durable: true, journal, meta, engine, machine, peers }, out, links)
    }

    pub(crate) fn view(&mut self) -> View<'_> {
        self.parts().0
    }

    /// That replica has just said that it is in the group, and can write.
    pub(crate) fn hear(&mut self, id: u64) -> &mut Peer {
        let peer = self.peers.meet(ReplicaId(id), &member(id).node);
        (peer.heard, peer.standing, peer.prospects.can_write) = (Some(self.env.now), Presence::InGroup, true);
        peer
    }

    /// Gives half of the range to another shard, and returns the new epoch.
    pub(crate) fn halve_range(&mut self) -> Ownership {
        while self.apply_next().is_some() {}
        let (range, seal) = (HashRange { first: 1 << 63, last: u64::MAX }, self.engine.log().last());
        self.apply(Command::Split(SplitStep::Cede { child: ShardId(1), range, seal }.into()), Bytes::new());
        [2, 3].into_iter().for_each(|id| self.hear(id).knows = seal.index + 1);
        Ownership { epoch: Epoch::of(self.view().range()), heir: Some(ShardId(1)) }
    }

    pub(crate) fn map_mut(&mut self) -> &mut ClusterMap {
        Arc::make_mut(self.env.map.as_mut().unwrap())
    }

    pub(crate) fn wait(&mut self, span: Duration) {
        self.env.now = self.env.now + span;
    }

    pub(crate) fn append(&mut self, command: Command, payload: Bytes) -> u64 {
        let index = self.engine.log().last().index + 1;
        self.engine.log_mut().append(Entry { position: position(index), command, payload });
        index
    }

    /// Takes the whole log for synced and committed.
    pub(crate) fn apply_next(&mut self) -> Option<Applied> {
        self.meta.commit = self.engine.log().last().index;
        self.engine.log_mut().synced = self.meta.commit;
        let history = &self.machine.members().history.clone();
        let history_age = HistoryAge { history: history.id, at_least: Default::default() };
        let host = Host { commit: self.meta.commit, history, history_age, is_exact: true };
        self.machine.apply_next(&self.env, &mut self.out, &mut self.memory, self.engine.log_mut(), &host)
    }

    pub(crate) fn apply(&mut self, command: Command, payload: Bytes) -> Applied {
        self.append(command, payload);
        self.apply_next().expect("nothing holds the entry up")
    }

    pub(crate) fn open_session(&mut self) -> SessionId {
        self.apply(Command::OpenSession { key: 9, max_sessions: 8, max_refusal_bytes: 1000 }, Bytes::new());
        SessionId { index: self.machine.applied(), key: 9 }
    }
}
