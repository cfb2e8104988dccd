//! Checks clients' requests to change the map, before they may enter the catalog's log.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};

use embedps_protocol::{
    Address, Answer, Change, ClusterMap, Command, Decline, KeyedEdit, Level, NodeState, Op, Prefix, Refusal,
    RestoreStep, Ruling, SplitChange, Team,
};
use embedps_table::{TableEdit, TableId, TableSpec};

use super::Steward;
use super::reservations::{Case, Reservations, Verdict};
use crate::ConnectionId;
use crate::context::Env;
use crate::memory::Memory;

const MAX_TABLE_NAME_BYTES: usize = 255;

/// A request is answered at once, or goes on to the log as a command.
pub(crate) type Checked<T = Command> = ControlFlow<Result<Answer, Decline>, T>;

/// What a node knows as it checks one request.
pub(crate) struct Requests<'a> {
    pub(crate) env: &'a Env,
    pub(crate) map: &'a ClusterMap,
    pub(crate) memory: &'a mut Memory,
    pub(crate) steward: Option<&'a mut Steward>,
    pub(crate) connection: ConnectionId,
    /// See [`Case::table_bytes`].
    pub(crate) table_bytes: &'a dyn Fn(TableId) -> Vec<u64>,
    pub(crate) team: Team,
    pub(crate) leads: bool,
    /// The leader's map, once that has all changes which earlier leaders have made.
    pub(crate) applied_map: Option<&'a ClusterMap>,
    /// The leader's map, unless a change is still in the log or waits to get there.
    pub(crate) settled_map: Option<&'a ClusterMap>,
}

impl Requests<'_> {
    pub(crate) fn create_table(mut self, name: String, spec: TableSpec) -> Checked {
        self.admit_table(&name, &spec)?;
        add(Change::CreateTable(name, spec))
    }

    /// All workers of a job ask for the same tables at once. Only one request enters the log, and the others then find them there.
    pub(crate) fn create_tables(mut self, mut tables: Vec<(String, TableSpec)>) -> Checked {
        if tables.len() > Op::MAX_CREATED_TABLES {
            return Break(Ok(invalid(format!(
                "one request creates at most {} tables",
                Op::MAX_CREATED_TABLES
            ))));
        }
        let Some(map) = self.settled_map else {
            return Break(Err(if self.leads { Decline::Busy } else { Decline::NotLeader }));
        };
        tables.retain(|(name, _)| map.tables.named(name).is_none());
        if tables.is_empty() {
            return Break(Ok(Answer::Done));
        }
        self.map = map;
        tables.iter().try_for_each(|(name, spec)| self.admit_table(name, spec))?;
        Continue(Command::CreateTables(tables))
    }

    fn admit_table(&mut self, name: &str, spec: &TableSpec) -> Checked<()> {
        let is_new = self.map.tables.named(name).is_none();
        // A worker that restarts would train on an empty table, and take the room that was made for the restore.
        if self.applied_map.unwrap_or(self.map).tables.awaits_restore(name) {
            return Break(Err(Decline::Busy));
        }
        if self.memory.out_of_memory && is_new {
            // A refusal is final, so it must not rest on a burst of buffers, or on rows that are about to go.
            let may_pass = self.env.now - self.memory.relieved_at < self.env.limits.out_of_memory_lifetime;
            return Break(if may_pass {
                Err(Decline::Busy)
            } else {
                Ok(Answer::Refused(Refusal::OutOfMemory))
            });
        }
        require(check_table(name, spec))?;
        if is_new {
            self.check_bounds(&Change::CreateTable(name.into(), *spec))?;
            self.reserve(&format!("create table {name:?}"), |all, case| all.define(case, name, spec))?;
        }
        Continue(())
    }

    /// The log has the last word. But a change that it will refuse must not hold room meanwhile, and at level 1 it checks less.
    fn check_bounds(&self, change: &Change) -> Checked<()> {
        match self.applied_map {
            Some(map) => {
                require(map.check_bounds(change, self.team).and(map.check_crossing(change, self.team)))
            }
            None if self.leads => Break(Err(Decline::Busy)),
            None => Continue(()),
        }
    }

    pub(crate) fn set_quota(self, prefix: Prefix, max_bytes: Option<u64>) -> Checked {
        let change = Change::Quota(prefix, max_bytes);
        self.check_bounds(&change)?;
        add(change)
    }

    pub(crate) fn rule(mut self, tables_version: u64, ruling: Ruling) -> Checked {
        // It would pass the checks for having no effect, and might have one by the time that it is applied.
        if self.applied_map.is_some_and(|map| tables_version > map.tables.version) {
            return Break(Err(Decline::Behind));
        }
        let change = Change::Rule { tables_version, ruling: ruling.clone() };
        if let Ruling::Adopt(table) = &ruling {
            let (name, spec) = (&table.name, &table.spec);
            require(check_table(name, spec).and_then(|()| check_table(name, &table.present_spec())))?;
            self.check_bounds(&change)?;
            self.reserve(&format!("adopt table {name:?}"), |all, case| all.define(case, name, spec))?;
        }
        add(change)
    }

    /// `what` says what cannot be done if there is no room.
    fn reserve(&mut self, what: &str, ask: impl FnOnce(&mut Reservations, Case) -> Verdict) -> Checked<()> {
        let Self { env, map, connection, table_bytes, .. } = *self;
        let Some((reservations, roster)) = self.steward.as_deref_mut().map(Steward::reservations) else {
            return if self.leads { Break(Err(Decline::Busy)) } else { Continue(()) };
        };
        match ask(reservations, Case { env, map, roster, connection, table_bytes }) {
            Ok(verdict) => require(verdict.map_err(|why| format!("cannot {what}: {why}"))),
            Err(decline) => Break(Err(decline)),
        }
    }

    fn reserve_for_staged(mut self, key: u64) -> Checked<()> {
        let has_capacity = self.map.tables.staged_by(key).any(|table| table.spec.capacity.is_some());
        // A team's client is not trusted to have asked the nodes.
        if self.team != Team::UNCONFINED {
            self.reserve("put the tables in place", |all, case| all.admit_rows(case, key))?;
        }
        if !has_capacity {
            return Continue(());
        }
        // A change that is under way may be a rival's, or this very one.
        let Some(map) = self.settled_map else { return Break(Err(Decline::Busy)) };
        let team = self.team;
        Self { map, ..self }.reserve("put the tables in place", |all, case| all.place(case, key, team))
    }

    /// Only the log can say what became of one that is outdated, and that one needs no room.
    pub(crate) fn keyed_edit(self, keyed: Box<KeyedEdit>) -> Checked {
        require(keyed.edit.other_name().map_or(Ok(()), check_name))?;
        let Some(map) = self.applied_map else {
            return Break(Err(if self.leads { Decline::Busy } else { Decline::NotLeader }));
        };
        if keyed.is_current(&map.tables) {
            self.edit_table(keyed.id, keyed.version, keyed.edit.clone())?;
        }
        Continue(Command::KeyedEdit(keyed))
    }

    pub(crate) fn edit_table(mut self, id: TableId, version: u64, edit: TableEdit) -> Checked {
        if edit == TableEdit::Drop {
            self.expect_drop_of_version(id, version);
            return Continue(Command::Catalog(vec![Change::EditTable { id, version, edit }]));
        }
        require(edit.other_name().map_or(Ok(()), check_name))?;
        self.check_bounds(&Change::EditTable { id, version, edit: edit.clone() })?;
        if let Some(table) = self.map.tables.get(id).filter(|table| table.version == version)
            && let Some(Ok(spec)) = edit.altered(&table.spec)
        {
            if !spec.has_layout_of(&table.spec) {
                if self.steward.as_ref().is_some_and(|it| it.is_pinned(self.env, self.map, id)) {
                    return Break(Err(Decline::Busy));
                }
                self.memory.relieved_at = self.env.now;
            }
            let name = &table.name;
            self.reserve(&format!("alter table {name:?}"), |all, case| all.define(case, name, &spec))?;
        }
        add(Change::EditTable { id, version, edit })
    }

    pub(crate) fn restore(mut self, step: RestoreStep) -> Checked {
        let Some(steward) = &mut self.steward else { return Break(Err(Decline::NotLeader)) };
        if let RestoreStep::Renew { key } = step {
            steward.hear_restore(self.env.now, key);
            return Break(Ok(Answer::Done));
        }
        require(check_restore(&step))?;
        if let RestoreStep::Vacate { id, version } = step {
            self.expect_drop_of_version(id, version);
            return edit(Change::Restore(step));
        }
        if let RestoreStep::Release { name } = &step {
            let Some(map) = self.applied_map else { return Break(Err(Decline::Busy)) };
            require(map.vacancy(name).ok_or_else(|| format!("the name {name:?} is not reserved")))?;
        }
        if let RestoreStep::Finish { key }
        | RestoreStep::FinishAsNew { key }
        | RestoreStep::Replace { key, .. } = step
        {
            self.reserve_for_staged(key)?;
            return edit(Change::Restore(step));
        }
        let RestoreStep::Begin { tables_version, ref tables, .. } = step else {
            return edit(Change::Restore(step));
        };
        // It would pass the check for having no effect, and might have one by the time that it is applied.
        if self.applied_map.is_some_and(|map| tables_version > map.tables.version) {
            return Break(Err(Decline::Behind));
        }
        let map = self.applied_map.filter(|map| tables_version == map.tables.version);
        require(map.map_or(Ok(()), |map| super::table_room::check_staging(map, tables)))?;
        let change = Change::Restore(step);
        self.check_bounds(&change)?;
        add(change)
    }

    pub(crate) fn raise_level(self, level: Level, ready: &[Address]) -> Checked {
        let (ready, living) =
            (BTreeSet::from_iter(ready), self.map.nodes.iter().filter(|(_, it)| !it.is_given_up()));
        let own = (level > self.env.limits.levels.newest).then_some(&self.env.address);
        match own.or(living.map(|(node, _)| node).find(|node| !ready.contains(node))) {
            Some(node) if level > self.map.level => Break(Ok(invalid(format!(
                "{node} is not ready for level {level}; see `embedps upgrade status`"
            )))),
            _ => edit(Change::Level(level)),
        }
    }

    /// For a request of a level that this node has not reached. Only the catalog's leader knows that the cluster has not either.
    pub(crate) fn refuse_early(self, level: Level) -> Checked {
        Break(match self.settled_map {
            Some(map) if map.level < level => {
                Ok(level.refuse(&format!("the cluster is at level {}", map.level)))
            }
            _ => Err(if self.leads { Decline::Busy } else { Decline::NotLeader }),
        })
    }

    pub(crate) fn set_shards(mut self, shards: u32) -> Checked {
        if shards > 0 {
            let Some((steward, map)) = self.steward.as_deref().zip(self.settled_map) else {
                return Break(Err(if self.leads { Decline::Busy } else { Decline::NotLeader }));
            };
            if shards != map.splitting.wanted_shards
                && let Some(objection) = steward.object_to_split(self.env, map, shards)
            {
                return Break(objection.map(|why| invalid(format!("cannot split: {why}"))));
            }
        }
        self.steward.iter_mut().for_each(|steward| steward.hear_split_order());
        edit(Change::Split(SplitChange::Want(shards)))
    }

    fn expect_drop_of_version(self, id: TableId, version: u64) {
        if self.map.tables.get(id).is_some_and(|table| table.version == version) {
            self.expect_drop(id);
        }
    }

    fn expect_drop(self, id: TableId) {
        self.memory.relieved_at = self.env.now;
        let name = self.map.tables.get(id).map(|table| &*table.name);
        self.steward.into_iter().for_each(|steward| steward.reservations().0.free(self.env, self.map, name));
    }

    pub(crate) fn drop_table(self, id: TableId) -> Checked {
        self.expect_drop(id);
        edit(Change::DropTable(id))
    }

    pub(crate) fn set_state(self, nodes: Vec<Address>, state: NodeState) -> Checked {
        let nodes = BTreeSet::from_iter(nodes);
        let change = |node: &Address| match self.map.nodes.get(node) {
            Some(info) => Ok(Change::Node(node.clone(), Some(info.with_state(state)))),
            None => Err(format!("{node} is not a node of this cluster; see `embedps status`")),
        };
        let changes = require(nodes.iter().map(change).collect())?;
        if state == NodeState::Draining && self.leads {
            // A change that is under way may be another drain.
            let Some((steward, map)) = self.steward.zip(self.settled_map) else {
                return Break(Err(Decline::Busy));
            };
            if let Some(objection) = steward.object_to_drain(self.env, map, &nodes) {
                return Break(objection.map(invalid));
            }
        }
        Continue(Command::Catalog(changes))
    }
}

fn edit(change: Change) -> Checked {
    Continue(Command::Catalog(vec![change]))
}

fn add(change: Change) -> Checked {
    Continue(Command::AddTables(Box::new(change)))
}

fn invalid(why: String) -> Answer {
    Answer::Refused(Refusal::Invalid(why))
}

fn require<T>(rule: Result<T, String>) -> Checked<T> {
    rule.map_or_else(|why| Break(Ok(invalid(why))), Continue)
}

fn check_name(name: &str) -> Result<(), String> {
    if name.is_empty() || name.len() > MAX_TABLE_NAME_BYTES || name.chars().any(char::is_control) {
        return Err(format!(
            "a table's name has 1 to {MAX_TABLE_NAME_BYTES} bytes, and no control characters"
        ));
    }
    Ok(())
}

fn check_table(name: &str, spec: &TableSpec) -> Result<(), String> {
    check_name(name)?;
    spec.validate().map_err(|rule| format!("cannot create table {name:?}: {rule}"))
}

fn check_restore(step: &RestoreStep) -> Result<(), String> {
    let tables = match step {
        RestoreStep::Begin { tables, .. } => tables,
        RestoreStep::BeginAlone { .. } => return Err("only an earlier release begins a restore so".into()),
        _ => return Ok(()),
    };
    let names: BTreeSet<_> = tables.iter().map(|(name, ..)| name).collect();
    if names.len() < tables.len() {
        return Err("the snapshot has two tables of one name".into());
    }
    tables.iter().try_for_each(|(name, spec, rate)| {
        check_table(name, spec).and_then(|()| check_table(name, &spec.with_lr(rate.lr)))
    })
}
