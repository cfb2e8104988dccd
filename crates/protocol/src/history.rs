//! How anybody can tell that a group has lost committed entries.
//!
//! No replica can prove its own disk current, and a group whose majority was restored from old disks uses the same
//! terms and indexes again, for other entries. So each leader draws a random [`Reign`], which is part of every
//! position that it gives out. A [`Claim`] names a committed position, and whoever holds one can ask any later
//! state of the group whether it still contains that entry: its [`Lineage`] knows.
//!
//! `embedps recover` accepts a loss. It begins a new [`History`], which lists those that it replaces, so that
//! their claims count against it no more. It can also [disown](History::disowns) those that no disk remembers. No verdict
//! depends on a clock.

use std::fmt;
use std::time::Duration;

use hmac::{Hmac, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{Address, ClusterId, Position, Reign, ShardId};

/// Drawn at random by `embedps recover`. The history that `embedps init` begins has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

/// A group's time from `init` or one `recover` to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Which one it is.
    pub id: HistoryId,
    /// Where `recover` started its log: far beyond every index of the histories that it replaces.
    /// It is odd if the history [began in doubt](Self::began_in_doubt).
    pub first_index: u64,
    /// The histories whose losses the operator has accepted, oldest first. Some [stand for many](Self::leap).
    pub replaced: Vec<HistoryId>,
}

impl History {
    /// A claim from further back than so many runs of `recover` halts the group once more.
    pub const MAX_REPLACED: usize = 256;
    /// A replica that `recover` does not see has not gone this far beyond the others.
    const LEAD: u64 = 1 << 40;
    /// A [leap](Self::leap) passes so many runs of `recover` that the disks have forgotten.
    const LEAPED_RUNS: u64 = 8;
    /// The ID that stands for all histories below an index is the complement of that, in these units. No group logs as many
    /// entries in a millisecond.
    const LEAP_UNIT: u64 = 1 << 7;
    /// The complement of an ID that is drawn at random is above this, but for one in a million.
    const MAX_LEAP_UNITS: u64 = 1 << 44;

    /// The history that follows all of `earlier`, of which nothing beyond the index `above` is known.
    pub fn after(id: HistoryId, above: u64, earlier: impl IntoIterator<Item = HistoryId>) -> Self {
        let mut history =
            Self { id, first_index: above.saturating_add(Self::LEAD) & !1, replaced: Vec::new() };
        history.replace(earlier);
        history
    }

    /// For disks that have gone back on purpose, and know of nothing `above` this index. Returns an index beyond the histories that
    /// they have forgotten, and an ID that stands for all of those. Both are for [`Self::after`].
    ///
    /// Only the time, `since_epoch`, tells two returns to the same disks apart. If it is wrong, a client may halt the group once more.
    pub fn leap(above: u64, since_epoch: Duration) -> (u64, HistoryId) {
        // It wraps every 13 months, so that indexes last.
        let units = since_epoch.as_millis() as u64 % (1 << 35)
            + above.saturating_add((Self::LEAPED_RUNS + 1) * Self::LEAD) / Self::LEAP_UNIT;
        (units.saturating_mul(Self::LEAP_UNIT) - Self::LEAD, HistoryId(!units))
    }

    /// Whether a client's claim is of a history that it does not know, but has [leaped](Self::leap) over.
    ///
    /// That excuses no node, whose rows the operator has not seen, and may yet prefer.
    pub fn disowns(&self, claim: &Claim) -> bool {
        let leaps = claim.position.index / Self::LEAP_UNIT + 1..Self::MAX_LEAP_UNITS;
        !self.includes(claim.history) && self.replaced.iter().any(|id| leaps.contains(&!id.0))
    }

    /// Whether `recover` has begun a history between these indexes. A child's indexes go on from its parent's, so this holds across splits.
    pub fn has_begun_between(earlier: u64, later: u64) -> bool {
        later.saturating_sub(earlier) >= Self::LEAD / 2
    }

    /// Whether it began with pushes that only a minority were known to hold, though a majority of the replicas had survived.
    ///
    /// As a part of the first index, that reaches every member's disk. Earlier releases chose any index, which can only delay pulls.
    pub fn began_in_doubt(&self) -> bool {
        self.first_index & 1 == 1
    }

    /// Sets [that](Self::began_in_doubt), before the history begins.
    pub fn begin_in_doubt(&mut self) {
        self.first_index |= 1;
    }

    /// Adds to those that it replaces.
    pub fn replace(&mut self, earlier: impl IntoIterator<Item = HistoryId>) {
        for id in earlier {
            if !self.includes(id) {
                self.replaced.push(id);
            }
        }
        self.replaced.drain(..self.replaced.len().saturating_sub(Self::MAX_REPLACED));
    }

    /// Those that it replaces, and then itself.
    pub fn ids(&self) -> impl Iterator<Item = HistoryId> + '_ {
        self.replaced.iter().copied().chain([self.id])
    }

    /// Whether it is that history, or replaces it.
    pub fn includes(&self, other: HistoryId) -> bool {
        self.id == other || self.replaces(other)
    }

    /// Whether it came after that history, and knows of it.
    pub fn replaces(&self, other: HistoryId) -> bool {
        self.replaced.contains(&other)
    }

    /// The position with which `recover` starts the log.
    pub fn first_position(&self) -> Position {
        Position { term: self.first_index, index: self.first_index, reign: Reign(self.id.0 as u32) }
    }
}

/// How long ago `recover` began a history. A push that was first sent since then is not in what it started from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HistoryAge {
    pub history: HistoryId,
    pub at_least: Duration,
}

/// Says that a group has committed the entry at this position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Claim {
    pub history: HistoryId,
    pub position: Position,
}

impl Claim {
    /// Whether every state that holds this claim also holds the other.
    pub fn covers(&self, other: &Self) -> bool {
        self.position.covers(other.position)
    }
}

/// A claim for a client to keep. Nodes trust each other's claims, but a client's must be one that a node made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SignedClaim {
    pub claim: Claim,
    pub signature: [u8; 16],
}

impl SignedClaim {
    /// What a client shows to a new shard in place of its parent's claims, if those may be from after the split. It names no entry,
    /// so it needs no signature.
    pub fn inherited() -> Self {
        Self { claim: Claim::default(), signature: *b"before the split" }
    }
}

/// Signs and checks claims, with a key for each of the cluster's secrets. No token reveals one.
#[derive(Clone)]
pub struct ClaimKeys(Vec<Hmac<Sha256>>);

impl ClaimKeys {
    /// The first key signs, and each is accepted.
    pub fn new(keys: &[[u8; 32]]) -> Self {
        Self(keys.iter().map(|key| Hmac::new_from_slice(key).expect("HMAC takes any key")).collect())
    }

    /// Vouches for a claim about this group.
    pub fn sign(&self, cluster: ClusterId, shard: ShardId, claim: Claim) -> SignedClaim {
        let mac = self.macs(cluster, shard, claim).next().map(|mac| mac.finalize().into_bytes());
        SignedClaim { claim, signature: mac.and_then(|mac| mac.first_chunk().copied()).unwrap_or_default() }
    }

    /// Whether a node has made the claim, about this very group.
    pub fn accept(&self, cluster: ClusterId, shard: ShardId, signed: &SignedClaim) -> bool {
        self.macs(cluster, shard, signed.claim)
            .any(|mac| mac.verify_truncated_left(&signed.signature).is_ok())
    }

    fn macs(&self, cluster: ClusterId, shard: ShardId, claim: Claim) -> impl Iterator<Item = Hmac<Sha256>> {
        let Position { term, index, reign } = claim.position;
        let words =
            [cluster.0, shard.0.into(), claim.history.0, term, index, reign.0.into()].map(u64::to_le_bytes);
        self.0.iter().map(move |key| key.clone().chain_update(words.as_flattened()))
    }
}

impl Default for ClaimKeys {
    fn default() -> Self {
        Self::new(&[[0; 32]])
    }
}

/// The entries that have led to a state: the last one of each reign.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Oldest first.
    ends: Vec<Position>,
    /// Reigns up to this index have been dropped from the list.
    forgotten_through: u64,
}

/// What a [`Lineage`] says of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The entry is part of the state.
    Held,
    /// The state has not got that far.
    Ahead,
    /// The state has gone another way, or belongs to a history that does not know the claim's.
    Contradicted,
    /// The entry is lost, and `embedps recover` has accepted that.
    Replaced,
    /// The claim is older than the list.
    Forgotten,
}

impl Lineage {
    /// Of a state that begins here.
    pub fn starting_at(position: Position) -> Self {
        Self { ends: vec![position], forgotten_through: 0 }
    }

    /// Takes in the next entry, and keeps at most so many reigns.
    pub fn extend(&mut self, position: Position, max_reigns: usize) {
        self.ends.pop_if(|end| position.covers(*end));
        self.ends.push(position);
        if let Some(dropped) = self.ends.drain(..self.ends.len().saturating_sub(max_reigns)).next_back() {
            self.forgotten_through = dropped.index;
        }
    }

    /// A copy that has forgotten all but so many reigns.
    pub fn newest(&self, max_reigns: usize) -> Self {
        let (dropped, ends) = self.ends.split_at(self.ends.len().saturating_sub(max_reigns));
        Self {
            ends: ends.into(),
            forgotten_through: dropped.last().map_or(self.forgotten_through, |it| it.index),
        }
    }

    /// Of its earlier reigns.
    pub fn memory_bytes(&self) -> usize {
        self.ends.len().saturating_sub(1) * size_of::<Position>()
    }

    /// The newest entry.
    pub fn last(&self) -> Position {
        self.ends.last().copied().unwrap_or_default()
    }

    /// The first entry by the leader of the newest.
    pub fn start_of_last_reign(&self) -> Position {
        let before = self.ends.iter().rev().nth(1).map_or(self.forgotten_through, |end| end.index);
        Position { index: before.saturating_add(1), ..self.last() }
    }

    /// The entry at this index, unless that is forgotten or ahead.
    pub fn at(&self, index: u64) -> Option<Position> {
        let end = self.ends.get(self.ends.partition_point(|end| end.index < index))?;
        (index > self.forgotten_through).then_some(Position { index, ..*end })
    }

    /// How many reigns have begun since this entry, if it is part of the state.
    pub fn reigns_since(&self, position: Position) -> Option<usize> {
        self.ends
            .iter()
            .rev()
            .take_while(|end| end.index >= position.index)
            .position(|end| end.covers(position))
    }

    /// The last entry of that entry's leader, unless it is forgotten.
    pub fn end_of_reign(&self, position: Position) -> Option<Position> {
        let at = self.ends.binary_search_by_key(&position.term, |end| end.term).ok()?;
        Some(self.ends[at]).filter(|end| end.reign == position.reign)
    }

    /// The index of the newest entry that both are known to hold, or 0.
    pub(crate) fn shared_through(&self, other: &Self) -> u64 {
        let shared = |end: &Position| Some(self.end_of_reign(*end)?.index.min(end.index));
        other.ends.iter().rev().find_map(shared).unwrap_or(0)
    }

    pub(crate) fn first_term_after(&self, term: u64) -> Option<u64> {
        self.ends.get(self.ends.partition_point(|end| end.term <= term)).map(|end| end.term)
    }

    /// For a child: what it says of the pushes that its parent had saved. They are held unless `recover` has begun the list anew.
    pub fn judge_heritage(&self, history: &History) -> Verdict {
        match self.ends.first() {
            _ if history.replaced.is_empty() => Verdict::Held,
            // A history's terms begin at its first index.
            Some(first) if !History::has_begun_between(0, first.term) => Verdict::Held,
            _ if self.forgotten_through > 0 => Verdict::Forgotten,
            _ => Verdict::Replaced,
        }
    }

    /// Whether the entry is older than the list.
    pub fn has_forgotten(&self, position: Position) -> bool {
        position.index <= self.forgotten_through
    }

    /// `history` is that of the state.
    pub fn judge(&self, history: &History, claim: &Claim) -> Verdict {
        let index = claim.position.index;
        if self.reigns_since(claim.position).is_some() && history.includes(claim.history) {
            Verdict::Held
        } else if history.replaces(claim.history) {
            Verdict::Replaced
        } else if claim.history != history.id {
            Verdict::Contradicted
        } else if index <= self.forgotten_through {
            Verdict::Forgotten
        } else if index > self.last().index {
            Verdict::Ahead
        } else {
            Verdict::Contradicted
        }
    }
}

/// Why a group refuses everybody: it lacks an entry that it once committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// For that entry.
    pub claim: Claim,
    /// Who showed it.
    pub holder: Holder,
}

/// Who keeps claims.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Holder {
    Client,
    Catalog,
    Node(Address),
    Parent,
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client => f.write_str("a client"),
            Self::Catalog => f.write_str("the catalog"),
            Self::Node(node) => node.fmt(f),
            Self::Parent => f.write_str("the shard that it was split from"),
        }
    }
}

/// What a shard's leader tells the catalog, which keeps one claim for each shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The catalog's claim as the leader last heard it, and found it in order.
    pub checked: Claim,
    /// Its own newest.
    pub committed: Claim,
}

impl Progress {
    /// Whether it may take the place of the catalog's claim. Otherwise the evidence of a loss could be overwritten.
    pub fn supersedes(&self, recorded: &Claim) -> bool {
        self.committed != *recorded && (self.committed.covers(recorded) || self.checked == *recorded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(history: u64, reign: u32, index: u64) -> Claim {
        Claim { history: HistoryId(history), position: Position { term: 2, index, reign: Reign(reign) } }
    }

    fn lineage(ends: &[(u32, u64)], max_reigns: usize) -> Lineage {
        let mut lineage = Lineage::default();
        ends.iter().for_each(|&(reign, index)| lineage.extend(claim(0, reign, index).position, max_reigns));
        lineage
    }

    #[test]
    fn a_restored_group_that_uses_a_term_and_an_index_again_does_not_hold_their_claim() {
        let restored = lineage(&[(7, 4), (7, 5), (9, 6), (9, 8)], 8);
        let judge = |claim| restored.judge(&History::default(), &claim);
        assert_eq!(judge(claim(0, 7, 3)), Verdict::Held);
        assert_eq!(judge(claim(0, 7, 6)), Verdict::Contradicted);
        assert_eq!(judge(claim(0, 8, 8)), Verdict::Contradicted);
        assert_eq!(judge(claim(0, 9, 9)), Verdict::Ahead);
    }

    #[test]
    fn only_the_claims_of_a_listed_history_are_excused() {
        let history = History::after(HistoryId(2), 5, [HistoryId(0)]);
        let mut recovered = lineage(&[(7, 5)], 8);
        recovered.extend(history.first_position(), 8);
        assert_eq!(recovered.judge(&history, &claim(0, 7, 5)), Verdict::Held);
        assert_eq!(recovered.judge(&history, &claim(0, 7, 6)), Verdict::Replaced);
        assert_eq!(recovered.judge(&history, &claim(1, 8, 6)), Verdict::Contradicted);
    }

    #[test]
    fn a_leap_disowns_the_histories_before_it_and_none_after_it() {
        let go_back = |id, ms| {
            let (above, all) = History::leap(5, Duration::from_millis(ms));
            History::after(HistoryId(id), above, [HistoryId(0), all])
        };
        let recover = |id, from: &History| History::after(HistoryId(id), from.first_index + 9, from.ids());
        let of = |it: &History| claim(it.id.0, 7, it.first_index + 1000);
        let forgotten = (1..=8).fold(History::default(), |from, id| recover(id, &from));
        let (first, second) = (go_back(10, 0), go_back(11, 1000));
        assert!(first.disowns(&of(&forgotten)) && !forgotten.disowns(&claim(20, 7, 6)));
        assert!(second.disowns(&of(&first)) && !first.disowns(&of(&second)));
        let (later, rival) = (recover(12, &first), recover(13, &first));
        assert!(later.disowns(&of(&forgotten)));
        assert!(!first.disowns(&of(&later)) && !recover(14, &later).disowns(&of(&rival)));
        assert!(!first.disowns(&claim(0, 7, 5)), "a push that is held counts as lost");
    }

    #[test]
    fn a_claim_from_before_the_list_neither_passes_nor_proves() {
        let short = lineage(&[(7, 5), (8, 6), (9, 7)], 2);
        assert_eq!(short.judge(&History::default(), &claim(0, 7, 5)), Verdict::Forgotten);
    }

    #[test]
    fn a_signature_fits_one_claim_of_one_group_under_a_key_that_is_still_held() {
        let (cluster, shard, keys) = (ClusterId(1), ShardId(2), ClaimKeys::new(&[[1; 32]]));
        let signed = keys.sign(cluster, shard, claim(0, 7, 5));
        assert!(ClaimKeys::new(&[[2; 32], [1; 32]]).accept(cluster, shard, &signed));
        assert!(!ClaimKeys::new(&[[2; 32]]).accept(cluster, shard, &signed));
        assert!(!keys.accept(cluster, ShardId(3), &signed) && !keys.accept(ClusterId(4), shard, &signed));
        assert!(!keys.accept(cluster, shard, &SignedClaim { claim: claim(0, 7, 6), ..signed }));
    }

    #[test]
    fn a_report_from_another_reign_replaces_only_the_claim_that_it_has_checked() {
        let recorded = claim(0, 7, 5);
        let report = |checked, committed| Progress { checked, committed }.supersedes(&recorded);
        assert!(report(Claim::default(), claim(0, 7, 6)) && report(recorded, claim(0, 8, 6)));
        assert!(!report(claim(0, 7, 4), claim(0, 8, 9)) && !report(Claim::default(), claim(0, 7, 4)));
    }
}
