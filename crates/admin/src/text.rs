//! The status in words and columns, short enough to read however large the cluster is.

use std::fmt::{self, Display};

use embedps_protocol::{Durability, NodeState, Phase, ShardId};

use crate::{GroupStatus, NodeStatus, ReplicaStatus, Status, TableStatus};

/// Of a longer list, only this many are named.
const MAX_NAMED: usize = 8;
/// Of more nodes or shards than this, only those in trouble get a line.
const MAX_LINES: usize = 64;

/// A number of bytes, displayed in the unit that suits it.
#[derive(Clone, Copy, Debug)]
pub struct Size(pub u64);

impl Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.max(1).ilog2() / 10 {
            0 => write!(f, "{} B", self.0),
            power => {
                let unit = ["KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][power as usize - 1];
                write!(f, "{:.1} {unit}", self.0 as f64 / (1u64 << (10 * power)) as f64)
            }
        }
    }
}

impl Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match (self.healthy, self.groups().all(|group| group.serving)) {
            (true, _) => "healthy",
            (false, true) => "DEGRADED, with every shard serving",
            (false, false) if self.shards.iter().all(|shard| shard.serving) => "WITHOUT ITS CATALOG",
            (false, false) => "UNAVAILABLE on some shards",
        };
        let moving = if self.moving { "; replicas are being moved" } else { "" };
        writeln!(f, "Cluster {} is {verdict}{moving}.", self.cluster)?;
        let up = self.nodes.iter().filter(|node| node.up).count();
        let kept = if self.durability == Durability::Disk { "on disk" } else { "in memory" };
        let (nodes, shards, replicas) = (self.nodes.len(), self.shards.len(), self.replicas);
        writeln!(f, "Nodes up: {up} of {nodes}. Shards: {shards}. Replicas of each: {replicas}, {kept}.")?;
        if !self.problems.is_empty() {
            writeln!(f)?;
            self.problems.iter().try_for_each(|problem| writeln!(f, "! {problem}."))?;
        }

        let troubled = |node: &NodeStatus| {
            !node.up || node.state != NodeState::Active || node.out_of_memory || node.disk_trouble
        };
        let shown = self.nodes.iter().filter(|node| nodes <= MAX_LINES || troubled(node));
        let head = ["NODE", "STATE", "ZONE", "REPLICAS", "LEADS", "ROWS", "LOG"];
        write!(f, "\n{}", columns(head, shown.map(node_line)))?;
        let shown = self.groups().filter(|group| shards <= MAX_LINES || !group.healthy);
        write!(f, "\n{}", columns(["SHARD", "ROWS", "REPLICAS (* leads)"], shown.map(group_line)))?;
        if nodes.max(shards) > MAX_LINES {
            writeln!(f, "Nodes and shards that are well are left out of long lists; --json has them all.")?;
        }
        if self.tables.is_empty() { Ok(()) } else { write!(f, "\n{}", tables_text(&self.tables)) }
    }
}

/// One line for each table, under a heading.
pub fn tables_text(tables: &[TableStatus]) -> String {
    let lines = tables.iter().map(|table| {
        let optimizer = format!("{}, lr {}", table.spec.optimizer.name(), table.spec.optimizer.lr());
        [table.name.clone(), table.spec.dim.to_string(), table.rows.to_string(), optimizer]
    });
    columns(["TABLE", "DIM", "ROWS", "OPTIMIZER"], lines)
}

fn node_line(node: &NodeStatus) -> [String; 7] {
    let state = match (node.up, node.state) {
        (true, NodeState::Draining) if node.replicas == 0 => "drained",
        (true, NodeState::Draining) => "draining",
        (true, _) => "up",
        (false, NodeState::Dead) => "dead",
        (false, _) => "down",
    };
    let size = |bytes| if node.up { Size(bytes).to_string() } else { "-".into() };
    [
        node.address.to_string(),
        state.into(),
        if node.zone.is_empty() { "-".into() } else { node.zone.clone() },
        node.replicas.to_string(),
        node.leads.to_string(),
        size(node.row_bytes),
        size(node.log_bytes),
    ]
}

fn group_line(group: &GroupStatus) -> [String; 3] {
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
        format!("{}{remark}", member.node)
    };
    let rows = if group.id == ShardId::CATALOG { "-".into() } else { group.rows.to_string() };
    [group.id.to_string(), rows, group.members.iter().map(member).collect::<Vec<_>>().join(" ")]
}

fn columns<const N: usize>(head: [&str; N], lines: impl Iterator<Item = [String; N]>) -> String {
    let lines: Vec<_> = [head.map(String::from)].into_iter().chain(lines).collect();
    let widths: [usize; N] =
        std::array::from_fn(|at| lines.iter().map(|line| line[at].len()).max().unwrap_or(0));
    let padded = lines.iter().map(|line| {
        let cells: String = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    });
    padded.collect()
}

/// As "a, b, c", or "a, b, c and 40 more".
pub(crate) fn listed(items: &[impl Display]) -> String {
    let named = items.iter().take(MAX_NAMED).map(ToString::to_string).collect::<Vec<_>>().join(", ");
    if items.len() > MAX_NAMED { format!("{named} and {} more", items.len() - MAX_NAMED) } else { named }
}

/// As "shard 3", or "the catalog and shards 0, 1".
pub(crate) fn group_names(ids: &[ShardId]) -> String {
    let shards: Vec<_> = ids.iter().filter(|&&id| id != ShardId::CATALOG).collect();
    let noun = if shards.len() == 1 { "shard" } else { "shards" };
    match (shards.len() < ids.len(), shards.is_empty()) {
        (true, true) => "the catalog".into(),
        (true, false) => format!("the catalog and {noun} {}", listed(&shards)),
        (false, _) => format!("{noun} {}", listed(&shards)),
    }
}
