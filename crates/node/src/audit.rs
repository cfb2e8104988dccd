//! Words for the requests that an operator may later have to account for. The node that takes one logs who sent it.

use embedps_protocol::{Address, ClusterMap, NodeState, Op, Order, RestoreStep, ShardId};
use embedps_table::{TableEdit, TableId};

/// No host's name is longer, with its port.
const MAX_NAME_CHARS: usize = 260;
const MAX_NAMES: usize = 8;

/// What the caller asks for, if it is one of those.
pub(crate) fn describe(op: &Op, map: Option<&ClusterMap>) -> Option<String> {
    let table = |id: &TableId| match map.and_then(|map| map.tables.get(*id)) {
        Some(table) => format!("the table {:?}", table.name),
        None => format!("the table number {}", id.0),
    };
    Some(match op {
        Op::KeyedEdit(edit) => return describe(&edit.request(embedps_protocol::Level::SECOND), map),
        Op::DropTable { id }
        | Op::EditTable { id, edit: TableEdit::Drop, .. }
        | Op::Restore(RestoreStep::Vacate { id, .. }) => {
            format!("drop {}", table(id))
        }
        Op::EditTable { id, edit: TableEdit::Alter(_) | TableEdit::AlterAtRate(_), .. } => {
            format!("alter {}", table(id))
        }
        Op::EditTable {
            id,
            edit: TableEdit::Rename(_) | TableEdit::SwapWith(_) | TableEdit::KeyedSwap { .. },
            ..
        } => {
            format!("rename {}", table(id))
        }
        Op::SetNodeState { nodes, state: NodeState::Draining } => format!("drain {}", all_shown(nodes)),
        Op::SetNodeState { nodes, state: NodeState::Active } => {
            format!("undo the drain of {}", all_shown(nodes))
        }
        Op::SetNodeState { nodes, state: NodeState::Dead } => {
            format!("give {} up for dead", all_shown(nodes))
        }
        Op::Recover(order) => {
            let Order { shard, force, .. } = &**order;
            let group =
                if *shard == ShardId::CATALOG { "the catalog".into() } else { format!("shard {shard}") };
            format!("recover {group}{}", if *force { " by force" } else { "" })
        }
        Op::Restore(RestoreStep::Begin { .. }) => "load a snapshot or a clone".into(),
        Op::Restore(RestoreStep::Finish { .. } | RestoreStep::Replace { .. }) => {
            "replace tables with those of a snapshot".into()
        }
        Op::SetRepairs { paused: Some(true), .. } => "pause repairs".into(),
        Op::SetRepairs { paused: Some(false), .. } => "resume repairs".into(),
        Op::SetRepairs { grace: Some(grace), .. } => format!("set the grace period to {grace:?}"),
        Op::RaiseLevel { level, .. } => format!("raise the level to {level}"),
        Op::SetShards { shards: 0 } => "cancel a split".into(),
        Op::SetShards { shards } => format!("split into {shards} shards"),
        Op::Rule { .. } => "adopt, drop or confirm a table after `recover`".into(),
        Op::SetQuota { .. } => "change a quota".into(),
        _ => return None,
    })
}

fn all_shown(nodes: &[Address]) -> String {
    let first = Vec::from_iter(nodes.iter().take(MAX_NAMES).map(shown)).join(", ");
    if nodes.len() > MAX_NAMES { format!("{first} and {} more", nodes.len() - MAX_NAMES) } else { first }
}

/// The name is the caller's own text. Any but a plain one is quoted, so that it cannot pass for the log's own words.
fn shown(node: &Address) -> String {
    let name: String = node.as_str().chars().take(MAX_NAME_CHARS).collect();
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || ".:-_[]%".contains(it));
    if is_plain { name } else { format!("{name:?}") }
}
