//! Which shard owns which range when `embedps recover` runs, though the map and any group may be older than a split.
//!
//! A split has happened if anything that is left shows so: the map, a parent that has ceded, or a child that is open. A shard
//! keeps its first hash for life, so each range runs up to the next hash at which a shard is known to start. The ranges then
//! always fit together, and one of whose owner nothing is known gets a new number. `crates/model` checks these rules.

use std::borrow::Cow;
use std::collections::BTreeMap;

use embedps_protocol::{
    ClusterMap, HashRange, History, Membership, Placement, Position, Ranges, Settings, ShardId, Tenancy,
    Tenure,
};

use crate::Reports;

/// What one replica or checkpoint says that its shard owns.
struct Witness<'a> {
    tenancy: Tenancy,
    history: &'a History,
    last: Position,
    is_committed: bool,
    is_serving: bool,
}

/// By shard. Those of a replaced history or of an abandoned shard have no say.
struct Witnesses<'a>(BTreeMap<ShardId, Vec<Witness<'a>>>);

/// The map with every split that the reports show. It is no version of the catalog's, so no node may be given it.
pub(crate) fn settle<'a>(map: &'a ClusterMap, reports: &Reports) -> Cow<'a, ClusterMap> {
    let witnesses = Witnesses::gather(map, reports);
    let Some(ranges) = tile(map, &witnesses.starts(map)).filter(|ranges| *ranges != map.ranges) else {
        return Cow::Borrowed(map);
    };
    let mut settled = map.clone();
    for shard in (map.shards.len() as u32..ranges.tenures().len() as u32).map(ShardId) {
        settled.shards.push(match ranges.of(shard) {
            Some(range) => {
                witnesses.placement(shard, &map.shards[map.ranges.shard_at(range.first).0 as usize], reports)
            }
            None => Placement { members: Membership::default(), target: Vec::new() },
        });
    }
    settled.ranges = ranges;
    Cow::Owned(settled)
}

impl<'a> Witnesses<'a> {
    fn gather(map: &'a ClusterMap, reports: &'a Reports) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let mut add = |shard, tenancy: Option<Tenancy>, history, last, is_committed, is_serving| {
            let witness = tenancy.map(|tenancy| Witness { tenancy, history, last, is_committed, is_serving });
            all.entry(shard).or_default().extend(witness);
        };
        for report in reports.values() {
            for it in &report.replicas {
                add(it.shard, it.tenancy, &it.members.history, it.last, !it.retiring, it.fresh);
            }
            for it in report.relics.iter().filter(|it| it.cluster.is_none_or(|id| id == map.cluster)) {
                add(it.shard, it.tenancy, &it.history, it.position, it.is_committed, false);
            }
        }
        all.retain(|shard, _| shard.0 < Settings::MAX_SHARDS && !map.ranges.is_abandoned(*shard));
        for (shard, witnesses) in &mut all {
            let listed = map.placement(*shard).map(|it| &it.members.history);
            let histories = Vec::from_iter(witnesses.iter().map(|it| it.history).chain(listed));
            witnesses.retain(|it| !histories.iter().any(|later| later.replaces(it.history.id)));
        }
        Self(all)
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = &Witness<'a>> {
        self.0.get(&shard).into_iter().flatten()
    }

    /// A replica that retires applies entries that were never committed. Its cession counts only if the child is still ready
    /// for it, and no later leader is known, who may have taken more pushes instead.
    fn is_credible(&self, shard: ShardId, witness: &Witness) -> bool {
        let Tenancy::Owns { ceded: Some((child, seal)), .. } = witness.tenancy else { return true };
        let is_ready =
            |it: &Witness| matches!(it.tenancy, Tenancy::Filling { ready, .. } if ready == Some(seal));
        witness.is_committed
            || (self.of(child).any(is_ready) && self.of(shard).all(|it| it.last.term <= witness.last.term))
    }

    /// An earlier `recover` found no trace of this shard, and its parent serves the range again.
    fn is_orphan(&self, map: &ClusterMap, shard: ShardId, range: HashRange) -> bool {
        let serves =
            |it: &Witness| it.is_serving && it.tenancy.range().is_some_and(|own| own.contains(range.first));
        map.placement(shard).is_none() && self.of(map.ranges.shard_at(range.first)).any(serves)
    }

    /// Each owner, by the first hash of its range.
    fn starts(&self, map: &ClusterMap) -> BTreeMap<u64, ShardId> {
        let mut firsts =
            BTreeMap::from_iter(map.shard_ids().filter_map(|it| Some((it, map.ranges.of(it)?.first))));
        let mut starts = BTreeMap::from_iter(firsts.iter().map(|(shard, first)| (*first, *shard)));
        firsts.extend(map.ranges.pending().map(|(child, _, range)| (child, range.first)));
        // A catalog that went back has given some numbers out twice.
        let mut fits =
            |shard, first| !map.ranges.is_abandoned(shard) && *firsts.entry(shard).or_insert(first) == first;
        let mut ends = Vec::new();
        for (&shard, witnesses) in &self.0 {
            for witness in witnesses.iter().filter(|it| self.is_credible(shard, it)) {
                if let Tenancy::Owns { range, ceded, .. } = witness.tenancy
                    && !self.is_orphan(map, shard, range)
                    && fits(shard, range.first)
                    && *starts.entry(range.first).or_insert(shard) == shard
                    && ceded.is_none_or(|(heir, _)| !map.ranges.is_abandoned(heir))
                {
                    ends.extend(range.last.checked_add(1).map(|next| (next, ceded.map(|(heir, _)| heir))));
                }
            }
        }
        for (next, heir) in ends.iter().filter_map(|&(next, heir)| Some((next, heir?))) {
            if heir.0 < Settings::MAX_SHARDS && fits(heir, next) {
                starts.entry(next).or_insert(heir);
            }
        }
        let mut unused =
            firsts.keys().chain(self.0.keys()).map(|it| it.0 + 1).fold(map.shards.len() as u32, u32::max)..;
        for (next, _) in ends {
            starts
                .entry(next)
                .or_insert_with(|| ShardId(unused.next().expect("the numbers are far from their end")));
        }
        starts
    }

    /// Of a shard that the map lacks. Unless a replica knows its members, it is put beside its `ancestor`.
    fn placement(&self, shard: ShardId, ancestor: &Placement, reports: &Reports) -> Placement {
        let replicas = reports.values().flat_map(|it| &it.replicas).filter(|it| it.shard == shard);
        match replicas.map(|it| &it.members).max_by_key(|it| it.index) {
            Some(members) => Placement {
                members: members.clone(),
                target: members.voters.iter().map(|it| it.node.clone()).collect(),
            },
            None => {
                let history = self.of(shard).next().map(|it| it.history.clone()).unwrap_or_default();
                Placement {
                    members: Membership { history, ..Membership::default() },
                    target: ancestor.target.clone(),
                }
            }
        }
    }
}

/// The ranges that begin at `starts`. A pending child stays so if it still fits its parent.
fn tile(map: &ClusterMap, starts: &BTreeMap<u64, ShardId>) -> Option<Ranges> {
    let count = starts.values().map(|it| it.0 as usize + 1).fold(map.shards.len(), usize::max);
    let mut tenures = vec![Tenure::Abandoned; count];
    let lasts = starts.keys().skip(1).map(|next| next - 1).chain([u64::MAX]);
    for ((&first, shard), last) in starts.iter().zip(lasts) {
        tenures[shard.0 as usize] = Tenure::Owns(HashRange { first, last });
    }
    for (child, parent, range) in map.ranges.pending() {
        if let (Tenure::Abandoned, Tenure::Owns(own)) =
            (tenures[child.0 as usize], tenures[parent.0 as usize])
            && own.without(range).is_some()
        {
            tenures[child.0 as usize] = Tenure::Pending { parent, range };
        }
    }
    Ranges::new(tenures).ok()
}
