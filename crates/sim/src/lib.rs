//! Runs the real server and client logic on a simulated network, disks and clocks, under faults.
//!
//! One seed decides everything: the shape of the cluster, its limits, the workload, the weather and the
//! faults. So one seed replays a failure exactly. [`run()`] is a whole seed. A story drives a [`World`] by hand:
//!
//! ```
//! use embedps_sim::{Plan, World, ms};
//!
//! let mut world = World::found(Plan::calm(7));
//! world.power_off(0);
//! world.run_for(ms(1000));
//! world.finish(); // Mends everything, waits for the cluster to heal, and judges the history.
//! ```
//!
//! | module | what it is |
//! |---|---|
//! | `plan` | what a seed draws |
//! | `world`, `time`, `network`, `names`, `disk`, `cpu` | the events, and the things that they happen to |
//! | `machine`, `worker`, `operator` | the drivers of the real node, client and admin logic |
//! | `faults`, `nemesis`, `fault_model`, `disaster`, `regrowth`, `turnover`, `rollbacks`, `writers`, `lasting`, `splits` | what can go wrong, who chooses, and within which bounds |
//! | `referee`, `agreement`, `spread`, `tenancies`, `ledger`, `worker::trials`, `healing` | the oracles: on the wire, on the history, on lifetimes, and on the end state |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod agreement;
mod command;
mod cpu;
mod crowd;
mod cuts;
mod describe;
mod dice;
mod disaster;
mod disk;
mod erasures;
mod fault_model;
mod faults;
mod healing;
mod lasting;
mod ledger;
mod line;
mod machine;
mod names;
mod nemesis;
mod network;
mod operator;
mod packets;
mod permits;
mod plan;
mod recovers;
mod referee;
mod regrowth;
mod rollbacks;
mod run;
mod splits;
mod spread;
mod tenancies;
mod time;
mod trace;
mod turnover;
mod upgrades;
mod worker;
mod world;
mod writers;

pub use crowd::force_crowds;
pub use dice::ms;
pub use disk::{DiskHealth, Image};
pub use faults::LeftBehind;
pub use ledger::Service;
pub use line::WorkersLink;
pub use nemesis::Fault;
pub use network::{Cut, Host, Weather};
pub use plan::{Plan, Workload};
pub use referee::Moment;
pub use run::{
    Failure, Success, run, run_alterations, run_cuts, run_evictions, run_in_tree, run_lasting, run_removals,
    run_rollbacks, run_splits, run_turnover, run_upgrades, run_writers,
};
pub use splits::SPLIT_HITS;
pub use trace::Trace;
pub use world::{Coverage, World};
