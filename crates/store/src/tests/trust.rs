//! Who may open a folder, and when its disk counts as current.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

use embedps_protocol::disk::{MarkedLife, Pledge};
use embedps_protocol::{FolderLevels, Level, Levels, Ranges, Tenure};

use super::*;

/// The verdict on the disk, and that in the replica's `Meta`.
fn trusts(machine: &Machine) -> (Trust, Trust) {
    let (_, found) = machine.open();
    (found.trust, found.replicas[&A].0.trust)
}

/// Writes a term, and returns a copy of the disk.
fn write_term(machine: &Machine, term: u64) -> Image {
    machine.open().0.write([meta(A, term)]);
    image(&machine.data())
}

#[test]
fn a_folder_has_one_user_one_node_and_one_version() {
    let machine = Machine::new();
    fs::create_dir_all(machine.data().join("lost+found")).unwrap();
    let (running, found) = machine.open();
    assert!(found.trust == Trust::Unproven && found.replicas.is_empty() && found.log_bytes == 0);
    assert!(crate::available_bytes(&machine.data()).unwrap() > 0);
    assert!(matches!(machine.try_open("node:1"), Err(OpenError::InUse { .. })));
    drop(running);
    assert!(matches!(machine.try_open("node:2"), Err(OpenError::OtherNode { .. })));
    fs::write(machine.data().join("identity"), identity(&machine).text(99)).unwrap();
    assert!(matches!(machine.try_open("node:1"), Err(OpenError::OtherVersion { .. })));
}

fn identity(machine: &Machine) -> crate::folder::Identity {
    crate::folder::identify(&Default::default(), &machine.data(), &"node:1".into(), Levels::new(1, u16::MAX))
        .unwrap()
}

#[test]
fn a_floor_keeps_an_older_program_out_even_without_the_log() {
    let (machine, floor) = (Machine::new(), Level(Levels::OURS.newest.0 + 1));
    let levels = FolderLevels { floor, active: Level::FIRST };
    machine.open().0.write([Record::Levels(levels)]);
    fs::remove_dir_all(machine.data().join("log")).unwrap();
    assert!(matches!(machine.try_open("node:1"), Err(OpenError::LaterLevel { .. })));
    assert_eq!(identity(&machine).levels, levels);
}

/// A map with more ranges than shards can be written, but not decoded.
#[test]
fn a_sound_record_that_does_not_parse_stops_the_start_and_is_not_set_aside() {
    let (machine, Record::Map(mut map)) = (Machine::new(), map(1)) else { unreachable!() };
    Arc::make_mut(&mut map).ranges =
        Ranges::new(vec![Ranges::even(1).tenures()[0], Tenure::Abandoned]).unwrap();
    machine.open().0.write([Record::Map(map)]);
    for _ in 0..2 {
        assert!(matches!(machine.try_open("node:1"), Err(OpenError::NotUnderstood { .. })));
        assert!(!machine.has_set_log_aside());
    }
}

/// Release 0.2.0 would take the newer entries for damage, and set the whole log aside.
#[test]
fn a_folder_of_the_last_release_loads_and_is_closed_to_that_release() {
    let machine = Machine::new();
    write_term(&machine, 1);
    let (path, old) = (machine.data().join("identity"), identity(&machine).text(5));
    fs::write(&path, &old).unwrap();
    assert!(matches!(machine.try_open("node:2"), Err(OpenError::OtherNode { .. })));
    machine.break_disk(
        |action, _| if action == Action::Write { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) },
    );
    assert!(machine.try_open("node:1").err().unwrap().to_string().contains("make room"));
    assert_eq!(fs::read_to_string(&path).unwrap(), old);
    machine.mend_disk();
    for _ in 0..2 {
        assert_eq!(trusts(&machine), (Trust::Current, Trust::Current));
        assert!(fs::read_to_string(&path).unwrap() != old, "the last release would open it");
    }
}

#[test]
fn a_life_in_the_mark_outlasts_the_process() {
    let (machine, replica) = (Machine::new(), embedps_protocol::ReplicaId(9));
    let (running, _) = machine.open();
    running.store.mark_life(Some(MarkedLife { shard: A, replica, life: 2 }));
    running.write([meta(A, 1)]);
    running.store.mark_life(Some(MarkedLife { shard: B, replica, life: 3 }));
    drop(running);
    for _ in 0..2 {
        let (_, found) = machine.open();
        assert_eq!((found.trust, found.replicas[&A].0.lives.of(replica)), (Trust::Current, 2));
    }
}

#[test]
fn doubt_after_a_reboot_lasts_until_the_replica_itself_ends_it() {
    let machine = Machine::new();
    write_term(&machine, 1);
    assert_eq!(trusts(&machine), (Trust::Current, Trust::Current));
    machine.reboot();
    assert_eq!(trusts(&machine), (Trust::Unproven, Trust::Unproven));
    assert_eq!(trusts(&machine), (Trust::Current, Trust::Unproven));
    write_term(&machine, 2);
    assert_eq!(trusts(&machine), (Trust::Current, Trust::Current));
}

#[test]
fn an_old_copy_is_rolled_back_and_a_reboot_does_not_clear_that() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([meta(A, 1)]);
    let old = image(&machine.data());
    running.write([meta(A, 2)]);
    drop(running);
    restore(&machine.data(), &old);
    assert_eq!(trusts(&machine), (Trust::RolledBack, Trust::RolledBack));
    machine.reboot();
    assert_eq!(trusts(&machine), (Trust::Unproven, Trust::RolledBack));
}

#[test]
fn another_history_is_rolled_back_however_long_it_is() {
    let machine = Machine::new();
    let old = write_term(&machine, 1);
    for newer in [2, 3, 4].map(|term| write_term(&machine, term)) {
        restore(&machine.data(), &old);
        write_term(&machine, 2);
        restore(&machine.data(), &newer);
        assert_eq!(trusts(&machine), (Trust::RolledBack, Trust::RolledBack));
    }
}

#[test]
fn two_lives_that_write_the_same_are_still_two_histories() {
    let machine = Machine::new();
    machine.open();
    let first = image(&machine.data());
    let (running, _) = machine.open();
    let second = image(&machine.data());
    running.write([map(1)]);
    drop(running);
    for disk in [first, second] {
        restore(&machine.data(), &disk);
        assert_eq!(machine.open().1.trust, Trust::RolledBack);
    }
}

#[test]
fn a_folder_that_was_left_for_a_copy_of_it_is_rolled_back() {
    let (machine, elsewhere) = (Machine::new(), Machine::new());
    fs::create_dir(elsewhere.data()).unwrap();
    restore(&elsewhere.data(), &write_term(&machine, 1));
    fs::remove_dir(elsewhere.marks()).unwrap();
    std::os::unix::fs::symlink(machine.marks(), elsewhere.marks()).unwrap();
    write_term(&elsewhere, 2);
    assert_eq!(trusts(&machine), (Trust::RolledBack, Trust::RolledBack));
}

#[test]
fn a_mark_of_another_disk_or_one_left_behind_proves_nothing() {
    let machine = Machine::new();
    let first_disk = write_term(&machine, 1);
    machine.reboot();
    restore(&machine.data(), &Image::new());
    write_term(&machine, 1);
    restore(&machine.data(), &first_disk);
    assert_eq!(trusts(&machine).0, Trust::Unproven);

    let stale = Memory::of(&machine);
    write_term(&machine, 2);
    stale.restore(&machine);
    assert_eq!(trusts(&machine).0, Trust::Unproven);

    fs::remove_dir_all(machine.marks()).unwrap();
    write_term(&machine, 3);
    assert_eq!(trusts(&machine), (Trust::Unproven, Trust::Unproven));
}

/// Opens the folder and dies before the given step. False if there are not so many.
fn crash_while_opening(machine: &Machine, step: usize) -> bool {
    let (steps, opener) = (AtomicUsize::new(0), std::thread::current().id());
    machine.break_disk(move |_, _| {
        if std::thread::current().id() == opener && steps.fetch_add(1, Ordering::SeqCst) == step {
            resume_unwind(Box::new(()));
        }
        Ok(())
    });
    let crashed = catch_unwind(AssertUnwindSafe(|| machine.open())).is_err();
    machine.mend_disk();
    crashed
}

#[test]
fn crashes_while_opening_change_no_verdict() {
    let machine = Machine::new();
    let (running, _) = machine.open();
    running.write([meta(A, 1)]);
    let old = (image(&machine.data()), Memory::of(&machine));
    running.write([meta(A, 2)]);
    drop(running);
    let new = (image(&machine.data()), Memory::of(&machine));
    for (disk, marks, expected) in [
        (&new.0, &new.1, Trust::Current),
        (&new.0, &old.1, Trust::Current),
        (&old.0, &new.1, Trust::RolledBack),
        (&new.0, &Memory::empty(&machine), Trust::Unproven),
    ] {
        for step in 0.. {
            restore(&machine.data(), disk);
            marks.restore(&machine);
            let crashed = crash_while_opening(&machine, step);
            (0..2).for_each(|_| _ = crash_while_opening(&machine, step));
            assert_eq!(trusts(&machine).1, expected, "at step {step}");
            if !crashed {
                assert!(step > 10);
                break;
            }
        }
    }
}

#[test]
fn a_crash_while_creating_the_folder_does_no_harm() {
    for step in 0.. {
        let machine = Machine::new();
        if !crash_while_opening(&machine, step) {
            break;
        }
        write_term(&machine, 1);
        assert_eq!(trusts(&machine), (Trust::Current, Trust::Current));
    }
}

#[test]
fn a_mark_on_a_disk_proves_nothing() {
    let beside_program = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let kind = |folder: &Path| rustix::fs::statfs(folder).unwrap().f_type;
    if kind(beside_program.path()) == kind(Path::new("/dev/shm")) {
        return eprintln!("skipped: the build folder is in memory");
    }
    let machine = Machine { memory: beside_program, ..Machine::new() };
    fs::create_dir(machine.marks()).unwrap();
    write_term(&machine, 1);
    assert_eq!(machine.open().1.trust, Trust::Unproven, "a disk vouches for itself");
}

/// The disk and the mark are saved while the node runs, and put back after its next write.
#[test]
fn a_copy_of_a_mark_proves_nothing_however_it_is_put_back() {
    for way in ["as a new file", "over the present file", "by a hard link"] {
        let machine = Machine::new();
        let (running, _) = machine.open();
        running.write([meta(A, 1)]);
        let (disk, saved) = (image(&machine.data()), Memory::of(&machine));
        running.write([meta(A, 2)]);
        drop(running);
        restore(&machine.data(), &disk);
        let (name, bytes) = saved.1.first_key_value().unwrap();
        match way {
            "as a new file" => restore(&machine.marks(), &saved.1),
            "over the present file" => fs::write(machine.marks().join(name), bytes).unwrap(),
            _ => fs::rename(saved.0.path().join(name), machine.marks().join(name)).unwrap(),
        }
        assert_eq!(trusts(&machine), (Trust::Unproven, Trust::Unproven), "a copy vouches {way}");
    }
}

#[test]
fn a_mark_that_is_deleted_is_put_back_with_or_without_a_write() {
    for (writes, keeps_folder) in [(false, false), (false, true), (true, false), (true, true)] {
        let machine = Machine::new();
        let old = write_term(&machine, 1);
        let (running, _) = machine.open();
        running.write([meta(A, 2)]);
        // Each is one step, since the store may put the mark back at any moment.
        if keeps_folder {
            fs::remove_file(machine.marks().join(image(&machine.marks()).pop_first().unwrap().0)).unwrap();
        } else {
            fs::rename(machine.marks(), machine.marks().with_extension("gone")).unwrap();
        }
        if writes {
            running.write([meta(A, 3)]);
        }
        drop(running);
        assert_eq!(trusts(&machine), (Trust::Current, Trust::Current));
        restore(&machine.data(), &old);
        assert_eq!(trusts(&machine), (Trust::RolledBack, Trust::RolledBack));
    }
}

#[test]
fn a_mark_is_kept_though_no_new_file_can_be_made() {
    let machine = Machine::new();
    let old = write_term(&machine, 1);
    let name = image(&machine.marks()).pop_first().unwrap().0;
    fs::create_dir(machine.marks().join(name).with_extension("draft")).unwrap();
    write_term(&machine, 2);
    assert_eq!(trusts(&machine), (Trust::Current, Trust::Current));
    restore(&machine.data(), &old);
    assert_eq!(trusts(&machine), (Trust::RolledBack, Trust::RolledBack));
}

/// Release 0.2.0 bound a mark to no file, so a copy of one would vouch for an old disk.
#[test]
fn a_mark_that_is_bound_to_no_file_counts_as_a_reboot() {
    use crate::checksum::{checksum, encode_words};
    let machine = Machine::new();
    write_term(&machine, 1);
    let disk_id = crate::folder::disk_id(&machine.data(), &"node:1".into()).unwrap();
    let seed = checksum(disk_id, &fs::read("/proc/sys/kernel/random/boot_id").unwrap());
    let (name, bytes) = image(&machine.marks()).pop_first().unwrap();
    let batch = [0, 1].map(|word| u64::from_le_bytes(bytes.as_chunks().0[word]));
    fs::write(machine.marks().join(name), encode_words(seed, &batch)).unwrap();
    let meta = machine.open().1.replicas.remove(&A).unwrap().0;
    assert_eq!((meta.trust, meta.term), (Trust::Unproven, 1));
}

#[test]
fn a_pledge_outlasts_the_file_that_it_was_written_to_but_no_map() {
    let (machine, pledge) = (Machine::new(), Some(Pledge { host: "node:2".into(), bid: 7 }));
    let (running, _) = machine.open();
    running.write([Record::Pledge(pledge.clone())]);
    let first = machine.log_files().remove(0);
    (0..64).for_each(|term| running.write([meta(A, term)]));
    drop(running);
    let (running, found) = machine.open();
    assert!(!first.exists() && found.pledge == pledge);
    running.write([map(1)]);
    drop(running);
    assert_eq!(machine.open().1.pledge, None);
}
