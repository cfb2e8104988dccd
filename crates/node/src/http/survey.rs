//! The status of the whole cluster, as `embedps status --json` prints it, for the page.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_admin::{Admin, Status};
use embedps_protocol::ClusterMap;

const MIN_LIFE: Duration = Duration::from_secs(2);
/// So that a node makes at most 100 requests a second on behalf of its page.
const LIFE_PER_NODE: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(super) struct Pages {
    pub(super) with_ids: Bytes,
    pub(super) for_strangers: Bytes,
}

/// How long one survey is served.
pub(super) fn life(map: &ClusterMap) -> Duration {
    MIN_LIFE.max(LIFE_PER_NODE * map.nodes.len() as u32)
}

pub(super) async fn take(admin: &Admin, map: Arc<ClusterMap>) -> Pages {
    let mut status = admin.judge(admin.survey_from(map).await).await;
    let json = |status: &Status| serde_json::to_vec(status).expect("its maps have strings for keys").into();
    let with_ids = json(&status);
    status.hot_ids = None;
    Pages { with_ids, for_strangers: json(&status) }
}
