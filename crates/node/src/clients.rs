//! Clients' connections. Every request passes through here, and one that its connection's token does not allow goes no
//! further. The way back is in [`crate::outlets`].
//!
//! A step sends a node many small requests at once. All that one read has brought share one [`Permit`] and one message to the
//! driver. Ordinary pulls do not go there at all, but by way of a [line](crate::admission) to the [rows](crate::rows).

use std::net::SocketAddr;
use std::ops::ControlFlow::Break;
use std::time::Duration;

use embedps_net::strangers::complain;
use embedps_net::{Error, Reader, Writer, keep_alive, keep_pulsing, now};
use embedps_protocol::{Access, Decline, Op, Request, Response, Role, ShardId, codec};
use embedps_replica::ConnectionId;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::allowance::{Allowance, least_time};
use crate::audit;
use crate::huge_pulls::large_time;
use crate::inbox::Inbox;
use crate::intake::{LARGE_BYTES, Permit, price, price_in_crowd};
use crate::outlets::Outlet;
use crate::quota::{ClientSlot, RawRequest, Read};
use crate::rows::Shards;
use crate::slow_pushes::Upload;
use crate::unread::ReceiveShare;
use crate::watch::Caller;

/// Tells the driver when a connection has ended, even if its task was cancelled.
struct ClientConnection<'a> {
    id: ConnectionId,
    outlet: Outlet,
    access: Access,
    slot: ClientSlot,
    caller: Caller,
    inbox: &'a Inbox,
    shards: &'a Shards,
}

impl Drop for ClientConnection<'_> {
    fn drop(&mut self) {
        self.inbox.admission.close(self.id);
        self.outlet.outbox.close();
        self.inbox.closed(self.id);
    }
}

/// Serves one connection until it ends.
pub(crate) async fn serve(
    id: ConnectionId,
    from: SocketAddr,
    (mut reader, mut writer): (Reader, Writer),
    access: Access,
    slot: ClientSlot,
    inbox: &Inbox,
    shards: &Shards,
) -> Result<(), Error> {
    let outlet = Outlet::new(from, access.clone(), slot.reserve(), inbox.answers.clone());
    let caller = Caller::new(id.0, from.ip(), access.prefix.clone());
    let open = ClientConnection { id, outlet, access, slot, caller, inbox, shards };
    inbox.opened(id, open.outlet.clone());
    let turns = inbox.admission.open(id, open.outlet.clone(), writer.send_queue());
    let share = writer.send_queue().map(|socket| inbox.gate.unread.open(id, socket));
    // Polled in this order, so that the answers to the pulls of one read are written together, while they are in the CPU's cache.
    tokio::select! {
        biased;
        result = open.read_requests(&mut reader, share) => result,
        () = open.serve_turns(turns) => Ok(()),
        result = tokio::task::unconstrained(writer.drain(&open.outlet.outbox)) => result,
        () = open.slot.displaced() => Ok(()),
        never = keep_alive(&open.outlet.outbox) => match never {},
    }
}

impl ClientConnection<'_> {
    async fn read_requests(
        &self,
        reader: &mut Reader,
        mut share: Option<ReceiveShare<'_>>,
    ) -> Result<(), Error> {
        let (mut pace, mut upload) = (Allowance::pace(), Upload::new(self.inbox, self.id, reader.arrivals()));
        loop {
            // Meanwhile a trainer's pushes may lie in the socket.
            let drained = self.outlet.outbox.drained_until(|| self.outlet.may_ask());
            if self.slot.role > Role::Read {
                upload.during(drained).await
            } else {
                drained.await
            }
            let length = reader.announced_bytes().await?;
            self.slot.check_length(length)?;
            let reading = async {
                if self.slot.role > Role::Read {
                    return self.read_from_trainer(reader, &mut upload).await;
                }
                if let Some(time) = self.read_from_reader(reader).await? {
                    let now = now();
                    pace.charge(now, time);
                    if pace.is_spent(now) {
                        tokio::time::sleep(pace.wait(now)).await;
                    }
                }
                Ok(())
            };
            // The client's probes wait behind this request, so only pulses can tell the client that the connection works.
            tokio::select! {
                biased;
                result = reading => result?,
                never = keep_pulsing(&self.outlet.outbox) => match never {},
            }
            share.iter_mut().for_each(|share| share.note_read(length));
        }
    }

    /// Serves the pulls that have left the line of pulls. Returns when the line drops this client, for keeping others waiting.
    async fn serve_turns(&self, mut turns: UnboundedReceiver<Vec<Request>>) {
        while let Some(pulls) = turns.recv().await {
            if self.slot.role > Role::Read {
                // The line of pulls has spaced these out already, so they need not wait for the intake.
                self.serve(pulls, self.inbox.intake.free_permit());
                continue;
            }
            for pull in pulls {
                let Op::Pull { shard, keys, .. } = &pull.op else { continue };
                let large_time = self.inbox.map().and_then(|map| large_time(&pull.op, &map.tables));
                let price = if large_time.is_some() { LARGE_BYTES } else { price(keys.len(), &[]) };
                let permit = self.readers_permit(*shard, large_time, price).await;
                self.serve(vec![pull], permit);
            }
        }
    }

    async fn readers_permit(&self, shard: ShardId, large_time: Option<Duration>, price: usize) -> Permit {
        let turn = self.inbox.huge_pulls.let_in(large_time.unwrap_or_default()).await;
        let mut permit = self.shards.after_rest(shard, || self.inbox.intake.permit(Role::Read, price)).await;
        permit.turn = turn;
        permit
    }

    async fn read_from_trainer(&self, reader: &mut Reader, upload: &mut Upload<'_>) -> Result<(), Error> {
        upload.during(reader.peek()).await?;
        let (mut count, mut sum) = (0, 0);
        for price in reader.buffered_messages().map(|message| self.price(message.len(), message)) {
            if count > 0 && sum + price >= LARGE_BYTES {
                break;
            }
            (count, sum) = (count + 1, sum + price);
        }
        if count > 0 {
            let permit = upload.during(self.inbox.intake.permit(self.slot.role, sum)).await;
            let mut requests = Vec::with_capacity(count);
            for message in std::iter::from_fn(|| reader.read_buffered()).take(count) {
                requests.push(codec::decode(message)?);
            }
            requests.iter().for_each(|request: &Request| upload.arrived(&request.op));
            self.hand_on(requests, permit);
        } else if let Some((arrival, permit)) = upload.during(self.read_in_turns(reader)).await? {
            let request = arrival.decode()?;
            upload.arrived(&request.op);
            self.hand_on(vec![request], permit);
        } else {
            self.inbox.upload_failed(self.id);
        }
        Ok(())
    }

    fn price(&self, length: usize, start: &[u8]) -> usize {
        let is_in_crowd = self.slot.role > Role::Read && self.outlet.is_in_crowd();
        if is_in_crowd { price_in_crowd(length, start) } else { price(length, start) }
    }

    /// Reads one request of a read token. If that kind of request is [rate-limited](crate::allowance), returns the time to charge
    /// for it.
    async fn read_from_reader(&self, reader: &mut Reader) -> Result<Option<Duration>, Error> {
        let Some((arrival, mut permit)) = self.read_in_turns(reader).await? else { return Ok(None) };
        let mut request = arrival.clone().decode()?;
        let large_time = self.inbox.map().and_then(|map| large_time(&request.op, &map.tables));
        // Scans, change feeds and huge pulls are more work than their size suggests.
        let is_large = large_time.is_some() || matches!(request.op, Op::Scan { .. } | Op::Changes { .. });
        if let Op::Pull { shard, .. } | Op::Scan { shard, .. } | Op::Changes { shard, .. } = request.op
            && (is_large || self.shards.is_resting(shard, now()))
        {
            // The request waits in its encoded form, since decoded it may be far larger.
            let room = permit.room.take();
            drop((request, permit));
            let price =
                price(arrival.bytes.len(), &arrival.bytes).max(if is_large { LARGE_BYTES } else { 0 });
            permit = self.readers_permit(shard, large_time, price).await;
            (permit.room, request) = (room, arrival.decode()?);
        }
        let time = least_time(&request.op);
        self.hand_on(vec![request], permit);
        Ok(time)
    }

    /// Reads the next request. `None` if it arrived too slowly, and the client was told `Busy`.
    async fn read_in_turns(&self, reader: &mut Reader) -> Result<Option<(RawRequest, Permit)>, Error> {
        let price = reader.peek().await.map(|(length, start)| self.price(length, start))?;
        // Boxed, since each caller's future holds this one twice, which made an idle connection's task take 22 KiB.
        let reading = Box::pin(self.slot.read(reader, &self.inbox.gate));
        let (read, mut permit) = self.inbox.intake.in_turns(self.slot.role, price, reading).await;
        Ok(match read? {
            Read::Arrived(arrival, room) => {
                permit.room = room;
                Some((arrival, permit))
            }
            Read::GaveWay(id) => {
                let _ = self.outlet.outbox.send(Response::bare(id, Err(Decline::Busy)));
                None
            }
        })
    }

    fn hand_on(&self, mut requests: Vec<Request>, permit: Permit) {
        requests.retain_mut(|request| {
            if let Op::Introduce { name } = &request.op {
                self.caller.introduce(name);
                return false;
            }
            self.is_allowed(request)
        });
        for request in &requests {
            self.inbox.demand.note(&self.caller, request, || Some((now(), self.inbox.map()?)));
        }
        self.inbox.admission.sift(self.id, &self.outlet, (self.inbox, self.shards), &mut requests);
        self.serve(requests, permit);
    }

    fn serve(&self, mut requests: Vec<Request>, permit: Permit) {
        if let Some(permit) = self.shards.serve_pulls(&mut requests, &self.outlet, permit) {
            self.inbox.requests(self.id, requests, permit);
        }
    }

    /// Whether the connection's token allows the request. If not, the client is told so.
    fn is_allowed(&self, request: &mut Request) -> bool {
        let Break(result) = self.access.admit(&mut request.op, || self.inbox.map()) else { return true };
        if let Some(wish) = audit::describe(&request.op, None).filter(|_| result.is_ok()) {
            complain(format_args!("{}, with {}, may not {wish}", self.outlet.from, self.access.role));
        }
        let map_version = self.inbox.map().map_or(0, |map| map.version);
        let _ = self.outlet.outbox.send(Response { map_version, ..Response::bare(request.id, result) });
        false
    }
}
