//! The pulls that a replica holds, within a bound: those that wait for entries, those whose rows are being read, and those
//! whose rows may not be shown yet.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Answer, Claims, Op, Refusal, Time, codec};
use embedps_table::{ChangeQuery, Cursor, TableId, TableSet, batch, crowd_bytes};

use super::changes;
use crate::Limits;
use crate::asker::{Asker, REQUEST_COST_BYTES, Route};
use crate::disk::Ticket;
use crate::reserve::{Loan, Reserve};

/// The bound on a shard's largest crowd of rows is inexact by less than this.
const USUAL_CROWD_BYTES: u64 = 1 << 20;

pub(crate) struct Pull {
    pub(crate) asker: Asker,
    pub(crate) arrived: Time,
    pub(crate) claims: Claims,
    pub(crate) tables_version: u64,
    pub(crate) wanted: Wanted,
}

pub(crate) enum Wanted {
    Keys(Bytes),
    /// The next rows of some tables, for an export, or at a cut for a snapshot.
    Pages {
        from: Cursor,
        then: Vec<TableId>,
        cut: Option<u64>,
    },
    Changes(Vec<ChangeQuery>),
}

impl Pull {
    /// The memory that the pull takes while it waits.
    pub(crate) fn cost_bytes(&self) -> usize {
        let key_bytes = match &self.wanted {
            Wanted::Keys(keys) => keys.len(),
            Wanted::Pages { then, .. } => size_of_val(&**then),
            Wanted::Changes(queries) => queries.iter().map(|it| size_of_val(it) + it.to_check.len()).sum(),
        };
        REQUEST_COST_BYTES + size_of_val(&*self.claims) + key_bytes
    }

    pub(crate) fn reads_any_of(&self, tables: &BTreeSet<TableId>) -> bool {
        match &self.wanted {
            Wanted::Keys(keys) => batch::sections(keys).flatten().any(|it| tables.contains(&it.table)),
            Wanted::Pages { from, then, .. } => {
                then.iter().chain([&from.table]).any(|id| tables.contains(id))
            }
            Wanted::Changes(queries) => queries.iter().any(|it| tables.contains(&it.table)),
        }
    }

    /// The rows that it asks for by their keys, and the bytes of its answer. A page cannot part a crowd, so it may have
    /// the shard's `largest_crowd` on top.
    pub(crate) fn measure(
        &self,
        tables: &TableSet,
        limits: &Limits,
        largest_crowd: u64,
    ) -> Result<(usize, usize), Refusal> {
        // Only the last page of an answer can go past its bound.
        let pages = |ids: Vec<TableId>, bytes: usize| {
            if ids.len() > Op::MAX_READ_TABLES {
                return Err(Refusal::Invalid(format!(
                    "a request reads at most {} tables",
                    Op::MAX_READ_TABLES
                )));
            }
            let crowd_bytes = ids.into_iter().try_fold(0, |most_bytes, id| {
                let spec = &tables.served(id).ok_or(Refusal::TableDropped(id))?.spec;
                Ok(crowd_bytes(largest_crowd, spec, limits.row_bytes).max(most_bytes))
            })?;
            Ok((0, bytes.saturating_add(crowd_bytes.saturating_sub(USUAL_CROWD_BYTES) as usize)))
        };
        match &self.wanted {
            Wanted::Keys(keys) => measure_keys(keys, tables, limits.pull_bytes),
            Wanted::Pages { from, then, .. } => {
                pages([&[from.table], &then[..]].concat(), limits.piece_bytes)
            }
            Wanted::Changes(queries) => {
                pages(queries.iter().map(|it| it.table).collect(), changes::measure(queries, tables, limits)?)
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Pulls {
    waiting: Vec<(Pull, PullPermit)>,
    gathering: VecDeque<(Ticket, Asker, PullPermit)>,
    withheld: VecDeque<Withheld>,
    /// Three accounts, each of the keys of waiting pulls and the keys and rows of running ones. Read tokens use the second and the
    /// third.
    pending_bytes: [usize; 3],
    last_arrival: Time,
}

struct Withheld {
    asker: Asker,
    answer: Answer,
    /// The index of the last entry that the answer may reflect.
    index: u64,
    since: Time,
    room: PullPermit,
}

/// One pull's share of the bound. It is counted once it is handed back together with that pull.
pub(crate) struct PullPermit {
    bytes: usize,
    account: usize,
    _loan: Loan,
}

impl Pulls {
    pub(crate) fn note_arrival(&mut self, time: Time) {
        self.last_arrival = time;
    }

    pub(crate) fn idle_time(&self, now: Time) -> Duration {
        now - self.last_arrival
    }

    pub(crate) fn pending_bytes(&self) -> usize {
        self.pending_bytes.iter().sum()
    }

    /// Read tokens stop at half of the bound. The others have the other half, however far the last such pull has gone over.
    /// A further eighth is for readers' pulls that fit in it, or huge ones would shut all other readers out.
    pub(crate) fn find_room(
        &self,
        route: Route,
        bytes: usize,
        bound_bytes: usize,
        reserve: &Reserve,
    ) -> Option<PullPermit> {
        let [others_bytes, readers_bytes, further_bytes] = self.pending_bytes;
        let is_reader = route == Route::Reader;
        let is_further = is_reader && readers_bytes > bound_bytes / 2;
        let fits = others_bytes + readers_bytes.min(bound_bytes / 2) < bound_bytes
            && (!is_further || further_bytes + bytes <= bound_bytes / 8);
        let cover = if is_reader { Reserve::cover_with_half } else { Reserve::cover };
        let _loan = cover(reserve, bytes, bound_bytes).filter(|_| fits)?;
        Some(PullPermit { bytes, account: usize::from(is_reader) + usize::from(is_further), _loan })
    }

    pub(crate) fn hold(&mut self, pull: Pull, room: PullPermit) {
        self.pending_bytes[room.account] += room.bytes;
        self.waiting.push((pull, room));
    }

    /// Takes out the pulls that were held. Each needs a new permit, since its rows take far more than its keys did.
    pub(crate) fn take_waiting(&mut self) -> Vec<Pull> {
        self.waiting.iter().for_each(|(_, room)| self.pending_bytes[room.account] -= room.bytes);
        self.waiting.drain(..).map(|(pull, _)| pull).collect()
    }

    pub(crate) fn begin_gathering(&mut self, ticket: Ticket, asker: Asker, room: PullPermit) {
        self.pending_bytes[room.account] += room.bytes;
        self.gathering.push_back((ticket, asker, room));
    }

    /// Who has asked for these rows, if they are still awaited. Short pulls may be done before earlier ones.
    pub(crate) fn finish_gathering(&mut self, ticket: Ticket) -> Option<(Asker, PullPermit)> {
        let place = self.gathering.iter().position(|(ours, ..)| *ours == ticket)?;
        let (_, asker, room) = self.gathering.remove(place)?;
        self.pending_bytes[room.account] -= room.bytes;
        Some((asker, room))
    }

    pub(crate) fn withhold(
        &mut self,
        since: Time,
        (asker, room): (Asker, PullPermit),
        answer: Answer,
        index: u64,
    ) {
        self.pending_bytes[room.account] += room.bytes;
        self.withheld.push_back(Withheld { asker, answer, index, since, room });
    }

    /// The index that the oldest withheld answer waits for, and since when.
    pub(crate) fn oldest_withheld(&self) -> Option<(u64, Time)> {
        self.withheld.front().map(|it| (it.index, it.since))
    }

    /// Takes out the oldest withheld answer.
    pub(crate) fn release(&mut self) -> Option<(Asker, Answer)> {
        let Withheld { asker, answer, room, .. } = self.withheld.pop_front()?;
        self.pending_bytes[room.account] -= room.bytes;
        Some((asker, answer))
    }
}

pub(super) fn measure_keys(
    keys: &[u8],
    tables: &TableSet,
    max_bytes: usize,
) -> Result<(usize, usize), Refusal> {
    if let Some(left_out_over_bytes) = codec::left_out(keys) {
        return Err(Refusal::TooLarge { max_bytes: left_out_over_bytes.min(max_bytes as u64) });
    }
    let (mut rows, mut bytes, mut find) = (0, 0, tables.finder());
    for section in batch::sections(keys) {
        let section = section.map_err(|error| Refusal::Invalid(error.to_string()))?;
        let table =
            find(section.table).filter(|it| !it.is_parked()).ok_or(Refusal::TableDropped(section.table))?;
        if section.dim != 0 {
            return Err(Refusal::Invalid("a pull carries IDs and no values".into()));
        }
        rows += section.ids.len();
        bytes += section.answer_bytes(&table.spec);
    }
    if keys.len() + bytes > max_bytes {
        return Err(Refusal::TooLarge { max_bytes: max_bytes as u64 });
    }
    Ok((rows, bytes))
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Epoch;
    use embedps_table::{Admission, FULL_CROWD, Init, Optimizer, Table, TableSpec};

    use super::*;
    use crate::ConnectionId;

    #[test]
    fn no_pulls_of_read_tokens_take_the_room_of_the_others() {
        let (mut pulls, reserve) = (Pulls::default(), Reserve::new(0));
        let mut take = |route, bytes| {
            let asker = Asker {
                connection: ConnectionId(0),
                id: 0,
                route,
                epoch: Epoch::SOLE,
                team: embedps_protocol::Team::UNCONFINED,
            };
            let room = pulls.find_room(route, bytes, 1000, &reserve);
            room.map(|room| pulls.begin_gathering(Ticket(0), asker, room)).is_some()
        };
        assert_eq!([400, 1000, 126].map(|bytes| take(Route::Reader, bytes)), [true, true, false]);
        assert_eq!([125, 1].map(|bytes| take(Route::Reader, bytes)), [true, false], "of the further eighth");
        assert_eq!([400, 100, 1].map(|bytes| take(Route::Direct, bytes)), [true, true, false]);
    }

    #[test]
    fn a_page_is_counted_with_the_crowd_that_it_may_have() {
        let (id, limits) = (TableId(1), Limits { row_bytes: 16 << 30, ..Limits::default() });
        let admission = Some(Admission { pushes: 2, candidates: *Admission::CANDIDATES.start() });
        let spec = TableSpec { admission, ..TableSpec::new(62, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };
        let table = Table { version: 1, ..Table::new(id, "t".into(), spec) };
        let tables = TableSet { version: 1, tables: vec![table] };
        let pull = Pull {
            asker: Asker {
                connection: ConnectionId(0),
                id: 0,
                route: Route::Direct,
                epoch: Epoch::SOLE,
                team: embedps_protocol::Team::UNCONFINED,
            },
            arrived: Time::default(),
            claims: Claims::default(),
            tables_version: 1,
            wanted: Wanted::Pages { from: Cursor { table: id, hash: 0 }, then: Vec::new(), cut: None },
        };
        let mib = |crowd| pull.measure(&tables, &limits, crowd).unwrap().1 >> 20;
        assert_eq!([0, FULL_CROWD / 100, FULL_CROWD].map(mib), [1, 1, 64], "a crowd is not counted");
    }
}
