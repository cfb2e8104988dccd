//! What `embedps recover` does with a table that two lines of maps have changed in different ways.
//!
//! Their versions do not say which came last. A wrong rate spoils the rows, and a wrong name gives them to other jobs or teams, so
//! only the operator can choose those. The rest is [merged](Table::merged_with_rival) so that no row is lost, and the plan says how.

use std::collections::BTreeSet;
use std::fmt;

use embedps_table::{Aspects, Rate, Table, TableId};

use crate::{Error, RecoveryOptions, RecoveryPlan};

/// A table with several names, none of which is known to have been given last.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct NameDispute {
    pub table: TableId,
    pub names: BTreeSet<String>,
    /// By `--name`.
    pub chosen: Option<String>,
}

impl fmt::Display for NameDispute {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.names.iter().map(|name| format!("{name:?}"))).join(" and ");
        let id = self.table.0;
        write!(f, "The table with ID {id} has the names {names}, and no node knows which was given last. ")?;
        match &self.chosen {
            Some(name) => write!(f, "It gets {name:?}, as --name says."),
            None => write!(f, "CHOOSE one of them with `--name {id}=NAME`."),
        }
    }
}

/// A table with several rates, none of which is known to have been set last.
#[derive(Clone, Debug, PartialEq)]
pub struct RateDispute {
    /// As it is kept.
    pub table: Table,
    /// In rising order.
    pub rates: Vec<f32>,
    /// By `--lr`.
    pub chosen: Option<f32>,
}

impl RateDispute {
    /// The table with the operator's rate.
    pub(crate) fn settled(&self) -> Option<Table> {
        Some(Table { rate: Rate::chosen(self.chosen?), ..self.table.clone() })
    }

    fn listed(&self) -> String {
        self.rates.iter().map(f32::to_string).collect::<Vec<_>>().join(" and ")
    }
}

impl fmt::Display for RateDispute {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, rates) = (&self.table.name, self.listed());
        write!(
            f,
            "The table {name:?} has the learning rates {rates}, and no node knows which was set last. "
        )?;
        match self.chosen {
            Some(rate) => write!(f, "It gets {rate}, as --lr says."),
            None => write!(f, "CHOOSE with `--lr {name}=RATE`."),
        }
    }
}

/// Those whose settings may be the last. One that is as it was created counts only if all are.
fn contenders(definitions: &[Table]) -> impl Iterator<Item = &Table> {
    let is_unchanged = definitions.iter().all(Table::is_as_created);
    definitions.iter().filter(move |it| is_unchanged || !it.is_as_created())
}

impl RecoveryPlan {
    /// Fails unless `--lr` and `--name` settle each dispute, and concern no other table.
    pub fn check_choices(&self, options: &RecoveryOptions) -> Result<(), Error> {
        let fail = |why: String| Err(Error::Invalid(format!("nothing was changed: {why}")));
        if let Some(TableId(id)) =
            options.names.keys().find(|id| self.names.iter().all(|it| it.table != **id))
        {
            return fail(format!("the plan asks for no name of a table with ID {id}. Leave that --name out"));
        }
        let mut taken = BTreeSet::new();
        for NameDispute { table: TableId(id), names, chosen } in &self.names {
            match chosen {
                Some(name) if taken.insert(name) => {}
                Some(name) => return fail(format!("--name gives two tables the name {name:?}")),
                None => return fail(format!("choose one of the names {names:?} with `--name {id}=NAME`")),
            }
        }
        let is_disputed = |name: &str| self.rates.iter().any(|it| it.table.name == name);
        if let Some(name) = options.rates.keys().find(|name| !is_disputed(name)) {
            return fail(format!(
                "the plan asks for no rate of a table {name:?}. Leave that --lr out; `Table.set_lr` changes a rate"
            ));
        }
        for dispute in &self.rates {
            let name = &dispute.table.name;
            match dispute.settled().map(|table| table.present_spec().validate()) {
                Some(Ok(())) => {}
                Some(Err(rule)) => return fail(format!("--lr does not suit the table {name:?}: {rule}")),
                None => {
                    let rates = dispute.listed();
                    return fail(format!("choose between the rates {rates} with `--lr {name}=RATE`"));
                }
            }
        }
        Ok(())
    }

    /// One table for all its [definitions](crate::rival_maps::definitions), under the name that the operator chooses.
    pub(crate) fn merge(&mut self, definitions: &[Table], options: &RecoveryOptions) -> Table {
        let mut table = definitions.iter().fold(definitions[0].clone(), |all, it| all.merged_with_rival(it));
        let names = BTreeSet::from_iter(contenders(definitions).map(|it| it.name.clone()));
        if names.len() > 1 {
            let chosen = options.names.get(&table.id).filter(|name| names.contains(*name)).cloned();
            (table.name, table.version) =
                (chosen.clone().unwrap_or(table.name), table.version.saturating_add(1));
            self.names.push(NameDispute { table: table.id, names, chosen });
        }
        // A job that restarts with a name of either line must not create an empty table.
        let mut seen = BTreeSet::from([&table.name]);
        let all = contenders(definitions).flat_map(|it| [&it.name].into_iter().chain(&it.former_names));
        table.former_names = all.filter(|name| seen.insert(name)).cloned().collect();
        table
    }

    /// Notes where else the definitions of a table that is kept contradict each other.
    pub(crate) fn note_disputes(&mut self, kept: &Table, definitions: &[Table], options: &RecoveryOptions) {
        let mut rates =
            Vec::from_iter(contenders(definitions).filter(|it| it.has_set_rate()).map(|it| it.rate.lr));
        rates.sort_by(f32::total_cmp);
        rates.dedup();
        if rates.len() > 1 {
            let chosen = options.rates.get(&kept.name).copied();
            self.rates.push(RateDispute { table: kept.clone(), rates, chosen });
        }
        let (name, spec) = (&kept.name, kept.spec);
        let overrules = |part: fn(Aspects) -> Aspects| {
            contenders(definitions).any(|it| spec.with(part(it.spec.altered), &it.spec) != spec)
        };
        let mut note = |what: &str, result: String| {
            self.merged_settings.push(format!(
                "The table {name:?} has several {what}, and no node knows which was set last. It gets {result}. \
                 `embedps tables alter` can change that afterwards."
            ));
        };
        if overrules(|it| Aspects { lifetime: it.lifetime, ..Aspects::NONE }) {
            let rows = spec.capacity.map_or("no max_rows".into(), |it| format!("max_rows {}", it.max_rows));
            let expiry = spec.expire_after_s.map_or("no expiry".into(), |it| format!("expiry after {it} s"));
            let pushes = spec.admission.map_or(1, |it| it.pushes);
            note(
                "lifetimes",
                format!("one that keeps the rows of all: {rows}, {expiry}, and admit_after {pushes}"),
            );
        }
        if overrules(|it| Aspects { optimizer: it.optimizer, ..Aspects::NONE }) {
            let (optimizer, decays) = (spec.optimizer, [spec.weight_decay, spec.decoupled_weight_decay]);
            let clipping =
                spec.max_gradient.map_or("no max_gradient".into(), |it| format!("max_gradient {it}"));
            note(
                "settings of its optimizer",
                format!("{optimizer:?}, weight decays {decays:?}, and {clipping}"),
            );
        }
        if overrules(|it| Aspects { wire: it.wire, ..Aspects::NONE }) {
            note("wires", spec.wire.to_string());
        }
    }
}
