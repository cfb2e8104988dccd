//! Takes drained nodes back once they have restarted.
//!
//! A replica that has rebooted needs the word of every other one, so a crash beside a reboot can stop a shard until an operator
//! recovers it. A node that reboots empty is in no shard, and the crash is then the only fault.

use std::collections::BTreeSet;

use embedps_protocol::{Address, NodeState};
use tokio::time::{Instant, sleep};

use crate::catalog::DRAIN_POLL;
use crate::words::{listed, without_repeats};
use crate::{Admin, Error};

impl Admin {
    /// Waits, however long it takes, until each node runs a process that began after `drained_at`, and then undoes their drain.
    pub async fn take_back_after_restart(
        &self,
        nodes: &BTreeSet<Address>,
        drained_at: Instant,
        progress: impl FnMut(&str),
    ) -> Result<(), Error> {
        let mut progress = without_repeats(progress);
        // The given addresses may all be those of the nodes that reboot.
        let mut map = loop {
            match self.any_map().await {
                Err(Error::Unreachable(_)) => {
                    progress(&format!("waiting for {} to restart", Address::name_all(nodes)))
                }
                outcome => break outcome?,
            }
            sleep(DRAIN_POLL).await;
        };
        loop {
            // Read before the survey, so that a slow answer of the old process cannot pass for a new one's.
            let since_drain = drained_at.elapsed();
            let survey = self.survey_from(map).await;
            map = survey.map;
            let has_restarted = |node| survey.reports.get(node).map(|report| report.uptime < since_drain);
            // The catalog forgets a drained node that stays away, and lists it again when it is back.
            let state = |node| map.nodes.get(node).map(|info| info.state);
            let is_in_use =
                |node| state(node) == Some(NodeState::Active) && has_restarted(node) == Some(false);
            if let Some(node) = nodes.iter().find(|node| is_in_use(*node)) {
                return Err(Error::Invalid(format!(
                    "somebody has called off the draining of {node}; do not reboot it now"
                )));
            }
            let awaited = Vec::from_iter(
                nodes.iter().filter(|node| state(*node).is_none() || has_restarted(*node) != Some(true)),
            );
            if awaited.is_empty() {
                match self.undo_drain(nodes).await {
                    Err(error @ (Error::Invalid(_) | Error::TimedOut { .. } | Error::Unreachable(_))) => {
                        progress(&format!("trying again: {error}"))
                    }
                    outcome => return outcome,
                }
            } else {
                progress(&format!("waiting for {} to restart", listed(&awaited)));
            }
            sleep(DRAIN_POLL).await;
        }
    }
}
