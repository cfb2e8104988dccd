//! Holds the connections of strangers: a bounded number, on a thread that does nothing else.
//!
//! When it is full, newcomers wait in the kernel's queue, since all the workers of a job may call at once. But the wait
//! is paid for by callers who turn out to be welcome. Without those, the newcomer gets in at once, and the host with the
//! most connections loses its oldest. So sockets that are held open in silence lock nobody out, and a flood from one
//! host pushes out only itself.
//!
//! The workers poll the strangers' sockets, and a crowd's packets can keep them from that for seconds. So the wait is counted
//! in steps by their clock, and a node never takes its own lateness for its callers' silence.
//!
//! A TLS greeting costs the node far more than it costs the caller. So the hosts take turns: each begins one visit in a
//! round of the thread's tasks, while every round accepts many. A flood then waits in here, where it can be pushed out
//! for nothing, and not in the kernel's queue, where everybody would wait behind it.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::panic::Location;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinError, JoinSet};

use crate::SendQueue;

/// After a failed `accept`, which most likely lacked a descriptor.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// The longest wait for a free seat that can be saved up, and what each welcome caller adds to it.
const MAX_PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_PER_WELCOME: Duration = Duration::from_millis(10);
const PATIENCE_STEP: Duration = Duration::from_millis(50);
/// Between two complaints in the log, which a caller must not be able to flood.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(5);

/// A caller's host, and its place in the order of arrival.
type Seat = (IpAddr, u64);

#[derive(Default)]
struct Strangers {
    /// Also those that have been pushed out and have not yet closed their socket.
    tasks: JoinSet<(Seat, bool)>,
    hosts: BTreeMap<IpAddr, Host>,
    seated: usize,
    patience: Duration,
}

#[derive(Default)]
struct Host {
    tasks: BTreeMap<u64, AbortHandle>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// Runs `attend` for each caller, on a new thread, until it is aborted. It gets the caller's number too,
/// and says whether the caller was welcome.
pub fn spawn<F: Future<Output = bool> + Send + 'static>(
    name: &str,
    listener: TcpListener,
    seats: usize,
    attend: impl Fn(TcpStream, SocketAddr, u64) -> F + Send + 'static,
) -> io::Result<AbortHandle> {
    // Callers speak first, and each connection inherits this.
    SendQueue(listener.as_raw_fd()).expect_dialogue();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let workers = Handle::try_current().unwrap_or_else(|_| runtime.handle().clone());
    let listener = {
        let _entered = runtime.enter();
        TcpListener::from_std(listener.into_std()?)?
    };
    let accepting = runtime.spawn(run(listener, seats, workers, attend));
    let handle = accepting.abort_handle();
    std::thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(accepting))?;
    Ok(handle)
}

/// Has the workers poll the socket from the start, so that it never has to wait for the strangers' thread later.
pub fn hand_to(workers: &Handle, stream: TcpStream) -> io::Result<TcpStream> {
    let _entered = workers.enter();
    TcpStream::from_std(stream.into_std()?)
}

async fn run<F: Future<Output = bool> + Send + 'static>(
    listener: TcpListener,
    seats: usize,
    workers: Handle,
    attend: impl Fn(TcpStream, SocketAddr, u64) -> F,
) {
    let mut strangers = Strangers::default();
    for number in 0.. {
        let accepted = listener.accept().await;
        while let Some(ended) = strangers.tasks.try_join_next() {
            strangers.vacate(ended);
        }
        match accepted {
            Ok((stream, from)) => {
                strangers.wait_for_seat(seats, &workers).await;
                if strangers.seated >= seats {
                    complain(format_args!(
                        "{seats} strangers are waiting, so the busiest host's are dropped"
                    ));
                    strangers.push_out();
                }
                strangers.seat((from.ip(), number), attend(stream, from, number));
            }
            Err(error) => {
                complain(format_args!("cannot accept a connection: {error}; check `ulimit -n`"));
                (0..strangers.seated.div_ceil(2)).for_each(|_| strangers.push_out());
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
        while strangers.tasks.len() > seats + seats / 4
            && let Some(ended) = strangers.tasks.join_next().await
        {
            strangers.vacate(ended);
        }
    }
}

impl Strangers {
    async fn wait_for_seat(&mut self, seats: usize, workers: &Handle) {
        if self.seated <= seats / 2 {
            self.patience = MAX_PATIENCE;
        }
        while self.seated >= seats && !self.patience.is_zero() {
            let (began, step) = (Instant::now(), self.patience.min(PATIENCE_STEP));
            let mut ended = tokio::time::timeout(step, self.tasks.join_next()).await.ok();
            if ended.is_none() {
                tokio::select! {
                    next = self.tasks.join_next() => ended = Some(next),
                    _ = workers.spawn(tokio::task::yield_now()) => {}
                }
            }
            self.patience = self.patience.saturating_sub(began.elapsed().min(step));
            match ended {
                Some(Some(ended)) => self.vacate(ended),
                Some(None) => return,
                None => {}
            }
        }
    }

    fn seat(&mut self, (host, number): Seat, visit: impl Future<Output = bool> + Send + 'static) {
        let Host { tasks, turn } = self.hosts.entry(host).or_default();
        let turn = turn.clone();
        let task = self.tasks.spawn(async move {
            let turn = turn.lock().await;
            tokio::task::yield_now().await;
            drop(turn);
            ((host, number), visit.await)
        });
        tasks.insert(number, task);
        self.seated += 1;
    }

    fn push_out(&mut self) {
        let oldest = self.hosts.iter().filter_map(|(host, Host { tasks, .. })| {
            let (number, task) = tasks.first_key_value()?;
            Some((tasks.len(), (*host, *number), task))
        });
        if let Some((_, seat, task)) = oldest.max_by_key(|(count, seat, _)| (*count, !seat.1)) {
            task.abort();
            self.vacate(Ok((seat, false)));
        }
    }

    /// A task that was aborted has already lost its seat.
    fn vacate(&mut self, ended: Result<(Seat, bool), JoinError>) {
        let Ok(((host, number), was_welcome)) = ended else { return };
        self.patience = MAX_PATIENCE.min(self.patience + PATIENCE_PER_WELCOME * u32::from(was_welcome));
        let Some(Host { tasks, .. }) = self.hosts.get_mut(&host) else { return };
        self.seated -= usize::from(tasks.remove(&number).is_some());
        if tasks.is_empty() {
            self.hosts.remove(&host);
        }
    }
}

/// Each place in the code has its own period, so that a flood of one complaint hides no other.
#[track_caller]
pub fn complain(complaint: std::fmt::Arguments) {
    static LAST: Mutex<BTreeMap<&Location, Instant>> = Mutex::new(BTreeMap::new());
    let mut last = LAST.lock().expect("a panic aborts the process");
    if last.get(Location::caller()).is_none_or(|last| last.elapsed() >= COMPLAINT_PERIOD) {
        last.insert(Location::caller(), Instant::now());
        tracing::warn!("{complaint}");
    }
}
