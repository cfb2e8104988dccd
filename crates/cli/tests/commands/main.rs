//! The commands, run as an operator would, against real processes.

mod harness;
mod healing;
mod refusals;
mod running;
