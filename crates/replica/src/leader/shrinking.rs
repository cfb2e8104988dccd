//! The leader's part in [shrinking](embedps_table::Shrinking) a table. It knows how many rows there are, so it sizes the steps.
//! A table whose capacity is suspended takes none, and is held at ever more rows as it grows.

use embedps_protocol::{Command, Level};
use embedps_table::{Portion, ShrinkStep, Shrinking, Table, TableId, TableSet};

use crate::view::View;

/// A step goes through so much of the rows, which takes some milliseconds. A narrow row counts as a usual one.
const STEP_BYTES: u64 = 5 << 19;
const MIN_ROW_BYTES: u64 = 300;
/// A table of so few pieces shrinks at once.
const MAX_PIECES_AT_ONCE: u64 = 8;
/// Pools differ in their rows by less than this part. So a table that is held a little above its size loses next to none.
const ROWS_PER_SPARE_ROW: u64 = 16;

#[derive(Default)]
pub(super) struct Shrinker {
    /// The state says what the next step is once it has got to here.
    proposed_index: u64,
    waited_ticks: usize,
    suspended: Suspended,
}

/// The tables whose capacity is.
#[derive(Default)]
struct Suspended {
    tables_version: u64,
    tables: Vec<TableId>,
}

fn max_rows(table: &Table) -> Option<u64> {
    Some(table.present_spec().capacity?.max_rows)
}

fn rows(view: &View, table: TableId) -> u64 {
    view.machine.rows().usage().iter().find(|(id, _)| *id == table).map_or(0, |(_, usage)| usage.rows)
}

/// For a round, unless they are few.
fn steps(view: &View, table: TableId) -> Option<u64> {
    let bytes = rows(view, table)
        * view.machine.state().tables.get(table)?.spec.row_memory_bytes().max(MIN_ROW_BYTES);
    (bytes > MAX_PIECES_AT_ONCE * view.env.limits.piece_bytes as u64).then(|| bytes.div_ceil(STEP_BYTES))
}

impl Shrinker {
    /// The entries that must go right before the one that changes the tables from `old` to `new`. At level 1 a table shrinks at once.
    pub(super) fn hold(&mut self, view: &View, old: &TableSet, new: &[Table]) -> Vec<Command> {
        let portion = view.range().map_or(Portion::ALL, Portion::from);
        let hold = |table: &Table| {
            let (new_rows, old) = (max_rows(table)?, &old.get(table.id)?.spec);
            let all_rows = portion.whole_of(rows(view, table.id));
            let held_rows = all_rows.saturating_add(all_rows / ROWS_PER_SPARE_ROW).min(old.max_rows());
            // A first capacity is always held, if at no rows, since that is what ranks the rows as level 2 does.
            let held_rows = match steps(view, table.id) {
                Some(_) if held_rows > new_rows => held_rows,
                _ if old.capacity.is_none() => 0,
                _ => return None,
            };
            Some(Command::Shrink(table.id, ShrinkStep::Hold(held_rows)))
        };
        let holds =
            Vec::from_iter(new.iter().filter(|_| view.env.levels.active >= Level::SECOND).filter_map(hold));
        self.proposed_index = view.log().last().index + holds.len() as u64 + 1;
        holds
    }

    /// At each tick. The shards of a node shrink together, so each takes its turn at the threads.
    pub(super) fn poll(&mut self, view: &View) -> Option<Command> {
        let (env, state) = (view.env, view.machine.state());
        if self.suspended.tables_version != state.tables.version {
            let tables = state.tables.tables.iter().filter(|it| it.spec.suspended.capacity).map(|it| it.id);
            self.suspended = Suspended { tables_version: state.tables.version, tables: tables.collect() };
        }
        let outgrown = |id: &TableId| Some(Command::Shrink(*id, view.machine.outgrown(env, *id)?));
        if view.machine.applied() >= self.proposed_index
            && let Some(hold) = self.suspended.tables.iter().find_map(outgrown)
        {
            self.proposed_index = view.log().last().index + 1;
            return Some(hold);
        }
        let stays_held = |id: &TableId, now: &Shrinking| {
            self.suspended.tables.contains(id)
                && Some(now.max_rows) > state.tables.get(*id).and_then(max_rows)
        };
        let (&table, &now) = state.shrinkings.iter().find(|(id, now)| !stays_held(id, now))?;
        self.waited_ticks += 1;
        if view.machine.applied() < self.proposed_index
            || self.waited_ticks < env.replicas / env.limits.threads
        {
            return None;
        }
        (self.proposed_index, self.waited_ticks) = (view.log().last().index + 1, 0);
        let next = state.tables.get(table).and_then(max_rows).zip(steps(view, table)).and_then(
            |(goal_rows, steps)| {
                let hash = now.hash.checked_add((u64::from(u32::MAX) / steps).max(1) as u32);
                match hash.filter(|_| now.max_rows > now.next_max_rows.max(goal_rows)) {
                    Some(hash) => Some(Shrinking { hash, ..now }),
                    None if now.next_max_rows <= goal_rows => None,
                    None => {
                        let max_rows = now.next_max_rows;
                        Some(Shrinking { max_rows, next_max_rows: goal_rows.max(max_rows / 2), hash: 0 })
                    }
                }
            },
        );
        Some(Command::Shrink(table, next.map_or(ShrinkStep::End, ShrinkStep::Advance)))
    }
}
