use super::{Checkpoints, Transfers};
use crate::testing::Scene;
use crate::view::View;

#[test]
fn in_memory_mode_a_learner_needs_a_checkpoint_and_a_voter_does_not() {
    let is_secure = |scene: &mut Scene| {
        let (view, out, _) = scene.parts();
        let (view, mut transfers) = (View { is_durable: false, ..view }, Transfers::new(&view.env.limits));
        Checkpoints::new(0, view.env.now).secure(&view, out, &mut transfers)
    };
    let mut scene = Scene::new();
    assert!(is_secure(&mut scene));
    let own = scene.meta.members.voters.remove(0);
    scene.meta.members.learners.push(own);
    assert!(!is_secure(&mut scene), "it may take a voter's place with nothing on its disk");
}
