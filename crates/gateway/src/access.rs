//! Finds the client under which a call reaches the cluster, before a byte of its message is read.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;
use embedps_client::Client;
use embedps_net::Sources;
use tonic::Status;

use crate::caller::Caller;
use crate::clients::Clients;
use crate::deadline::Deadline;

const SEND_A_TOKEN: &str =
    "send a token from `embedps token --role read` as the metadata `authorization: Bearer TOKEN`";

#[derive(Clone)]
pub(crate) struct Access {
    pub(crate) guests: Guests,
    pub(crate) clients: Arc<Clients>,
    pub(crate) timeout: Duration,
}

/// Who may call without a token, and so under the gateway's own.
#[derive(Clone, Copy)]
pub(crate) enum Guests {
    Nobody,
    /// As at a node that was given no secret. That user could read the default secret anyway.
    OwnUser,
    Anybody,
}

impl Guests {
    pub(crate) fn new(anonymous: bool, own: &Sources) -> Self {
        match own {
            _ if anonymous => Self::Anybody,
            Sources { default_file: Some(_), .. } => Self::OwnUser,
            _ => Self::Nobody,
        }
    }
}

/// Passes the call on with its [`Client`] and its [`Deadline`], or turns it down.
pub(crate) async fn admit(
    State(access): State<Access>,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Response {
    let deadline = Deadline::new(request.headers(), access.timeout);
    let finding = access.client_for(&caller, request.headers_mut().remove(AUTHORIZATION));
    match deadline.limit("no node has accepted the token in time", finding).await {
        Ok(client) => {
            caller.admit();
            request.extensions_mut().insert(deadline);
            request.extensions_mut().insert(client);
            next.run(request).await
        }
        Err(status) => status.into_http(),
    }
}

impl Access {
    async fn client_for(
        &self,
        caller: &Caller,
        authorization: Option<HeaderValue>,
    ) -> Result<Client, Status> {
        match (authorization.as_ref().map(bearer_token), self.guests) {
            (Some(Some(token)), _) => self.clients.of(token).await,
            (None, Guests::Anybody) => Ok(self.clients.own.clone()),
            (None, Guests::OwnUser) if caller.is_own_user() => Ok(self.clients.own.clone()),
            _ => Err(Status::unauthenticated(SEND_A_TOKEN)),
        }
    }
}

fn bearer_token(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = authorization.to_str().ok()?.trim().split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim())
}
