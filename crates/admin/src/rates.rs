//! The learning rates between which only the operator can choose.
//!
//! A catalog that was rolled back has made two lines of maps, and their versions do not say which came last. So if a table's
//! rate was set in both, or may have been, `embedps recover` shows the rates and needs `--lr`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use embedps_protocol::{Claim, ClusterMap};
use embedps_table::{Rate, Table, TableSet};

use crate::{Error, RecoveryOptions, RecoveryPlan, Reports};

/// A table with several rates, none of which is known to have been set last.
#[derive(Clone, Debug, PartialEq)]
pub struct RateDispute {
    /// As it is kept, with the highest version that any line gave it, so that no line's rate wins over the operator's.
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

impl RecoveryPlan {
    /// Fails unless `--lr` gives a valid rate to each table in dispute, and to no other.
    pub fn check_rates(&self, options: &RecoveryOptions) -> Result<(), Error> {
        let fail = |why: String| Err(Error::Invalid(format!("nothing was changed: {why}")));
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
}

/// Among the tables that are `kept`. `map` is the newest, and `others` are no forerunners of it.
pub(crate) fn disputes(
    kept: &TableSet,
    map: &ClusterMap,
    others: &[Arc<ClusterMap>],
    reports: &Reports,
    chosen: &BTreeMap<String, f32>,
) -> Vec<RateDispute> {
    let maps = || others.iter().map(Arc::as_ref).chain([map]);
    let strays = || reports.values().flat_map(|report| &report.stray_tables);
    let dispute = |table: &Table| {
        let mapped = maps().filter_map(|map| Some((map.claim(), map.tables.get(table.id)?)));
        let stray = strays().filter(|(_, it)| it.id == table.id).map(|(claim, it)| (*claim, it));
        // The rate that a table was created with came before any other.
        let known: Vec<_> = mapped.chain(stray).filter(|(_, it)| it.version != it.id.0).collect();
        let is_outdated = |claim: &Claim| {
            maps().any(|map| map.claim() != *claim && map.succeeds(claim))
                || known.iter().any(|(other, _)| other != claim && other.covers(claim))
        };
        let latest = known.iter().filter(|(claim, _)| !is_outdated(claim));
        let mut rates: Vec<_> = latest.map(|(_, it)| it.rate.lr).collect();
        rates.sort_by(f32::total_cmp);
        rates.dedup();
        let version = known.iter().map(|(_, it)| it.version).fold(table.version, u64::max);
        let chosen = chosen.get(&table.name).copied();
        (rates.len() > 1).then(|| RateDispute { table: Table { version, ..table.clone() }, rates, chosen })
    };
    kept.visible().filter_map(dispute).collect()
}
