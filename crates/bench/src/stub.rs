//! `embedps bench stub`: many nodes in one process that hold no rows, for measuring a worker by itself.
//!
//! They speak the real protocol on loopback, answer every pull with the same bytes, and acknowledge and drop every push.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::{Args, value_parser};
use embedps_net::{Connection, Credentials, Outbox, Sources};
use embedps_protocol::codec::MAX_PAYLOAD_BYTES;
use embedps_protocol::{
    Address, Answer, Change, Claim, ClusterId, ClusterMap, Durability, HistoryId, Identity, LeaderHint,
    MapUpdate, Member, Membership, NodeInfo, Op, Placement, Position, Refusal, Reign, ReplicaId, Request,
    Response, SessionId, Settings, ShardId, SignedClaim, WorkerMapUpdate,
};
use embedps_table::batch;
use futures_util::future::try_join_all;
use tokio::net::{TcpListener, TcpStream};

const CLUSTER: ClusterId = ClusterId(1);
const REPLICAS: usize = 3;
/// About what three replicas in memory take.
const ACK_AFTER: Duration = Duration::from_millis(5);
/// So that no push is offered first.
const CREDIT_BYTES: u64 = 64 << 20;
/// Rows of this byte are small and finite in every wire form.
const ROW_BYTE: u8 = 0x3c;

#[derive(Args, Debug)]
pub(crate) struct StubOptions {
    /// They form sets of three
    #[arg(long, default_value_t = 513, value_parser = value_parser!(u16).range(3..))]
    nodes: u16,
    /// They are dealt out to the sets in turn
    #[arg(long, default_value_t = 512, value_parser = value_parser!(u16).range(1..))]
    shards: u16,
    /// For all nodes together
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    threads: u16,
}

struct Stub {
    map: Mutex<Arc<ClusterMap>>,
    rows: Mutex<Bytes>,
    credentials: Credentials,
}

/// Prints an address, and serves until the process is ended.
pub(crate) fn run(options: &StubOptions) -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(options.threads.into()).enable_all().build()?.block_on(async {
        let (mut listeners, mut names, loopback) = (Vec::new(), Vec::new(), ([127, 0, 0, 1], 0).into());
        for _ in 0..options.nodes {
            let socket = embedps_net::socket_for(loopback)?;
            socket.bind(loopback)?;
            names.push(Address::from(socket.local_addr()?.to_string().as_str()));
            listeners.push(socket.listen(128)?);
        }
        let (map, credentials) =
            (Arc::new(map(&names, options.shards.into())), Credentials::for_node(Sources::from_env())?);
        let stub = Arc::new(Stub { map: map.into(), rows: Mutex::default(), credentials });
        println!("EMBEDPS_ADDRESS={}", names[0]);
        try_join_all(listeners.into_iter().zip(names).map(|(listener, name)| stub.listen(listener, name)))
            .await?;
        Ok(())
    })
}

fn map(names: &[Address], shards: usize) -> ClusterMap {
    let place = |shard: usize| {
        let sets = names.len() / REPLICAS;
        let mut target = names[shard % sets * REPLICAS..][..REPLICAS].to_vec();
        target.rotate_left(shard / sets % REPLICAS);
        let voters = (1..).zip(&target).map(|(id, node)| Member { id: ReplicaId(id), node: node.clone() });
        Placement {
            members: Membership { index: 1, term: 1, voters: voters.collect(), ..Membership::default() },
            target,
        }
    };
    ClusterMap {
        nodes: names.iter().map(|name| (name.clone(), NodeInfo::new(String::new(), 1 << 40))).collect(),
        ..ClusterMap::new(
            CLUSTER,
            Settings {
                shards: shards as u32,
                replicas: REPLICAS as u32,
                durability: Durability::Memory,
                grace: Settings::DEFAULT_GRACE,
            },
            (0..shards).map(place).collect(),
            place(0),
        )
        .with_seed(1)
    }
}

impl Stub {
    async fn listen(self: &Arc<Self>, listener: TcpListener, name: Address) -> Result<()> {
        loop {
            tokio::spawn(self.clone().serve(listener.accept().await?.0, name.clone()));
        }
    }

    async fn serve(self: Arc<Self>, stream: TcpStream, name: Address) -> Result<(), embedps_net::Error> {
        let own = Identity { name, cluster: Some(CLUSTER) };
        let (_, Connection { mut reader, mut writer, .. }) =
            embedps_net::accept(stream, own, &self.credentials).await?;
        let (outbox, mut acks) = (Outbox::new(usize::MAX / 2), Vec::new());
        let answering = async {
            loop {
                let Request { id, op, .. } = reader.read().await?;
                match op {
                    Op::Introduce { .. } => {}
                    Op::Push { .. } => acks.push(self.respond(id, op)),
                    _ => _ = outbox.queue(self.respond(id, op)),
                }
                // What came together is answered together.
                if reader.buffered_bytes() > 0 {
                    continue;
                }
                outbox.wake_writer();
                if !acks.is_empty() {
                    let (acks, outbox) = (std::mem::take(&mut acks), outbox.clone());
                    tokio::spawn(async move {
                        tokio::time::sleep(ACK_AFTER).await;
                        acks.into_iter().for_each(|ack| _ = outbox.queue(ack));
                        outbox.wake_writer();
                    });
                }
            }
        };
        tokio::select! { result = writer.drain(&outbox) => result, result = answering => result }
    }

    fn respond(&self, id: u64, op: Op) -> Response {
        let (mut map, credit_bytes) = (lock(&self.map).clone(), CREDIT_BYTES);
        let (shard, answer) = match op {
            Op::Pull { shard, keys, .. } => {
                let bytes = |it: batch::Section| Some(it.answer_bytes(&map.tables.get(it.table)?.spec));
                (shard, Answer::Rows(self.rows(batch::sections(&keys).flatten().filter_map(bytes).sum())))
            }
            Op::Push { shard, tag, .. } => {
                // With gaps, as if other workers pushed too.
                let position = Position {
                    term: 1,
                    index: tag.sequence.saturating_add(1).saturating_mul(2),
                    reign: Reign(1),
                };
                let claim =
                    SignedClaim { claim: Claim { history: HistoryId(0), position }, signature: [0; 16] };
                (shard, Answer::Saved { claim, credit_bytes })
            }
            Op::Offer { shard, .. } => (shard, Answer::Granted { credit_bytes }),
            Op::OpenSession { shard, key } => (shard, Answer::Session(SessionId { index: 1, key })),
            Op::CloseSession { shard, .. } | Op::FindLeader { shard } => (shard, Answer::Done),
            Op::WorkerMap { .. } | Op::LatestWorkerMap { .. } => {
                (ShardId::CATALOG, Answer::WorkerMap(WorkerMapUpdate::whole(&map).into()))
            }
            Op::Map { .. } | Op::LatestMap { .. } => {
                (ShardId::CATALOG, Answer::Map(MapUpdate::Whole(map.clone())))
            }
            Op::CreateTable { name, spec } => {
                let mut latest = lock(&self.map);
                Arc::make_mut(&mut latest).edit(&Change::CreateTable(name.clone(), *spec));
                Arc::make_mut(&mut latest).version += 1;
                map = latest.clone();
                let table = map.tables.named(&name).cloned().map(Box::new);
                let answer = table.map(|table| Answer::Table { table, tables_version: map.tables.version });
                (ShardId::CATALOG, answer.unwrap_or_else(not_served))
            }
            _ => (ShardId::CATALOG, not_served()),
        };
        let leader = map.placement(shard).map(|it| LeaderHint { term: 1, node: it.target[0].clone() });
        Response { leader, map_version: map.version, clients: 1, ..Response::bare(id, Ok(answer)) }
    }

    fn rows(&self, bytes: usize) -> Bytes {
        let (mut rows, bytes) = (lock(&self.rows), bytes.min(MAX_PAYLOAD_BYTES));
        if rows.len() < bytes {
            *rows = vec![ROW_BYTE; bytes.next_power_of_two()].into();
        }
        rows.slice(..bytes)
    }
}

fn not_served() -> Answer {
    Answer::Refused(Refusal::Invalid(
        "this is `embedps bench stub`, which only serves a worker's steps".into(),
    ))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
