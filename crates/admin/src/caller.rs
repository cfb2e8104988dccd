//! Asks one shard's voters in turn until one answers, through elections and moves.
//!
//! A voter that is late may be paused, or only slow. So the others are asked meanwhile, and its own request stays under way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embedps_net::Callee;
use embedps_protocol::{Address, Answer, ClusterMap, Decline, Op, ShardId};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::ask::{SLOW, excuse};
use crate::{Admin, Error, RETRY_PAUSE};

/// Only a leader takes such a request up, so asking the others costs next to nothing.
const LATE_AFTER: Duration = Duration::from_millis(100);
/// Every voter that is asked for a page sends it.
const PAGE_LATE_AFTER: Duration = Duration::from_secs(1);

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
        let late_after = if matches!(op, Op::Scan { .. }) { PAGE_LATE_AFTER } else { LATE_AFTER };
        let (mut requests, mut awaited) = (FuturesUnordered::new(), BTreeSet::new());
        // Of each voter's last reply, and whether that said that it lacks the cut.
        let mut excuses = BTreeMap::<Address, (String, bool)>::new();
        let mut may_ask = true;
        loop {
            let voters = self.voters();
            // The step after the last voter's is the pause between two rounds.
            for step in 0..=voters.len() {
                let mut asked = None;
                if step < voters.len() {
                    let (node, cluster, op) =
                        (voters[self.turn % voters.len()].clone(), self.map.cluster, &op);
                    self.pass_on();
                    if !may_ask || !awaited.insert(node.clone()) {
                        continue;
                    }
                    asked = Some(node.clone());
                    requests
                        .push(async move { (links.ask(&node, Some(cluster), op.clone(), SLOW).await, node) });
                }
                let until = Instant::now() + if asked.is_some() { late_after } else { RETRY_PAUSE };
                while let Ok(Some((reply, node))) = timeout_at(until, requests.next()).await {
                    let lacks_cut = matches!(reply, Ok(Err(Decline::NoCut(_))));
                    let why = match reply {
                        Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                        Ok(Ok(answer)) => match wanted(answer) {
                            Some(value) => {
                                self.turn = voters.iter().position(|voter| *voter == node).unwrap_or(0);
                                return Ok(value);
                            }
                            None => format!("{node}: its answer does not fit the question"),
                        },
                        other => excuse(&node, other),
                    };
                    awaited.remove(&node);
                    excuses.insert(node.clone(), (why, lacks_cut));
                    if asked == Some(node) {
                        break;
                    }
                }
                if asked.is_none() {
                    sleep_until(until).await;
                }
            }
            excuses.retain(|node, _| voters.contains(node));
            let why = || Vec::from_iter(excuses.values().map(|(why, _)| &**why)).join("; ");
            if excuses.values().filter(|(_, lacks_cut)| *lacks_cut).count() == voters.len().max(1) {
                return Err(Error::CutLost { shard, why: why() });
            }
            may_ask = Instant::now() < deadline;
            if may_ask {
                self.refresh_map(&awaited).await;
            } else if awaited.is_empty() {
                let why = format!("shard {shard} does not serve ({})", why());
                return Err(Error::TimedOut { what: "rows", why });
            }
        }
    }

    fn voters(&self) -> Vec<Address> {
        let voters =
            self.map.placement(self.shard).into_iter().flat_map(|placement| &placement.members.voters);
        voters.map(|voter| voter.node.clone()).collect()
    }

    /// The shard may have moved.
    async fn refresh_map(&mut self, silent: &BTreeSet<Address>) {
        self.map_turn += 1;
        let nodes = self.map.nodes.keys().chain(&self.admin.seeds).filter(|node| !silent.contains(node));
        let Some(node) = nodes.cycle().nth(self.map_turn) else { return };
        if let Ok(map) = self.admin.map_of(node, Callee::Member(Some(self.map.cluster))).await
            && map.version > self.map.version
        {
            self.map = map;
        }
    }
}
