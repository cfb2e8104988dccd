//! One native client for each token that callers present, and one for the gateway itself.
//!
//! So the nodes decide what a token may read, and when it has expired or been withdrawn. A token that they have not accepted yet
//! takes one of a few places of its own, so wrong tokens cannot crowd out those in use.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use embedps_client::{Client, Config};
use embedps_net::{Callee, Credentials, Purpose, Sources};
use embedps_protocol::Address;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sha2::{Digest, Sha256};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

const MAX_TOKENS: usize = 256;
const MAX_UNPROVEN_TOKENS: usize = 32;
/// A client that has had no call for so long is closed.
const IDLE_LIFE: Duration = Duration::from_secs(600);
/// How often a client asks the catalog, so that even an idle one follows the nodes and notices a withdrawn token.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// The least time between two requests for a map that a node has shown. Lookups wait for it, since they go by names.
const MAP_PERIOD: Duration = Duration::from_millis(2);
const LOOK_PATIENCE: Duration = Duration::from_secs(2);
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
/// For the next node, once one has refused a token. A paused node would otherwise hold up every refusal.
const PATIENCE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// So many nodes are asked at once whether they accept a token.
const ASKED_NODES: usize = 5;

pub(crate) struct Clients {
    pub(crate) own: Client,
    /// By the tokens' hashes, so that the time of a comparison betrays nothing.
    by_token: Mutex<HashMap<[u8; 32], Entry>>,
}

struct Entry {
    client: Arc<SetOnce<Result<Client, Status>>>,
    used_at: Instant,
}

impl Clients {
    pub(crate) async fn connect(mut config: Config) -> Result<Arc<Self>, embedps_client::Error> {
        config.limits.map_period = MAP_PERIOD;
        let own = Client::connect(config, CONNECT_PATIENCE).await?;
        Ok(Arc::new(Self { own, by_token: Mutex::default() }))
    }

    pub(crate) async fn of(self: &Arc<Self>, token: &str) -> Result<Client, Status> {
        self.find_or_start(token)?.wait().await.clone()
    }

    /// Takes a moment, and says whether any node admits the gateway.
    pub(crate) async fn look_after_own(&self) -> bool {
        let verdict = self.look_after(&self.own, &self.own.home().given().credentials).await;
        verdict.inspect_err(|status| tracing::warn!("{}", status.message())).is_ok()
    }

    fn entries(&self) -> MutexGuard<'_, HashMap<[u8; 32], Entry>> {
        self.by_token.lock().expect("nothing panics under it")
    }

    fn find_or_start(self: &Arc<Self>, token: &str) -> Result<Arc<SetOnce<Result<Client, Status>>>, Status> {
        let (key, used_at) = (Sha256::digest(token).into(), Instant::now());
        let mut entries = self.entries();
        if let Some(entry) = entries.get_mut(&key) {
            entry.used_at = used_at;
            return Ok(entry.client.clone());
        }
        let unproven = entries.values().filter(|entry| !entry.client.initialized()).count();
        if unproven >= MAX_UNPROVEN_TOKENS {
            return Err(Status::unavailable("the gateway is checking too many new tokens; try again"));
        } else if entries.len() - unproven >= MAX_TOKENS {
            let why = format!("the gateway already serves {MAX_TOKENS} tokens; let callers share them");
            return Err(Status::resource_exhausted(why));
        }
        let client = Arc::new(SetOnce::new());
        entries.insert(key, Entry { client: client.clone(), used_at });
        let sources = Sources {
            token: Some(token.into()),
            tls_ca: self.own.home().given().credentials.tls_ca.clone(),
            ..Sources::default()
        };
        // In a task of its own, or calls whose deadlines are shorter than a handshake would never get a client.
        tokio::spawn(self.clone().keep(key, sources, client.clone()));
        Ok(client)
    }

    /// The whole life of one token's entry.
    async fn keep(
        self: Arc<Self>,
        key: [u8; 32],
        sources: Sources,
        out: Arc<SetOnce<Result<Client, Status>>>,
    ) {
        let connected = self.connect_as(&sources).await;
        let _ = out.set(connected.clone());
        if let Ok(client) = connected {
            let is_used = || self.entries().get(&key).is_some_and(|it| it.used_at.elapsed() < IDLE_LIFE);
            let is_final = |status: Status| status.code() != Code::Unavailable;
            while is_used() && !self.look_after(&client, &sources).await.is_err_and(is_final) {}
        }
        self.entries().remove(&key);
    }

    async fn connect_as(&self, sources: &Sources) -> Result<Client, Status> {
        let addresses = vec![self.find_admitting_node(sources).await?];
        let config = Config { addresses, credentials: sources.clone(), ..self.own.home().config() };
        Client::connect(config, CONNECT_PATIENCE)
            .await
            .map_err(|error| Status::unavailable(error.to_string()))
    }

    async fn look_after(&self, client: &Client, sources: &Sources) -> Result<(), Status> {
        sleep(LOOK_PERIOD).await;
        match client.tables(LOOK_PATIENCE).await {
            Ok(_) => Ok(()),
            Err(error @ embedps_client::Error::Panicked(_)) => Err(Status::internal(error.to_string())),
            Err(error @ embedps_client::Error::Connect(_)) => Err(Status::unavailable(error.to_string())),
            Err(_) => self.find_admitting_node(sources).await.map(drop),
        }
    }

    /// While a secret is being replaced, some nodes accept a token that others do not.
    async fn find_admitting_node(&self, sources: &Sources) -> Result<Address, Status> {
        let denied =
            || Status::unauthenticated("the cluster does not accept the token; get one from `embedps token`");
        let credentials = &Credentials::new(sources.clone()).map_err(|_| denied())?;
        let map = self.own.map();
        let (mut nodes, callee) = (Vec::from_iter(map.nodes.keys().cloned()), Callee::AnyOf(map.cluster));
        nodes.sort_by_cached_key(|_| embedps_net::random());
        let ask = |node: Address| async move {
            let connecting = embedps_net::connect(&node, callee, Purpose::Client, credentials);
            timeout(CONNECT_PATIENCE, connecting).await.unwrap_or(Err(embedps_net::Error::TimedOut))?;
            Ok::<_, embedps_net::Error>(node)
        };
        let mut asks = FuturesUnordered::from_iter(nodes.into_iter().take(ASKED_NODES).map(ask));
        let mut failure = Status::unavailable(
            "the gateway reaches no node of the cluster; if that was made anew, restart the gateway",
        );
        let mut patience = CONNECT_PATIENCE;
        while let Ok(Some(answer)) = timeout(patience, asks.next()).await {
            match answer {
                Ok(node) => return Ok(node),
                Err(embedps_net::Error::WrongSecret | embedps_net::Error::Expired) => {
                    (failure, patience) = (denied(), PATIENCE_AFTER_REFUSAL)
                }
                Err(_) => {}
            }
        }
        Err(failure)
    }
}
