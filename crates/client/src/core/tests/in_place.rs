//! Rows that land in a caller's matrix, and gradients that are sent from one.

use bytes::Bytes;
use embedps_net::Scattered;
use embedps_protocol::{Refusal, SessionId};

use super::*;
use crate::{GradientMatrix, Layout};

fn rows(bytes: &[u8]) -> Result<Answer, Decline> {
    Ok(Answer::Rows(Bytes::copy_from_slice(bytes)))
}

impl Story {
    fn lands(&mut self, sent: &Sent, bytes: usize) -> bool {
        self.core.begin_landing((&sent.0, sent.1.id), bytes, |_| true).is_some()
    }

    /// What is left to copy of the one pull that has ended.
    #[track_caller]
    fn left_to_copy(&mut self) -> Bytes {
        let [Output::Pulled(_, Ok(pulled))] = &self.ended[..] else { panic!("{:?}", self.ended) };
        pulled.rows[&ShardId(0)].clone()
    }
}

#[test]
fn only_one_answer_of_the_right_size_lands_and_the_first_to_be_whole_counts() {
    for does_hedge_win in [false, true] {
        let mut story = Story::new(1, Limits::default());
        story.pull(&[0], Skip::Nothing, FOREVER);
        let [first] = story.expect();
        assert!(!story.lands(&first, 8) && story.lands(&first, 4));
        story.wait_ms(25);
        let [hedge] = story.expect();
        assert!(!story.lands(&hedge, 4));
        let (winner, carried) = if does_hedge_win { (&hedge, &[7; 4][..]) } else { (&first, &[][..]) };
        story.reply(winner, rows(carried));
        assert_eq!(story.left_to_copy(), carried);
    }
}

#[test]
fn a_landing_that_breaks_off_lets_no_other_answer_pass_without_rows() {
    let mut story = Story::new(1, Limits::default());
    story.pull(&[0], Skip::Nothing, FOREVER);
    let [first] = story.expect();
    assert!(story.lands(&first, 4));
    story.disconnect(&first.0);
    for carried in [&[][..], &[7; 4]] {
        let [next] = story.expect();
        assert!(!story.lands(&next, 4));
        story.reply(&next, rows(carried));
    }
    assert_eq!(story.left_to_copy(), [7; 4][..]);
}

#[test]
fn no_slice_of_a_part_lands() {
    let mut story = Story::new(1, Limits::default());
    let plan = PullPlan::new(&story.routes(), &[Keys { table: &table(1, 1), ids: &[1, 2] }]).unwrap();
    story.core.pull(story.now, &plan, Skip::Nothing, FOREVER);
    story.settle();
    let [whole] = story.expect();
    story.reply(&whole, Ok(Answer::Refused(Refusal::TooLarge { max_bytes: 1 })));
    for byte in [1, 2] {
        let [slice] = story.expect();
        assert!(!story.lands(&slice, 4));
        story.reply(&slice, rows(&[byte; 4]));
    }
    assert_eq!(story.left_to_copy(), [1, 1, 1, 1, 2, 2, 2, 2][..]);
}

#[test]
fn a_lent_push_counts_with_its_gradients_and_is_sent_again_as_it_was() {
    let mut story = Story::new(1, Limits::default());
    let (tables, layout) = (&[table(1, 1)], &Layout::new(&story.routes(), 1, &[(0, &[5, 6])]).unwrap());
    let values = Bytes::from_static(&[1; 8]);
    let matrix = GradientMatrix { tables, layout, values, is_packed: true, rate_factors: &[], largest: None };
    story
        .core
        .push(story.now, &PushPlan::of_matrices(&story.routes(), &[matrix], true).unwrap(), Skip::Nothing)
        .unwrap();
    story.settle();
    let [open] = story.expect();
    let Op::OpenSession { key, .. } = open.1.op else { panic!("{open:?}") };
    story.reply(&open, Ok(Answer::Session(SessionId { index: 3, key })));
    story.disconnect(&open.0);
    story.wait_ms(100);
    let [Output::SendLent(_, first, batch), Output::SendLent(_, second, again)] = &story.ended[..] else {
        panic!("{:?}", story.ended)
    };
    assert!(first.op == second.op && batch.pieces() == again.pieces());
    assert!(batch.pieces().concat().ends_with(&[1; 8]));
    assert_eq!(story.core.stats().bytes_sent, 2 * (16 + 2 * (8 + 4)));
}
