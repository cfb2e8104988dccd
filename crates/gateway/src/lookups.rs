//! The calls of the service: their limits, their deadlines, and what the client's errors mean in gRPC.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_client::{Client, Error, Keys, Skip};
use embedps_protocol::Refusal;
use embedps_table::Table;
use tonic::{Request, Response, Status};

use crate::byte_pool::{BytePool, LARGEST_AT_ONCE};
use crate::deadline::Deadline;
use crate::limits::{MAX_KEYS, max_message_bytes};
use crate::proto::embeddings_server::{Embeddings, EmbeddingsServer};
use crate::proto::{self, ListTablesRequest, ListTablesResponse, LookupRequest, LookupResponse};
use crate::requests::Requests;
use crate::{Limits, Metrics};

/// How long rows wait for the newer map of a node that sent them. After that they are asked for again.
const MAP_PATIENCE: Duration = Duration::from_millis(30);

pub(crate) struct Lookups {
    limits: Limits,
    requests: Requests,
    /// For the answers.
    room: BytePool,
    metrics: Arc<Metrics>,
}

struct Floats(Vec<f32>);

impl AsRef<[u8]> for Floats {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

#[tonic::async_trait]
impl Embeddings for Lookups {
    async fn lookup(&self, request: Request<LookupRequest>) -> Result<Response<LookupResponse>, Status> {
        let (client, deadline) = terms_of(&request);
        let request = request.get_ref();
        let ids = request.keys.iter().map(|keys| keys.ids.len()).sum();
        within(request.keys.len(), MAX_KEYS, "tables; split it")?;
        within(ids, self.limits.ids, "IDs; split it, or raise --max-ids")?;
        let definitions = self.requests.take_for_keys(request.keys.len()).await?;
        let (rows, share) = loop {
            let tables = definitions.wait_for(open(client, request, deadline)).await?.map_err(status)?;
            let floats = tables
                .iter()
                .zip(&request.keys)
                .map(|(table, keys)| keys.ids.len() * table.spec.dim as usize);
            let bytes = floats.sum::<usize>() * size_of::<f32>();
            within(
                bytes,
                self.limits.row_bytes as usize,
                "bytes of rows; split it, or raise --max-response",
            )?;
            let share = self.room.take(bytes).await?;
            let looking = share.wait_for(look_up(client, &tables, request, deadline.left()));
            match definitions.wait_for(looking).await?? {
                // Another table may have its name by now.
                Err(Error::TableDropped(_)) if !deadline.left().is_zero() => {
                    client.tables(deadline.left()).await.map_err(status)?;
                }
                other => {
                    if let Some(rows) = other.map_err(status)? {
                        break (rows, share);
                    } else if deadline.left().is_zero() {
                        return Err(Status::unavailable(
                            "the tables' names may just have changed; try again",
                        ));
                    }
                }
            }
        };
        rows.iter().for_each(|rows| self.metrics.count_ids(rows));
        let mut response = Response::new(LookupResponse { rows });
        response.extensions_mut().insert(Arc::new(share));
        Ok(response)
    }

    async fn list_tables(
        &self,
        request: Request<ListTablesRequest>,
    ) -> Result<Response<ListTablesResponse>, Status> {
        let (client, deadline) = terms_of(&request);
        let tables = client.tables(deadline.left()).await.map_err(status)?;
        let tables = tables.into_iter().map(|it| proto::Table { name: it.name, dim: it.spec.dim }).collect();
        let mut response = Response::new(ListTablesResponse { tables });
        let share = self.room.take(prost::Message::encoded_len(response.get_ref())).await?;
        response.extensions_mut().insert(Arc::new(share));
        Ok(response)
    }
}

impl Lookups {
    pub(crate) fn service(
        limits: Limits,
        requests: Requests,
        metrics: Arc<Metrics>,
    ) -> EmbeddingsServer<Self> {
        let room = BytePool::new(LARGEST_AT_ONCE * limits.row_bytes as usize);
        EmbeddingsServer::new(Self { limits, requests, room, metrics })
            .max_decoding_message_size(max_message_bytes(limits))
    }
}

fn terms_of<T>(request: &Request<T>) -> (&Client, Deadline) {
    let extensions = request.extensions();
    extensions.get().zip(extensions.get().copied()).expect("every call has been admitted")
}

fn within(count: usize, limit: usize, what: &str) -> Result<(), Status> {
    if count > limit {
        return Err(Status::resource_exhausted(format!(
            "the call asks for {count} and may have {limit} {what}"
        )));
    }
    Ok(())
}

/// A client's first call needs the catalog, and after that only a name that its map lacks.
async fn open(client: &Client, request: &LookupRequest, deadline: Deadline) -> Result<Vec<Table>, Error> {
    if !client.has_heard_catalog() {
        client.tables(deadline.left()).await?;
    }
    let (map, mut tables) = (client.map(), Vec::new());
    for keys in &request.keys {
        tables.push(match map.tables.named(&keys.table) {
            Some(table) => table.clone(),
            None => client.open_table(&keys.table, deadline.left()).await?,
        });
    }
    Ok(tables)
}

/// `None` unless the tables still have those names and wires, by a map as new as that of any node which sent rows.
async fn look_up(
    client: &Client,
    tables: &[Table],
    request: &LookupRequest,
    timeout: Duration,
) -> Result<Option<Vec<proto::Rows>>, Error> {
    let keys =
        Vec::from_iter(tables.iter().zip(&request.keys).map(|(table, it)| Keys { table, ids: &it.ids }));
    let skip = if request.skip_unavailable { Skip::Unavailable } else { Skip::Nothing };
    if keys.iter().all(|it| it.ids.is_empty()) {
        // No shard is asked, so none would show a newer map.
        let _ = client.tables(timeout / 2).await;
    }
    let rows = client.lookup_many(&keys, skip, timeout)?.await?;
    let Some(map) = client.map_as_of(rows.map_version(), MAP_PATIENCE).await? else { return Ok(None) };
    let now = |table: &Table| map.tables.get(table.id).map(|it| (&it.name, it.spec.wire));
    if tables
        .iter()
        .zip(&request.keys)
        .any(|(table, keys)| now(table) != Some((&keys.table, table.spec.wire)))
    {
        return Ok(None);
    }
    let answer = |(nth, values): (usize, _)| proto::Rows {
        dim: tables[nth].spec.dim,
        values: Bytes::from_owner(Floats(values)),
        found: rows.found(nth),
        available: rows.available(nth),
    };
    Ok(Some(rows.to_vecs().into_iter().enumerate().map(answer).collect()))
}

fn status(error: Error) -> Status {
    let message = error.to_string();
    match error {
        // The name is the caller's own text, and the message must fit into a header.
        Error::NoSuchTable(name) => Status::not_found(format!("there is no table \"{name:.255}\"")),
        Error::TableDropped(_) | Error::TableRenamed { .. } => Status::not_found(message),
        Error::Unavailable(_) | Error::Connect(_) | Error::Refused(Refusal::Halted) => {
            Status::unavailable(message)
        }
        Error::Invalid(_) => Status::invalid_argument(message),
        Error::Refused(Refusal::TooLarge { .. }) => Status::resource_exhausted(message),
        Error::Refused(Refusal::Invalid(_)) => Status::permission_denied(message),
        _ => Status::internal(message),
    }
}
