//! Decides whether a snapshot may do without a table that has gone.
//!
//! A table that a restore replaces is still in use, and whoever goes back to the snapshot would expect it to go back too. So the
//! snapshot fails, and its schedule deletes nothing. But one team's restore must not fail the backup of the others.

use anyhow::{Result, bail};
use embedps_protocol::ClusterMap;
use embedps_table::{Table, TableId};

/// Whether a restore of the table with this origin and name fails a snapshot of the tables in `scope`.
pub(crate) fn is_restored_within(map: &ClusterMap, origin: TableId, name: &str, scope: &[&str]) -> bool {
    map.restored_in_place_of(origin, name).iter().any(|heir| {
        let team = map.loading_teams.get(&heir.id);
        team.is_none_or(|team| scope.iter().all(|name| team.prefix_in(name).is_some()))
    })
}

/// Fails if a snapshot of the tables in `scope` cannot do without one of them that a restore has dropped to make room.
pub(crate) fn check_vacancies(map: &ClusterMap, scope: &[&str]) -> Result<()> {
    let fails =
        |it: &&Table| scope.contains(&&*it.name) && is_restored_within(map, it.origin, &it.name, scope);
    match map.awaiting_restore().find(fails) {
        Some(Table { name, .. }) => bail!(
            "a restore has dropped table {name:?} to make room, and has yet to put it back; run the restore again if it has \
             failed, or drop {name:?} to give it up"
        ),
        None => Ok(()),
    }
}
