//! `embedps serve`.

use std::io;

use embedps_net::{Credentials, Sources};
use embedps_node::Options;

use crate::{Outcome, args};

pub(crate) fn run(args: args::Serve) -> Outcome {
    if args.exit_with_stdin {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(0);
        });
    }
    Ok(embedps_node::serve(Options {
        listen: args.listen,
        advertise: args.advertise,
        data: args.data,
        join: args.join,
        zone: args.zone.unwrap_or_default(),
        threads: args.threads.map(usize::from),
        memory_limit_bytes: args.memory_limit,
        set_frugal: crate::allocator::set_frugal,
        log_limit_bytes: args.log_limit,
        http: args.http,
        credentials: Credentials::for_node(Sources::from_env())?,
        insecure: args.insecure,
    })?)
}
