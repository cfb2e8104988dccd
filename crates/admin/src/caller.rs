//! Asks one shard's voters in turn until one answers, through elections and moves.

use std::sync::Arc;
use std::time::Duration;

use embedps_net::Callee;
use embedps_protocol::{Address, Answer, ClusterMap, Decline, Op, ShardId};
use tokio::time::{Instant, sleep};

use crate::ask::{SLOW, excuse};
use crate::{Admin, Error, RETRY_PAUSE};

#[derive(Clone)]
pub(crate) struct Caller<'a> {
    admin: &'a Admin,
    map: Arc<ClusterMap>,
    pub(crate) shard: ShardId,
    /// For each request. Every voter is asked once, however short it is.
    patience: Duration,
    /// Picks the voter to ask, and grows when one fails.
    turn: usize,
    /// Picks the node to ask for a newer map.
    map_turn: usize,
}

impl<'a> Caller<'a> {
    /// It begins with the voter that should lead.
    pub(crate) fn new(admin: &'a Admin, map: Arc<ClusterMap>, shard: ShardId, patience: Duration) -> Self {
        let leader = map.placement(shard).and_then(|placement| placement.target.first()).cloned();
        let mut caller = Self { admin, map, shard, patience, turn: 0, map_turn: 0 };
        caller.turn = caller.voters().iter().position(|voter| Some(voter) == leader.as_ref()).unwrap_or(0);
        caller
    }

    /// Goes on with the next voter.
    pub(crate) fn pass_on(&mut self) {
        self.turn += 1;
    }

    pub(crate) async fn insist<T>(
        &mut self,
        op: Op,
        wanted: impl Fn(Answer) -> Option<T>,
    ) -> Result<T, Error> {
        let (deadline, links, shard) = (Instant::now() + self.patience, &self.admin.links, self.shard);
        loop {
            let (voters, mut excuses, mut without_cut) = (self.voters(), Vec::new(), 0);
            for _ in &voters {
                let node = &voters[self.turn % voters.len()];
                match links.ask(node, Some(self.map.cluster), op.clone(), SLOW).await {
                    Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                    Ok(Ok(answer)) => match wanted(answer) {
                        Some(value) => return Ok(value),
                        None => excuses.push(format!("{node}: its answer does not fit the question")),
                    },
                    other => {
                        without_cut += usize::from(matches!(other, Ok(Err(Decline::NoCut(_)))));
                        excuses.push(excuse(node, other));
                    }
                }
                self.pass_on();
            }
            if without_cut == voters.len().max(1) {
                return Err(Error::CutLost { shard, why: excuses.join("; ") });
            }
            if Instant::now() >= deadline {
                let why = format!("shard {shard} does not serve ({})", excuses.join("; "));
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
