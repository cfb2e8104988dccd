//! Finds out, whenever the node asks, which nodes an address in `--join` leads to.
//!
//! No connection is kept, because a service's name may lead elsewhere the next time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_net::{Credentials, Error, Purpose};
use embedps_protocol::Address;
use embedps_protocol::peer::Lane;
use tokio::sync::Notify;

use crate::inbox::{Inbox, Urgent};
use crate::peers::OutageLog;

/// Longer than a connection and its handshake may take.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Seeds {
    credentials: Credentials,
    inbox: Inbox,
    /// Each wakes the task of one seed.
    wanted: BTreeMap<Address, Arc<Notify>>,
}

impl Seeds {
    pub(crate) fn new(credentials: Credentials, inbox: Inbox) -> Self {
        Self { credentials, inbox, wanted: BTreeMap::new() }
    }

    pub(crate) fn meet(&mut self, seed: Address) {
        let wanted = self.wanted.entry(seed).or_insert_with_key(|seed| {
            let wanted = Arc::new(Notify::new());
            tokio::spawn(serve(seed.clone(), wanted.clone(), self.credentials.clone(), self.inbox.clone()));
            wanted
        });
        wanted.notify_one();
    }
}

async fn serve(seed: Address, wanted: Arc<Notify>, credentials: Credentials, inbox: Inbox) {
    let mut trouble = OutageLog::new(format!("{seed} in --join"));
    loop {
        wanted.notified().await;
        let purpose = Purpose::Peer(Lane::Control);
        let met = embedps_net::meet_by_address(vec![seed.clone()], purpose, &credentials, PATIENCE).await;
        let answers: Vec<_> = met
            .iter()
            .filter_map(|(_, at, reached)| Some((at.as_ref()?.is_ipv4(), reached.is_ok())))
            .collect();
        let (mut nodes, mut failure) = (Vec::new(), Error::TimedOut);
        for (.., reached) in met {
            match reached {
                Ok(node) => nodes.push(node),
                Err(error) if !failure.is_permanent() => failure = error,
                Err(_) => {}
            }
        }
        if nodes.is_empty() {
            trouble.failed(&failure);
        } else {
            trouble.ended();
            inbox.post(Urgent::Seed(seed.clone(), nodes, have_most_answered(&answers)));
        }
    }
}

/// Of each address: whether it is of IPv4, and whether it has answered. Nodes often listen on only one of the two kinds.
fn have_most_answered(answers: &[(bool, bool)]) -> bool {
    let count = |wanted| answers.iter().filter(|it| **it == wanted).count();
    [true, false]
        .into_iter()
        .all(|kind| count((kind, true)) == 0 || count((kind, true)) > count((kind, false)))
}

#[cfg(test)]
mod tests {
    use super::have_most_answered;

    #[test]
    fn only_the_kinds_of_address_that_answer_are_counted() {
        assert!(have_most_answered(&[(true, true), (false, false)]));
        assert!(have_most_answered(&[(true, true), (true, true), (true, false)]));
        assert!(!have_most_answered(&[(true, true), (true, false), (false, false)]));
    }
}
