//! Clients' connections. Every request passes through here, and one that its connection's role does not allow goes no
//! further. The way back is in [`crate::outlets`].

use std::net::SocketAddr;

use embedps_net::{Error, Reader, Writer, keep_pulsing};
use embedps_protocol::{Answer, Decline, Refusal, Response, Role};
use embedps_replica::ConnectionId;

use crate::allowance::{Allowance, least_time};
use crate::audit;
use crate::huge_pulls::huge_time;
use crate::inbox::Inbox;
use crate::intake::{LARGE_BYTES, Place, place_for};
use crate::outlets::Outlet;
use crate::quota::{Arrival, Guest, Read, SMALL_BYTES};
use crate::strangers::complain;

/// Tells the driver when a connection has ended, even if its task was cancelled.
struct Open<'a> {
    id: ConnectionId,
    outlet: Outlet,
    inbox: &'a Inbox,
}

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.outlet.outbox.close();
        self.inbox.closed(self.id);
    }
}

/// Serves one connection until it ends.
pub(crate) async fn serve(
    id: ConnectionId,
    from: SocketAddr,
    mut reader: Reader,
    mut writer: Writer,
    guest: Guest,
    inbox: &Inbox,
) -> Result<(), Error> {
    let open = Open { id, outlet: Outlet::new(from, guest.role, guest.reserve()), inbox };
    inbox.opened(id, open.outlet.clone());
    tokio::select! {
        result = read_requests(&open, &guest, &mut reader) => result,
        result = writer.drain(&open.outlet.outbox) => result,
        () = guest.displaced() => Ok(()),
    }
}

async fn read_requests(open: &Open<'_>, guest: &Guest, reader: &mut Reader) -> Result<(), Error> {
    let (mut let_in_bytes, mut pace) = (0, Allowance::pace());
    loop {
        open.outlet.outbox.drained_until(|| open.outlet.may_ask()).await;
        let length = reader.announced_bytes().await?;
        let reading = async {
            if length < LARGE_BYTES {
                let bytes = size_of::<u32>() + length;
                if bytes > let_in_bytes {
                    let_in_bytes = bytes.max(reader.buffered_bytes());
                    open.inbox.intake.let_in(let_in_bytes).await;
                }
                let_in_bytes -= bytes;
            }
            if let Some(time) = read_request(open, guest, reader, length).await? {
                let now = embedps_net::now();
                pace.charge(now, time);
                if pace.is_spent(now) {
                    tokio::time::sleep(pace.wait(now)).await;
                }
            }
            Ok::<_, Error>(())
        };
        // The client's probes wait behind this request, so only pulses can tell it that the connection works.
        tokio::select! {
            biased;
            result = reading => result?,
            never = keep_pulsing(&open.outlet.outbox) => match never {},
        }
    }
}

/// Returns what the request counts for, if it is one that is [paced](crate::allowance).
async fn read_request(
    open: &Open<'_>,
    guest: &Guest,
    reader: &mut Reader,
    length: usize,
) -> Result<Option<std::time::Duration>, Error> {
    let takes_turns = length >= LARGE_BYTES || (length > SMALL_BYTES && guest.role == Role::Owner);
    let (read, mut turn) = if takes_turns {
        let (read, turn) = open.inbox.intake.in_turns(length, guest.read(reader, &open.inbox.gate)).await;
        (read, Some(turn))
    } else {
        (guest.read(reader, &open.inbox.gate).await, None)
    };
    let (arrival, _quota) = match read? {
        Read::Arrived(arrival, quota) => (arrival, quota),
        Read::GaveWay(id) => {
            let _ = open.outlet.outbox.send(Response::bare(id, Err(Decline::Busy)));
            return Ok(None);
        }
    };
    let mut place = None;
    if guest.role == Role::Read {
        drop(turn);
        place = find_place(open.inbox, &arrival).await?;
        turn = Some(open.inbox.intake.readers_turn().await);
    }
    let room = open.inbox.room_for_request(&arrival.bytes).await;
    let request = arrival.decode()?;
    let needed = request.op.needs();
    let time = least_time(&request.op).filter(|_| guest.role == Role::Read);
    if guest.role >= needed {
        open.inbox.request(open.id, request, (room, turn, place));
    } else {
        if let Some(wish) = audit::describe(&request.op, None) {
            complain(format_args!("{}, with {}, may not {wish}", open.outlet.from, guest.role));
        }
        let why = format!("this needs {needed}, and the client has {}", guest.role);
        let result = Ok(Answer::Refused(Refusal::Invalid(why)));
        let _ = open.outlet.outbox.send(Response::bare(request.id, result));
    }
    Ok(time)
}

/// The request waits as it has come. Decoded, it would hold room that trainers need.
async fn find_place(inbox: &Inbox, arrival: &Arrival) -> Result<Option<Place>, Error> {
    let room = inbox.room_for_request(&arrival.bytes).await;
    let op = arrival.clone().decode()?.op;
    let Some(needed) = place_for(&op) else { return Ok(None) };
    let time = inbox.map().and_then(|map| huge_time(&op, &map.tables));
    drop((op, room));
    if let Some(time) = time {
        inbox.huge_pulls.let_in(time).await;
    }
    Ok(Some(inbox.intake.place(needed).await))
}
