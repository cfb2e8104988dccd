//! Reads one shard's rows of a table page by page, while pushes keep arriving and nodes fail.
//!
//! A scan first puts a barrier through the log, and reads only from voters that have applied it. So it sees every
//! push that was acknowledged before it began. Pages are ranges of a hash that is the same on every replica, so
//! any voter can go on where another stopped, and no row is read twice.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_net::Callee;
use embedps_protocol::{Address, Answer, Claims, ClusterMap, Op, ShardId};
use embedps_table::{Cursor, TableId};
use tokio::time::{Instant, sleep};

use crate::ask::{SLOW, excuse};
use crate::{Admin, Error, RETRY_PAUSE};

/// A scan under way.
pub struct Scan<'a> {
    admin: &'a Admin,
    map: Arc<ClusterMap>,
    shard: ShardId,
    table: TableId,
    barrier: Claims,
    patience: Duration,
    /// Picks the voter to ask, and grows when one fails.
    turn: usize,
    /// Picks the node to ask for a newer map.
    map_turn: usize,
}

impl Admin {
    /// Begins a scan. It and each of its pages fail after `patience` without an answer.
    pub async fn scan(
        &self,
        map: Arc<ClusterMap>,
        shard: ShardId,
        table: TableId,
        patience: Duration,
    ) -> Result<Scan<'_>, Error> {
        let mut scan = Scan {
            admin: self,
            map,
            shard,
            table,
            barrier: Claims::default(),
            patience,
            turn: 0,
            map_turn: 0,
        };
        let claims =
            |answer| if let Answer::Saved { claim, .. } = answer { Some([claim].into()) } else { None };
        scan.barrier = scan.insist(Op::Barrier { shard }, claims).await?;
        // That was the leader, which has the most to do.
        scan.turn += 1;
        Ok(scan)
    }
}

impl Scan<'_> {
    /// The bytes of the [`embedps_table::batch::Page`] that starts at this hash.
    pub async fn page(&mut self, hash: u32) -> Result<Bytes, Error> {
        let op = Op::Scan {
            shard: self.shard,
            claims: self.barrier.clone(),
            from: Cursor { table: self.table, hash },
        };
        self.insist(op, |answer| if let Answer::Rows(page) = answer { Some(page) } else { None }).await
    }

    async fn insist<T>(&mut self, op: Op, wanted: impl Fn(Answer) -> Option<T>) -> Result<T, Error> {
        let (deadline, links) = (Instant::now() + self.patience, &self.admin.links);
        loop {
            let (voters, mut excuses) = (self.voters(), Vec::new());
            for _ in &voters {
                let node = &voters[self.turn % voters.len()];
                match links.ask(node, Some(self.map.cluster), op.clone(), SLOW).await {
                    Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                    Ok(Ok(answer)) => match wanted(answer) {
                        Some(value) => return Ok(value),
                        None => excuses.push(format!("{node}: its answer does not fit the question")),
                    },
                    other => excuses.push(excuse(node, other)),
                }
                self.turn += 1;
            }
            if Instant::now() >= deadline {
                let why = format!("shard {} does not serve ({})", self.shard, excuses.join("; "));
                return Err(Error::TimedOut { what: "rows", why });
            }
            sleep(RETRY_PAUSE).await;
            self.refresh_map().await;
        }
    }

    fn voters(&self) -> Vec<Address> {
        let voters =
            self.map.placement(self.shard).into_iter().flat_map(|placement| &placement.members.voters);
        voters.map(|voter| voter.node.clone()).collect()
    }

    /// The shard may have moved.
    async fn refresh_map(&mut self) {
        self.map_turn += 1;
        let Some(node) = self.map.nodes.keys().chain(&self.admin.seeds).cycle().nth(self.map_turn) else {
            return;
        };
        if let Ok(map) = self.admin.map_of(node, Callee::Member(Some(self.map.cluster))).await
            && map.version > self.map.version
        {
            self.map = map;
        }
    }
}
