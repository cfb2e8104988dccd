//! A client rounds no value for a wire that its table gave up more than a second ago, while the cluster answers.
//!
//! Every response shows the version of its node's map, so a busy client soon hears of an `alter`. One that has paused asks first.

use std::time::Duration;

use embedps_protocol::WorkerMap;
use embedps_table::{Table, Wire};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::Client;
use super::driver::{State, Waiter};
use crate::{Keys, Skip, TableCall};

/// A client that has heard nothing for so long has paused.
const PAUSE: Duration = Duration::from_secs(1);
/// After this a shard is asked too, since training must not depend on the catalog.
const CATALOG_PATIENCE: Duration = Duration::from_millis(100);
/// If neither answers in this time, the call goes on with the wires that it knows.
const PATIENCE: Duration = Duration::from_secs(2);
/// The catalog is then asked in the background for so long, and later calls do not wait.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(3600);

fn is_asking(state: &State) -> bool {
    state.wires_call.is_some_and(|call| state.waiters.contains_key(&call))
}

fn rounds(map: &WorkerMap, table: &Table) -> bool {
    map.tables.with_present_wire(table).spec.wire != Wire::Float32
}

impl Client {
    /// For a pull or a push of these tables that may follow a pause.
    pub async fn renew_wires(&self, tables: &[&Table], timeout: Duration) {
        let map = self.map();
        let Some(table) = tables.iter().find(|table| rounds(&map, table)) else { return };
        let patience = PATIENCE.min(timeout / 2);
        let from_shard = async {
            sleep(CATALOG_PATIENCE).await;
            let rows =
                self.prefetch(&[Keys { table, ids: &[0] }], Skip::Unavailable, patience).ok()?.await.ok()?;
            let version = rows.available(0).contains(&true).then(|| rows.map_version())?;
            self.map_as_of(version, patience).await.ok()?
        };
        let is_answered = tokio::select! {
            tables = self.tables(patience) => tables.is_ok(),
            Some(_) = from_shard => true,
        };
        let _ = self.driver().act(|state, now| {
            (state.heard_at, state.doubts_wires) = (Instant::now(), false);
            if !is_answered && !is_asking(state) {
                let call = state.core.table(now, TableCall::List, OUTAGE_PATIENCE);
                state.waiters.insert(call, Waiter::Tables(oneshot::channel().0));
                state.wires_call = Some(call);
            }
        });
    }

    /// Whether [`Self::renew_wires`] is due. A client that awaits the answer to a push, or to that question, has not paused.
    pub fn doubts_wires<'a>(&self, mut tables: impl Iterator<Item = &'a Table>) -> bool {
        let has_paused = {
            let mut state = self.driver().lock();
            state.doubts_wires |= state.heard_at.elapsed() >= PAUSE
                && state.core.stats().unacknowledged_pushes == 0
                && !is_asking(&state);
            state.doubts_wires
        };
        has_paused.then(|| self.map()).is_some_and(|map| tables.any(|table| rounds(&map, table)))
    }
}
