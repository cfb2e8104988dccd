//! Runs many seeds and sums them up, or replays one.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use clap::Parser;
use embedps_sim::{
    Coverage, Failure, SPLIT_HITS, Success, Trace, run, run_alterations, run_cuts, run_evictions,
    run_lasting, run_removals, run_rollbacks, run_splits, run_turnover, run_upgrades, run_writers,
};

/// A run makes and frees millions of small blocks.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One name a line. A run of [`COVERING_SEEDS`] or more fails unless it has reached each.
const REQUIRED_PATHS: &str = include_str!("../required-paths.txt");
const COVERING_SEEDS: u64 = 2000;
const LISTED_SEEDS: usize = 8;
const PROGRESS_PERIOD: Duration = Duration::from_secs(30);

/// Runs the real embedps server and client logic under simulated faults.
#[derive(Parser)]
struct Args {
    /// Run this many seeds
    #[arg(long, required_unless_present = "seed")]
    seeds: Option<u64>,
    /// Begin with this one
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Run this many at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Begin no more seeds once one has failed with a message that starts like this
    #[arg(long, requires = "seeds")]
    stop_at: Option<String>,
    /// Print each seed's fingerprint. A change that keeps them all has kept the behaviour
    #[arg(long, requires = "seeds")]
    fingerprints: bool,
    /// Aim all faults at old disks and changes of members
    #[arg(long, group = "mode")]
    turnover: bool,
    /// Put majorities back on old disks
    #[arg(long, group = "mode")]
    rollbacks: bool,
    /// Add named writers that are killed and resume
    #[arg(long, group = "mode")]
    writers: bool,
    /// Leave a minority with its faults, and require the others to serve
    #[arg(long, group = "mode")]
    lasting: bool,
    /// Aim old disks and reboots at a group with a voter that is given up, or stuck
    #[arg(long, group = "mode")]
    removals: bool,
    /// Alter and rename tables under training
    #[arg(long, group = "mode")]
    alterations: bool,
    /// Restart nodes with either of two releases, and finalize the upgrade among the faults
    #[arg(long, group = "mode")]
    upgrades: bool,
    /// Hold tables with a capacity to an exact LRU cache
    #[arg(long, group = "mode")]
    evictions: bool,
    /// Split the shards during runs of the other kinds, and during disasters
    #[arg(long, group = "mode")]
    splits: bool,
    /// Take cuts, and hold their pages to what the rows were
    #[arg(long, group = "mode")]
    cuts: bool,
    /// In any mode, count one client as a crowd, and give the nodes short lines of pulls
    #[arg(long)]
    crowd: bool,
    /// Replay one seed
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Print its faults, and what the nodes log
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Print every message, disk request and call of a worker as well
    #[arg(long, requires = "seed")]
    messages: bool,
    /// Leave out what is about any other shard: a number, or `catalog`
    #[arg(long, requires = "seed")]
    shard: Option<String>,
}

type Run = fn(u64) -> Result<Success, Failure>;

impl Args {
    fn run(&self, seed: u64) -> Result<Success, Failure> {
        self.mode().1(seed)
    }

    /// Its option, and its run.
    fn mode(&self) -> (&'static str, Run) {
        match self {
            Self { turnover: true, .. } => (" --turnover", run_turnover),
            Self { rollbacks: true, .. } => (" --rollbacks", run_rollbacks),
            Self { writers: true, .. } => (" --writers", run_writers),
            Self { lasting: true, .. } => (" --lasting", run_lasting),
            Self { removals: true, .. } => (" --removals", run_removals),
            Self { evictions: true, .. } => (" --evictions", run_evictions),
            Self { alterations: true, .. } => (" --alterations", run_alterations),
            Self { cuts: true, .. } => (" --cuts", run_cuts),
            Self { upgrades: true, .. } => (" --upgrades", run_upgrades),
            Self { splits: true, .. } => (" --splits", run_splits),
            _ => ("", run),
        }
    }
}

#[derive(Default)]
struct Summary {
    passed: u64,
    simulated: Duration,
    coverage: Coverage,
    fingerprints: BTreeMap<u64, u64>,
    /// By kind, and then by seed.
    failures: BTreeMap<String, BTreeMap<u64, Failure>>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.crowd {
        embedps_sim::force_crowds();
    }
    let passed = match (args.seed, args.seeds) {
        (Some(seed), _) => replay(seed, &args),
        (None, seeds) => sweep(seeds.unwrap_or_default(), &args),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, args: &Args) -> bool {
    let trace = Trace { messages: args.messages, shard: args.shard.clone() };
    let _guard = (args.trace || args.messages).then(|| trace.start());
    let outcome = args.run(seed);
    match &outcome {
        Ok(it) => println!("seed {seed} passed in {:.1?}; fingerprint {:016x}", it.simulated, it.fingerprint),
        Err(it) => {
            println!("seed {seed} FAILED at {:.6?} on {} ({})\n{}", it.at, it.host, it.place, it.message)
        }
    }
    outcome.is_ok()
}

fn sweep(seeds: u64, args: &Args) -> bool {
    let threads = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (began, taken, mut summary) = (Instant::now(), AtomicU64::new(0), Summary::default());
    std::thread::scope(|scope| {
        let (sender, outcomes) = mpsc::sync_channel(threads);
        for sender in std::iter::repeat_n(sender, threads) {
            let next = || Some(taken.fetch_add(1, Ordering::Relaxed)).filter(|nth| *nth < seeds);
            let mut own = std::iter::from_fn(next).map(move |nth| args.first.wrapping_add(nth));
            scope.spawn(move || own.try_for_each(|seed| sender.send((seed, args.run(seed))).ok()));
        }
        let mut reported = began;
        for (done, (seed, outcome)) in (1u64..).zip(outcomes) {
            match outcome {
                Ok(success) => {
                    summary.passed += 1;
                    summary.fingerprints.extend(args.fingerprints.then_some((seed, success.fingerprint)));
                    summary.simulated += success.simulated;
                    for (name, count) in success.coverage {
                        *summary.coverage.entry(name).or_default() += count;
                    }
                }
                Err(failure) => {
                    if !summary.failures.contains_key(&failure.kind()) {
                        eprintln!("seed {seed} failed: {}", failure.kind());
                    }
                    if args.stop_at.as_ref().is_some_and(|opening| failure.message.starts_with(opening)) {
                        taken.store(seeds, Ordering::Relaxed);
                    }
                    summary.failures.entry(failure.kind()).or_default().insert(seed, failure);
                }
            }
            if reported.elapsed() > PROGRESS_PERIOD {
                reported = Instant::now();
                eprintln!("{done} of {seeds} seeds, {} failed", done - summary.passed);
            }
        }
    });

    summary.fingerprints.iter().for_each(|(seed, it)| println!("seed {seed}: fingerprint {it:016x}"));
    summary.coverage.iter().for_each(|(name, count)| println!("{count:>12}  {name}"));
    for (kind, failures) in &summary.failures {
        let Some((seed, soonest)) = failures.iter().min_by_key(|(_, failure)| failure.at) else { continue };
        let some: Vec<_> = failures.keys().take(LISTED_SEEDS).collect();
        println!(
            "\nFAILED {} times: {kind}\n  seeds {some:?}; the soonest, at {:.3?}:",
            failures.len(),
            soonest.at
        );
        println!("  {:.400}", soonest.message.lines().next().unwrap_or_default());
        let (kind, crowd) = (args.mode().0, if args.crowd { " --crowd" } else { "" });
        println!("  cargo run --release -p embedps-sim --{kind}{crowd} --seed {seed} --trace");
    }
    let is_missed = |path: &&str| summary.coverage.get(path).is_none_or(|count| *count == 0);
    let required: Vec<_> = match args.mode().0 {
        "" if summary.passed >= COVERING_SEEDS => REQUIRED_PATHS.lines().collect(),
        _ if args.splits && summary.passed >= 2 * COVERING_SEEDS => {
            SPLIT_HITS.iter().map(String::as_str).collect()
        }
        _ => Vec::new(),
    };
    let missed: Vec<_> = required.into_iter().filter(is_missed).collect();
    missed.iter().for_each(|path| println!("NEVER REACHED: {path}"));
    let (hours, took) = (summary.simulated.as_secs_f64() / 3600.0, began.elapsed());
    println!("\n{} of {seeds} seeds passed, {hours:.1} simulated hours in {took:.1?}", summary.passed);
    summary.passed == seeds && missed.is_empty()
}
