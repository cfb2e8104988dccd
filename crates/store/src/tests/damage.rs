//! A torn write costs that write and no more. Any other harm is noticed, with or without a mark.

use embedps_table::mix;

use super::*;

const SECTOR_BYTES: usize = 512;

/// The disk, the mark and the contents at one moment.
struct Moment {
    disk: Image,
    marks: Memory,
    state: State,
}

/// Writes to a log until it has recycled files and several live ones. Returns the moment after each of the last
/// writes, one of which starts a file.
fn history(machine: &Machine, payload_bytes: usize) -> Vec<Moment> {
    let (running, _) = machine.open();
    let mut state = State::default();
    let mut moments = Vec::new();
    for index in 1..=70 {
        let records = [map(index), meta(A, index), entry(A, 1, index, payload_bytes)];
        running.write(records.clone());
        state.apply(&records);
        if index == 44 {
            running.store.log(LogOp::Trim { shard: A, through: 40 });
            // The trim is not logged, but the files that it frees are.
            state.entries.retain(|key, _| key.1 > 40);
        }
        if index > 60 {
            moments.push(Moment {
                disk: image(&machine.data()),
                marks: Memory::of(machine),
                state: state.clone(),
            });
        }
    }
    moments
}

/// Starts on this disk and mark.
fn restart(machine: &Machine, disk: &Image, marks: &Memory) -> (Trust, Result<State, Damaged>) {
    restore(&machine.data(), disk);
    marks.restore(machine);
    let (running, found) = machine.open();
    let mut contents = running.contents(&found);
    if let Ok(state) = &mut contents {
        state.entries.retain(|key, _| key.1 > 40);
    }
    (found.trust, contents)
}

/// Every way to pick from a few sectors. From many: each alone, all but each, and some at random.
fn subsets(count: usize) -> Vec<u64> {
    let all = (1 << count) - 1;
    if count <= 6 {
        return (0..=all).collect();
    }
    let singles = (0..count).flat_map(|sector| [1 << sector, all ^ 1 << sector]);
    singles.chain((1..20).map(|seed| mix(seed) & all)).chain([all]).collect()
}

/// Tears a write in units of this size. Only `file` changes: a signpost comes after the sync.
fn check_tears(machine: &Machine, before: &Moment, after: &Moment, file: &Path, unit_bytes: usize) {
    let new = &after.disk[file];
    let mut old = before.disk.get(file).cloned().unwrap_or_default();
    old.resize(new.len(), 0);
    let units = (0..new.len()).step_by(unit_bytes).map(|start| start..start + unit_bytes);
    let changed = Vec::from_iter(units.filter(|unit| old[unit.clone()] != new[unit.clone()]).take(24));
    for subset in subsets(changed.len()) {
        let mut bytes = old.clone();
        for (_, unit) in changed.iter().enumerate().filter(|(nth, _)| subset >> nth & 1 == 1) {
            bytes[unit.clone()].copy_from_slice(&new[unit.clone()]);
        }
        let whole = bytes == *new;
        let mut disk = before.disk.clone();
        disk.insert(file.into(), bytes);
        let (trust, contents) = restart(machine, &disk, &before.marks);
        let contents = contents.unwrap();
        assert_eq!(trust, Trust::Current);
        // A unit may differ in nothing but the padding.
        assert!(contents == after.state || (!whole && contents == before.state), "{file:?} {subset:b}");
        // What was found once is found again, whatever is left of the torn write.
        let again = restart(machine, &image(&machine.data()), &Memory::of(machine));
        assert!(again == (Trust::Current, Ok(contents)));
    }
}

#[test]
fn a_torn_write_is_there_whole_or_not_at_all() {
    for (payload_bytes, unit_bytes) in [(1_500, SECTOR_BYTES), (7_000, SECTOR_BYTES), (10_000, 4096)] {
        let machine = Machine::new();
        let mut seen = Vec::new();
        for pair in history(&machine, payload_bytes).windows(2) {
            let changed = pair[1].disk.iter().filter(|(path, bytes)| pair[0].disk.get(*path) != Some(bytes));
            let changed = Vec::from_iter(changed.map(|(path, _)| path));
            if !seen.contains(&changed.len()) {
                seen.push(changed.len());
                check_tears(&machine, &pair[0], &pair[1], changed.last().unwrap(), unit_bytes);
            }
        }
        assert_eq!(seen.len(), 2, "one write must stay in its file, and one start the next");
    }
}

/// Says whether the harm was noticed, and fails if something was lost unnoticed.
fn check_harm(machine: &Machine, moments: &[Moment], disk: &Image, with_mark: bool, what: &str) -> bool {
    let [.., before, last] = moments else { unreachable!() };
    let none = Memory::empty(machine);
    let (trust, contents) = restart(machine, disk, if with_mark { &last.marks } else { &none });
    match contents {
        Err(Damaged) => true,
        Ok(state) if state == last.state => {
            assert_eq!(trust, if with_mark { Trust::Current } else { Trust::Unproven }, "{what}");
            false
        }
        Ok(state) => {
            assert_ne!(trust, Trust::Current, "{what}");
            assert!(
                if machine.has_set_log_aside() { state == State::default() } else { state == before.state },
                "synced writes are lost in silence: {what}"
            );
            true
        }
    }
}

#[test]
fn no_flipped_bit_goes_unnoticed() {
    let machine = Machine::new();
    let moments = history(&machine, 5_000);
    let disk = &moments.last().unwrap().disk;
    let mut noticed = 0;
    for (path, bytes) in disk {
        // In each block that is in use: a header, a directory, and anywhere.
        for start in (0..bytes.len()).step_by(4096).filter(|start| bytes[*start..][..8] != [0; 8]) {
            for (from, span) in [(0, 64), (64, 80), (0, 4096)] {
                let dice = mix((start + from + span + bytes[start] as usize) as u64) as usize;
                let at = (start + from + dice % span) % bytes.len();
                let mut harmed = disk.clone();
                harmed.get_mut(path).unwrap()[at] ^= 1 << (dice >> 20 & 7);
                let what = format!("byte {at} of {path:?}");
                noticed += usize::from(check_harm(&machine, &moments, &harmed, dice >> 30 & 1 == 0, &what));
            }
        }
    }
    assert!(noticed > 100, "{noticed}");
}

#[test]
fn a_missing_emptied_or_stale_file_is_damage_even_without_a_mark() {
    let machine = Machine::new();
    let moments = history(&machine, 5_000);
    let disk = &moments.last().unwrap().disk;
    restart(&machine, disk, &Memory::empty(&machine)).1.unwrap();
    // A start deletes the spares.
    let live = machine.log_files();
    assert!(live.len() >= 3);
    for (nth, path) in live.iter().enumerate() {
        let [path, other] =
            [path, &live[(nth + 1) % live.len()]].map(|p| p.strip_prefix(machine.data()).unwrap());
        for replacement in
            [None, Some(Vec::new()), Some(vec![0; FILE_BYTES as usize]), Some(disk[other].clone())]
        {
            let mut harmed = disk.clone();
            harmed.remove(path);
            harmed.extend(replacement.map(|bytes| (path.into(), bytes)));
            assert!(
                restart(&machine, &harmed, &Memory::empty(&machine)).1 == Ok(State::default()),
                "{path:?}"
            );
            let kept = image(&machine.data().join("damaged-1"));
            assert!(kept.iter().eq(harmed.iter().filter(|(path, _)| path.starts_with("log"))));
        }
    }
}

#[test]
fn the_log_works_again_after_each_damage() {
    let machine = Machine::new();
    for round in 1..=2 {
        machine.open().0.write([meta(A, round)]);
        assert_eq!(machine.open().1.replicas[&A].0.term, round);
        fs::write(&machine.log_files()[0], "rubbish").unwrap();
        assert!(machine.open().1.replicas.is_empty());
        assert!(machine.data().join(format!("damaged-{round}/log")).exists());
    }
}

#[test]
fn a_start_finds_the_payloads_of_the_entries_that_are_not_known_to_be_committed() {
    let machine = Machine::new();
    let Record::Meta(_, fresh) = meta(A, 1) else { unreachable!() };
    let entries = [1, 2, 3].map(|index| entry(A, 1, index, 1000));
    let origin = embedps_protocol::disk::Origin::Checkpoint(Position::default());
    machine.open().0.write([&[Record::Meta(A, Meta { commit: 1, origin, ..fresh })], &entries[..]].concat());
    let found = machine.open().1.uncommitted.remove(&A).unwrap();
    assert_eq!(Vec::from_iter(found.into_iter().map(|entry| Record::Entry(A, entry))), entries[1..]);
}

#[test]
fn a_start_leaves_the_longest_runs_of_uncommitted_entries_on_the_disk_if_they_are_much() {
    let machine = Machine::new();
    let origin = embedps_protocol::disk::Origin::Checkpoint(Position::default());
    let records =
        [20 << 20, 14 << 20, 1000].into_iter().zip((0..).map(ShardId)).flat_map(|(bytes, shard)| {
            let Record::Meta(_, fresh) = meta(shard, 1) else { unreachable!() };
            [Record::Meta(shard, Meta { commit: 0, origin, ..fresh }), entry(shard, 1, 1, bytes)]
        });
    machine.open().0.write(records.collect::<Vec<_>>());
    assert_eq!(Vec::from_iter(machine.open().1.uncommitted.into_keys()), [ShardId(1), ShardId(2)]);
    let small = Machine { buffer_bytes: Some(1 << 20), ..machine };
    assert_eq!(
        Vec::from_iter(small.open().1.uncommitted.into_keys()),
        [ShardId(2)],
        "a small node reads too much"
    );
}
