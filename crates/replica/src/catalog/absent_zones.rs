//! A zone that falls silent as a whole is waited for much longer than a node.
//!
//! It has most likely lost its network or its power, and will return with its disks. Rebuilding it would copy a third of
//! all rows onto the survivors while they carry its pulls too, and then copy them back. Its votes are not waited for
//! (`leader/steering.rs`).

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Settings, Time};

/// When each was last seen to be away. Its nodes do not all return at once, so the last get a grace period from then.
#[derive(Default)]
pub(super) struct AbsentZones(BTreeMap<String, Time>);

impl AbsentZones {
    pub(super) fn observe(&mut self, now: Time, grace: Duration, absent: Vec<&str>) {
        self.0.retain(|_, seen| now - *seen <= grace);
        for zone in absent {
            if self.0.insert(zone.into(), now).is_none() {
                tracing::warn!(
                    zone,
                    "most of a zone is silent; waiting for it before its replicas are rebuilt"
                );
            }
        }
    }

    pub(super) fn last_seen(&self, zone: &str) -> Option<Time> {
        self.0.get(zone).copied()
    }

    /// Whether a node of that zone is still waited for, after such a silence.
    pub(super) fn excuse(&self, zone: &str, silence: Duration, grace: Duration) -> bool {
        self.0.contains_key(zone) && silence <= grace.saturating_mul(Settings::ZONE_GRACES)
    }
}
