//! Keeps connections from using up the descriptors of the program that a client runs in.
//!
//! A worker has a connection to each of up to thousands of nodes, and a process usually starts with a limit of 1,024. So the
//! limit is raised, and a client's sockets take only high numbers. The program's own files then always find a low one,
//! which `select` needs too.

use std::io;

use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpSocket;

/// All that `select` can watch. Under a low limit, a quarter of that is left alone instead.
const LEFT_TO_THE_PROGRAM: usize = 1024;

/// Allows the process as many descriptors as it may have.
pub fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    // If it fails, the old limit may still be enough.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// How many the process may have open now.
pub fn descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// The same socket, under a number that is not left to the program.
pub(crate) fn move_up(socket: TcpSocket) -> io::Result<TcpSocket> {
    let limit = descriptor_limit();
    match fcntl_dupfd_cloexec(socket, LEFT_TO_THE_PROGRAM.min(limit / 4) as i32) {
        Ok(moved) => Ok(TcpSocket::from_std_stream(moved.into())),
        Err(Errno::MFILE) => Err(io::Error::other(format!(
            "this process may open only {limit} files, which leaves none for another connection; raise `ulimit -Hn`"
        ))),
        Err(other) => Err(other.into()),
    }
}
