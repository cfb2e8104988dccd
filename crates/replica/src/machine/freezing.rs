//! Has the rows follow the [cuts](super::cuts) that snapshots take.

use embedps_protocol::{Answer, Claim, CutStep, Entry, Team, WriterState};
use embedps_table::Cursor;

use super::Machine;
use super::apply::Step;
use crate::RowJob;
use crate::context::{Env, Outbox};
use crate::push::Outcome;

impl Machine {
    pub(super) fn apply_cut(&mut self, step: &mut Step, entry: &Entry, cut: &CutStep) -> Outcome {
        let (position, team) = (entry.position, Team::from_payload(&entry.payload));
        if let CutStep::Take { key, .. } = cut
            && let Some(earlier) = self.cuts.position_of(*key)
        {
            let claim = step.env.sign(self.shard, Claim { history: step.host.history.id, position: earlier });
            return Outcome::Other(Answer::Saved { claim, credit_bytes: 0 });
        }
        match *cut {
            CutStep::Take { key, ref tables } if step.host.is_exact => {
                let has_batches = |writer: &WriterState| {
                    writer.positions.iter().any(|(id, _)| tables.binary_search(id).is_ok())
                };
                let writers = self.state.writers.for_snapshot().filter(has_batches).collect();
                let (spool, at) = (step.memory.spools.open(), (position, self.state.cut_origin()));
                if let Some(ended) =
                    self.cuts.take(step.env.now, (team, key), at, tables, writers, spool.clone())
                {
                    self.thaw(step.out, ended, Cursor::END);
                }
                let reprieves =
                    tables.iter().filter_map(|id| Some((*id, self.state.reprieve(*id)?))).collect();
                step.out.rows(
                    self.shard,
                    RowJob::Freeze { index: position.index, tables: tables.clone(), reprieves, spool },
                );
            }
            CutStep::Take { .. } => {}
            CutStep::Advance { key, to } => {
                if let Some(index) = self.cuts.advance(step.env.now, key, to) {
                    self.thaw(step.out, index, to);
                }
            }
        }
        Outcome::Saved
    }

    /// At each tick.
    pub(crate) fn end_useless_cuts(&mut self, env: &Env, out: &mut Outbox, is_led: bool) {
        let Some(lease) = env.map.as_ref().map(|map| map.settings.lease()) else { return };
        for index in self.cuts.end_silent(env.now, lease, is_led) {
            tracing::warn!(shard = %self.shard, ?lease, "giving up a snapshot whose writer is silent");
            self.thaw(out, index, Cursor::END);
        }
        for (index, fate) in self.cuts.end_lost() {
            tracing::warn!(shard = %self.shard, "this node is giving up a snapshot, since {fate}; other replicas may still serve it");
            out.cover("cut lost for its spool");
            self.thaw(out, index, Cursor::END);
        }
    }

    fn thaw(&self, out: &mut Outbox, index: u64, to: Cursor) {
        out.rows(self.shard, RowJob::Thaw { index, to });
    }
}
