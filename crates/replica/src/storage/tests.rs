use bytes::Bytes;
use embedps_protocol::peer::Body;
use embedps_protocol::{Command, Entry, ReplicaId};

use super::*;
use crate::given_up::GivenUp;
use crate::testing::{SHARD, Scene, position};

/// With the entry at index 2 just appended.
fn written(durable: bool) -> (Scene, Storage) {
    let (mut scene, mut storage) = (Scene::new(), Storage::new(SHARD, durable));
    let Scene { env, out, disk, meta, engine, .. } = &mut scene;
    storage.erase(out, disk, &mut GivenUp::default(), false, Proof::NoPushes);
    let entry = Entry { position: position(2), command: Command::Noop, payload: Bytes::new() };
    storage.append(env, out, disk, meta, engine.log_mut(), entry);
    (scene, storage)
}

#[test]
fn an_entry_counts_and_a_message_leaves_only_after_the_sync() {
    let (Scene { env, mut out, mut disk, mut engine, .. }, mut storage) = written(true);
    storage.hold(ReplicaId(2), Body::Joining);
    storage.take_synced(&disk, engine.log_mut());
    assert!(engine.log().synced == 1 && storage.pop_released(&disk).is_none());
    disk.handle_synced(&env, &mut out, storage.journal().last_write());
    storage.take_synced(&disk, engine.log_mut());
    assert!(engine.log().synced == 2 && storage.pop_released(&disk).is_some());
}

#[test]
fn in_memory_an_entry_counts_at_once_and_nothing_is_written() {
    let (scene, _) = written(false);
    assert!(scene.engine.log().synced == 2 && !scene.disk.has_writes());
}

#[test]
fn an_entry_stays_for_as_long_as_an_answering_member_lacks_it() {
    let (mut scene, mut storage) = written(false);
    scene.apply_next();
    scene.hear(3).progress = 2;
    let bases = [1, 2].map(|progress| {
        scene.hear(2).progress = progress;
        let needs = TrimLimits::of(&scene.view(), 0);
        storage.trim(&scene.env, &mut scene.out, &mut scene.disk, scene.engine.log_mut(), needs, (0, 0));
        scene.engine.log().base().index
    });
    assert_eq!(bases, [1, 2]);
}

#[test]
fn a_message_is_held_once_however_often_it_is_repeated() {
    let mut journal = Journal::default();
    (0..100).for_each(|nth| journal.hold(ReplicaId(nth % 2), Body::Joining));
    assert_eq!(std::iter::from_fn(|| journal.pop_released(|_| true)).count(), 2);
}
