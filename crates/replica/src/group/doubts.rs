//! Keeps release 0.4.0 away from a shard's [tables in doubt](embedps_table::Doubt). It ignores their notes, and would delete their rows.
//!
//! A replica that has such a table, or is about to get one, raises its node's floor, so that 0.4.0 refuses the folder. It also takes no
//! part in Raft with a node of that release, which can therefore neither join the shard nor get this replica's vote or
//! confirmation. An entry that parks is committed only once a majority has it. From then on 0.4.0 can never lead the shard, whatever the
//! other nodes have heard. `crates/model/src/old_release.rs` checks this.

use embedps_protocol::peer::Body;
use embedps_protocol::{Level, Verdict};

use super::Replica;
use crate::context::{Context, Env};

impl Replica {
    /// Before an entry of tables is written, and at each tick, since they may also come with a copy, a split or a map.
    pub(super) fn guard_doubts(&self, cx: &mut Context, brings_doubts: bool) {
        if cx.levels.floor < Level::THIRD && (brings_doubts || self.has_doubts(cx)) {
            cx.raise_floor(Level::THIRD);
        }
    }

    /// Whether it must ignore this message from a node that lacks level 3.
    pub(crate) fn bars_old_release(&self, env: &Env, body: &Body) -> bool {
        matches!(body, Body::Raft(_) | Body::Compacted { .. } | Body::Joining)
            && env.levels.floor >= Level::THIRD
            && self.has_doubts(env)
    }

    fn has_doubts(&self, env: &Env) -> bool {
        let state = self.machine.state();
        let is_current = self.stage.is_ready() && self.log().tables_version <= state.tables.version;
        let next_line = env.map.as_ref().filter(|map| {
            is_current && state.tables_claim.is_some_and(|claim| map.judge(&claim) == Verdict::Replaced)
        });
        self.log().has_doubts
            || state.tables.has_doubts()
            || next_line.is_some_and(|map| map.tables_for_shard(&state.tables, false).has_doubts())
    }
}
