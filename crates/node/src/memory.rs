//! Keeps what the process really holds within its memory limit.
//!
//! The node counts its rows and bounds its buffers. But the allocator keeps what was freed, huge pages round
//! everything up, and each thread and each replica takes a little that nothing counts. Only the kernel knows the sum.
//! Clients' sockets come on top, since a control group is charged for those too. So do their unsent bytes, as far as they are more than the slack keeps for them.
//! [Unread](crate::unread) ones have a bound instead: only reading frees them, and a push that is declined for their sake comes again.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use embedps_protocol::Time;
use embedps_store::ReadGate;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use crate::cpu_clock::thread_cpu;
use crate::limits::MemoryBudget;
use crate::socket_gauge::{self, SocketGauge};
use crate::unread::Unread;

/// The least slack at which the allocator may keep free memory. With less, one burst of freed buffers and half-used huge pages
/// would fill the slack between two measurements.
const MIN_LAVISH_SLACK_BYTES: u64 = 512 << 20;
/// Sets the period of measurements: even at 4 GB a second, the process takes only an eighth of its slack in one period.
const SLACK_BYTES_PER_MS: u64 = 32 << 20;
const MAX_PERIOD_MS: u64 = 100;
/// A message that finds no room is read anyway after this long at the front of the queue, since freeing memory may depend on it.
/// This must stay short: the kernel ends a peer's connection that stalls for 5 s, and its message then starts over.
const PATIENCE: Duration = Duration::from_secs(1);
/// What a control group is charged for a connection, even if nothing waits in it.
const SOCKET_BYTES: u64 = 2 << 10;
const RETRY_PERIOD: Duration = Duration::from_millis(2);
/// A purge makes the allocator walk all free memory. The driver then pauses purges for this many times as long as that took.
const PAUSES_PER_PURGE: u32 = 50;
const MIN_PURGE_PAUSE: Duration = Duration::from_millis(25);
/// The system's allocator keeps the free pages between its blocks. So a process that uses it purges them whenever it has grown by
/// this much, even far from its limit.
const UNPURGED_BYTES: u64 = 256 << 10;
const FAR_PURGE_PAUSE: Duration = Duration::from_millis(500);
/// Memory that is kept free for each replica. Each of its queues admits something however small its share is, so under overload a
/// replica grows by up to this much.
const BYTES_OWED_TO_REPLICA: u64 = 16 << 10;

/// How much speed the allocator gives up to keep the process small.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frugality {
    /// It keeps free memory for some seconds.
    Lavish,
    /// It gives free memory back at once.
    Frugal,
    /// It also packs blocks tightly. A process that has begun this never ends it.
    Compact,
}

/// Runs `work` without huge pages, for what a program does before it knows its limit. A few small blocks of many sizes would
/// otherwise take several huge pages, which is a tenth of the smallest node.
pub fn without_huge_pages<T>(work: impl FnOnce() -> T) -> T {
    let had_them = rustix::thread::transparent_huge_pages_are_disabled() == Ok(false)
        && rustix::thread::disable_transparent_huge_pages(true).is_ok();
    let result = work();
    if had_them {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
    }
    result
}

pub(crate) struct MemoryGauge {
    pub(crate) gate: Arc<MemoryGate>,
    period: Duration,
    due: Time,
    /// Once the process holds this much, the allocator keeps no free memory.
    frugal_bytes: u64,
    /// Once the process holds this much, pushes are refused. The rest of the limit is for pushes that are under way.
    pub(crate) full_bytes: u64,
    /// The process takes no huge pages while it holds this much more than the node counts. `None` if it never takes any.
    wasteful_bytes: Option<u64>,
    is_wasteful: bool,
    frugality: Frugality,
    set_frugal: fn(Frugality),
    purge_due: Time,
    /// The least that the process has held since the last purge.
    least_bytes: u64,
}

impl MemoryGauge {
    /// Should come before the process takes much memory: huge pages that it has already are not split.
    pub(crate) fn new(budget: &MemoryBudget, set_frugal: fn(Frugality)) -> Self {
        let (limit_bytes, slack_bytes) = (budget.row_bytes + budget.slack_bytes, budget.slack_bytes);
        let is_small = slack_bytes < MIN_LAVISH_SLACK_BYTES;
        if is_small {
            // If the kernel refuses, pushes are only refused sooner.
            if rustix::thread::disable_transparent_huge_pages(true).is_ok() {
                embedps_table::count_small_pages();
            }
            set_frugal(Frugality::Compact);
        }
        Self {
            gate: Arc::new(MemoryGate::new(budget)),
            period: Duration::from_millis((slack_bytes / SLACK_BYTES_PER_MS).min(MAX_PERIOD_MS)),
            due: Time::default(),
            frugal_bytes: limit_bytes - slack_bytes / 2,
            full_bytes: limit_bytes - slack_bytes / 4,
            wasteful_bytes: (!is_small).then_some(slack_bytes / 2),
            is_wasteful: false,
            frugality: if is_small { Frugality::Compact } else { Frugality::Lavish },
            set_frugal,
            purge_due: Time::default(),
            least_bytes: 0,
        }
    }

    /// Measures the process, if that is due, and returns how much more it may take before pushes are refused. `counted_bytes` is
    /// the part that the node accounts for.
    pub(crate) fn look(&mut self, now: Time, replicas: usize, counted_bytes: u64) -> Option<u64> {
        if now < self.due {
            return None;
        }
        self.due = now + self.period;
        let mut held_bytes = self.gate.held_bytes()?;
        // The allocator leaves most of a huge page unused where blocks of many sizes come and go, and then cannot give it back.
        let is_wasteful =
            self.wasteful_bytes.is_some_and(|bytes| held_bytes >= counted_bytes.saturating_add(bytes));
        if std::mem::replace(&mut self.is_wasteful, is_wasteful) != is_wasteful {
            let _ = rustix::thread::disable_transparent_huge_pages(is_wasteful);
        }
        let owed_bytes = replicas as u64 * BYTES_OWED_TO_REPLICA;
        let is_near = held_bytes + owed_bytes >= self.frugal_bytes;
        let frugality = match self.frugality {
            Frugality::Compact => Frugality::Compact,
            _ if is_near => Frugality::Frugal,
            _ => Frugality::Lavish,
        };
        self.least_bytes = self.least_bytes.min(held_bytes);
        let has_crept = frugality == Frugality::Compact && held_bytes >= self.least_bytes + UNPURGED_BYTES;
        if std::mem::replace(&mut self.frugality, frugality) != frugality
            || (is_near && now >= self.purge_due)
            || (has_crept && now >= self.purge_due + FAR_PURGE_PAUSE)
        {
            let began = thread_cpu();
            (self.set_frugal)(frugality);
            self.purge_due = now + MIN_PURGE_PAUSE.max(thread_cpu().saturating_sub(began) * PAUSES_PER_PURGE);
            held_bytes = self.gate.held_bytes()?;
            self.least_bytes = held_bytes;
        }
        Some(self.full_bytes.saturating_sub(held_bytes + owed_bytes))
    }
}

/// Leaves large messages in their sockets, and large entries on the disk, while the process has no room for them.
///
/// A queue can turn a message down only once it has been read, and every connection may be bringing one.
#[derive(Debug)]
pub(crate) struct MemoryGate {
    /// Kept open, since descriptors may run out.
    statm: Option<File>,
    /// A message is read only if the process stays within this much.
    socket_bytes: u64,
    /// The same bound for reading entries from the disk. It is higher, since other replicas wait for entries.
    disk_bytes: u64,
    /// A read below this size never waits.
    large_bytes: u64,
    /// The size of the messages that are being read. The kernel counts only the part that has arrived.
    coming_bytes: AtomicU64,
    /// While the process holds less than this, nothing depends on the exact amount.
    far_bytes: u64,
    pub(crate) sockets: SocketGauge,
    /// See [`crate::borrowing`].
    borrowed_bytes: AtomicU64,
    pub(crate) unread: Unread,
    /// One for each [`Sender`], so that no backlog of clients keeps a replica from catching up.
    lines: [GateQueue; 2],
}

#[derive(Clone, Copy)]
pub(crate) enum Sender {
    Client,
    Peer,
}

#[derive(Debug, Default)]
struct GateQueue {
    front: Mutex<()>,
    /// Held by the one message that is being read without room. Without this lock, slow messages would add up beyond the limit.
    overdraft: Mutex<()>,
}

/// Counts a message against the gate. Keep it until the message has been read.
pub(crate) struct GatePermit<'a> {
    gate: &'a MemoryGate,
    bytes: u64,
    _overdraft: Option<MutexGuard<'a, ()>>,
}

impl Drop for GatePermit<'_> {
    fn drop(&mut self) {
        self.gate.coming_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl ReadGate for MemoryGate {
    fn await_room(&self, bytes: u64) {
        let deadline = Instant::now() + PATIENCE;
        while bytes >= self.large_bytes && !self.fits(bytes, self.disk_bytes) && Instant::now() < deadline {
            std::thread::sleep(RETRY_PERIOD);
        }
    }
}

impl MemoryGate {
    pub(crate) fn new(budget: &MemoryBudget) -> Self {
        let eighth_bytes = budget.slack_bytes / 8;
        Self {
            statm: File::open("/proc/self/statm").ok(),
            socket_bytes: budget.row_bytes + 5 * eighth_bytes,
            disk_bytes: budget.row_bytes + 6 * eighth_bytes,
            large_bytes: eighth_bytes / 2,
            coming_bytes: AtomicU64::new(0),
            far_bytes: budget.row_bytes + 2 * eighth_bytes,
            sockets: SocketGauge::new(budget.socket_bytes()),
            borrowed_bytes: AtomicU64::new(0),
            unread: Unread::new(budget.socket_bytes() as usize),
            lines: Default::default(),
        }
    }

    /// Starts a thread that measures the sockets' buffers.
    pub(crate) fn watch_sockets(self: &Arc<Self>) -> std::io::Result<()> {
        let gate = self.clone();
        let watch = move || {
            loop {
                gate.sockets.watch(gate.held_bytes().map_or(0, |bytes| gate.far_bytes.saturating_sub(bytes)));
                std::thread::sleep(socket_gauge::PERIOD);
            }
        };
        std::thread::Builder::new().name("sockets".into()).spawn(watch).map(drop)
    }

    pub(crate) async fn let_in(&self, sender: Sender, length: usize) -> Option<GatePermit<'_>> {
        let bytes = length as u64;
        if bytes < self.large_bytes {
            return None;
        }
        let line = &self.lines[sender as usize];
        let _front = line.front.lock().await;
        let (deadline, mut overdraft) = (Instant::now() + PATIENCE, None);
        while overdraft.is_none() && !self.fits(bytes, self.socket_bytes) {
            sleep(RETRY_PERIOD).await;
            overdraft = line.overdraft.try_lock().ok().filter(|_| Instant::now() >= deadline);
        }
        self.coming_bytes.fetch_add(bytes, Relaxed);
        Some(GatePermit { gate: self, bytes, _overdraft: overdraft })
    }

    fn fits(&self, bytes: u64, most_bytes: u64) -> bool {
        let coming_bytes = self.coming_bytes.load(Relaxed);
        self.held_bytes().is_none_or(|held_bytes| held_bytes + coming_bytes + bytes <= most_bytes)
    }

    /// Exempts `bytes` of what the process holds, which sibling nodes have lent to it.
    pub(crate) fn borrow(&self, bytes: u64) {
        self.borrowed_bytes.store(bytes, Relaxed);
    }

    fn held_bytes(&self) -> Option<u64> {
        Some(self.process_bytes()?.saturating_sub(self.borrowed_bytes.load(Relaxed)))
    }

    /// What is resident, less the pages of files, which the kernel can take back, and what it holds for the sockets.
    pub(crate) fn process_bytes(&self) -> Option<u64> {
        let mut line = [0; 160];
        let len = self.statm.as_ref()?.read_at(&mut line, 0).ok()?;
        let mut pages = str::from_utf8(&line[..len]).ok()?.split(' ').skip(1).map(str::parse::<u64>);
        let (resident, of_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
        let socket_bytes = self.unread.connections() as u64 * SOCKET_BYTES + self.sockets.excess_bytes();
        Some(resident.saturating_sub(of_files) * rustix::param::page_size() as u64 + socket_bytes)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_message_waits_for_those_that_are_being_read_but_not_for_ever() {
        const TIB: usize = 1 << 40;
        let gate = MemoryGate::new(&MemoryBudget { row_bytes: 0, slack_bytes: 8 * TIB as u64 });
        let at_once = async |bytes| timeout(PATIENCE / 2, gate.let_in(Sender::Client, bytes)).await;
        let first = at_once(3 * TIB).await.unwrap();
        assert!(at_once(3 * TIB).await.is_err(), "both are let in");
        drop(first);
        let _second = at_once(3 * TIB).await.unwrap();
        let _third = timeout(2 * PATIENCE, gate.let_in(Sender::Client, 3 * TIB)).await.unwrap();
        assert!(at_once(TIB / 4).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn without_room_peers_are_read_before_the_kernel_ends_their_connections() {
        const TIB: usize = 1 << 40;
        let gate = MemoryGate::new(&MemoryBudget { row_bytes: 0, slack_bytes: 8 * TIB as u64 });
        let _held = gate.let_in(Sender::Client, 4 * TIB).await;
        let read = async || drop(gate.let_in(Sender::Peer, 4 * TIB).await);
        let two_lanes_of_two_peers = async { tokio::join!(read(), read(), read(), read()) };
        assert!(timeout(Duration::from_secs(5), two_lanes_of_two_peers).await.is_ok(), "one is cut off");
    }

    #[tokio::test(start_paused = true)]
    async fn without_room_clients_are_read_one_at_a_time_and_hold_up_no_peer() {
        let gate = MemoryGate::new(&MemoryBudget { row_bytes: 0, slack_bytes: 0 });
        let within = async |sender, seconds| timeout(seconds * PATIENCE, gate.let_in(sender, 1)).await;
        let slow = within(Sender::Client, 2).await.unwrap();
        let (next, peer) = tokio::join!(biased; within(Sender::Client, 10), within(Sender::Peer, 2));
        assert!(next.is_err(), "slow messages add up");
        assert!(peer.is_ok(), "a peer waits for clients");
        drop(slow);
        assert!(within(Sender::Client, 2).await.is_ok());
    }
}
