//! What the members' disks allow a leader: [how fast](crate::grants::LogPace) it may log, and whether it may add rows.

use embedps_protocol::peer::LogRate;
use embedps_protocol::{Member, ShardId};

use super::Replica;
use crate::context::Context;
use crate::grants::group_rate;

impl Replica {
    /// What this replica tells its leader. Slower pushes would not help a disk that does not work.
    pub(super) fn log_rate(&self, cx: &Context) -> Option<LogRate> {
        let is_paced = self.durable && self.shard != ShardId::CATALOG;
        (is_paced && !cx.disk_trouble() && !self.has_failed_checkpoint())
            .then(|| cx.disk.log_pace.rate_of(self.shard, cx.replicas))
    }

    /// At each tick.
    pub(super) fn throttle_pushes(&mut self, cx: &Context) {
        if self.leader.is_none() {
            return;
        }
        let rate = |member: &Member| match member.id == self.meta.id {
            true => self.log_rate(cx),
            false => self.peers.get(member.id).filter(|_| self.is_present(cx, member.id))?.log_rate,
        };
        let members = &self.meta.members;
        let [voters, learners] =
            [&members.voters, &members.learners].map(|it| Vec::from_iter(it.iter().filter_map(rate)));
        let bytes_per_s = group_rate(&voters, &learners, members.majority());
        self.leader_mut().throttle.tick(bytes_per_s, cx.limits.tick);
    }

    /// Whether a request waits for the rate.
    pub(crate) fn is_throttled(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.has_requests() && !leader.throttle.is_open())
    }

    /// A minority's disks have no push refused.
    pub(super) fn has_outgrown_disks(&self, cx: &Context) -> bool {
        self.meta.members.is_majority(|id| match id == self.meta.id {
            true => cx.disk.is_outgrown,
            false => self.peers.get(id).is_some_and(|peer| peer.disk_is_outgrown),
        })
    }
}
