//! Writes a log on a thread of its own, so that a reader who stalls holds up nobody.
//!
//! While the reader keeps up, whoever logs a line waits until it is written. So a crash loses none, and they keep their
//! order with the program's other output.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

/// Further lines are dropped.
const MAX_LINES: usize = 2048;
/// A reader who takes longer for a line has stalled, until it has taken all that are queued.
const LINE_PATIENCE: Duration = Duration::from_millis(20);
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct LogQueue {
    /// Each line's channel is closed once the line has been written.
    lines: SyncSender<(Vec<u8>, SyncSender<()>)>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    has_stalled: AtomicBool,
    dropped: AtomicU64,
}

impl LogQueue {
    /// `report` is told how many lines were dropped, once the reader has caught up. It may log.
    pub(crate) fn start(mut log: impl Write + Send + 'static, report: impl Fn(u64) + Send + 'static) -> Self {
        let (lines, queued) = sync_channel(MAX_LINES);
        let this = Self { lines, backlog: Arc::default() };
        let backlog = this.backlog.clone();
        std::thread::spawn(move || {
            for first in &queued {
                for (line, _written) in [first].into_iter().chain(queued.try_iter()) {
                    let _ = log.write_all(&line);
                }
                match backlog.dropped.swap(0, Relaxed) {
                    0 => backlog.has_stalled.store(false, Relaxed),
                    lines => report(lines),
                }
            }
        });
        this
    }

    pub(crate) fn write(&self, line: Vec<u8>) {
        let written = self.queue(line);
        if !self.backlog.has_stalled.load(Relaxed)
            && written.recv_timeout(LINE_PATIENCE) == Err(RecvTimeoutError::Timeout)
        {
            self.backlog.has_stalled.store(true, Relaxed);
        }
    }

    pub(crate) fn flush(&self) {
        let _ = self.queue(Vec::new()).recv_timeout(FLUSH_PATIENCE);
    }

    fn queue(&self, line: Vec<u8>) -> Receiver<()> {
        let (sender, written) = sync_channel(0);
        if self.lines.try_send((line, sender)).is_err() {
            self.backlog.dropped.fetch_add(1, Relaxed);
        }
        written
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn each_line_is_written_in_order_or_counted_as_dropped() {
        let (reader, pipe) = std::io::pipe().unwrap();
        let (report, reports) = sync_channel(1);
        let queue = LogQueue::start(pipe, move |lines| report.send(lines).unwrap());
        for number in 0..4 * MAX_LINES {
            queue.write(format!("{number:1000}\n").into_bytes());
        }
        drop(queue);
        let lines = Vec::from_iter(BufReader::new(reader).lines().map(Result::unwrap));
        assert!(lines.is_sorted() && lines.len() >= MAX_LINES);
        assert_eq!(lines.len() + reports.recv().unwrap() as usize, 4 * MAX_LINES);
    }
}
