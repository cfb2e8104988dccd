//! Asks one shard's voters in turn until one answers, through elections and moves.
//!
//! A voter that is late may be paused, or only slow. So the others are asked meanwhile, and its own request stays under way,
//! though beyond the caller's patience only while its answer arrives. It may also lead and be out of this caller's reach alone, so between two rounds a
//! follower is asked to pass the request on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embedps_net::Callee;
use embedps_protocol::{Address, Answer, ClusterMap, CutStep, Decline, Op, ShardId, SignedClaim, WorkerMap};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::ask::{Pulse, QUICK, Question, SLOW, excuse};
use crate::patience::RETRY_PAUSE;
use crate::{Admin, Error, MIN_PATIENCE};

/// Only a leader takes such a request up, so asking the others costs next to nothing.
const LATE_AFTER: Duration = Duration::from_millis(100);
/// Every voter that is asked for a page sends it.
const PAGE_LATE_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Caller<'a> {
    admin: &'a Admin,
    map: Arc<WorkerMap>,
    pub(crate) shard: ShardId,
    /// For each request. Every voter is asked once, however short it is.
    patience: Duration,
    /// For each request, after which the voters that are still silent are given up too.
    limit: Duration,
    /// Picks the voter to ask, and grows when one fails.
    turn: usize,
    /// Picks the node to ask for a newer map.
    map_turn: usize,
}

/// What a [`Caller`] needs of the map.
pub(crate) fn routes(map: &ClusterMap) -> Result<Arc<WorkerMap>, Error> {
    WorkerMap::of(map).ok_or_else(|| Error::Invalid("a node has sent a map without shards".into()))
}

impl Admin {
    async fn update_map(&self, node: &Address, known: &Arc<WorkerMap>) -> Option<Arc<WorkerMap>> {
        let op = Op::WorkerMap { known: Some(known.known()), claims: Default::default() };
        match self.links.ask(node, Some(known.cluster), op, self.links.quick()).await {
            Ok(Ok(Answer::WorkerMap(update))) => update.apply(Some(known)),
            _ => None,
        }
    }
}

impl<'a> Caller<'a> {
    /// It begins with the voter that should lead.
    pub(crate) fn new(admin: &'a Admin, map: Arc<WorkerMap>, shard: ShardId, patience: Duration) -> Self {
        let leader = map.location(shard).and_then(|location| location.leader.clone());
        let limit = patience.max(MIN_PATIENCE);
        let mut caller = Self { admin, map, shard, patience, limit, turn: 0, map_turn: 0 };
        caller.turn = caller.voters().iter().position(|voter| Some(voter) == leader.as_ref()).unwrap_or(0);
        caller
    }

    /// Lets each voter that has been asked within the patience take its time.
    pub(crate) fn hearing_all_out(self) -> Self {
        Self { limit: self.patience + SLOW, ..self }
    }

    /// The voter that has just answered.
    pub(crate) fn voter(&self) -> Option<Address> {
        self.voters().into_iter().nth(self.turn)
    }

    /// Goes on with the next voter.
    pub(crate) fn pass_on(&mut self) {
        self.turn += 1;
    }

    /// Returns once the shard has saved this version of the tables, or a later one.
    pub(crate) async fn await_tables(mut self, tables_version: u64) -> Result<(), Error> {
        self.insist(Op::AwaitTables { shard: self.shard, tables_version }, saved).await.map(drop)
    }

    pub(crate) async fn insist<T>(
        &mut self,
        op: Op,
        wanted: impl Fn(Answer) -> Option<T>,
    ) -> Result<T, Error> {
        let (deadline, links, shard) = (Instant::now() + self.patience, &self.admin.links, self.shard);
        let end = Pulse::at(Instant::now() + self.limit);
        let put_off_end = || end.beat(Instant::now() + SLOW);
        let late_after = if matches!(op, Op::Scan { .. }) { PAGE_LATE_AFTER } else { LATE_AFTER };
        // A silent minority must not use up the time of the others.
        let late_after = late_after.min(self.limit / 4);
        // A cut keeps the range that its shard had.
        let needs_range = !matches!(
            op,
            Op::Scan { cut: Some(_), .. }
                | Op::CutWriters { .. }
                | Op::CutOrigin { .. }
                | Op::Cut { step: CutStep::Advance { .. }, .. }
        );
        // These are sent only once their level is active, so a voter that refuses one for its level has missed the upgrade.
        let is_level_active = matches!(op, Op::MarkLoaded { .. } | Op::CutOrigin { .. });
        let question = Question::new(&self.map.ranges, op.clone()).with_map_version(self.map.version);
        let (mut requests, mut awaited) = (FuturesUnordered::new(), BTreeSet::new());
        let mut maps = FuturesUnordered::new();
        // Of each voter's last reply, and whether that said that it lacks the cut.
        let mut excuses = BTreeMap::<Address, (String, bool)>::new();
        // Those whose last reply was that they do not lead. They are still asked directly too, since one may come to.
        let (mut followers, mut relayed, mut relays) = (BTreeSet::new(), FuturesUnordered::new(), 0);
        let mut may_ask = true;
        loop {
            let voters = self.voters();
            // The step after the last voter's is the pause between two rounds.
            for step in 0..=voters.len() {
                let mut asked = None;
                if step < voters.len() {
                    let (node, callee, op) = (
                        voters[self.turn % voters.len()].clone(),
                        Callee::Member(Some(self.map.cluster)),
                        &question,
                    );
                    self.pass_on();
                    if !may_ask || !awaited.insert(node.clone()) {
                        continue;
                    }
                    asked = Some(node.clone());
                    requests.push(async move {
                        (links.call_and_watch(&node, callee, op.clone(), SLOW, put_off_end).await, node)
                    });
                } else if may_ask
                    && maps.is_empty()
                    && let Some(node) = self.next_to_ask_for_map(&awaited)
                {
                    // The shard may have moved.
                    let (admin, known) = (self.admin, self.map.clone());
                    maps.push(async move { admin.update_map(&node, &known).await });
                }
                if step == voters.len()
                    && may_ask
                    && relayed.is_empty()
                    && op.relayable_to().is_some()
                    && voters.iter().any(|voter| !followers.contains(voter))
                    && let Some(node) = followers.iter().cycle().nth(relays).cloned()
                {
                    let (cluster, op) = (self.map.cluster, question.clone());
                    relayed.push(async move { (links.ask_through(&node, cluster, op, QUICK).await, node) });
                    relays += 1;
                }
                let until = Instant::now() + if asked.is_some() { late_after } else { RETRY_PAUSE };
                loop {
                    let (reply, node) = tokio::select! {
                        biased;
                        Some(replied) = requests.next() => replied,
                        Some(replied) = relayed.next() => match replied {
                            (Ok(Ok(_)), _) => replied,
                            _ => continue,
                        },
                        Some(map) = maps.next() => {
                            if let Some(map) = map.filter(|map| map.version > self.map.version) {
                                if needs_range && map.ranges.of(shard) != self.map.ranges.of(shard) {
                                    return Err(Error::Split { shard, map });
                                }
                                self.map = map;
                            }
                            continue;
                        }
                        () = sleep_until(until.min(end.last())) => break,
                    };
                    if matches!(reply, Ok(Err(Decline::NotLeader))) {
                        followers.insert(node.clone());
                    } else {
                        followers.remove(&node);
                    }
                    let lacks_cut = matches!(reply, Ok(Err(Decline::NoCut(_))));
                    let why = match reply {
                        Ok(Ok(Answer::Refused(refusal))) if is_level_active && refusal.is_for_level() => {
                            format!("{node} has missed the upgrade")
                        }
                        Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                        Ok(Ok(answer)) => match wanted(answer) {
                            Some(value) => {
                                self.turn =
                                    self.voters().iter().position(|voter| *voter == node).unwrap_or(0);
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
            }
            excuses.retain(|node, _| voters.contains(node));
            if excuses.values().filter(|(_, lacks_cut)| *lacks_cut).count() == voters.len().max(1) {
                let why = Vec::from_iter(excuses.values().map(|(why, _)| &**why)).join("; ");
                return Err(Error::CutLost { shard, why });
            }
            may_ask = Instant::now() < deadline;
            if !may_ask && (awaited.is_empty() || Instant::now() >= end.last()) {
                let silent = awaited.iter().map(|node| excuse(node, Err(embedps_net::Error::TimedOut)));
                let heard = excuses.into_iter().filter(|(node, _)| !awaited.contains(node));
                let whys: Vec<_> = heard.map(|(_, (why, _))| why).chain(silent).collect();
                return Err(Error::Unserved { what: "rows", shard, why: whys.join("; ") });
            }
        }
    }

    fn voters(&self) -> Vec<Address> {
        self.map.location(self.shard).map_or(Vec::new(), |location| location.voters.to_vec())
    }

    fn next_to_ask_for_map(&mut self, silent: &BTreeSet<Address>) -> Option<Address> {
        self.map_turn += 1;
        let nodes = self.map.nodes.keys().chain(&self.admin.seeds).filter(|node| !silent.contains(node));
        nodes.cycle().nth(self.map_turn).cloned()
    }
}

pub(crate) fn saved(answer: Answer) -> Option<SignedClaim> {
    if let Answer::Saved { claim, .. } = answer { Some(claim) } else { None }
}
