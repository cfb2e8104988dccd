//! Tells a connection that is slow from one that carries nothing.
//!
//! The kernel ends a connection whose bytes go unconfirmed. But a proxy that is stuck confirms them and passes nothing
//! on, and one before a narrow link may hold them for long. So only what *arrives* counts, and any byte does: no transfer has a
//! deadline. A side that is waited for, and has nothing to say, sends a *pulse*, which is a message of no bytes.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Error, Outbox};

/// The kernel probes a connection on which nothing has arrived for this long, and ends it if that one packet is lost.
/// So nodes send pulses sooner, which are retransmitted, and this only clears away connections to those that are gone.
pub(crate) const PROBE_AFTER: Duration = Duration::from_secs(60);

/// A connection is given up after so many looks in a row have found that nothing has arrived. Looks are counted, and not
/// time, so that a process that was paused does not blame the others.
pub const MAX_SILENT_LOOKS: u32 = 5;
/// The time between two looks.
pub const LOOK_PERIOD: Duration = Duration::from_secs(2);
const PULSE_PERIOD: Duration = Duration::from_secs(3);

/// Counts what arrives on a connection, and can be looked at during a read. Its clones share the count.
#[derive(Clone, Default)]
pub struct Arrivals(Arc<AtomicU64>);

impl Arrivals {
    /// All that has arrived, whether or not its messages are whole.
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn count(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64, Relaxed);
    }

    /// Lets a read of this connection take as long as bytes keep coming, or ends it with [`Error::Silent`].
    pub async fn unless_silent<T>(
        &self,
        reading: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (mut reading, mut silent_looks) = (pin!(reading), 0);
        while silent_looks < MAX_SILENT_LOOKS {
            let before = self.bytes();
            if let Ok(result) = timeout(LOOK_PERIOD, &mut reading).await {
                return result;
            }
            silent_looks = if self.bytes() == before { silent_looks + 1 } else { 0 };
        }
        Err(Error::Silent)
    }
}

/// Sends pulses for as long as it is awaited, but none behind other messages.
pub async fn keep_pulsing(outbox: &Outbox) -> Infallible {
    loop {
        sleep(PULSE_PERIOD).await;
        outbox.pulse();
    }
}

/// For a connection on which nobody waits. It fills the gaps between answers with just enough pulses that neither kernel ever probes it.
pub async fn keep_alive(outbox: &Outbox) -> Infallible {
    let (period, mut quiet_since) = (PROBE_AFTER / 4 * 3, Instant::now());
    loop {
        sleep_until(quiet_since + period).await;
        quiet_since = outbox.written_at().filter(|at| *at > quiet_since).unwrap_or_else(|| {
            outbox.pulse();
            Instant::now()
        });
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::peer::Hello;
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;
    use crate::{Reader, Writer};

    #[tokio::test(start_paused = true)]
    async fn a_message_may_take_any_time_but_must_not_stand_still() {
        let (mut near, far) = duplex(64);
        let mut reader = Reader::new(far);
        let arrivals = reader.arrivals();
        let trickling = async {
            for byte in [&100u32.to_le_bytes()[..], &[7; 100], &[9, 0, 0, 0, 1]].concat() {
                sleep(LOOK_PERIOD * (MAX_SILENT_LOOKS - 1)).await;
                near.write_all(&[byte]).await.unwrap();
            }
        };
        let reading = async {
            assert_eq!(arrivals.unless_silent(reader.read_bytes()).await.unwrap(), [7; 100][..]);
            assert!(matches!(arrivals.unless_silent(reader.read_bytes()).await, Err(Error::Silent)));
            assert_eq!(arrivals.bytes(), 109);
        };
        tokio::join!(trickling, reading);
    }

    #[tokio::test(start_paused = true)]
    async fn pulses_keep_a_quiet_connection_and_are_not_read_as_messages() {
        let ((near, far), outbox) = (duplex(64), Outbox::new(1000));
        let (mut writer, mut reader) = (Writer::new(near), Reader::new(far));
        let (arrivals, hello) = (reader.arrivals(), Hello { from: "a".into(), process: 1 });
        let speaking = async {
            let _ = timeout(Duration::from_secs(100), keep_pulsing(&outbox)).await;
            assert!(outbox.send(hello.clone()));
            outbox.close();
        };
        let (_, (), heard) =
            tokio::join!(writer.drain(&outbox), speaking, arrivals.unless_silent(reader.read::<Hello>()));
        assert_eq!(heard.unwrap(), hello);
    }
}
