//! `embedps recover --from`: the shards whose rows no node has are started from a snapshot, and no other is touched.
//!
//! One node is sent all of a shard's rows, and begins the new history only then. The other replicas copy them as usual.

use std::time::Duration;

use embedps_protocol::{Answer, Decline, Fill, FillContent, Level, Op, ReplicaId};
use futures_util::stream::{self, StreamExt};

use crate::ask::{SLOW, excuse};
use crate::error::AGAIN;
use crate::orders::Orders;
use crate::patience::{MAX_SILENCE, RETRY_PAUSE};
use crate::restore::WRITERS_PER_REQUEST;
use crate::rewound::Rewound;
use crate::{Error, Io, Restart, SnapshotCut};

/// About as long as a node takes over one parcel.
const BUSY_PAUSE: Duration = Duration::from_millis(2);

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
