//! Does harm to the node that leads the most shards, undoes it, and notes when. A split is timed in the same way.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use embedps_local::LocalCluster;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::cluster::Cluster;
use crate::cut::Cut;
use crate::job::{Job, USUAL_LENGTH};
use crate::options::{FaultKind, RunOptions};

/// A slowed node runs for the first and is frozen for the second, in turn.
const SLOW_RUNS: Duration = Duration::from_millis(1);
const SLOW_RESTS: Duration = Duration::from_millis(9);

#[derive(Clone, Copy)]
pub(crate) struct Fault {
    pub(crate) kind: FaultKind,
    /// From the opening of the timed window.
    pub(crate) after: Duration,
    pub(crate) lasts: Duration,
}

/// By the run's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FaultTimes {
    pub(crate) kind: FaultKind,
    pub(crate) node: String,
    pub(crate) shards_led: usize,
    pub(crate) began: Duration,
    pub(crate) ended: Duration,
    /// When every shard had all its replicas again, if that happened.
    pub(crate) healed: Option<Duration>,
}

impl Fault {
    pub(crate) fn new(options: &RunOptions) -> Option<Fault> {
        if let Some(shards) = options.split {
            return Some(Fault {
                kind: FaultKind::Split(shards),
                after: options.fault_after,
                lasts: Duration::ZERO,
            });
        }
        let kind = options.fault?;
        let usual = if kind == FaultKind::Pause { Duration::from_secs(3) } else { USUAL_LENGTH };
        Some(Fault { kind, after: options.fault_after, lasts: options.fault_for.unwrap_or(usual) })
    }

    /// Returns when the cluster has healed.
    pub(crate) fn inflict(
        self,
        cluster: &Cluster,
        nodes: Option<&mut LocalCluster>,
        job: &Job,
        clock: &Clock,
    ) -> Result<FaultTimes> {
        clock.sleep_until(job.opens() + self.after);
        let (doing, undoing) = match self.kind {
            FaultKind::Pause => ("pausing", "resuming"),
            FaultKind::Kill => ("killing", "restarting"),
            FaultKind::Slow => ("slowing", "no longer slowing"),
            FaultKind::Cut | FaultKind::CutPeers => ("cutting off", "reconnecting"),
            FaultKind::Split(shards) => return split(shards, cluster, job, clock),
        };
        let nodes = nodes.context("a fault needs nodes that this command has started")?;
        let (victim, shards_led) = chief_leader(cluster, nodes)?;
        let node = nodes.addresses()[victim].to_string();
        eprintln!("{doing} {node}, which leads {shards_led} shards");
        let began = clock.now();
        let mut cut = None;
        match self.kind {
            FaultKind::Pause => nodes.pause(victim)?,
            FaultKind::Kill => nodes.kill(victim)?,
            FaultKind::Cut | FaultKind::CutPeers => {
                cut = Some(Cut::begin(nodes, victim, self.kind == FaultKind::Cut)?)
            }
            FaultKind::Split(_) => {}
            FaultKind::Slow => {
                while clock.now() < began + self.lasts {
                    nodes.pause(victim)?;
                    std::thread::sleep(SLOW_RESTS);
                    nodes.resume(victim)?;
                    std::thread::sleep(SLOW_RUNS);
                }
            }
        }
        clock.sleep_until(began + self.lasts);
        eprintln!("{undoing} {node}");
        let ended = clock.now();
        match self.kind {
            FaultKind::Pause => nodes.resume(victim)?,
            FaultKind::Kill => nodes.restart(victim)?,
            FaultKind::Slow | FaultKind::Split(_) => {}
            FaultKind::Cut | FaultKind::CutPeers => drop(cut),
        }
        let healed = cluster.await_health(job.patience()).ok().map(|()| clock.now());
        if let Some(healed) = healed {
            eprintln!(
                "every shard has all its replicas again, {:.1} s later",
                (healed - ended).as_secs_f64()
            );
        }
        Ok(FaultTimes { kind: self.kind, node, shards_led, began, ended, healed })
    }
}

fn split(shards: u32, cluster: &Cluster, job: &Job, clock: &Clock) -> Result<FaultTimes> {
    eprintln!("splitting into {shards} shards");
    let began = clock.now();
    cluster.runtime.block_on(cluster.admin.split(shards, |_| ()))?;
    let ended = clock.now();
    let remark = if ended > job.closes() { ", but the load had ended by then; raise --seconds" } else { "" };
    eprintln!("the split took {:.1} s{remark}", (ended - began).as_secs_f64());
    let healed = cluster.await_health(job.patience()).ok().map(|()| clock.now());
    Ok(FaultTimes {
        kind: FaultKind::Split(shards),
        node: String::new(),
        shards_led: 0,
        began,
        ended,
        healed,
    })
}

/// Kills a node of an idle cluster and starts it again. Returns the time until all its replicas serve.
pub(crate) fn time_restart(
    cluster: &Cluster,
    nodes: &mut LocalCluster,
    timeout: Duration,
) -> Result<Duration> {
    let (victim, _) = chief_leader(cluster, nodes)?;
    eprintln!("timing a restart of {}", nodes.addresses()[victim]);
    nodes.kill(victim)?;
    let began = Instant::now();
    nodes.restart(victim)?;
    cluster.await_health(timeout).context("after a restart")?;
    Ok(began.elapsed())
}

/// The node that leads the most shards, and how many.
fn chief_leader(cluster: &Cluster, nodes: &LocalCluster) -> Result<(usize, usize)> {
    let status = cluster.runtime.block_on(cluster.admin.status())?;
    let led = |node| status.shards.iter().filter(|shard| shard.leader.as_ref() == Some(node)).count();
    nodes.addresses().iter().map(led).enumerate().max_by_key(|(_, led)| *led).context("there are no nodes")
}
