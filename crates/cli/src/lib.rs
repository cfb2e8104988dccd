//! The `embedps` command, as a library, so that the binary and the Python package's script are one program.
//!
//! Results go to standard output; progress, logs and errors to standard error. The exit code is 0 for
//! success, 1 for failure and 2 for a wrong command line.

mod admin;
mod allocator;
mod args;
mod follow;
mod gateway;
mod log_queue;
mod logging;
mod options;
mod output;
mod schedule;
mod serve;
mod service;
mod several_nodes;
mod tables;
mod transfer;
mod up;

use std::ffi::OsString;

use clap::Parser;

pub use crate::allocator::Allocator;
use crate::args::{Cli, Command};
use crate::output::{Outcome, tell};

/// Runs a command line, without the program's name, and returns the exit code.
///
/// `this` is how to run this same program again: `up`, `bench` and `demo` start their nodes with it.
pub fn run(this: Vec<OsString>, args: impl IntoIterator<Item = OsString>) -> i32 {
    let words: Vec<_> = args.into_iter().collect();
    let parse = || Cli::try_parse_from([OsString::from("embedps")].into_iter().chain(words.clone()));
    let cli = match embedps_node::without_huge_pages(parse) {
        Ok(cli) => cli,
        Err(error) => {
            let _ = error.print();
            return error.exit_code();
        }
    };
    logging::start();
    embedps_net::raise_descriptor_limit();
    let outcome = match cli.command {
        Command::Up(args) => block_on(up::run(this, args)),
        Command::Serve(args) => serve::run([this, words].concat(), args),
        Command::Init(args) => block_on(admin::init(args)),
        Command::Status(args) => block_on(admin::status(args)),
        Command::Verify(args) => block_on(admin::verify(args)),
        Command::Tables(args) => block_on(tables::run(args)),
        Command::Drain(args) => block_on(admin::drain(args)),
        Command::Split(args) => block_on(admin::split(args)),
        Command::Repairs(args) => block_on(admin::repairs(args)),
        Command::Purge(args) => block_on(admin::purge(args)),
        Command::Recover(args) => block_on(admin::recover(args)),
        Command::Export(args) => block_on(transfer::export(args)),
        Command::Import(args) => block_on(transfer::import(args)),
        Command::Snapshot(args) => block_on(transfer::snapshot(args)),
        Command::Cut(args) => block_on(transfer::cut(args)),
        Command::Restore(args) => block_on(transfer::restore(args)),
        Command::Follow(args) => block_on(follow::run(args)),
        Command::Gateway(args) => gateway::run(args),
        Command::Upgrade(args) => block_on(admin::upgrade(args)),
        Command::Quota(args) => block_on(admin::quota(args)),
        Command::Token(args) => admin::token(args),
        Command::Demo => passed(embedps_bench::demo(&this)),
        Command::Bench(args) => {
            if args.has_crowd() {
                allocator::be_compact();
            }
            passed(embedps_bench::bench(&args, &this))
        }
        Command::Check(args) => passed(embedps_bench::check(&args)),
    };
    logging::finish();
    match outcome {
        Ok(()) => 0,
        Err(error) => {
            tell(&format!("error: {error}"));
            1
        }
    }
}

fn block_on(command: impl Future<Output = Outcome>) -> Outcome {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // The lookup of a name may still hang in a thread.
    runtime.shutdown_background();
    outcome
}

/// For a command that has printed a verdict, and says whether it was good.
fn passed(verdict: Result<bool, impl std::fmt::Display>) -> Outcome {
    match verdict {
        Ok(true) => Ok(()),
        Ok(false) => Err("the checks did not pass".into()),
        Err(error) => Err(format!("{error:#}").into()),
    }
}
