use bytes::Bytes;
use embedps_protocol::Command;

use crate::testing::{Scene, member, position};

#[test]
fn a_silent_voter_is_absent_before_it_is_missed() {
    let mut scene = Scene::new();
    let other = [member(2)];
    scene.hear(2);
    assert!(scene.view().is_present(other[0].id));
    scene.wait(scene.env.election_timeout() * 3 / 2);
    assert!(!scene.view().is_present(other[0].id) && scene.view().missing(&other).is_empty());
    scene.wait(scene.env.election_timeout());
    assert_eq!(scene.view().missing(&other), [member(2).node]);
}

#[test]
fn three_voters_of_five_show_only_what_all_three_know() {
    let mut scene = Scene::new();
    assert!(scene.view().may_show(1));
    scene.map_mut().settings.replicas = 5;
    scene.hear(2).knows = 1;
    assert!(!scene.view().may_show(1) && scene.view().has_too_few_replicas());
    scene.hear(3).knows = 1;
    assert!(scene.view().may_show(1) && !scene.view().has_too_few_replicas());
}

#[test]
fn an_entry_in_the_log_is_not_lacking_but_is_held_only_once_applied() {
    let mut scene = Scene::new();
    let claim = scene.view().claim_at(position(2));
    assert!(scene.view().lacks_entry(&claim));
    scene.append(Command::Noop, Bytes::new());
    assert!(!scene.view().lacks_entry(&claim) && !scene.view().holds(&claim));
    scene.apply_next();
    assert!(scene.view().holds(&claim));
}

#[test]
fn rows_name_the_map_that_their_tables_are_from_if_the_node_lacks_it() {
    let mut scene = Scene::new();
    assert_eq!(scene.view().map_version_of_rows(), 1);
    let claim = embedps_protocol::Claim { position: position(9), ..scene.map_mut().claim() };
    let changes = embedps_table::TableChanges { version: 2, defined: Vec::new(), dropped: Vec::new() };
    scene.apply(Command::TablesOf(claim.into(), changes), Default::default());
    assert_eq!(scene.view().map_version_of_rows(), 9);
}
