//! `embedps gateway`: lookups over gRPC, for rankers in any language.
//!
//! It keeps no rows. Each call is one lookup of the native client, begun after the call has arrived, so it is as fresh and fails as
//! explicitly as any other. It judges no token either: a call reaches the nodes under its caller's own.

mod access;
mod byte_pool;
mod caller;
mod clients;
mod connections;
mod deadline;
mod limits;
mod lookups;
mod metrics;
mod proto;
mod requests;
mod tls;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::{from_fn_with_state, map_response};
use embedps_client::Config;
use embedps_protocol::Address;
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};

use self::access::{Access, Guests};
use self::caller::{HEALTH_CALL_BYTES, MAX_PUBLIC_MESSAGE_BYTES, REFLECTION_CALL_BYTES, count_public_call};
use self::clients::Clients;
use self::lookups::Lookups;
pub use self::metrics::Metrics;
use self::proto::embeddings_server::SERVICE_NAME;
use self::requests::Requests;
use self::tls::Tls;
pub use limits::Limits;

/// What to serve, and to whom.
pub struct Options {
    /// Where callers reach the gateway.
    pub listen: Address,
    /// The cluster, and the gateway's own credentials. A read token is enough.
    pub cluster: Config,
    /// The files of its certificate and of its key.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// Whether anybody without a token may use the gateway's own.
    pub anonymous: bool,
    /// Whether it may listen beyond loopback without TLS.
    pub insecure: bool,
    /// A connection is asked to make way for a new one by this age.
    pub connection_age: Duration,
    /// Of each call.
    pub limits: Limits,
}

/// Why the gateway cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot listen on {0}: {1}")]
    Listen(Address, std::io::Error),
    #[error(
        "beyond loopback, tokens and rows would travel in the clear; give --tls-cert and --tls-key, or --insecure"
    )]
    Unencrypted,
    #[error("{0}")]
    Tls(String),
    #[error("{0}")]
    Cluster(#[from] embedps_client::Error),
}

/// Serves until `stop` is ready, and then finishes the calls that are under way.
pub async fn serve(options: Options, metrics: Arc<Metrics>, stop: impl Future) -> Result<(), Error> {
    let Options { listen, cluster, tls, anonymous, insecure, connection_age, limits } = options;
    let tls = tls.map(Tls::open).transpose().map_err(Error::Tls)?;
    let cannot_listen = |error| Error::Listen(listen.clone(), error);
    let listener = TcpListener::bind(listen.as_str()).await.map_err(cannot_listen)?;
    embedps_net::widen_backlog(&listener).map_err(cannot_listen)?;
    let address = listener.local_addr().map_err(cannot_listen)?;
    if !(address.ip().is_loopback() || tls.is_some() || insecure) {
        return Err(Error::Unencrypted);
    }
    let guests = Guests::new(anonymous, &cluster.credentials);
    let clients = Clients::connect(cluster).await?;
    let (health, routes) =
        routes(Access { guests, clients: clients.clone(), timeout: limits.timeout }, limits, metrics);
    set_health(&health, true).await;
    tracing::info!("serving lookups on {address}");
    let stopping = async {
        tokio::select! {
            _ = stop => {}
            () = report_health(&health, &clients) => {}
        }
        set_health(&health, false).await;
    };
    connections::serve(listener, tls, routes, (limits.timeout, connection_age), stopping)
        .await
        .map_err(cannot_listen)
}

fn routes(access: Access, limits: Limits, metrics: Arc<Metrics>) -> (HealthReporter, Router) {
    const SOUND: &str = "the descriptors were compiled with the program";
    let (health, health_service) = health_reporter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(proto::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let (v1, v1alpha) = (reflection().build_v1().expect(SOUND), reflection().build_v1alpha().expect(SOUND));
    let reflection = Routes::new(v1.max_decoding_message_size(MAX_PUBLIC_MESSAGE_BYTES))
        .add_service(v1alpha.max_decoding_message_size(MAX_PUBLIC_MESSAGE_BYTES))
        .into_axum_router()
        .reset_fallback()
        .route_layer(from_fn_with_state(REFLECTION_CALL_BYTES, count_public_call));
    let checks = Routes::new(health_service.max_decoding_message_size(MAX_PUBLIC_MESSAGE_BYTES))
        .into_axum_router()
        .reset_fallback()
        .route_layer(from_fn_with_state(HEALTH_CALL_BYTES, count_public_call));
    let requests = Requests::new(limits);
    let guarded = Routes::new(Lookups::service(limits, requests.clone(), metrics.clone()))
        .into_axum_router()
        .route_layer(map_response(byte_pool::hold_until_sent))
        .route_layer(from_fn_with_state(requests, requests::count))
        .route_layer(from_fn_with_state(access, access::admit))
        .route_layer(from_fn_with_state(metrics, metrics::observe));
    (health, Routes::from(guarded.merge(checks).merge(reflection)).prepare().into_axum_router())
}

/// A shard or a catalog that is down does not count, since no other gateway would do better.
async fn report_health(health: &HealthReporter, clients: &Clients) {
    let mut was_serving = true;
    loop {
        let is_serving = clients.look_after_own().await;
        if std::mem::replace(&mut was_serving, is_serving) != is_serving {
            set_health(health, is_serving).await;
        }
    }
}

async fn set_health(health: &HealthReporter, is_serving: bool) {
    let status = if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing };
    for service in ["", SERVICE_NAME] {
        health.set_service_status(service, status).await;
    }
}
