//! Gives the orders of an accepted plan: stops each group, [reviews](crate::review) its source, and begins its new history.
//!
//! The command keeps no state that matters. A replica that has stopped leaves all its pushes on its disk, so if the command dies at
//! any point, the next run finds them there.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Answer, ClusterMap, Decline, HistoryId, Op, OrderStep, ShardId, Source};
use futures_util::stream::{self, StreamExt};

use crate::ask::{SLOW, excuse};
use crate::error::AGAIN;
use crate::patience::{MAX_SILENCE, RETRY_PAUSE};
use crate::rewound::Rewound;
use crate::words::group_names;
use crate::{Backup, Error, Io, RecoveryPlan, Restart, Review, Survey};

/// Each may take two seconds, while its node waits for word from the dead.
const PARALLEL_ORDERS: usize = 128;
/// Between two repetitions of an order that its node is still at work on.
const ORDER_PAUSE: Duration = Duration::from_millis(50);
/// Each has a file of the snapshot open.
const PARALLEL_REFILLS: usize = 8;

/// The orders of one wave are given together, and only if none before was refused.
#[derive(Clone, Copy, PartialEq)]
enum Wave {
    /// Shards that may be serving out of sight, with tables that nobody in sight knows. A new catalog would drop those.
    Unseen,
    /// Shards on [old disks](crate::OldDisks). A run that had ended the halt first, and then died, would leave no sign of them.
    OnOldDisks,
    Catalog,
    Rest,
    /// They come last, since loading them may take long.
    Refilled,
}

impl Wave {
    fn of(restart: &Restart, map: &ClusterMap, has_catalog: bool) -> Self {
        let needs_catalog = restart.undoes.is_some() || map.placement(restart.shard).is_none();
        match restart.shard {
            ShardId::CATALOG => Self::Catalog,
            _ if restart.source == Source::Snapshot => Self::Refilled,
            _ if restart.is_on_old_disks && !(has_catalog && needs_catalog) => Self::OnOldDisks,
            _ if has_catalog && is_unseen(restart) && !needs_catalog => Self::Unseen,
            _ => Self::Rest,
        }
    }
}

fn is_unseen(Restart { shard, source, given_up, forced, .. }: &Restart) -> bool {
    *shard != ShardId::CATALOG && !matches!(source, Source::Replica(_)) && !given_up.is_empty() && !forced
}

/// What all the orders of one run share.
pub(crate) struct Orders<'a, I> {
    pub(crate) io: &'a I,
    pub(crate) map: &'a Arc<ClusterMap>,
    /// That map with the [splits that it lacks](crate::ownership).
    pub(crate) settled: &'a ClusterMap,
    /// The one that is to begin, for each group.
    pub(crate) histories: &'a BTreeMap<ShardId, HistoryId>,
    /// The time for [their leap](embedps_protocol::History::leap), if the disks may have gone back on purpose.
    pub(crate) leap_at: Option<Duration>,
    pub(crate) backup: Option<&'a dyn Backup>,
    /// It is put off by the time that a snapshot takes to load.
    pub(crate) deadline: &'a Cell<Duration>,
}

impl<I: Io> Orders<'_, I> {
    /// Returns the restarts as they were carried out. The plan's closed shards are only asked whether they object to a new
    /// catalog, and its abandoned children whether they still run.
    pub(crate) async fn give(
        &self,
        restarts: Vec<Restart>,
        plan: &RecoveryPlan,
        mut progress: impl FnMut(&str),
    ) -> Result<Vec<Restart>, Error> {
        let has_catalog = self.histories.contains_key(&ShardId::CATALOG);
        let wave_of = |it: &Restart| Wave::of(it, self.map, has_catalog);
        let waiting = plan.closed.iter().chain(restarts.iter().filter(|it| wave_of(it) != Wave::Unseen));
        let unseen =
            waiting.filter(|it| has_catalog && is_unseen(it) && self.map.placement(it.shard).is_some());
        self.tell_all(&Vec::from_iter(unseen.chain(&plan.abandoned).cloned()), OrderStep::Ask, self.map)
            .await?;
        let mut done = Vec::new();
        for wave in [Wave::Unseen, Wave::OnOldDisks, Wave::Catalog, Wave::Rest, Wave::Refilled] {
            let restarts: Vec<_> = restarts.iter().filter(|it| wave_of(it) == wave).cloned().collect();
            let mut rewound = Rewound::default();
            if let (Wave::Refilled, Some(_), Some(backup)) = (wave, restarts.first(), self.backup) {
                rewound = Rewound::find(self.io, self.map, self.settled, &self.map.tables, backup, &restarts)
                    .await?;
                rewound.text().iter().for_each(|text| progress(text));
                progress("loading the snapshot");
            }
            done.extend(self.restart_all(restarts, &rewound, &mut progress).await?);
        }
        Ok(done)
    }

    /// One group's failure does not leave the others stopped.
    async fn restart_all(
        &self,
        mut running: Vec<Restart>,
        rewound: &Rewound,
        mut progress: impl FnMut(&str),
    ) -> Result<Vec<Restart>, Error> {
        let (mut stopped, mut done, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        loop {
            let results = self.prepare_each(&running, rewound).await;
            for (restart, result) in running.drain(..).zip(results) {
                stopped.extend(result.is_ok().then(|| (restart, self.io.now())));
                outcome = outcome.and(result);
            }
            if stopped.is_empty() {
                return outcome.map(|()| done);
            }
            let survey = Survey::take_from(self.io, self.map.clone(), Op::InspectAncestry).await;
            let reviews =
                Review::of(stopped.iter().map(|(restart, _)| restart), &survey.map, &survey.reports);
            let mut ready = Vec::new();
            for ((restart, since), review) in std::mem::take(&mut stopped).into_iter().zip(reviews) {
                let group = group_names(&[restart.shard]);
                let fail =
                    |why: String| Err(Error::Invalid(format!("cannot recover {group}: {why} {AGAIN}")));
                let has_time = self.io.now() < self.deadline.get();
                match review {
                    Review::Begin => ready.push(restart),
                    Review::StopAgain(better) if has_time => {
                        announce_choice(&better, &restart, &mut progress);
                        running.push(*better);
                    }
                    Review::StopAgain(_) => outcome = outcome.and(fail("its replicas keep changing;".into())),
                    Review::RuleOut(leader, op) if has_time => {
                        progress(&format!("calling off the split of {group}"));
                        _ = self.io.ask(&leader, Some(self.map.cluster), op, self.io.quick()).await;
                        stopped.push((restart, since));
                    }
                    Review::RuleOut(leader, _) => {
                        outcome = outcome.and(fail(format!(
                            "{leader} does not call its split off; see `embedps status`, and"
                        )))
                    }
                    Review::Wait(_) if has_time && self.io.now() - since < MAX_SILENCE => {
                        stopped.push((restart, since))
                    }
                    Review::Wait(why) => outcome = outcome.and(fail(format!("{why}. Wait if you can, and"))),
                    Review::Abandon(why) => outcome = outcome.and(fail(why + ";")),
                }
            }
            outcome = outcome.and(self.tell_all(&ready, OrderStep::Begin, &survey.map).await);
            done.extend(ready);
            if !stopped.is_empty() {
                self.io.sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Stops the groups, and loads those that come from a snapshot.
    async fn prepare_each(&self, restarts: &[Restart], rewound: &Rewound) -> Vec<Result<(), Error>> {
        let (stops, began) = (self.tell_each(restarts, OrderStep::Stop, self.map).await, self.io.now());
        let refills = stream::iter(restarts.iter().zip(stops)).map(async |(restart, stop)| match stop {
            Ok(()) if restart.source == Source::Snapshot => self.refill(restart, rewound).await,
            stop => stop,
        });
        let results = refills.buffered(PARALLEL_REFILLS).collect().await;
        self.deadline.set(self.deadline.get() + (self.io.now() - began));
        results
    }

    async fn tell_all(
        &self,
        restarts: &[Restart],
        step: OrderStep,
        newest: &Arc<ClusterMap>,
    ) -> Result<(), Error> {
        self.tell_each(restarts, step, newest).await.into_iter().collect()
    }

    async fn tell_each(
        &self,
        restarts: &[Restart],
        step: OrderStep,
        newest: &Arc<ClusterMap>,
    ) -> Vec<Result<(), Error>> {
        let orders: Vec<_> = restarts
            .iter()
            .map(|restart| self.tell(restart, step, restart.map_for_order(self.map, newest)))
            .collect();
        stream::iter(orders).buffered(PARALLEL_ORDERS).collect().await
    }

    /// Repeats the order until its node has taken that step.
    async fn tell(&self, restart: &Restart, step: OrderStep, map: &Arc<ClusterMap>) -> Result<(), Error> {
        let random = self.histories.get(&restart.shard).map_or_else(|| self.io.random(), |history| history.0);
        let leaping = self.leap_at.map(|time| restart.leaping(time));
        let (op, mut heard) =
            (leaping.as_ref().unwrap_or(restart).step(step, random, map.clone()), self.io.now());
        loop {
            let reply = self.io.ask(&restart.node, Some(self.map.cluster), op.clone(), SLOW).await;
            match reply {
                Ok(Ok(Answer::Done)) => return Ok(()),
                Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                Ok(Err(Decline::Behind)) => heard = self.io.now(),
                _ => {}
            }
            let why = format!("{}, on {}", group_names(&[restart.shard]), excuse(&restart.node, reply));
            if self.io.now() >= self.deadline.get() {
                return Err(Error::TimedOut { what: "a group to start anew", why });
            }
            if self.io.now() - heard >= MAX_SILENCE {
                return Err(Error::Invalid(format!(
                    "cannot recover {why}. Bring that node back if you can, and {AGAIN}"
                )));
            }
            self.io.sleep(ORDER_PAUSE).await;
        }
    }
}

/// Says so if another node has taken the place of the one that was chosen `before`.
pub(crate) fn announce_choice(now: &Restart, before: &Restart, mut progress: impl FnMut(&str)) {
    if now.node != before.node {
        let group = group_names(&[now.shard]);
        progress(&format!(
            "{group}: {} is now at least as far as {}, and takes its place",
            now.node, before.node
        ));
    }
}
