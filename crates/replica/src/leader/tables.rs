//! How a shard's tables follow the catalog's.
//!
//! A catalog that was rolled back makes maps that lack tables. So the state keeps the claim of the map that gave it its tables,
//! and a leader takes others only from
//!
//! - a map that descends from that one. A table that it lacks has been dropped, and goes with all its rows.
//! - a map of a history that has replaced that one's. The operator has then kept another line, and the shard
//!   [parks](ClusterMap::tables_for_shard) what that lacks.
//!
//! In any other case the shard serves the tables that it has, and shows its claim to the catalog. If that lacks the
//! entry, it halts. If it has it, it says so, which settles the matter for a map that has forgotten so old a claim.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Claim, ClusterMap, Command, Time, Verdict, WriterOp};
use embedps_table::{Doubt, TableSet};

use super::empty_parked::EmptyParked;
use crate::machine::{Machine, State};

/// So many changes in quick succession go into the log one by one. Later ones are gathered.
const UNGATHERED_CHANGES: u32 = 16;
/// They wait until the catalog has been still for this long,
const STILL_TIME: Duration = Duration::from_millis(120);
/// but no longer than this.
const MAX_GATHERING: Duration = Duration::from_secs(1);

/// A job creates its tables one after the other. An entry for each in every shard would cost tables times shards.
#[derive(Default)]
struct Burst {
    tables_version: u64,
    changes: u32,
    last_change: Time,
    last_let_in: Time,
}

/// The catalog's word that one map descends from another.
#[derive(Clone, Copy)]
struct Descent {
    from: Claim,
    to: Claim,
}

/// The tables that a leader has put into the log.
#[derive(Clone)]
pub(super) struct Proposed {
    map: Arc<ClusterMap>,
    /// Unless they are the map's.
    own: Option<Arc<TableSet>>,
}

impl Proposed {
    pub(super) fn tables(&self) -> &TableSet {
        self.own.as_deref().unwrap_or(&self.map.tables)
    }
}

pub(crate) struct Tables {
    /// The last ones.
    pub(super) proposed: Option<Proposed>,
    descent: Option<Descent>,
    burst: Burst,
    empty_parked: EmptyParked,
    /// Whether any of the [writers](crate::push::writers) may have become a stray since it last looked.
    may_have_strays: bool,
}

impl Tables {
    pub(super) fn new() -> Self {
        Self {
            proposed: None,
            descent: None,
            burst: Burst::default(),
            empty_parked: EmptyParked::default(),
            may_have_strays: true,
        }
    }

    /// Whether to put [`Self::follow`] off, for more changes to come. That is only while no request could need them.
    pub(super) fn gathers(&mut self, now: Time, map: &ClusterMap, is_idle: bool) -> bool {
        let burst = &mut self.burst;
        if std::mem::replace(&mut burst.tables_version, map.tables.version) != map.tables.version {
            burst.changes =
                if now - burst.last_change < MAX_GATHERING { burst.changes.saturating_add(1) } else { 1 };
            burst.last_change = now;
        }
        let gathers = is_idle
            && burst.changes > UNGATHERED_CHANGES
            && now - burst.last_change < STILL_TIME
            && now - burst.last_let_in < MAX_GATHERING;
        if !gathers {
            burst.last_let_in = now;
        }
        gathers
    }

    /// The entry that gives the shard the tables of this map, if one is due.
    pub(super) fn follow(&mut self, machine: &Machine, map: &Arc<ClusterMap>) -> Option<Command> {
        let (state, rows) = (machine.state(), machine.rows());
        let (tables, claim) = (self.at_end(state), self.claim_at_end(state));
        // Once its claim is forgotten it needs the catalog, which may be down, to take the next change.
        // A malformed map can be forgetting its own claim, and to take that again would never end.
        let is_fading = |claim: Claim| claim != map.claim() && map.is_forgetting(&claim);
        let needs_claim = claim.map_or(!tables.tables.is_empty(), is_fading);
        let is_due = map.tables.version > tables.version
            || (needs_claim
                && map.tables.version == tables.version
                && *map.tables_for_shard(tables, true) == *tables);
        // Without a claim it has no tables yet, or has them from release 0.2.0 and has not been led since.
        if !is_due || claim.is_some_and(|claim| !self.may_follow(map, claim)) {
            return None;
        }
        let descends = claim.is_none_or(|claim| map.judge(&claim) != Verdict::Replaced);
        let surplus = self
            .empty_parked
            .take_surplus((machine.applied(), &state.tables), (rows.measured_index(), rows.usage()));
        let tables = self.at_end(state);
        let mut next = map.tables_for_shard(tables, descends);
        if !surplus.is_empty() {
            next.to_mut().tables.retain(|it| !surplus.contains(&it.id) || map.tables.get(it.id).is_some());
        }
        for old in state.unreplaced_tables(map, tables) {
            next.to_mut().put(old.in_doubt(Doubt::Parked));
        }
        let changes = tables.changes_to(&next);
        let own = match next {
            Cow::Borrowed(_) => None,
            Cow::Owned(own) => Some(Arc::new(own)),
        };
        let command = Command::TablesOf(map.claim().into(), changes);
        self.proposed = Some(Proposed { map: map.clone(), own });
        Some(command)
    }

    /// That is an entry of its own, because those that drop tables must be replayed as earlier releases applied them.
    pub(super) fn forget_strays(&mut self, state: &State) -> Option<Command> {
        (std::mem::take(&mut self.may_have_strays) && state.writers.has_strays(&state.tables))
            .then_some(Command::ForgetStrays)
    }

    pub(super) fn handle_applied(&mut self, command: &Command) {
        self.may_have_strays |= match command {
            Command::TablesOf(_, changes) => !changes.dropped.is_empty(),
            Command::Writers { op, .. } => {
                matches!(**op, WriterOp::Raise { .. } | WriterOp::ForgetUnlisted { .. })
            }
            _ => false,
        };
    }

    fn may_follow(&self, map: &ClusterMap, claim: Claim) -> bool {
        match map.judge(&claim) {
            Verdict::Held | Verdict::Replaced => true,
            Verdict::Ahead | Verdict::Contradicted => false,
            Verdict::Forgotten => self
                .descent
                .is_some_and(|Descent { from, to }| from == claim && map.judge(&to) == Verdict::Held),
        }
    }

    /// As they will be at the end of the log.
    pub(super) fn at_end<'a>(&'a self, state: &'a State) -> &'a TableSet {
        self.proposed.as_ref().map_or(&state.tables, Proposed::tables)
    }

    fn claim_at_end(&self, state: &State) -> Option<Claim> {
        self.proposed.as_ref().map(|it| it.map.claim()).or(state.tables_claim)
    }

    /// Whether the log has the tables of this map, or later ones.
    pub(super) fn have_reached(&self, state: &State, map: &ClusterMap) -> bool {
        self.at_end(state).version >= map.tables.version
            && self.claim_at_end(state).is_none_or(|claim| map.judge(&claim) != Verdict::Contradicted)
    }

    /// The claim for the tables, if this map cannot confirm it.
    pub(crate) fn open_claim(&self, state: &State, map: &ClusterMap) -> Option<Claim> {
        self.claim_at_end(state).filter(|claim| !map.succeeds(claim))
    }

    pub(super) fn handle_descent(&mut self, state: &State, earlier: &[Claim], to: Claim) {
        if let Some(from) = self.claim_at_end(state).filter(|claim| earlier.contains(claim)) {
            self.descent = Some(Descent { from, to });
        }
    }
}
