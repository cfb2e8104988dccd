//! How a shard's tables follow the catalog's.
//!
//! A table that a map lacks is dropped with all its rows, and a catalog that was rolled back makes maps that lack
//! tables. So the state keeps the claim of the map that gave it its tables, and a leader takes others only from
//!
//! - a map that descends from that one, or
//! - a map of a history that has replaced that one's. The operator has then accepted what the catalog lost.
//!
//! In any other case the shard serves the tables that it has, and shows its claim to the catalog. If that lacks the
//! entry, it halts. If it has it, it says so, which settles the matter for a map that has forgotten so old a claim.

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Claim, ClusterMap, Command, Time, Verdict, WriterOp};
use embedps_table::TableSet;

use crate::machine::State;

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

pub(crate) struct Tables {
    /// The last map whose tables this leader has put into the log.
    pub(super) proposed_map: Option<Arc<ClusterMap>>,
    descent: Option<Descent>,
    burst: Burst,
    /// Whether any of the [writers](crate::push::writers) may have become a stray since it last looked.
    may_have_strays: bool,
}

impl Tables {
    pub(super) fn new() -> Self {
        Self { proposed_map: None, descent: None, burst: Burst::default(), may_have_strays: true }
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
    pub(super) fn follow(&mut self, state: &State, map: &Arc<ClusterMap>) -> Option<Command> {
        let (tables, claim) = (self.at_end(state), self.claim_at_end(state));
        // Once its claim is forgotten it needs the catalog, which may be down, to take the next change.
        // A malformed map can be forgetting its own claim, and to take that again would never end.
        let is_fading = |claim: Claim| claim != map.claim() && map.is_forgetting(&claim);
        let needs_claim = claim.map_or(!tables.tables.is_empty(), is_fading);
        let is_due = map.tables.version > tables.version || (needs_claim && map.tables == *tables);
        // Without a claim it has no tables yet, or has them from release 0.2.0 and has not been led since.
        if !is_due || claim.is_some_and(|claim| !self.may_follow(map, claim)) {
            return None;
        }
        let command = Command::TablesOf(map.claim().into(), tables.changes_to(&map.tables));
        self.proposed_map = Some(map.clone());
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
        self.proposed_map.as_ref().map_or(&state.tables, |map| &map.tables)
    }

    fn claim_at_end(&self, state: &State) -> Option<Claim> {
        self.proposed_map.as_deref().map(ClusterMap::claim).or(state.tables_claim)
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
