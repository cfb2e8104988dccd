use embedps_protocol::ReplicaId;

use super::*;
use crate::link::Delays;
use crate::testing::Scene;

#[test]
fn the_catalogs_choice_stands_first_unless_it_led_last_or_its_log_is_full() {
    let (mut scene, mut elections) = (Scene::new(), Elections::default());
    let voters = scene.view().voters(&Delays::default());
    assert_eq!(elections.rank(&scene.view(), &voters), 0);
    elections.vote_out(ReplicaId(1), 1);
    assert_eq!(elections.rank(&scene.view(), &voters), 2);
    scene.disk.log_full = true;
    assert_eq!(elections.rank(&scene.view(), &voters), 4);
}

#[test]
fn an_heir_stands_once_it_can_but_not_in_a_later_term() {
    let mut elections = Elections::default();
    elections.become_heir(Some(3));
    assert_eq!(
        [false, true, true].map(|may_stand| elections.stands_as_heir(3, may_stand)),
        [false, true, false]
    );
    elections.become_heir(Some(3));
    assert!(!elections.stands_as_heir(4, true) && !elections.is_heir());
}

#[test]
fn it_wants_the_lead_if_a_majority_can_write_and_it_has_not_just_given_way() {
    let (mut scene, mut elections) = (Scene::new(), Elections::default());
    let wants_lead = |scene: &mut Scene, elections: &Elections| {
        let (view, _, links) = scene.parts();
        elections.prospects(&view, links, &Trust::new(view.env.now, links), &Detours::default()).wants_lead
    };
    assert!(!wants_lead(&mut scene, &elections));
    scene.hear(2);
    assert!(wants_lead(&mut scene, &elections));
    elections.campaign_backoff(&scene.env);
    assert!(!wants_lead(&mut scene, &elections));
}
