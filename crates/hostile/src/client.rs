//! An honest client, which makes every kind of request and remembers what it is told.
//!
//! Made-up requests seldom name a session, a claim, a cut or a bookmark that exists. These do, so a small change to
//! one of them gets past the first checks.

use bytes::Bytes;
use embedps_protocol::{
    Answer, Batch, Claims, CutStep, Epoch, FillContent, KnownMap, Op, PushTag, Request, Response,
    RestoreStep, Routing, SessionId, ShardId, SignedClaim, WriterIds, WriterOp, WriterState, WriterTag,
};
use embedps_table::{
    Alteration, Aspects, Bookmark, Cursor, Rate, TableEdit, TableId, TableSet, TableSpec, batch,
};

use crate::dice::Dice;
use crate::forge::NAMES;
use crate::rows::{SPECS, change_query, sound_batch, sound_push};

pub(crate) const SHARD: ShardId = ShardId(0);
/// Of its session, its writer's name, its cut and its restore.
const KEY: u64 = 77;
const WRITER: &str = "writer";
/// The IDs of requests. A push has its [`push_request`], and the attacker's have 0.
const CUT_REQUEST: u64 = u64::MAX;
pub(crate) const READ_CUT_REQUEST: u64 = u64::MAX - 1;
pub(crate) const FILL_REQUEST: u64 = u64::MAX - 3;
const OTHER_REQUEST: u64 = u64::MAX - 2;

/// It names the session too, or a late answer from an earlier one would count for the next.
fn push_request(tag: PushTag) -> u64 {
    (tag.session.index << u32::BITS).wrapping_add(tag.sequence).wrapping_add(1)
}

pub(crate) struct Client {
    name: &'static str,
    spec: TableSpec,
    table: TableId,
    shard: ShardId,
    /// Once there are several shards.
    routing: Option<Routing>,
    tag: PushTag,
    claim: Option<SignedClaim>,
    map_claim: Option<SignedClaim>,
    /// The index of its last look at the writers.
    seen: u64,
    cut: u64,
    bookmark: Option<Bookmark>,
}

impl Client {
    /// One that will use the table of this name.
    pub(crate) fn new(name: &'static str, spec: TableSpec) -> Self {
        let tag = PushTag { session: SessionId { index: 0, key: 0 }, sequence: 0, answered_below: 0 };
        let (claim, map_claim, seen, cut, bookmark) = Default::default();
        Self {
            name,
            spec,
            table: TableId(0),
            shard: SHARD,
            routing: None,
            tag,
            claim,
            map_claim,
            seen,
            cut,
            bookmark,
        }
    }

    pub(crate) fn request(op: Op) -> Request {
        let id = match op {
            Op::Push { tag, .. } => push_request(tag),
            Op::Cut { step: CutStep::Take { .. }, .. } => CUT_REQUEST,
            Op::Scan { cut: Some(_), .. } => READ_CUT_REQUEST,
            Op::Fill(ref fill) if matches!(fill.content, FillContent::Rows(_)) => FILL_REQUEST,
            _ => OTHER_REQUEST,
        };
        Request {
            cluster: None,
            relay: false,
            id,
            epoch: if op.shard() == Some(SHARD) { Epoch::SOLE } else { Epoch::NONE },
            op,
        }
    }

    pub(crate) fn hear(&mut self, response: &Response) {
        if response.id == 0 {
            return;
        }
        self.map_claim = response.map_claim.as_deref().copied().or(self.map_claim);
        let Ok(answer) = &response.result else { return };
        match answer {
            Answer::Session(session) if session.key == KEY => {
                self.tag = PushTag { session: *session, sequence: 0, answered_below: 0 };
            }
            Answer::Table { table, .. } if table.name == self.name && table.spec.is_like(&self.spec) => {
                self.table = table.id;
            }
            Answer::Saved { claim, .. } => {
                self.claim = Some(*claim);
                if response.id == CUT_REQUEST {
                    self.cut = claim.claim.position.index;
                }
            }
            Answer::Writers(page) => self.seen = page.index,
            Answer::Changes { pages, .. } => {
                self.bookmark = pages.iter().flatten().next().map(|page| page.next)
            }
            _ => {}
        }
        if response.id == push_request(self.tag)
            && matches!(answer, Answer::Saved { .. } | Answer::Refused(_))
        {
            self.tag.sequence += 1;
        }
    }

    /// Now and then it turns to another shard.
    pub(crate) fn follow_splits(&mut self, dice: &mut Dice, routing: &Routing) {
        let shards = Vec::from_iter(routing.shard_ids());
        self.routing = (shards.len() > 1).then(|| routing.clone());
        if shards.len() > 1 && dice.one_in(8) {
            self.shard = shards[dice.below(shards.len())];
        }
    }

    pub(crate) fn is_saved_by_child(&self, response: &Response) -> bool {
        let is_saved = matches!(response.result, Ok(Answer::Saved { .. }));
        is_saved && self.shard != SHARD && response.id == push_request(self.tag)
    }

    pub(crate) fn open_table(&self) -> Op {
        Op::CreateTable { name: self.name.into(), spec: Box::new(self.spec) }
    }

    pub(crate) fn open_session(&self) -> Op {
        Op::OpenSession { shard: self.shard, key: KEY }
    }

    pub(crate) fn push(&self, dice: &mut Dice, writer: Option<Box<WriterTag>>) -> Op {
        let is_own = |id| self.routing.as_ref().is_none_or(|it| it.shard_of(id) == self.shard);
        let (tag, batch) = (self.tag, with_own_ids(&sound_push(dice, self.table, &self.spec), is_own));
        Op::Push {
            shard: self.shard,
            tag,
            writer,
            claims: self.claims(),
            tables_version: self.table.0,
            batch,
        }
    }

    /// `tables` are the catalog's.
    pub(crate) fn any_op(&self, dice: &mut Dice, tables: &TableSet) -> Op {
        let known =
            self.map_claim.map(|signed| KnownMap { claim: signed.claim, tables_version: self.table.0 });
        let (shard, claims) = (self.shard, self.claims());
        match dice.below(32) {
            0..=10 => self.push(dice, None),
            11..=13 => {
                // Some batches come twice, as they do from a writer that has restarted.
                let (number, follows) = (self.tag.sequence / 4, dice.below(2) as u64);
                let batch = Some(Batch { number, tables: vec![(self.table, follows)] });
                self.push(dice, Some(WriterTag { name: WRITER.into(), holder: KEY, batch }.into()))
            }
            14 | 15 => {
                let keys = sound_batch(dice, self.table, 0);
                Op::Pull { shard, claims, tables_version: self.table.0, hedge: false, keys }
            }
            16 | 17 => Op::Writers { shard, op: self.writer_op(dice) },
            18..=21 => self.snapshot_op(dice),
            22 | 23 => {
                let query = change_query(dice, self.table, self.bookmark);
                Op::Changes { shard, claims, queries: vec![query.clone(); 1 + query.max_bytes as usize % 3] }
            }
            24 => self.restore_op(dice, tables.version),
            29 if dice.one_in(2) => edit_op(dice, tables),
            25 => Op::Offer { shard, tag: self.tag, bytes: dice.below(1 << 16) as u32 },
            26 if self.tag.sequence % 4 == 3 => Op::DiskSize,
            26 => Op::Barrier { shard },
            27 if dice.one_in(2) => Op::WorkerMap { known, claims: self.map_claim.into_iter().collect() },
            27 if dice.one_in(2) => match self.tag.sequence % 2 {
                0 => Op::LatestWorkerMap { known },
                _ => Op::FreshWorkerMap { known },
            },
            27 => Op::Map { have: 0, claims: self.map_claim.into_iter().collect() },
            28 => Op::StartDigest { shard, from: Cursor::START },
            29 => Op::CreateTable { name: NAMES[dice.below(NAMES.len())].into(), spec: Box::new(self.spec) },
            30 => self.open_table(),
            _ => self.open_session(),
        }
    }

    fn claims(&self) -> Claims {
        self.claim.into_iter().collect()
    }

    fn writer_op(&self, dice: &mut Dice) -> WriterOp {
        let (name, seen) = (WRITER.into(), self.seen);
        match dice.below(8) {
            0 => WriterOp::Look { name },
            1 => WriterOp::List { after: "".into() },
            2 => WriterOp::Forget { name, seen },
            3 => WriterOp::Raise {
                writers: vec![WriterState { name, holder: None, positions: vec![(self.table, 3)] }],
            },
            4 if self.tag.sequence % 2 == 1 => WriterOp::ForgetUnlisted { tables: vec![self.table] },
            5 if self.tag.sequence % 2 == 1 => {
                WriterOp::Reserve { name, holder: KEY, tables: vec![self.table] }
            }
            4 => WriterOp::ForgetId { name, seen, next_id: seen },
            5 => WriterOp::TakeId { name, holder: KEY, seen, ids: WriterIds::default() },
            _ => WriterOp::Take { name, holder: KEY, seen },
        }
    }

    fn snapshot_op(&self, dice: &mut Dice) -> Op {
        let (shard, key) = (self.shard, KEY);
        let from = Cursor { table: self.table, hash: u32::from(dice.byte()) << 24 };
        match dice.below(8) {
            0..=2 => Op::Cut { shard, step: CutStep::Take { key, tables: vec![self.table] } },
            3 => Op::Cut { shard, step: CutStep::Advance { key, to: [from, Cursor::END][dice.below(2)] } },
            4 => Op::CutWriters { shard, key, index: self.cut, skip: 0 },
            kind => Op::Scan {
                shard,
                claims: self.claims(),
                from,
                then: vec![self.table; kind % 3],
                cut: (kind > 5).then_some(self.cut),
            },
        }
    }

    pub(crate) fn begin_restore(&self, tables_version: u64) -> Op {
        let tables = vec![(self.name.into(), self.spec, Rate::chosen(0.5))];
        Op::Restore(RestoreStep::Begin { key: KEY, tables_version, tables })
    }

    pub(crate) fn mark_loaded(&self, tables_version: u64) -> Op {
        Op::MarkLoaded { shard: self.shard, key: KEY, tables_version }
    }

    pub(crate) fn finish_restore(&self) -> Op {
        Op::Restore(RestoreStep::Finish { key: KEY })
    }

    fn restore_op(&self, dice: &mut Dice, tables_version: u64) -> Op {
        match dice.below(10) {
            9 => self.mark_loaded(tables_version),
            8 => Op::Restore(RestoreStep::FinishAsNew { key: KEY }),
            0..=2 => self.begin_restore(tables_version),
            3 | 4 => self.finish_restore(),
            5 => Op::Restore(RestoreStep::Abandon { key: KEY }),
            6 => Op::Restore(RestoreStep::Renew { key: KEY }),
            _ => Op::AwaitTables { shard: self.shard, tables_version },
        }
    }
}

/// Replaces the IDs of a batch of one section by some that its shard owns.
pub(crate) fn with_own_ids(batch: &[u8], is_own: impl Fn(u64) -> bool) -> Bytes {
    let count = batch::sections(batch).flatten().map(|section| section.ids.len()).sum();
    let mut bytes = batch.to_vec();
    for id in bytes[batch::HEADER_BYTES..].as_chunks_mut().0.iter_mut().take(count) {
        let mut tried = (u64::from_le_bytes(*id)..).step_by(1 << 10).take(1 << 8);
        *id = tried.find(|it| is_own(*it)).map_or(*id, u64::to_le_bytes);
    }
    bytes.into()
}

fn edit_op(dice: &mut Dice, tables: &TableSet) -> Op {
    let table = tables.tables.get(dice.below(tables.tables.len().max(1)));
    let (id, version) = table.map_or((TableId(0), 0), |table| (table.id, table.version));
    let aspects = Aspects { optimizer: dice.one_in(2), lifetime: dice.one_in(2), wire: dice.one_in(2) };
    let (name, model) = (NAMES[dice.below(NAMES.len())].into(), SPECS[dice.below(SPECS.len())]);
    let edit = match dice.below(6) {
        0 => TableEdit::Rename(name),
        1 => TableEdit::SwapWith(name),
        2 => TableEdit::Free(name),
        3 => TableEdit::KeyedSwap { name, key: version % 4, since: version },
        4 => TableEdit::AlterAtRate(Alteration { aspects, model }.into()),
        _ => TableEdit::Alter(Alteration { aspects, model }.into()),
    };
    Op::EditTable { id, version, edit }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Refusal;
    use embedps_table::{Init, Optimizer};

    use super::*;

    #[test]
    fn a_late_answer_from_an_earlier_session_does_not_count_for_the_next() {
        let mut client = Client::new("t", TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0));
        let opened =
            |index| Response::bare(OTHER_REQUEST, Ok(Answer::Session(SessionId { index, key: KEY })));
        let answered = |tag| Response::bare(push_request(tag), Ok(Answer::Refused(Refusal::OutOfMemory)));
        client.hear(&opened(5));
        let late = answered(client.tag);
        client.hear(&opened(9));
        client.hear(&late);
        assert_eq!(client.tag.sequence, 0);
        client.hear(&answered(client.tag));
        assert_eq!(client.tag.sequence, 1);
    }
}
