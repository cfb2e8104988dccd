//! One request to one node, with a short timeout, over a connection that is kept for the next.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use embedps_net::{Callee, Connection, Credentials, Error, Purpose};
use embedps_protocol::{Address, Answer, ClusterId, Decline, Identity, Op, Request, Response};
use tokio::sync::Semaphore;

/// For what a node answers from memory.
pub(crate) const QUICK: Duration = Duration::from_secs(2);
/// For what goes through a log.
pub(crate) const SLOW: Duration = Duration::from_secs(5);
/// With those in use, this stays under the usual limit of 1,024 descriptors.
const MAX_IDLE_CONNECTIONS: usize = 256;
/// For [`Links::ask_in_turn`]. Each takes a connection, of which a node allows a read token few.
const MAX_TURNS_PER_NODE: usize = 8;

/// The node's answer, why it gave none, or why it was not heard.
type Reply = Result<Result<Answer, Decline>, Error>;

pub(crate) struct Links {
    credentials: Credentials,
    idle: Mutex<Vec<(Address, Connection)>>,
    turns: Mutex<BTreeMap<Address, Arc<Semaphore>>>,
}

impl Links {
    pub(crate) fn new(credentials: Credentials) -> Self {
        Self { credentials, idle: Mutex::default(), turns: Mutex::default() }
    }

    /// Asks the node of exactly this name.
    pub(crate) async fn ask(
        &self,
        node: &Address,
        cluster: Option<ClusterId>,
        op: Op,
        timeout: Duration,
    ) -> Reply {
        self.call(node, Callee::Member(cluster), op, timeout).await
    }

    /// As [`Links::ask`], for a caller that may have any number of requests at once. The wait counts towards the timeout.
    pub(crate) async fn ask_in_turn(
        &self,
        node: &Address,
        cluster: ClusterId,
        op: Op,
        timeout: Duration,
    ) -> Reply {
        let turns = {
            let mut all = self.turns.lock().expect("nothing panics under this lock");
            all.entry(node.clone()).or_insert_with(|| Semaphore::new(MAX_TURNS_PER_NODE).into()).clone()
        };
        let asking = async {
            let _turn = turns.acquire().await;
            self.ask(node, Some(cluster), op, timeout).await
        };
        tokio::time::timeout(timeout, asking).await.unwrap_or(Err(Error::TimedOut))
    }

    /// Who is at each of these addresses, as far as that shows quickly.
    pub(crate) async fn meet(&self, seeds: &[Address]) -> Vec<(Address, Result<Identity, Error>)> {
        embedps_net::meet(seeds.to_vec(), Purpose::Client, &self.credentials, QUICK).await
    }

    /// A connection serves one request at a time, and is dropped with a request that gets no response.
    pub(crate) async fn call(&self, node: &Address, callee: Callee, op: Op, timeout: Duration) -> Reply {
        let cluster = if let Callee::Member(cluster) = callee { cluster } else { None };
        let request = Request { cluster, relay: false, id: embedps_net::random(), op };
        let asking = async {
            // A kept connection may lead to a process that has since been restarted.
            if let Some(connection) = self.take_idle(node)
                && callee.check(node, &connection.identity).is_ok()
                && let Ok(response) = self.exchange(node, connection, request.clone()).await
            {
                return Ok(response);
            }
            let connection = embedps_net::connect(node, callee, Purpose::Client, &self.credentials).await?;
            self.exchange(node, connection, request).await
        };
        let response = tokio::time::timeout(timeout, asking).await.unwrap_or(Err(Error::TimedOut))?;
        Ok(response.result)
    }

    async fn exchange(
        &self,
        node: &Address,
        mut link: Connection,
        request: Request,
    ) -> Result<Response, Error> {
        let id = request.id;
        link.writer.write(request).await?;
        loop {
            let response: Response = link.reader.read().await?;
            if response.id == id {
                let mut idle = self.idle.lock().expect("nothing panics under this lock");
                if idle.len() == MAX_IDLE_CONNECTIONS {
                    idle.remove(0);
                }
                idle.push((node.clone(), link));
                return Ok(response);
            }
        }
    }

    fn take_idle(&self, node: &Address) -> Option<Connection> {
        let mut idle = self.idle.lock().expect("nothing panics under this lock");
        let at = idle.iter().rposition(|(address, _)| address == node)?;
        Some(idle.remove(at).1)
    }
}

/// Says why a reply is not the answer that was hoped for.
pub(crate) fn excuse(node: &Address, reply: Reply) -> String {
    match reply {
        Ok(Ok(Answer::Refused(refusal))) => format!("{node}: {refusal}"),
        Ok(Ok(_)) => format!("{node}: its answer does not fit the question"),
        Ok(Err(decline)) => format!("{node}: {decline}"),
        Err(error) => format!("{node}: {error}"),
    }
}
