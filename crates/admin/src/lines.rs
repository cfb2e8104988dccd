//! Which map `embedps recover` starts the catalog from, when the nodes hold several lines of maps.
//!
//! A catalog that was rolled back goes on from an old map, while other nodes remember later ones. Nothing tells in which order the
//! two lines have made their changes, so they are never merged. The one that contains the others' last decisions is kept. If there is
//! none, the operator names one. The shards [park](embedps_protocol::Ruling) whatever else they hold, so the choice deletes no rows.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use embedps_protocol::{Address, Claim, ClusterMap, Level, ShardId, Tenure, Verdict};
use embedps_table::{Doubt, Table, TableId, TableSet};

use crate::group::groups;
use crate::words::listed;
use crate::{Error, RecoveryOptions, Reports};

/// What a restart of the catalog does about other lines of maps. It is empty if there are none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lines {
    /// Those that no other contains, if there are several or the operator has passed the only one over.
    pub rivals: Vec<Line>,
    /// Whether the operator has yet to name one.
    pub is_undecided: bool,
    /// The tables that only other lines have.
    pub parked: BTreeMap<TableId, Table>,
    /// The kept line's tables that another has with a different name, rate or setting.
    pub overruled: BTreeSet<String>,
    /// The tables whose lifetime in the kept line is stricter than in another, or may be stricter than a lost `alter` has made it.
    pub unconfirmed: BTreeSet<String>,
    /// The kept line's tables that another has dropped or replaced, so that its shards have freed their rows.
    pub emptied: BTreeSet<String>,
    /// A node of the line that must be kept instead, since the shards have been split as that one says.
    needed_for_splits: Option<Address>,
    /// The nodes that could still go back to a release that would drop a table instead of parking it,
    /// if tables will be in doubt. `recover` raises their floors.
    pub(crate) reversible_nodes: Vec<Address>,
}

/// One line of maps.
#[derive(Clone, Debug, PartialEq)]
pub struct Line {
    /// Those whose maps are of this line alone.
    pub nodes: Vec<Address>,
    /// What not all lines have, in words.
    pub traits: Vec<String>,
    /// Whether the catalog starts from it.
    pub is_kept: bool,
}

/// Whether the claim is of a map that neither leads to this one, nor has been given up by an earlier `recover`.
pub(crate) fn is_apart(map: &ClusterMap, claim: &Claim) -> bool {
    matches!(map.judge(claim), Verdict::Ahead | Verdict::Contradicted)
}

/// Whether `other` has no more to it than where replicas are, which the catalog finds out or decides again.
fn contains(map: &ClusterMap, other: &ClusterMap) -> bool {
    let decision = |it: &ClusterMap| Some(Claim { position: it.last_decision?, ..it.claim() });
    let has_decided_nothing = other.level >= Level::THIRD && other.last_decision.is_none();
    has_decided_nothing
        || !is_apart(map, &other.claim())
        || decision(other).is_some_and(|it| decision(map) == Some(it) || map.judge(&it) == Verdict::Held)
}

/// `tips` are the last maps of their lines, with the highest version first.
pub(crate) fn choose<'a>(
    tips: &[&'a Arc<ClusterMap>],
    reports: &Reports,
    options: &RecoveryOptions,
) -> Option<&'a Arc<ClusterMap>> {
    let Some(named) = options.keep.get(&ShardId::CATALOG).filter(|_| tips.len() > 1) else {
        return tips.iter().find(|map| tips.iter().all(|other| contains(map, other))).copied();
    };
    tips.iter().find(|map| followers(map, tips, reports).any(|node| node.as_str() == named)).copied()
}

/// The map with the changes that only shards still know of, as when every node has lost its log.
///
/// `None` unless each of those is known to undo nothing that the map has decided. The shards then park what it lacks.
pub(crate) fn fast_forward(map: &ClusterMap, reports: &Reports) -> Option<Arc<ClusterMap>> {
    let strays = reports.values().flat_map(|it| &it.stray_tables);
    let strays =
        strays.filter(|(claim, table)| table.doubt().is_none() && map.judge(claim) == Verdict::Ahead);
    let salvaged =
        reports.values().flat_map(|it| &it.later_tables).filter(|it| it.version > map.tables.version);
    let salvaged =
        salvaged.flat_map(TableSet::visible).filter(|table| map.tables.get(table.id) != Some(table));
    let strays = strays.map(|(claim, table)| (claim.covers(&map.claim()), table));
    let mut later = Vec::from_iter(strays.chain(salvaged.map(|table| (false, table))));
    later.sort_by_key(|(_, table)| table.version);
    let mut forwarded = (!later.is_empty()).then(|| map.clone())?;
    for (descends, table) in later {
        let is_as_created = |it: &Table| it.version == it.id.0;
        let is_sequel = match map.tables.get(table.id) {
            Some(own) => own.staged.is_none() && !table.is_rival_of(own) && (descends || is_as_created(own)),
            // Any other may have been restored or cloned, and some shards may lack its rows.
            None => is_as_created(table),
        };
        let is_name_free = forwarded.tables.named(&table.name).is_none_or(|it| it.id == table.id);
        (is_sequel && is_name_free && table.version > map.tables.version).then_some(())?;
        forwarded.tables.put(table.clone());
        forwarded.tables.version = table.version;
    }
    forwarded.tables.free_taken_names();
    Some(forwarded.into())
}

/// The nodes whose maps are of this line alone.
fn followers<'a>(
    map: &'a ClusterMap,
    tips: &'a [&Arc<ClusterMap>],
    reports: &'a Reports,
) -> impl Iterator<Item = &'a Address> {
    let is_only_here = |claim: &Claim| {
        tips.iter().all(|it| (it.judge(claim) == Verdict::Held) == (it.claim() == map.claim()))
    };
    reports
        .iter()
        .filter(move |(_, it)| it.map_version > 0 && is_only_here(&it.map_claim))
        .map(|(node, _)| node)
}

/// If the two maps have given one number to different children: whether the shards from before that own what `map` says.
fn has_the_splits(map: &ClusterMap, other: &ClusterMap, reports: &Reports) -> bool {
    let start = |tenure: &Tenure| match *tenure {
        Tenure::Owns(range) | Tenure::Pending { range, .. } => Some(range.first),
        Tenure::Abandoned => None,
    };
    let mut pairs = map.ranges.tenures().iter().zip(other.ranges.tenures());
    let Some(clash) = pairs.position(|(ours, theirs)| start(ours) != start(theirs)) else { return true };
    groups(map, reports).range(..ShardId(clash as u32)).all(|(shard, group)| {
        let own = group.foremost().and_then(|it| it.tenancy?.range());
        own.is_none() || own == map.ranges.of(*shard) || own == group.kept_range
    })
}

impl Lines {
    pub(crate) fn of(tips: &[&Arc<ClusterMap>], kept: Option<&Arc<ClusterMap>>, reports: &Reports) -> Self {
        let is_kept = |map: &ClusterMap| kept.is_some_and(|it| it.claim() == map.claim());
        let given_up = Vec::from_iter(tips.iter().filter(|it| kept.is_none_or(|kept| !contains(kept, it))));
        let describe = |map: &&Arc<ClusterMap>| Line {
            nodes: followers(map, tips, reports).cloned().collect(),
            traits: traits(map, tips),
            is_kept: is_kept(map),
        };
        let rivals = tips.iter().filter(|_| !given_up.is_empty()).map(describe).collect();
        let mut lines = Self { rivals, is_undecided: kept.is_none(), ..Self::default() };
        let Some(kept) = kept else { return lines };
        let needed = given_up
            .iter()
            .find(|other| has_the_splits(other, kept, reports) && !has_the_splits(kept, other, reports));
        lines.needed_for_splits = needed.and_then(|map| followers(map, tips, reports).next().cloned());

        // If no node has the other line's map any more, its shards or their checkpoints still show some of it.
        let strays = reports.values().flat_map(|it| &it.stray_tables);
        let strays = strays.filter(|(claim, table)| table.doubt().is_none() && !kept.succeeds(claim));
        let later = reports.values().flat_map(|it| &it.later_tables);
        let later = Vec::from_iter(later.filter(|it| it.version >= kept.tables.version));
        let sets = given_up.iter().map(|it| &it.tables).chain(later.iter().copied());
        let foreign = sets.flat_map(TableSet::visible).map(|table| (true, table));
        // A claim that the map has forgotten may as well be of its own line, from a replica that has missed some changes.
        let strays = strays.map(|(claim, table)| (is_apart(kept, claim), table));
        for (is_foreign, table) in foreign.chain(strays) {
            match kept.tables.in_place(table.id).filter(|own| !table.is_rival_of(own)) {
                Some(own) => {
                    let differs = (&own.name, own.present_spec()) != (&table.name, table.present_spec());
                    lines.overruled.extend(differs.then(|| own.name.clone()));
                    lines
                        .unconfirmed
                        .extend(own.spec.is_stricter_than(&table.spec).then(|| own.name.clone()));
                }
                None => {
                    lines.parked.entry(table.id).or_insert_with(|| table.in_doubt(Doubt::Parked));
                    let is_replaced =
                        |own: &&Table| is_foreign && own.origin == table.origin && own.id < table.id;
                    lines.emptied.extend(kept.tables.visible().filter(is_replaced).map(|it| it.name.clone()));
                }
            }
        }
        let is_freed = |own: &&Table| {
            given_up.iter().any(|it| it.tombstones.has_table(own.id) && it.tables.get(own.id).is_none())
                || later.iter().any(|it| it.has_dropped(own.id))
        };
        lines.emptied.extend(kept.tables.visible().filter(is_freed).map(|it| it.name.clone()));
        if !lines.parked.is_empty() || !lines.unconfirmed.is_empty() {
            let reversible = reports.iter().filter(|(_, it)| it.folder_levels.floor < Level::THIRD);
            lines.reversible_nodes = reversible.map(|(node, _)| node.clone()).collect();
        }
        lines
    }

    /// Fails unless the operator has decided all that is theirs to decide.
    pub fn check(&self, options: &RecoveryOptions) -> Result<(), Error> {
        let why = if self.is_undecided {
            let choices = self.rivals.iter().filter_map(|it| it.nodes.first());
            let choices = Vec::from_iter(choices.map(|node| format!("`--keep catalog={node}`")));
            format!("the catalog has gone several ways. Choose one with {}", choices.join(" or "))
        } else if let Some(node) = &self.needed_for_splits {
            format!(
                "the lines have given one number to different shards, and this one would lose the rows of those that serve. \
                 Use `--keep catalog={node}`"
            )
        } else if !self.emptied.is_empty() && !options.empty {
            format!(
                "another line has dropped or replaced {}, and its shards have freed those rows. Add `--empty` to accept \
                 initial values for them, or keep that line",
                quoted(&self.emptied)
            )
        } else {
            return Ok(());
        };
        Err(Error::Invalid(format!("nothing was changed: {why}")))
    }
}

/// What tells this map from the other tips.
fn traits(map: &ClusterMap, tips: &[&Arc<ClusterMap>]) -> Vec<String> {
    let is_common = |test: &dyn Fn(&ClusterMap) -> bool| tips.iter().all(|it| test(it));
    let mut traits = Vec::new();
    if !is_common(&|it| it.ranges == map.ranges) {
        traits.push(format!("{} shards", map.shard_ids().count()));
    }
    for table in map.tables.visible() {
        let differs = |part: fn(&Table) -> String| {
            let own = part(table);
            (!is_common(&|it| it.tables.in_place(table.id).is_none_or(|it| part(it) == own))).then_some(own)
        };
        let is_everywhere = is_common(&|it| it.tables.has_in_place(table.id));
        let parts = [
            (!is_everywhere).then(|| "which another line lacks".into()),
            differs(|it| it.name.clone()).map(|_| format!("the name of ID {}", table.id.0)),
            differs(|it| format!("lr {}", it.rate.lr)),
            differs(|it| {
                it.spec.capacity.map_or("no max_rows".into(), |it| format!("max_rows {}", it.max_rows))
            }),
            differs(|it| {
                it.spec.expire_after_s.map_or("no expiry".into(), |it| format!("expiry after {it} s"))
            }),
        ];
        let mut parts = Vec::from_iter(parts.into_iter().flatten());
        if parts.is_empty() && differs(|it| format!("{:?}", it.spec)).is_some() {
            parts.push("other settings".into());
        }
        traits.extend((!parts.is_empty()).then(|| format!("table {:?} ({})", table.name, parts.join(", "))));
    }
    let quotas =
        map.quotas.iter().filter(|(prefix, bytes)| !is_common(&|it| it.quotas.get(prefix) == Some(bytes)));
    traits.extend(quotas.map(|(prefix, bytes)| format!("a quota of {bytes} bytes for {prefix}")));
    traits
}

fn quoted(names: &BTreeSet<String>) -> String {
    listed(&Vec::from_iter(names.iter().map(|name| format!("{name:?}"))))
}

impl fmt::Display for Lines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.rivals.is_empty() {
            let advice = if self.is_undecided { " CHOOSE one with `--keep catalog=NODE`." } else { "" };
            writeln!(
                f,
                "The catalog has gone several ways. Only one is kept, and the others' changes are undone.{advice}"
            )?;
        }
        for Line { nodes, traits, is_kept } in &self.rivals {
            let traits =
                if traits.is_empty() { "no table or quota of its own".into() } else { listed(traits) };
            writeln!(f, "  {}the map on {}: {traits}", if *is_kept { "KEPT: " } else { "" }, listed(nodes))?;
        }
        if !self.reversible_nodes.is_empty() {
            writeln!(
                f,
                "NO WAY BACK to release 0.4.0 after this, since that would delete the rows that are kept."
            )?;
        }
        let mut tell = |names: &BTreeSet<String>, what: &str, how: &str| match names.is_empty() {
            true => Ok(()),
            false => writeln!(f, "{what}: {}. {how}.", quoted(names)),
        };
        tell(
            &self.parked.values().map(|it| it.name.clone()).collect(),
            "PARKED",
            "These tables keep their rows, and wait for `embedps tables adopt` or `drop`",
        )?;
        tell(
            &self.overruled,
            "CHECK",
            "Another line has other names or settings for these tables, which are undone",
        )?;
        tell(
            &self.unconfirmed,
            "UNCONFIRMED",
            "An `alter` of their lifetimes may be undone, so they expire and evict no rows until `embedps tables confirm`",
        )?;
        tell(
            &self.emptied,
            "LOSES",
            "The other line has dropped or replaced these tables, so its shards have initial values for them",
        )
    }
}
