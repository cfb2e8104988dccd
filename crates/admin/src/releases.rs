//! What `embedps recover` refuses while an upgrade is under way.
//!
//! Release 0.4.0 fences no writer on a shard that it restarts, and drops the tables that a recovered catalog lacks. And until the
//! upgrade is finalized, a shard's log has no way to refuse a table that it had dropped, and that such a catalog brings back.

use embedps_protocol::{Address, ClusterMap, Level, ShardId};

use crate::group::is_outdated;
use crate::upgrade::active_level;
use crate::words::{group_names, listed};
use crate::{Error, RecoveryPlan, Reports, Restart};

impl Restart {
    /// The nodes of an earlier release that would carry it out, or follow its map. It must not begin while there are any.
    pub(crate) fn outdated_nodes<'a>(&self, reports: &'a Reports) -> impl Iterator<Item = &'a Address> {
        let is_concerned = |node: &&Address| self.shard == ShardId::CATALOG || **node == self.node;
        reports.iter().filter(|(_, it)| is_outdated(it)).map(|(node, _)| node).filter(is_concerned)
    }
}

impl RecoveryPlan {
    /// Fails if the plan would be right only after the upgrade.
    pub fn check_releases(&self, map: &ClusterMap, reports: &Reports) -> Result<(), Error> {
        let mut outdated = Vec::from_iter(self.restarts.iter().flat_map(|it| it.outdated_nodes(reports)));
        outdated.sort();
        outdated.dedup();
        let restarts_catalog = self.restarts.iter().any(|it| it.shard == ShardId::CATALOG);
        let away = Vec::from_iter(self.closed.iter().filter(|it| !it.given_up.is_empty()).map(|it| it.shard));
        let why = if !outdated.is_empty() {
            format!(
                "an earlier release runs on {}, and cannot do its part safely. Restart such nodes with this one",
                listed(&outdated)
            )
        } else if restarts_catalog && !away.is_empty() && active_level(map, reports) < Level::THIRD {
            format!(
                "before `upgrade finalize`, the catalog is not restarted while {} could return with other tables. Bring \
                 those nodes back, or give them up with `--from SNAPSHOT` or `--empty`",
                group_names(&away)
            )
        } else {
            return Ok(());
        };
        Err(Error::Invalid(format!("nothing was changed: {why}")))
    }
}
