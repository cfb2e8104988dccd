//! The tables that `embedps follow` makes, and what a train token may do with them.
//!
//! A follower fills a *draft*, and gives it the table's name only once it is whole. The draft's name then stays reserved for the
//! copy, which shows who made it. A train token may rename, swap and drop such tables, for as long as they cannot be trained.
//!
//! Before level 3, any table that takes a copy's place inherits its reserved names. So a draft of that time leaves no mark.

use std::ops::ControlFlow::{Break, Continue};

use embedps_table::{Optimizer, Rate, Table, TableEdit, TableId, TableSet};

use super::Admission;
use crate::{Decline, Level, Op, WriterTag};

/// That of a copy.
pub const FROZEN: Optimizer = Optimizer::Sgd { lr: 0.0 };
/// The rate that a follower gives a table which it takes over. Shards refuse gradients at this rate, so nobody can train the table
/// without a change that the follower sees. It is not 0, which FTRL does not allow and at which a job may well push.
pub const LOCKED_RATE: Rate = Rate::chosen(f32::MIN_POSITIVE);
const DRAFT_PREFIX: &str = "_follow/";
/// The end of a draft's name that is no mark.
const EARLY_SUFFIX: &str = "-early";

/// A name for a draft of this table. `unique` tells it from earlier ones, whose names may still be reserved.
pub fn draft_name(table: &str, unique: u32, level: Level) -> String {
    let suffix = if level < Level::THIRD { EARLY_SUFFIX } else { "" };
    format!("_{}@{unique:08x}{suffix}", WriterTag::name_of_follower(table))
}

/// The table for which a draft has this name. A very long name is abridged.
pub fn drafted_name(draft: &str) -> Option<&str> {
    Some(draft.strip_prefix(DRAFT_PREFIX)?.rsplit_once('@')?.0)
}

fn is_draft_name(draft: &str, table: &str) -> bool {
    drafted_name(draft)
        .is_some_and(|it| WriterTag::name_of_follower(table).strip_prefix("follow/") == Some(it))
}

/// Whether it has never had a learning rate.
pub fn is_frozen(table: &Table) -> bool {
    table.spec.optimizer == FROZEN && !table.is_retuned()
}

/// Whether it is a draft of the table with this name, or the copy that such a draft has replaced.
pub fn is_draft_of(draft: &Table, name: &str) -> bool {
    is_draft_name(&draft.name, name) && is_frozen(draft)
}

/// Whether a follower has made it, or a table whose place it has taken before level 3.
pub fn reserves_draft_name(table: &Table) -> bool {
    table.former_names.iter().any(|former| is_draft_name(former, &table.name))
}

/// Whether a follower has made it under its present name.
pub fn is_made_by_follower(table: &Table) -> bool {
    let is_mark = |former: &String| is_draft_name(former, &table.name) && !former.ends_with(EARLY_SUFFIX);
    table.former_names.iter().any(is_mark) && is_frozen(table)
}

/// Reserved names go with a table's name, but the mark must not. Only a follower's draft inherits it from the copy that it replaces,
/// and a restore that keeps the copy's [origin](Table::origin), by which the follower knows it too.
///
/// Call it after each change that may put a table in another's place. Since level 3.
pub(crate) fn unmark_strangers(before: &TableSet, after: &mut TableSet) {
    for table in after.tables.iter_mut().filter(|it| it.version > before.version && it.staged.is_none()) {
        let is_heir = |old: &Table| {
            old.staged.is_none() && (old.name == table.name || is_draft_name(&old.name, &table.name))
        };
        let mut namesakes = before.named(&table.name).into_iter();
        if !before.get(table.id).is_some_and(is_heir) && !namesakes.any(|old| old.origin == table.origin) {
            table.former_names.retain(|former| !is_draft_name(former, &table.name));
        }
    }
}

/// The table, its version and the edit, in the request of any level.
pub(super) fn edit_in(op: &Op) -> Option<(TableId, u64, &TableEdit)> {
    if let Op::KeyedEdit(keyed) = op {
        return Some((keyed.id, keyed.version, &keyed.edit));
    }
    if let Op::EditTable { id, version, edit } = op { Some((*id, *version, edit)) } else { None }
}

/// `None` unless the edit is one of a follower's. It takes effect only on this version of the table, which is the one that is judged.
pub(super) fn admit(id: TableId, version: u64, edit: &TableEdit, tables: &TableSet) -> Option<Admission> {
    if matches!(edit, TableEdit::Alter(_) | TableEdit::AlterAtRate(_) | TableEdit::Free(_)) {
        return None;
    } else if version.max(id.0) > tables.version {
        return Some(Break(Err(Decline::Behind)));
    }
    // Otherwise it has no effect, as when it repeats one that has had its effect.
    let Some(table) = tables.get(id).filter(|it| it.version == version) else { return Some(Continue(())) };
    let is_allowed = match edit {
        TableEdit::Rename(name) => is_draft_of(table, name) && tables.formerly_named(name).is_none(),
        TableEdit::SwapWith(draft) | TableEdit::KeyedSwap { name: draft, .. } => {
            is_made_by_follower(table) && is_draft_name(draft, &table.name)
        }
        TableEdit::Drop => {
            is_made_by_follower(table) || (drafted_name(&table.name).is_some() && is_frozen(table))
        }
        TableEdit::Alter(_) | TableEdit::AlterAtRate(_) | TableEdit::Free(_) => false,
    };
    is_allowed.then_some(Continue(()))
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, TableSpec};

    use super::*;

    #[test]
    fn a_train_token_edits_only_untrained_tables_that_a_follower_has_made() {
        let (draft, spec) = (draft_name("t", 7, Level::THIRD), TableSpec::new(1, FROZEN, Init::Zeros, 0));
        let table = |name: &str| Table::new(TableId(1), name.into(), spec);
        let made = Table { former_names: vec![draft_name("t", 6, Level::THIRD)], ..table("t") };
        let edits = [
            TableEdit::Rename("t".into()),
            TableEdit::SwapWith(draft.clone()),
            TableEdit::Drop,
            TableEdit::Rename("u".into()),
            TableEdit::SwapWith("u".into()),
        ];
        let allowed = |table: Table| {
            let tables = TableSet { version: 1, tables: vec![table] };
            Vec::from_iter((0..5).filter(|at| admit(TableId(1), 1, &edits[*at], &tables).is_some()))
        };
        assert_eq!(allowed(table(&draft)), [0, 2]);
        assert_eq!(allowed(made.clone()), [1, 2]);
        let trained = Table { rate: Rate::chosen(1.0), ..made.clone() };
        let early = Table { former_names: vec![draft_name("t", 6, Level::SECOND)], ..table("t") };
        for other in [table("t"), trained, early, Table { name: "kept".into(), ..made }] {
            assert!(allowed(other).is_empty());
        }
    }
}
