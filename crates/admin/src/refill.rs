//! `embedps recover --from`: the shards whose rows no node has are started from a snapshot, and no other is touched.
//!
//! One node is sent all of a shard's rows, and begins the new history only then. The other replicas copy them as usual.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{
    Answer, ClusterMap, Decline, Fill, FillContent, Level, NodeState, Op, ReplicaId, ShardId, Source,
    WriterState,
};
use embedps_table::TableSet;
use futures_util::stream::{self, LocalBoxStream, StreamExt};

use crate::ask::{SLOW, excuse};
use crate::orders::{AGAIN, MAX_SILENCE, Orders};
use crate::restore::WRITERS_PER_REQUEST;
use crate::rewound::Rewound;
use crate::{Error, Io, RETRY_PAUSE, Reports, Restart, SnapshotCut};

/// About as long as a node takes over one parcel.
const BUSY_PAUSE: Duration = Duration::from_millis(2);

/// A snapshot that can be read shard by shard.
pub trait Backup {
    /// The writers' positions that the shard of this map has in these tables.
    fn writers(&self, map: &ClusterMap, tables: &TableSet, shard: ShardId) -> Vec<WriterState>;

    /// The index at which that shard or its ancestor was cut, or an earlier one, if it is of this cluster.
    fn cut(&self, map: &ClusterMap, shard: ShardId) -> Option<u64>;

    /// A version that this cluster's tables had before any shard was cut, or 0 if it cannot tell.
    fn tables_version(&self, map: &ClusterMap) -> u64;

    /// The shard's rows in these tables. An error ends the load.
    fn rows<'a>(
        &'a self,
        map: &'a ClusterMap,
        tables: &'a TableSet,
        shard: ShardId,
    ) -> LocalBoxStream<'a, Result<FillContent, String>>;
}

/// Spreads the shards that come from a snapshot by the nodes' memory. All those of a lost replica set may not fit on one.
pub(crate) fn spread(restarts: &mut [Restart], map: &ClusterMap, reports: &Reports) {
    let is_active = |node| map.nodes.get(node).is_some_and(|info| info.state == NodeState::Active);
    let mut counts: BTreeMap<_, _> = reports
        .iter()
        .filter(|(node, _)| is_active(*node))
        .map(|(node, it)| (node, it.replicas.len() as u64))
        .collect();
    for restart in restarts.iter_mut().filter(|restart| restart.source == Source::Snapshot) {
        let roomiest = counts.iter_mut().max_by_key(|(node, count)| {
            let report = &reports[**node];
            let is_fit =
                !(report.unreadable.contains(&restart.shard) || report.out_of_memory || report.disk_trouble);
            // What a node has of the shard makes way for the snapshot before that is loaded.
            let is_vacant = !restart.remains.iter().any(|it| it.node == ***node && it.competes());
            (is_fit, is_vacant, report.memory_limit_bytes / (**count + 1))
        });
        if let Some((node, count)) = roomiest {
            (restart.node, *count) = ((*node).clone(), *count + 1);
        }
    }
}

impl<I: Io> Orders<'_, I> {
    /// Sends the shard to its node, which has taken the step `Stop`.
    pub(crate) async fn refill(&self, restart: &Restart, rewound: &Rewound) -> Result<(), Error> {
        let (shard, tables) = (restart.shard, self.map.tables.clone());
        let fail = |why| {
            Error::Invalid(format!(
                "cannot load shard {shard}, which stays closed: {why}. Mend that, and {AGAIN}"
            ))
        };
        let backup = self.backup.ok_or_else(|| fail("no snapshot is given".into()))?;
        let mut writers = backup.writers(self.settled, &tables, shard);
        rewound.stop(&mut writers);
        let writers = writers.chunks(WRITERS_PER_REQUEST).map(|it| Ok(FillContent::Writers(it.into())));
        let origin = restart.offer.snapshot.as_ref().and_then(SnapshotCut::whole_origin);
        let origin = origin.filter(|_| self.map.level >= Level::THIRD).cloned().map(FillContent::Origin);
        let contents = stream::iter(writers)
            .chain(backup.rows(self.settled, &tables, shard))
            .chain(stream::iter(origin.into_iter().chain([FillContent::End]).map(Ok)));
        let (replica, mut parcels) = (ReplicaId(self.histories[&shard].0), stream::iter(0..).zip(contents));
        while let Some((number, content)) = parcels.next().await {
            let fill = Fill { shard, replica, number, content: content.map_err(fail)? };
            self.send(restart, Op::Fill(fill.into())).await.map_err(fail)?;
        }
        Ok(())
    }

    async fn send(&self, Restart { node, .. }: &Restart, op: Op) -> Result<(), String> {
        let began = self.io.now();
        loop {
            match self.io.ask(node, Some(self.map.cluster), op.clone(), SLOW).await {
                Ok(Ok(Answer::Done)) => return Ok(()),
                Ok(Ok(Answer::Refused(refusal))) => return Err(format!("{node}: {refusal}")),
                reply if self.io.now() - began >= MAX_SILENCE => return Err(excuse(node, reply)),
                Ok(Err(Decline::Busy)) => {
                    self.io.sleep(BUSY_PAUSE.max(self.io.now() - began).min(RETRY_PAUSE)).await
                }
                _ => self.io.sleep(RETRY_PAUSE).await,
            }
        }
    }
}
