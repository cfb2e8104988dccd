//! The status in words and columns, short enough to read however large the cluster is.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use bytesize::ByteSize;
use embedps_protocol::{Durability, Load, NodeState, Phase, ShardId};

use crate::lately::keep_newest;
use crate::words::{Age, Count, MAX_LINES, MAX_NAMED, columns, group_names, listed};
use crate::{GroupStatus, NodeStatus, ParkedTable, ReplicaStatus, SetStatus, Status, TableStatus};

const MIN_SHOWN_BACKLOG_S: f64 = 0.1;
const MAX_EVENTS: usize = 8;
const MAX_HOT_IDS: usize = 5;

impl Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let moving = if self.moving { "; some replicas have yet to be moved" } else { "" };
        writeln!(f, "Cluster {} is {}{moving}.", self.cluster, self.verdict())?;
        let up = self.nodes.iter().filter(|node| node.up).count();
        let kept = if self.durability == Durability::Disk { "on disk" } else { "in memory" };
        let (nodes, shards, replicas) = (self.nodes.len(), self.shards.len(), self.replicas);
        write!(f, "Nodes up: {up} of {nodes}. Shards: {shards}. Replicas of each: {replicas}, {kept}.")?;
        writeln!(f, " {}", self.versions())?;
        self.split.iter().try_for_each(|split| writeln!(f, "It is {split}."))?;
        if !self.problems.is_empty() || !self.warnings.is_empty() || !self.alarms.is_empty() {
            writeln!(f)?;
            self.alarms.iter().try_for_each(|alarm| writeln!(f, "! ALARM: {alarm}."))?;
            self.problems.iter().chain(&self.warnings).try_for_each(|problem| writeln!(f, "! {problem}."))?;
        }

        let shown = select(self.nodes.iter(), |node| {
            let is_unwell =
                node.slow || node.stalled || node.out_of_memory || node.disk_trouble || node.backlog_s >= 1.0;
            (!node.up || node.state != NodeState::Active || is_unwell, node.load.rows_per_s())
        });
        let head = [
            "NODE", "STATE", "ZONE", "REPLICAS", "LEADS", "MEMORY", "LOG", "ROWS/S", "PING", "PULL", "PUSH",
            "BACKLOG",
        ];
        write!(f, "\n{}", columns(head, shown.map(node_line)))?;
        self.fmt_sets(f)?;
        let shown = select(self.groups(), |group| {
            let is_rebuilt = group.members.iter().any(|member| !member.voter);
            (
                !group.healthy || !group.takes_pushes || group.full || group.hot || is_rebuilt,
                group.load.rows_per_s(),
            )
        });
        write!(f, "\n{}", columns(["SHARD", "ROWS", "ROWS/S", "REPLICAS (* leads)"], shown.map(group_line)))?;
        if nodes.max(shards + 1) > MAX_LINES {
            writeln!(f, "Long lists show those in trouble and the busiest; --json has them all.")?;
        }
        if !self.tables.is_empty() {
            write!(f, "\n{}", tables_text(&self.tables))?;
        }
        write!(f, "{}", parked_text(&self.parked))?;
        self.fmt_demand(f)?;
        self.fmt_lately(f)
    }
}

impl Status {
    /// The gravest thing that is true.
    fn verdict(&self) -> String {
        let known = || self.shards.iter().filter(|shard| !shard.unknown);
        let refusing = known().filter(|shard| !shard.takes_pushes).count();
        let full = self.shards.iter().filter(|shard| shard.full).count();
        match () {
            () if known().any(|shard| !shard.serving) => "UNAVAILABLE on some shards".into(),
            () if refusing > 0 => format!("REFUSING PUSHES on {refusing} of {} shards", self.shards.len()),
            () if full > 0 => format!("FULL, refusing new rows on {full} of {} shards", self.shards.len()),
            () if !(self.catalog.unknown || self.catalog.serving && self.catalog.takes_pushes) => {
                "WITHOUT ITS CATALOG".into()
            }
            () if self.groups().any(|group| group.unknown) => "PARTLY OUT OF THIS COMMAND'S REACH".into(),
            () if self.set_aside.iter().any(|it| it.is_unexplained) => {
                "serving, but MAY HAVE LOST PUSHES".into()
            }
            () if !self.well => "DEGRADED, with every shard serving".into(),
            () if self.slowed => "healthy, but SLOWED DOWN".into(),
            () => "healthy".into(),
        }
    }

    /// During an upgrade, it names the nodes of each release.
    fn versions(&self) -> String {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for node in &self.nodes {
            node.version.iter().for_each(|version| nodes.entry(version).or_default().push(&node.address));
        }
        let each = nodes.iter().map(|(version, on)| match nodes.len() {
            1 => format!("{version} on the nodes; "),
            _ => format!("{version} on {}; ", listed(on)),
        });
        format!("Versions: {}{} of this command.", each.collect::<String>(), env!("CARGO_PKG_VERSION"))
    }

    /// One set would only repeat its nodes' lines, and of many only those with a backlog are shown.
    fn fmt_sets(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_shown =
            |set: &&SetStatus| self.sets.len() <= MAX_NAMED || set.backlog_s >= MIN_SHOWN_BACKLOG_S;
        let mut shown = Vec::from_iter(self.sets.iter().filter(is_shown));
        if self.sets.len() == 1 || shown.is_empty() {
            return Ok(());
        }
        shown.sort_by(|a, b| b.backlog_s.total_cmp(&a.backlog_s));
        let lines = shown.into_iter().take(MAX_NAMED).map(|set| {
            let rate = Count(set.load.rows_per_s()).to_string();
            [listed(&set.nodes), set.shards.to_string(), rate, format!("{:.1} s", set.backlog_s)]
        });
        write!(f, "\n{}", columns(["REPLICA SET", "SHARDS", "ROWS/S", "BACKLOG"], lines))
    }

    fn fmt_demand(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rates =
            |load: Load| [load.pulled_rows_per_s, load.pushed_rows_per_s].map(|it| Count(it).to_string());
        let mut tables = Vec::from_iter(self.tables.iter().filter(|table| table.load.rows_per_s() > 0.0));
        tables.sort_by(|a, b| b.load.rows_per_s().total_cmp(&a.load.rows_per_s()));
        if !tables.is_empty() {
            let lines = tables.iter().take(MAX_NAMED).map(|table| {
                let [pulled, pushed] = rates(table.load);
                [table.name.clone(), pulled, pushed]
            });
            write!(f, "\n{}", columns(["BUSIEST TABLE", "PULLED/S", "PUSHED/S"], lines))?;
        }
        if !self.clients.is_empty() {
            let lines = self.clients.iter().take(MAX_NAMED).map(|client| {
                let ([pulled, pushed], active) = (rates(client.load), Age(client.active_s).to_string());
                let prefix = client.prefix.clone().unwrap_or("-".into());
                [client.name.clone(), pulled, pushed, active, prefix, client.hosts_text()]
            });
            write!(
                f,
                "\n{}",
                columns(["BUSIEST CLIENT", "PULLED/S", "PUSHED/S", "FOR", "PREFIX", "FROM"], lines)
            )?;
        }
        Ok(())
    }

    fn fmt_lately(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(ids) = self.hot_ids.as_ref().filter(|ids| !ids.is_empty()) {
            let lines = ids.iter().take(MAX_HOT_IDS).map(|hot| {
                [
                    hot.id.clone(),
                    hot.table.clone(),
                    hot.shard.to_string(),
                    format!("{:.0}%", hot.share * 100.0),
                ]
            });
            write!(f, "\n{}", columns(["HOTTEST ID", "TABLE", "SHARD", "IN ITS PULLS"], lines))?;
        }
        let lines = keep_newest(self.events.clone(), MAX_EVENTS)
            .into_iter()
            .map(|event| [Age(event.age_s).to_string(), event.source, event.text]);
        if self.events.is_empty() {
            Ok(())
        } else {
            write!(f, "\n{}", columns(["AGO", "ON", "EVENT"], lines))
        }
    }
}

/// All items if they are few. Otherwise the first by `rank`: whether it is in trouble, and its load.
fn select<T>(items: impl Iterator<Item = T>, rank: impl Fn(&T) -> (bool, f64)) -> impl Iterator<Item = T> {
    let mut items: Vec<_> = items.collect();
    if items.len() > MAX_LINES {
        items.sort_by(|a, b| rank(b).0.cmp(&rank(a).0).then(rank(b).1.total_cmp(&rank(a).1)));
        let troubled = items.iter().take_while(|item| rank(item).0).count();
        items.truncate((troubled + MAX_NAMED).min(MAX_LINES));
    }
    items.into_iter()
}

/// One line for each table, under a heading.
pub fn tables_text(tables: &[TableStatus]) -> String {
    let lines = tables.iter().map(|table| {
        let mut optimizer = format!("{}, lr {}", table.spec.optimizer.name(), table.spec.optimizer.lr());
        if table.spec.state != Default::default() {
            optimizer += &format!(", {} state", table.spec.state);
        }
        [
            table.name.clone(),
            table.spec.dim.to_string(),
            table
                .spec
                .capacity
                .map_or(table.rows.to_string(), |it| format!("{}/{}", table.rows, it.max_rows)),
            ByteSize(table.bytes).to_string(),
            Count(table.admitted as f64).to_string(),
            Count(table.tally.evicted as f64).to_string(),
            optimizer,
        ]
    });
    columns(["TABLE", "DIM", "ROWS", "MEMORY", "ADMITTED", "EVICTED", "OPTIMIZER"], lines)
}

/// As [`tables_text`], after an empty line. It is empty if there are none.
pub fn parked_text(parked: &[ParkedTable]) -> String {
    let lines = parked.iter().map(|it| {
        let remarks = [
            it.was_dropped.then(|| "the kept line has dropped it".into()),
            (!it.lacking_shards.is_empty()).then(|| format!("not on {}", group_names(&it.lacking_shards))),
            it.blocks.as_ref().map(|name| format!("has the ID of {name:?}")),
        ];
        let remarks = Vec::from_iter(remarks.into_iter().flatten()).join("; ");
        [
            it.id.clone(),
            it.last_name.clone(),
            it.dim.to_string(),
            it.rows.to_string(),
            ByteSize(it.bytes).to_string(),
            remarks,
        ]
    });
    let head = ["PARKED ID", "LAST NAME", "DIM", "ROWS", "MEMORY", "REMARKS"];
    if parked.is_empty() { String::new() } else { format!("\n{}", columns(head, lines)) }
}

fn node_line(node: &NodeStatus) -> [String; 12] {
    let state = match (node.up, node.state) {
        (true, NodeState::Draining) if node.replicas == 0 => "drained",
        (true, NodeState::Draining) => "draining",
        (true, _) if node.stalled => "STALLED",
        (true, _) if node.slow => "SLOW",
        (true, _) => "up",
        (false, _) if node.turned_away => "unknown",
        (false, NodeState::Dead) => "dead",
        (false, _) => "down",
    };
    let ms = |time: Option<f64>| time.map_or("-".into(), |ms| format!("{ms:.1} ms"));
    let size = |bytes| if node.up { ByteSize(bytes).to_string() } else { "-".into() };
    [
        node.address.to_string(),
        state.into(),
        if node.zone.is_empty() { "-".into() } else { node.zone.clone() },
        node.replicas.to_string(),
        node.leads.to_string(),
        size(node.row_bytes),
        size(node.log_bytes),
        Count(node.load.rows_per_s()).to_string(),
        ms(node.times.round_trip_ms),
        ms(node.times.pull_ms),
        ms(node.times.push_ms),
        if node.up { format!("{:.1} s", node.backlog_s) } else { "-".into() },
    ]
}

fn group_line(group: &GroupStatus) -> [String; 4] {
    let member = |member: &ReplicaStatus| {
        let remark = match member.phase {
            _ if group.leader.as_ref() == Some(&member.node) => "*",
            None => " (missing)",
            Some(Phase::Loading) => " (loading)",
            Some(Phase::Recovering) => " (recovering)",
            Some(Phase::Copying) => " (copying)",
            Some(_) if !member.voter => " (joining)",
            Some(_) if !member.fresh => " (behind)",
            Some(_) => " ",
        };
        match member.progress {
            Some(done) => format!("{}{}, {:.0}%)", member.node, remark.trim_end_matches(')'), done * 100.0),
            None => format!("{}{remark}", member.node),
        }
    };
    let rows = if group.id == ShardId::CATALOG { "-".into() } else { group.rows.to_string() };
    let load = format!("{}{}", Count(group.load.rows_per_s()), if group.hot { " HOT" } else { "" });
    [group.id.to_string(), rows, load, group.members.iter().map(member).collect::<Vec<_>>().join(" ")]
}
