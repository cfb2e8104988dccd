//! Taking a writer's name, and where a batch goes.

use embedps_protocol::{WriterOp, WriterPage, WriterState, fingerprint};

use super::*;

pub(super) fn held_by(holder: Option<u64>) -> Result<Answer, Decline> {
    let writers =
        vec![WriterState { name: "w".into(), holder: holder.map(fingerprint), positions: Vec::new() }];
    Ok(Answer::Writers(WriterPage { index: 5, writers, more: false, births: Vec::new(), id: 0 }))
}

/// Answers the look at both shards, and then the taking, which a rival wins on the first if `is_lost`. Returns the key.
pub(super) fn round(story: &mut Story, is_lost: bool) -> u64 {
    story.expect::<2>().iter().for_each(|look| story.reply(look, held_by(None)));
    let [first, second] = story.expect();
    let Op::Writers { op: WriterOp::TakeId { holder, .. }, .. } = first.1.op else { panic!("{first:?}") };
    story.reply(&first, held_by(Some(holder ^ u64::from(is_lost))));
    story.reply(&second, held_by(Some(holder)));
    holder
}

#[test]
fn a_name_that_a_rival_has_on_one_shard_is_taken_again_with_a_new_key() {
    let mut story = Story::new(2, Limits::default());
    story.core.writers(story.now, WriterCall::Take("w".into()), FOREVER);
    story.settle();
    let first_key = round(&mut story, true);
    assert!(story.ended.is_empty(), "half a name passes for taken");
    while story.sent.is_empty() {
        story.wait_ms(1);
    }
    assert_ne!(round(&mut story, false), first_key, "a key is used again");
    assert!(matches!(story.ended[..], [Output::Writers(_, Ok(_))]));
}

#[test]
fn a_batch_goes_to_the_shards_that_get_none_of_its_rows_too() {
    let (map, table) = (map(3), &table(1, 1));
    let plan = PushPlan::new(&map, &[Gradients { table, ids: &[7], values: &[1.0] }]).unwrap();
    assert_eq!(plan.numbered(0).parts.len(), 3, "a shard is left out");
}
