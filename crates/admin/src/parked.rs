//! The tables that shards have in [doubt](Doubt) since a `recover` of the catalog, and the operator's rulings on them.
//!
//! No map lists them, so they are gathered from the nodes' reports. A table is adopted only under the version of the map's tables for
//! which it was judged, so a late copy of that request cannot bring it back after a drop.

use std::sync::Arc;

use embedps_protocol::{ClusterMap, Op, Ruling};
use tokio::time::{Instant, sleep};

use crate::catalog::CATALOG_PATIENCE;
use crate::group::groups;
use crate::parked_status::ParkedTable;
use crate::patience::RETRY_PAUSE;
use crate::{Admin, Error, Recovery};

impl Admin {
    /// Has every shard delete a parked table, also one that returns later.
    pub async fn discard(&self, parked: &str) -> Result<ParkedTable, Error> {
        let (map, parked) = self.find_parked(parked).await?;
        self.rule(map, &Ruling::Discard(parked.table.id)).await?;
        Ok(parked)
    }

    /// Has every shard apply the table's lifetime, whichever it had before a `recover`. If it `accepts_gaps`, the shards that have lost
    /// its rows serve it instead, with initial values.
    pub async fn confirm(&self, name: &str, accepts_gaps: bool) -> Result<(), Error> {
        let map = self.latest_map().await?;
        let id = map.tables.named(name).map(|table| table.id);
        let id = id.ok_or_else(|| {
            Error::Invalid(format!("there is no table {name:?}; `embedps tables` lists them"))
        })?;
        self.rule(map, &if accepts_gaps { Ruling::AcceptGaps(id) } else { Ruling::Confirm(id) }).await
    }

    /// By its ID or its last name. Also returns the map that it was judged by.
    pub async fn find_parked(&self, wanted: &str) -> Result<(Arc<ClusterMap>, ParkedTable), Error> {
        let map = self.latest_map().await?;
        // A shard parks its tables only as it takes the new catalog's.
        Recovery::new(self).spread_tables(&map, &self.survey_from(map.clone()).await.status()).await;
        let reports = self.survey_from(map.clone()).await.reports;
        let mut all = ParkedTable::list(&map, &reports, &groups(&map, &reports));
        let is_id = all.iter().any(|it| it.id == wanted);
        all.retain(|it| wanted == if is_id { &it.id } else { &it.last_name });
        match (all.pop(), all.is_empty()) {
            (Some(parked), true) => Ok((map, parked)),
            (Some(_), false) => Err(format!("several parked tables were {wanted:?}, so give the ID")),
            (None, _) => Err(format!("no parked table has the ID or the last name {wanted:?}")),
        }
        .map_err(|why| Error::Invalid(why + "; `embedps tables` lists them"))
    }

    /// Returns once the catalog and the shards that serve have taken the ruling.
    pub async fn rule(&self, mut map: Arc<ClusterMap>, ruling: &Ruling) -> Result<(), Error> {
        let shows = |map: &ClusterMap| match ruling {
            Ruling::Adopt(table) => map.tables.in_place(table.id).is_some_and(|it| it.name == table.name),
            Ruling::Discard(id) => map.rulings.discarded.contains(id),
            Ruling::Confirm(id) => map
                .tables
                .get(*id)
                .is_none_or(|it| it.spec.suspended.is_none() && map.rulings.confirmed.contains(id)),
            Ruling::AcceptGaps(id) => map.rulings.with_gaps.contains(id) || map.tables.has_dropped(*id),
        };
        let deadline = Instant::now() + CATALOG_PATIENCE;
        loop {
            let op = Op::Rule { tables_version: map.tables.version, ruling: ruling.clone() };
            self.ask_catalog(map.clone(), op, deadline).await?;
            map = self.latest_map_within(map, CATALOG_PATIENCE).await?;
            if shows(&map) {
                Recovery::new(self).spread_tables(&map, &self.survey_from(map.clone()).await.status()).await;
                return Ok(());
            } else if matches!(ruling, Ruling::Adopt(table) if map.rulings.discarded.contains(&table.id)) {
                return Err(Error::Invalid("somebody has dropped that parked table meanwhile".into()));
            } else if Instant::now() >= deadline {
                return Err(Error::TimedOut { what: "the catalog", why: "its tables keep changing".into() });
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
