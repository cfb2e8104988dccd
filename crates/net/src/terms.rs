//! What a token is limited to, besides its role. The terms are part of the token's text, and its HMAC covers them.

use std::time::{Duration, SystemTime};

use embedps_protocol::Prefix;
use tokio::time::sleep;

use crate::hex::hex;

/// A timer stands still while the machine sleeps, and does not follow a clock that is set.
const CLOCK_PERIOD: Duration = Duration::from_secs(10);

/// The default limits nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// Of the tables and writers that the token is for.
    pub prefix: Option<Prefix>,
    /// In seconds since 1970. Each node goes by its own clock.
    pub expiry_s: Option<u64>,
}

impl Terms {
    /// The most that [`Self::text`] takes, with room for further terms.
    pub(crate) const MAX_BYTES: usize = 2 * Prefix::MAX_BYTES + 256;

    /// For a token that lasts at least so long from now, or for ever.
    pub fn new(prefix: Option<Prefix>, lifetime: Option<Duration>) -> Self {
        Self { prefix, expiry_s: lifetime.map(|span| (since_1970() + span).as_secs_f64().ceil() as u64) }
    }

    /// Each term is a dash, a letter and its value. A prefix is in hex, since a token must be one plain word.
    pub(crate) fn text(&self) -> String {
        let prefix = self.prefix.iter().map(|prefix| format!("-p{}", hex(prefix.to_string().as_bytes())));
        prefix.chain(self.expiry_s.map(|expiry_s| format!("-e{expiry_s}"))).collect()
    }

    /// `None` for a term that this program does not know. To ignore it would grant too much.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut terms = Self::default();
        for term in text.split('-').skip(1) {
            match term.split_at_checked(1)? {
                ("p", digits) => {
                    terms.prefix = Some(String::from_utf8(from_hex(digits)?).ok()?.parse().ok()?)
                }
                ("e", digits) => terms.expiry_s = Some(digits.parse().ok()?),
                _ => return None,
            }
        }
        Some(terms)
    }

    pub(crate) fn has_expired(&self) -> bool {
        self.time_left() == Some(Duration::ZERO)
    }

    /// Returns once the token has expired.
    pub(crate) async fn expired(&self) {
        while let Some(left) = self.time_left() {
            if left.is_zero() {
                return;
            }
            sleep(left.min(CLOCK_PERIOD)).await;
        }
        std::future::pending().await
    }

    fn time_left(&self) -> Option<Duration> {
        self.expiry_s.map(|expiry_s| Duration::from_secs(expiry_s).saturating_sub(since_1970()))
    }
}

fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn from_hex(digits: &str) -> Option<Vec<u8>> {
    (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok()).collect()
}
