//! The level that each request and change belongs to, and the form in which a program of an earlier level gets each answer.
//!
//! A program cannot decode what a later level has added. So such a request is neither sent to an earlier node, nor taken in before
//! its level is active.
//!
//! Level 2 adds splits, the [second layout](Layout::Second), tables with [bfloat16 state](StateStorage), [`TableEdit::Drop`],
//! [`TableEdit::KeyedSwap`], [tombstones](crate::Tombstones), and [`Op::DiskSize`]. No program of level 1 is admitted,
//! but a cluster that has opened folders of that level stays at it until its upgrade is finalized.
//!
//! Level 3 adds [`Op::KeyedEdit`], [`Op::CreateTables`], [`Op::FreshWorkerMap`], [`RestoreStep::Replace`], and a definition's
//! [unaltered settings](TableSpec::unaltered). Earlier programs and levels get definitions without those.
//!
//! Level 4 adds a table's [fence](Table::fence) and [suspended lifetimes](TableSpec::suspended). Earlier workers get tables without those.
//! A push to a table with a fence may say that it [uses a former name](embedps_table::PushVersion).
//! It also adds [`Change::StagedBy`], which the catalog's log derives from a team's restore, and [`TableEdit::AlterAtRate`].
//! [`Op::Watch`] and [`Op::Echo`] are new too, and a node that knows them serves them at every level.

use std::sync::Arc;

use embedps_table::{StateStorage, Table, TableEdit, TableSpec};

use crate::layout::Layout;
use crate::{Address, Answer, Change, Decline, Level, Levels, Op, Order, Refusal, RestoreStep, WriterOp};

impl Level {
    /// The least that has tables with all these definitions.
    pub fn of_specs<'a>(specs: impl IntoIterator<Item = &'a TableSpec>) -> Self {
        let of = |spec: &TableSpec| match spec.state {
            _ if !spec.suspended.is_none() => Self::FOURTH,
            _ if !spec.unaltered.is_empty() => Self::THIRD,
            StateStorage::Float32 => Self::FIRST,
            _ => Self::SECOND,
        };
        specs.into_iter().map(of).max().unwrap_or_default()
    }

    /// The least that has all these tables.
    pub fn of_tables(tables: &[Table]) -> Self {
        if tables.iter().any(|table| !table.fence.is_empty()) {
            return Self::FOURTH;
        }
        Self::of_specs(tables.iter().map(|table| &table.spec))
    }

    /// The answer to a request of this level that comes too early. `fact` says how that shows.
    pub fn refuse(self, fact: &str) -> Answer {
        Answer::Refused(Refusal::Invalid(format!(
            "this needs level {self}, and {fact}; restart all nodes with the newest release, and run \
             `embedps upgrade finalize`"
        )))
    }
}

impl Refusal {
    /// Whether it comes from [`Level::refuse`]. It has no variant of its own, since earlier programs must read it.
    pub fn is_for_level(&self) -> bool {
        matches!(self, Self::Invalid(why) if why.ends_with("`embedps upgrade finalize`"))
    }
}

impl Levels {
    /// The answer in place of this node's, which speaks these levels, if it could not decode the request.
    pub fn refuse_for(self, node: &Address, op: &Op) -> Option<Answer> {
        (op.level() > self.newest).then(|| op.level().refuse(&format!("{node} speaks level {self}")))
    }
}

fn level_of_edit(edit: &TableEdit) -> Level {
    match edit {
        TableEdit::Alter(alteration) => Level::of_specs([&alteration.model]),
        TableEdit::AlterAtRate(_) => Level::FOURTH,
        TableEdit::Rename(_) | TableEdit::SwapWith(_) | TableEdit::Free(_) => Level::FIRST,
        TableEdit::Drop | TableEdit::KeyedSwap { .. } => Level::SECOND,
    }
}

impl RestoreStep {
    fn level(&self) -> Level {
        match self {
            Self::Begin { tables, .. } | Self::BeginAlone { tables, .. } => {
                Level::of_specs(tables.iter().map(|(_, spec, _)| spec))
            }
            Self::Vacate { .. } | Self::Release { .. } => Level::SECOND,
            Self::Replace { .. } => Level::THIRD,
            _ => Level::FIRST,
        }
    }
}

impl Order {
    /// The level that the cluster has reached. Its tables may be from a later map than its own.
    pub fn level(&self) -> Level {
        let is_split =
            self.found.is_some() || self.range.is_some_and(|it| Some(it) != self.map.first_range(self.shard));
        let least = if is_split { Level::SECOND } else { Level::FIRST };
        self.map
            .level
            .max(least)
            .max(Level::of_tables(&self.map.tables.tables))
            .max(Level::of_tables(&self.tables))
    }
}

impl Change {
    /// The least that it belongs to.
    pub fn level(&self) -> Level {
        match self {
            Self::Level(level) => *level,
            Self::StagedBy { .. } => Level::FOURTH,
            Self::Rule { .. } | Self::WriterIdForgotten { .. } => Level::THIRD,
            Self::Split(_) | Self::WriterForgotten(..) => Level::SECOND,
            Self::CreateTable(_, spec) => Level::of_specs([spec]),
            Self::EditTable { edit, .. } => level_of_edit(edit),
            Self::Restore(step) => step.level(),
            _ => Level::FIRST,
        }
    }
}

impl WriterOp {
    /// Makes it one that this level has.
    pub fn adapt_to(&mut self, level: Level) {
        *self = match *self {
            Self::Reserve { ref name, .. } if level < Level::SECOND => Self::Look { name: name.clone() },
            Self::TakeId { ref name, holder, seen, .. } if level < Level::THIRD => {
                Self::Take { name: name.clone(), holder, seen }
            }
            Self::ForgetId { ref name, seen, .. } if level < Level::THIRD => {
                Self::Forget { name: name.clone(), seen }
            }
            _ => return,
        };
    }
}

impl Op {
    /// Makes it one that a node of these levels can decode.
    pub fn adapt_to(&mut self, levels: Levels) {
        self.adapt_to_level(levels.newest);
        if matches!(self, Self::InspectAncestry) && levels.newest < Level::THIRD {
            *self = Self::Inspect;
        }
    }

    /// Makes it one that a log of this level can hold, if it has such a form. Its definitions may come from a snapshot or a table
    /// of another cluster, which is at a later level.
    pub fn adapt_to_level(&mut self, level: Level) {
        match self {
            Self::KeyedEdit(keyed) if level < Level::FOURTH => keyed.edit.adapt_to_third_level(),
            Self::EditTable { edit, .. } if level < Level::FOURTH => edit.adapt_to_third_level(),
            _ => {}
        }
        match self {
            Self::Writers { op, .. } => op.adapt_to(level),
            _ if level >= Level::THIRD => {}
            Self::WriterIdForgotten { name, .. } => *self = Self::WriterForgotten { name: name.clone() },
            Self::CreateTable { spec, .. } => spec.coarsen_marks(),
            Self::EditTable { edit: TableEdit::Alter(alteration), .. } => alteration.model.coarsen_marks(),
            Self::Restore(RestoreStep::Begin { tables, .. }) => {
                tables.iter_mut().for_each(|(_, spec, _)| spec.coarsen_marks())
            }
            _ => {}
        }
    }

    pub(crate) fn layout(&self) -> Layout {
        match self {
            Self::Scan { then, .. } => Layout::second_if(!then.is_empty()),
            Self::Changes { queries, .. } => Layout::second_if(queries.len() != 1),
            Self::Recover(order) => Layout::of(order.level()),
            _ => Layout::First,
        }
    }

    /// The least at which it may be carried out.
    #[inline]
    pub fn level(&self) -> Level {
        match self {
            Self::Rule { .. } | Self::WriterIdForgotten { .. } => Level::THIRD,
            Self::SetShards { .. } | Self::Split { .. } | Self::WriterForgotten { .. } => Level::SECOND,
            Self::MarkLoaded { .. } | Self::CancelPull | Self::Introduce { .. } => Level::THIRD,
            Self::Writers { op: WriterOp::TakeId { .. } | WriterOp::ForgetId { .. }, .. } => Level::THIRD,
            Self::Writers { op: WriterOp::Reserve { .. }, .. } => Level::SECOND,
            Self::CutOrigin { .. } | Self::Purge(_) => Level::THIRD,
            Self::KeyedEdit(keyed) => level_of_edit(&keyed.edit).max(Level::THIRD),
            Self::CreateTables(_) | Self::FreshWorkerMap { .. } => Level::THIRD,
            Self::Watch { .. } | Self::Echo { .. } => Level::FOURTH,
            Self::CreateTable { spec, .. } => Level::of_specs([&**spec]),
            Self::EditTable { edit, .. } => level_of_edit(edit),
            Self::Restore(step) => step.level(),
            _ => Level::FIRST,
        }
    }
}

impl Decline {
    /// Makes it one that a worker of these levels can decode.
    pub fn adapt_to(&mut self, levels: Levels) {
        if matches!(self, Self::LoadMissing) && levels.newest < Level::THIRD {
            *self = Self::Behind;
        }
    }

    pub(crate) fn layout(&self) -> Layout {
        Layout::second_if(matches!(self, Self::WrongEpoch(said) if said.heir.is_some()))
    }
}

impl Answer {
    pub(crate) fn layout(&self) -> Layout {
        match self {
            Self::Changes { pages, .. } => Layout::second_if(pages.len() != 1),
            Self::Writers(page) | Self::CutWriters(page) if page.id > 0 => Layout::Third,
            Self::Writers(page) | Self::CutWriters(page) => {
                Layout::second_if(page.births.iter().any(|born| *born > 0))
            }
            Self::Report(report) if report.has_ancestry() => {
                Layout::of(report.folder_levels.active.max(Level::THIRD))
            }
            Self::Report(report) => Layout::of(report.folder_levels.active),
            _ => Layout::First,
        }
    }

    /// Makes it one that a worker of these levels can decode.
    pub fn adapt_to(&mut self, levels: Levels) {
        match self {
            Self::Writers(page) | Self::CutWriters(page) if levels.newest < Level::THIRD => page.id = 0,
            Self::Table { table, .. } => adapt_table(table, levels.newest),
            Self::WorkerMap(update)
                if levels.newest < Level::FOURTH
                    && Level::of_tables(&update.tables.tables) > levels.newest =>
            {
                Arc::make_mut(update)
                    .tables
                    .tables
                    .iter_mut()
                    .for_each(|table| adapt_table(table, levels.newest));
            }
            _ => {}
        }
    }
}

fn adapt_table(table: &mut Table, level: Level) {
    if level < Level::FOURTH {
        (table.fence, table.spec.suspended) = Default::default();
    }
    if level < Level::THIRD {
        table.spec.coarsen_marks();
    }
}
