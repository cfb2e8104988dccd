//! `embedps serve`.

use std::ffi::OsString;
use std::io;

use embedps_net::{Credentials, Sources};
use embedps_node::Options;
use rustix::process::{Signal, getpid, kill_process};

use crate::output::Outcome;
use crate::{args, block_on, logging, several_nodes};

pub(crate) fn run(line: Vec<OsString>, mut args: args::Serve) -> Outcome {
    if args.exit_with_stdin || args.stop_with_stdin || args.part.is_some() {
        std::thread::spawn(move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            if args.exit_with_stdin && args.part.is_none() {
                std::process::exit(0);
            }
            kill_process(getpid(), Signal::TERM).expect("a process may signal itself");
        });
    }
    let siblings = several_nodes::siblings(&args);
    if let Some(part) = args.part {
        args = several_nodes::share(&args, part, args.port_offset.unwrap_or(part))?;
        logging::sign_as(&args.listen);
    } else if args.data.len() > 1 {
        return block_on(several_nodes::run(line, args));
    }
    let mut sources = Sources::from_env();
    if args.insecure && sources.default_file.take().is_some() {
        tracing::warn!(
            "with --insecure and no secret, anyone who reaches this node can read and drop every table"
        );
    }
    Ok(embedps_node::serve(Options {
        listen: args.listen,
        advertise: args.advertise,
        data: args.data.remove(0),
        join: args.join.concat(),
        zone: args.zone.unwrap_or_default(),
        threads: args.threads.map(usize::from),
        memory_limit_bytes: args.memory_limit,
        siblings,
        set_frugal: crate::allocator::set_frugal,
        log_limit_bytes: args.log_limit,
        http: args.http,
        credentials: Credentials::for_node(sources)?,
        insecure: args.insecure,
        routing_seed: args.routing_seed,
    })?)
}
