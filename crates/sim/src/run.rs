//! One seed from start to finish, and what became of it.

use std::cell::Cell;
use std::panic;
use std::sync::Once;
use std::time::Duration;

use embedps_table::mix;

use crate::lasting::suffer_lasting_faults;
use crate::nemesis::Nemesis;
use crate::rollbacks::suffer_rollbacks;
use crate::splits::suffer_disasters;
use crate::turnover::{suffer_removals, suffer_turnover};
use crate::writers::suffer_restarts;
use crate::{Coverage, Host, Plan, World, trace};

/// A seed in which every promise held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Success {
    /// Equal in every run of the seed.
    pub fingerprint: u64,
    /// The true time that it took.
    pub simulated: Duration,
    /// What it reached.
    pub coverage: Coverage,
}

/// An oracle failed, or the code under test panicked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The file and line of the panic.
    pub place: String,
    /// By convention the kind of failure, a colon, and the evidence.
    pub message: String,
    /// The true time.
    pub at: Duration,
    /// Whose code ran last.
    pub host: Host,
}

impl Failure {
    /// Equal for failures that probably have one cause.
    pub fn kind(&self) -> String {
        let opening = self.message.split([':', '\n']).next().unwrap_or_default();
        let words: String = opening.chars().filter(|it| !it.is_ascii_digit()).take(100).collect();
        format!("{words} ({})", self.place)
    }
}

thread_local! {
    static IS_IN_RUN: Cell<bool> = const { Cell::new(false) };
    static FAILURE: Cell<Option<Failure>> = const { Cell::new(None) };
}

/// Founds the seed's cluster, deals its faults, and judges the outcome.
pub fn run(seed: u64) -> Result<Success, Failure> {
    run_after(Plan::draw(seed), |_| ())
}

/// As [`run`], during a rolling upgrade.
pub fn run_upgrades(seed: u64) -> Result<Success, Failure> {
    run_after(Plan::draw(seed).upgrading(), World::begin_upgrade)
}

fn run_after(plan: Plan, prepare: fn(&mut World)) -> Result<Success, Failure> {
    judge(|| {
        let mut world = World::found(plan);
        prepare(&mut world);
        let mut world = world.growing();
        Nemesis::torment(&mut world);
        if world.plan.disaster {
            world.suffer_disaster();
        }
        world
    })
}

/// As [`run`] without its disasters, with tables that are altered and renamed all the time.
pub fn run_alterations(seed: u64) -> Result<Success, Failure> {
    run_with(seed, |plan| plan.workload.alterations = true)
}

/// As [`run`] without its disasters, with tables whose rows are evicted all the time.
pub fn run_evictions(seed: u64) -> Result<Success, Failure> {
    run_with(seed, |plan| plan.workload.evictions = true)
}

/// As [`run_alterations`], with rows that expire and are evicted, and cuts that are taken and read all the time.
pub fn run_cuts(seed: u64) -> Result<Success, Failure> {
    judge(|| {
        let mut plan = Plan { disaster: false, ..Plan::draw(seed) };
        (plan.workload.alterations, plan.workload.evictions, plan.workload.lifetimes) = (true, true, true);
        plan.limits.spool_run_bytes = 100 << (seed % 7);
        let mut world = World::found(plan.splitting(mix(seed).is_multiple_of(4)));
        world.use_cuts();
        Nemesis::torment(&mut world);
        world
    })
}

fn run_with(seed: u64, add_work: impl FnOnce(&mut Plan) + panic::UnwindSafe) -> Result<Success, Failure> {
    judge(|| {
        let mut plan = Plan { disaster: false, ..Plan::draw(seed) };
        add_work(&mut plan);
        let mut world = World::found(plan).growing();
        Nemesis::torment(&mut world);
        world
    })
}

/// As [`run`], with all faults aimed at old disks and changes of members.
pub fn run_turnover(seed: u64) -> Result<Success, Failure> {
    judge(|| suffer_turnover(seed, false))
}

/// As [`run_turnover`], with a voter that is given up, and entries that are stuck.
pub fn run_removals(seed: u64) -> Result<Success, Failure> {
    judge(|| suffer_removals(seed))
}

/// As [`run`], with six more nodes, which talk to the catalog through a tree as those of a large cluster do.
pub fn run_in_tree(seed: u64) -> Result<Success, Failure> {
    run_with(seed, |plan| {
        (plan.nodes, plan.limits.max_flat_nodes, plan.limits.tree_fan_in) = (plan.nodes + 6, 0, 2)
    })
}

/// As [`run`], with majorities that go back to old disks.
pub fn run_rollbacks(seed: u64) -> Result<Success, Failure> {
    judge(|| suffer_rollbacks(seed, false))
}

/// As [`run`], with named writers that are killed and resume.
pub fn run_writers(seed: u64) -> Result<Success, Failure> {
    judge(|| suffer_restarts(seed, false))
}

/// As [`run`], with a minority that keeps its faults while the others must serve.
pub fn run_lasting(seed: u64) -> Result<Success, Failure> {
    judge(|| suffer_lasting_faults(seed, false))
}

/// One of the other kinds of run, or a disaster, while the shards are being split.
pub fn run_splits(seed: u64) -> Result<Success, Failure> {
    // A plan takes some of its features from the seed's remainders.
    match mix(seed) % 16 {
        0..=3 => judge(|| suffer_disasters(seed)),
        4 => judge(|| suffer_rollbacks(seed, true)),
        5 => judge(|| suffer_turnover(seed, true)),
        6 => judge(|| suffer_lasting_faults(seed, true)),
        7..=9 => judge(|| suffer_restarts(seed, true)),
        13 => run_after(Plan::draw(seed).splitting(true).upgrading(), World::begin_upgrade),
        kind => run_with(seed, move |plan| {
            (plan.workload.alterations, plan.workload.evictions) =
                (matches!(kind, 10 | 11), matches!(kind, 11 | 12));
            *plan = plan.clone().splitting(true);
        }),
    }
}

fn judge(suffer: impl FnOnce() -> World + panic::UnwindSafe) -> Result<Success, Failure> {
    record_panics();
    IS_IN_RUN.set(true);
    let outcome = panic::catch_unwind(|| {
        let mut world = suffer();
        world.finish();
        Success { fingerprint: world.fingerprint(), simulated: world.now, coverage: world.coverage() }
    });
    IS_IN_RUN.set(false);
    outcome.map_err(|_| FAILURE.take().expect("the hook has seen the panic"))
}

/// Keeps a panic within a run off the terminal, unless the run is being traced.
fn record_panics() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let payload = info.payload();
            let text =
                payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            let place = info.location().map(|it| format!("{}:{}", it.file(), it.line())).unwrap_or_default();
            let (at, host) = trace::scene();
            FAILURE.set(Some(Failure { place, message: text.unwrap_or_default().into(), at, host }));
            if tracing::enabled!(tracing::Level::INFO) || !IS_IN_RUN.get() {
                usual(info);
            }
        }));
    });
}
