//! Holds every read to the client's claims, also one that goes past the core.
//!
//! Pulls and pushes carry the claims themselves. Any other request first gets its answer, or fixes the state that it will read.
//! The core then shows the claims in a pull without keys. A shard that has lost them halts, and so fails the read.

use std::time::Duration;

use embedps_protocol::{Claim, HashRange};

use super::Client;
use crate::{Error, Skip};

impl Client {
    /// Fails unless the shards with these hashes hold every push that they have acknowledged to this client, or an operator has
    /// accepted the loss. A claim that one of them has just `given` spares the request, if it is from the same leader as the pushes.
    pub async fn confirm_pushes(
        &self,
        hashes: HashRange,
        given: Option<Claim>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let Some(plan) = self.driver().lock().core.plan_confirmation(hashes, given) else { return Ok(()) };
        let outages = self
            .driver()
            .pull(&plan, Default::default(), Skip::Nothing, timeout.into())
            .await?
            .take_outages();
        if outages.is_empty() { Ok(()) } else { Err(Error::Unavailable(outages)) }
    }
}
