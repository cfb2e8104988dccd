//! Finds out where the last follower of a table has got to, and begins a [draft](crate::drafts) if it has no copy that fits.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_client::{Client, Edit, Keys};
use embedps_protocol::{ShardId, WorkerMap};
use embedps_table::{Table, mix};

use crate::PATIENCE;
use crate::drafts::drop_drafts;
use crate::ends::{Ends, Found};
use crate::error::Error;
use crate::metrics::{Basis, Meter};
use crate::record::{self, Note, Record, Source, histories};
use crate::writer::save;

/// What stays the same until a table's task starts over.
pub(crate) struct Pair {
    /// The map whose ranges are read.
    pub(crate) source: Arc<WorkerMap>,
    pub(crate) original: Table,
    pub(crate) table: Table,
    /// If that is a draft, the copy that it is to replace.
    pub(crate) outgoing: Option<Table>,
    /// Whether `table` has just been created, and so has no leftovers.
    pub(crate) is_new: bool,
    /// Whether pulls of it are rounded more than anybody has asked for. It then never counts as level.
    pub(crate) rounds: bool,
    pub(crate) records: Table,
    pub(crate) basis: Basis,
    /// What all shards' records have in common.
    pub(crate) seal: Record,
}

impl Pair {
    pub(crate) fn is_draft(&self) -> bool {
        self.table.name != self.original.name
    }
}

/// With the record to go on from for each shard. `client` must have fenced the last follower.
pub(crate) async fn resume(
    ends: &Ends,
    client: &Client,
    meter: &Meter,
    name: &str,
) -> Result<(Pair, BTreeMap<ShardId, Record>), Error> {
    let (original, origin, copy) = ends.open(client, name).await?;
    meter.set_unfit(false);
    let records = client.create_table(record::TABLE, record::SPEC, PATIENCE).await?;

    let (source, seal_ids) = (ends.source.map(), Record::seal_ids(name, &client.map()));
    let note_ids = [Note::Outgoing.id(name), Source::note_id(name, &client.map())];
    let ids = source.shard_ids().map(|shard| Record::id(name, shard.0));
    let ids = Vec::from_iter(ids.chain(seal_ids).chain(note_ids));
    let rows = client.pull_many(&[Keys { table: &records, ids: &ids }], PATIENCE).await?.to_vec(0);
    let mut found: Vec<_> = rows.chunks(record::FLOATS).map(Record::decode).collect();
    let notes = found.split_off(found.len() - note_ids.len());
    let seals = found.split_off(found.len() - seal_ids.len());
    let (table, outgoing) = match copy {
        Found::Nothing => (None, None),
        Found::Fit(table) => (Some(table), None),
        Found::Outgoing(table) => (None, Some(table)),
    };
    // The records name the draft that was being filled. Any other is left over, or is the copy that one has replaced.
    let goes_on = |draft: &Table| {
        table.is_none()
            && found[0].is_some_and(|it| it.copy == Some(record::tag(draft)))
            && ends.suits(draft, &original)
    };
    let level = if table.is_none() { Some(ends.admit_draft(name).await) } else { None };
    if matches!(level, Some(Err(Error::UnderQuota { .. }))) {
        drop_drafts(client, meter, name, |_| false).await?;
    }
    let level = level.transpose()?.unwrap_or_default();
    let (draft, _) = drop_drafts(client, meter, name, goes_on).await?;
    let table = table.or(draft);
    let blank = Record {
        generation: embedps_net::random() | 1,
        source: source.cluster,
        fingerprint: 0,
        seen: None,
        bookmark: None,
        has_leftovers: true,
        origin,
        copy: Some(table.as_ref().map_or(0, record::tag)),
    };
    if let Some(outgoing) = outgoing.as_ref().filter(|it| !notes[0].is_some_and(|note| note.is_of(it))) {
        let note = Record { copy: Some(record::tag(outgoing)), ..blank };
        save(client, &records, &note_ids[..1], Edit::Weights(&note.encode()), meter).await?;
    }
    // After that note, which alone then shows that the outgoing copy is of an earlier table.
    let source_note = Source::of(&original).to_note(Record { copy: None, ..blank });
    if notes[1] != Some(source_note) {
        save(client, &records, &note_ids[1..], Edit::Weights(&source_note.encode()), meter).await?;
    }
    // Whoever can see the copy must be able to see whose it is, or it might take it for an original.
    let first = found[0].filter(|it| it.source == blank.source).unwrap_or(blank);
    let first = Record { origin, copy: blank.copy, ..first };
    if found[0] != Some(first) {
        save(client, &records, &ids[..1], Edit::Weights(&first.encode()), meter).await?;
    }
    if let Some(table) = &table {
        ends.lock_rate(table).await?;
    }
    let (table, is_new) = match table {
        Some(table) => (ends.pass_on_wire(client, &original, table).await?, false),
        None => (ends.create_draft(client, &original, level).await?, true),
    };
    let destination = client.map();
    let blank = Record { fingerprint: fingerprint(ends, &original, &table, &destination), ..blank };
    let seal = record::usable_seal(seals[0].or(seals[1]), found[0], blank);
    let seal = Record { origin, copy: Some(record::tag(&table)), ..seal };
    if seals[0] != Some(seal) {
        save(client, &records, &seal_ids[..1], Edit::Weights(&seal.encode()), meter).await?;
    }
    if seals[1].is_some() && seal_ids[0] != seal_ids[1] {
        save(client, &records, &seal_ids[1..], Edit::Delete, meter).await?;
    }
    let usable =
        source.shard_ids().zip(found).map(|(shard, it)| (shard, seal.usable(it, shard, &source.ranges)));
    let (usable, basis) = (usable.collect(), Basis::new(&table, &destination));
    let rounds = ends.rounds(&original, &table);
    Ok((Pair { source, original, table, outgoing, is_new, rounds, records, basis, seal }, usable))
}

/// A bookmark is of no use once either table has been replaced, or `recover` may have cost the destination some rows.
/// The same goes for any change of a copy that may have had a lifetime or a learning rate for a while.
fn fingerprint(ends: &Ends, original: &Table, copy: &Table, destination: &WorkerMap) -> u64 {
    let words = [original.id.0, copy.id.0, ends.options.wire as u64, histories(destination)];
    let version = (copy.spec.altered.lifetime || copy.is_retuned()).then_some(copy.version);
    words.into_iter().chain(version).fold(0, |hash, word| mix(mix(hash) ^ word))
}
