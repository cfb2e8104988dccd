//! Reads every ID and value of a push. The server trusts no client: a batch enters the log only if it is harmless.
//!
//! The task that has received a push [screens](Screened) it, against whatever map it has, while the bytes are in its
//! cache. The task that decides then reads only the sections' headers. Where the screening does not cover a batch
//! exactly, because it found a flaw or knew other tables, that task reads it all, and the verdict is the same.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::codec::{self, MAX_PACKED_BYTES, MAX_PAYLOAD_BYTES};
use embedps_protocol::copies::LOCKED_RATE;
use embedps_protocol::peer::{Frame, Note};
use embedps_protocol::{Batch, ClusterMap, HashRange, Level, Op, Refusal, routing_hash};
use embedps_table::{PushVersion, Table, TableSet, batch, most_crowding};

/// The IDs that a shard owns, given by the cluster's seed and a range of their hashes.
type Ids = (u64, Option<HashRange>);

/// Proof that one batch is harmless to one shard, by one map.
pub struct Screened {
    map: Arc<ClusterMap>,
    ids: Ids,
    batch: Bytes,
    crowding: u64,
}

impl Screened {
    /// `None` unless this is a push, and a harmless one. `row_bytes` is the node's [`crate::Limits::row_bytes`].
    pub fn new(op: &Op, map: Arc<ClusterMap>, row_bytes: u64) -> Option<Self> {
        let Op::Push { shard, batch, .. } = op else { return None };
        let ids = (map.seed, map.ranges.of(*shard));
        check(batch, ids, &map.tables, None).ok()?;
        let crowding = most_crowding(batch, &map.tables, map.seed, row_bytes);
        Some(Self { map, ids, batch: batch.clone(), crowding })
    }

    /// As [`Self::new`], for each request that the frame relays.
    pub fn of_frame(frame: &Frame, map: &Arc<ClusterMap>, row_bytes: u64) -> Vec<Option<Self>> {
        let screen = |note: &Note| match note {
            Note::Relay(request) => Some(Self::new(&request.op, map.clone(), row_bytes)),
            _ => None,
        };
        frame.notes.iter().filter_map(screen).collect()
    }

    /// The batch's [`most_crowding`], if that was worked out for these very tables.
    pub(crate) fn crowding(&self, batch: &[u8], tables: &TableSet, seed: u64) -> Option<u64> {
        let (mut find, mut knew) = (tables.finder(), self.knew());
        let knew = |section: batch::Section| find(section.table).is_some_and(&mut knew);
        let is_same = std::ptr::eq(batch, &*self.batch) && seed == self.map.seed;
        (is_same && batch::sections(batch).flatten().all(knew)).then_some(self.crowding)
    }

    fn covers(&self, batch: &[u8], ids: Ids) -> bool {
        std::ptr::eq(batch, &*self.batch) && ids == self.ids
    }

    /// After a rollback of the catalog, an ID may stand for another table.
    fn knew(&self) -> impl FnMut(&Table) -> bool {
        let mut find = self.map.tables.finder();
        move |table| find(table.id).is_some_and(|known| known.spec == table.spec)
    }
}

/// `tables` are those that the batch would be applied to.
pub(crate) fn check(
    batch: &[u8],
    ids: Ids,
    tables: &TableSet,
    screened: Option<&Screened>,
) -> Result<(), Refusal> {
    let invalid = |why: String| Err(Refusal::Invalid(why));
    if let Some(max_bytes) = codec::left_out(batch) {
        return Err(Refusal::TooLarge { max_bytes });
    }
    if let Some(table) = codec::barred(batch) {
        return Err(Refusal::TableDropped(table));
    }
    if batch.len() > MAX_PAYLOAD_BYTES {
        return invalid(format!("{} bytes are too many for one push to one shard; split it", batch.len()));
    }
    let screened = screened.filter(|screened| screened.covers(batch, ids));
    let (mut find, mut knew) = (tables.finder(), screened.map(Screened::knew));
    let mut packed_bytes = 0;
    for section in batch::sections(batch) {
        let section = section.map_err(|error| Refusal::Invalid(error.to_string()))?;
        // Each byte can be an ID, and packing must not let a push ask for more work than the largest plain one.
        packed_bytes += section.packed_ids.len();
        if packed_bytes > MAX_PACKED_BYTES {
            return invalid("a deletion has too many IDs for one shard; split it".into());
        }
        let table =
            find(section.table).filter(|it| !it.is_parked()).ok_or(Refusal::TableDropped(section.table))?;
        let (name, spec) = (&table.name, &table.spec);
        // A worker refuses this by itself, unless the map from which it has opened the table lacked that rate.
        if section.rate_factor.is_some() && table.has_old_rate() {
            let (first, now) = (spec.optimizer.lr(), table.rate.lr);
            return invalid(format!(
                "release 0.2.0 has changed the learning rate of {name:?}; call set_lr({first}) on the table if a \
                 scheduler did that, or set_lr({now}) if the rate is your own"
            ));
        } else if table.rate == LOCKED_RATE
            && section.action == batch::Action::Update
            && !section.ids.is_empty()
        {
            return invalid(format!(
                "table {name:?} is a follower's copy; to train it, give it a learning rate with set_lr(), which ends the following"
            ));
        } else if knew.as_mut().is_some_and(|knew| knew(table)) {
            continue;
        } else if let Err(rule) = spec.validate() {
            return invalid(format!("the definition of table {name:?} is damaged ({rule}); drop it"));
        } else if !section.fits(spec) {
            let columns = section.wire(spec).words(spec.dim);
            return invalid(format!("table {name:?} has {columns} columns, not {}", section.dim));
        } else if !section.is_finite(spec) {
            return invalid(format!("a value for table {name:?} is NaN or infinite"));
        } else if !section.rate_factor.is_none_or(batch::is_rate_factor) {
            return invalid(format!(
                "the factor for the learning rate of table {name:?} is negative, NaN or infinite"
            ));
        } else if !section.has_sound_state(spec) {
            return invalid(format!(
                "optimizer state for table {name:?} has a negative sum of squares or count"
            ));
        }
    }
    if screened.is_some() { Ok(()) } else { check_ids(batch, ids) }
}

/// The sender has opened its tables at this version, and one may since have [lost its name to another](PushVersion::is_fenced_by).
pub(crate) fn check_names(batch: &[u8], tables: &TableSet, version: PushVersion) -> Result<(), Refusal> {
    let mut find = tables.finder();
    let mut pushed = batch::sections(batch).flatten().filter_map(|section| find(section.table));
    if version.tables_version < tables.version && pushed.any(|table| version.is_fenced_by(table)) {
        return Err(Refusal::Invalid(
            "another table has taken the name under which this one was opened; restart the worker, or open the table again".into(),
        ));
    }
    Ok(())
}

/// A node of level 1 cannot apply an assignment that spares rows, and only a staged table has its rows' memory counted.
pub(crate) fn check_sparing(batch: &[u8], tables: &TableSet, level: Level) -> Result<(), Refusal> {
    let is_allowed =
        |table| level >= Level::SECOND && tables.get(table).is_some_and(|it| it.staged.is_some());
    if batch::sections(batch).flatten().all(|section| !section.spares_rows || is_allowed(section.table)) {
        return Ok(());
    }
    Err(Refusal::Invalid("only a restore or a clone in a cluster of level 2 may put off evictions".into()))
}

/// A node of level 1 cannot apply a packed deletion.
pub(crate) fn check_packing(batch: &[u8], level: Level) -> Result<(), Refusal> {
    if level >= Level::SECOND || batch::sections(batch).flatten().all(|it| it.packed_ids.is_empty()) {
        return Ok(());
    }
    Err(Refusal::Invalid(
        "so large a deletion needs `embedps upgrade finalize`; until then, split the call".into(),
    ))
}

/// A numbered push moves its writer's position even in a table that it has no rows for.
pub(crate) fn check_number(batch: &Batch, tables: &TableSet) -> Result<(), Refusal> {
    if !batch.is_sound() {
        return Err(Refusal::Invalid("the batch's number or its list of tables is malformed".into()));
    }
    let dropped = batch.tables.iter().find(|(table, _)| tables.served(*table).is_none());
    dropped.map_or(Ok(()), |(table, _)| Err(Refusal::TableDropped(*table)))
}

/// A row on another shard than its own could never be read, changed or deleted, and an export would hold it.
fn check_ids(batch: &[u8], (seed, range): Ids) -> Result<(), Refusal> {
    let mut ids = batch::sections(batch).flatten().flat_map(|section| section.each_id());
    let is_ours = |id: &u64| range.is_some_and(|it| it.contains(routing_hash(seed, *id)));
    match ids.find(|id| !is_ours(id)) {
        Some(id) => Err(Refusal::Invalid(format!("ID {id} does not belong to this shard"))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{ClusterId, Durability, Placement, PushTag, SessionId, Settings, ShardId};
    use embedps_table::{Init, Optimizer, Rate, TableId, TableSpec, Wire};

    use super::*;

    const OURS: ShardId = ShardId(0);

    /// Of two shards, and one table whose gradients take one word.
    fn map(seed: u64, dim: u32, wire: Wire) -> Arc<ClusterMap> {
        let spec = TableSpec { wire, ..TableSpec::new(dim, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };
        let placement = Placement { members: Default::default(), target: Vec::new() };
        Arc::new(ClusterMap {
            tables: TableSet { version: 1, tables: vec![Table::new(TableId(1), "t".into(), spec)] },
            ..ClusterMap::new(
                ClusterId(1),
                Settings {
                    shards: 2,
                    replicas: 1,
                    durability: Durability::Disk,
                    grace: Settings::DEFAULT_GRACE,
                },
                vec![placement.clone(); 2],
                placement,
            )
            .with_seed(seed)
        })
    }

    fn batch(id: u64, word: u32) -> Bytes {
        [&batch::header(TableId(1), 1, 1)[..], &id.to_le_bytes(), &word.to_le_bytes()].concat().into()
    }

    fn screen(batch: &Bytes, map: &Arc<ClusterMap>) -> Option<Screened> {
        let tag = PushTag { session: SessionId { index: 0, key: 0 }, sequence: 0, answered_below: 0 };
        let op = Op::Push {
            shard: OURS,
            tag,
            writer: None,
            claims: [].into(),
            tables_version: 1,
            batch: batch.clone(),
        };
        Screened::new(&op, map.clone(), u64::MAX)
    }

    #[test]
    fn a_screening_spares_no_check_that_it_has_not_made() {
        let (known, reseeded) = (map(1, 1, Wire::Float32), map(2, 1, Wire::Float32));
        let id = (0..).find(|id| known.shard_of(*id) == OURS && reseeded.shard_of(*id) != OURS).unwrap();
        let foreign_id = (0..).find(|id| known.shard_of(*id) != OURS).unwrap();
        // It is a tiny float32, but its lower half is NaN as bfloat16.
        let sound = batch(id, 0x7fc0);
        let screened = screen(&sound, &known);
        assert!(screened.is_some());
        let passes = |batch: &Bytes, shard, map: &ClusterMap, tables: &TableSet| {
            let verdict = check(batch, (map.seed, map.ranges.of(shard)), tables, screened.as_ref());
            assert_eq!(verdict, check(batch, (map.seed, map.ranges.of(shard)), tables, None));
            verdict.is_ok()
        };

        assert!(passes(&sound, OURS, &known, &known.tables));
        assert!(!passes(&sound, ShardId(1), &known, &known.tables));
        assert!(!passes(&sound, OURS, &reseeded, &known.tables));
        assert!(!passes(&sound, OURS, &known, &TableSet::default()));
        assert!(!passes(&sound, OURS, &known, &map(1, 2, Wire::Bfloat16).tables));
        for flawed in [batch(id, f32::NAN.to_bits()), batch(foreign_id, 0)] {
            assert!(screen(&flawed, &known).is_none() && !passes(&flawed, OURS, &known, &known.tables));
        }
    }

    #[test]
    fn a_packed_deletion_needs_its_level_its_own_shard_and_few_enough_ids() {
        let map = map(1, 1, Wire::Float32);
        let [own, foreign] =
            [true, false].map(|it| (0..).find(|id| (map.shard_of(*id) == OURS) == it).unwrap());
        let packed = |id, times| batch::packed_deletion(TableId(1), std::iter::repeat_n(id, times));
        let passes =
            |batch: Vec<u8>| check(&batch, (map.seed, map.ranges.of(OURS)), &map.tables, None).is_ok();
        let batches = [packed(own, 9), packed(foreign, 9), packed(own, MAX_PACKED_BYTES + 1)];
        assert_eq!(batches.map(passes), [true, false, false]);
        assert_eq!(
            [Level::FIRST, Level::SECOND].map(|it| check_packing(&packed(own, 1), it).is_ok()),
            [false, true]
        );
    }

    #[test]
    fn a_factor_that_no_schedule_can_have_is_refused() {
        let map = map(1, 1, Wire::Float32);
        let id = (0..).find(|id| map.shard_of(*id) == OURS).unwrap();
        let passes = |factor: f32| {
            let header = batch::scheduled_header(TableId(1), 1, 1);
            let batch = [&header[..], &id.to_le_bytes(), &[0; 4], &factor.to_le_bytes()].concat();
            check(&batch, (map.seed, map.ranges.of(OURS)), &map.tables, None).is_ok()
        };
        assert_eq!([0.0, 0.5, f32::MAX].map(passes), [true; 3]);
        assert_eq!([-0.5, f32::NAN, f32::INFINITY].map(passes), [false; 3]);
    }

    #[test]
    fn no_factor_comes_on_top_of_an_old_rate() {
        let map = map(1, 1, Wire::Float32);
        let id = (0..).find(|id| map.shard_of(*id) == OURS).unwrap();
        let (plain, header) = (batch(id, 0), batch::scheduled_header(TableId(1), 1, 1));
        let scheduled = [&header[..], &plain[header.len()..], &1f32.to_le_bytes()].concat().into();
        let passes = |batch: &Bytes, is_chosen| {
            let mut tables = map.tables.clone();
            tables.tables[0].rate = Rate { lr: 0.0, is_chosen };
            check(batch, (map.seed, map.ranges.of(OURS)), &tables, screen(batch, &map).as_ref()).is_ok()
        };
        assert!(!passes(&scheduled, false) && passes(&scheduled, true) && passes(&plain, false));
    }

    /// Only a node that lies can make such a map. The width of this table's whole rows is 3, modulo 2³².
    #[test]
    fn a_push_to_a_table_that_cannot_exist_is_refused() {
        let mut map = ClusterMap::clone(&map(1, 1, Wire::Float32));
        let adam = Optimizer::Adam { lr: 1.0, beta1: 0.9, beta2: 0.9, eps: 1.0 };
        map.tables.tables[0].spec = TableSpec::new(0x5555_5556, adam, Init::Zeros, 0);
        let assignment = [&batch::Action::Assign.header(TableId(1), 3, 1)[..], &[0; 20]].concat();
        assert!(matches!(
            check(&assignment, (map.seed, map.ranges.of(OURS)), &map.tables, None),
            Err(Refusal::Invalid(_))
        ));
    }
}
