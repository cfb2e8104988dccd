//! Makes one push of all the times that a writer's processes sent a batch to a shard, since it must count once.
//!
//! It was sent when the first copy was. It is saved as soon as a copy was acknowledged, or the writer was told to resume
//! after it. So a batch that counts twice, and a resume that passes a batch, are found like any doubled or lost push.

use std::borrow::Cow;
use std::collections::BTreeMap;

use crate::{History, Kind, Outcome, Push, Verdict};

pub(crate) fn fold<'a>(histories: &'a [History], verdict: &mut Verdict) -> Cow<'a, [History]> {
    if histories.iter().flat_map(|history| &history.pushes).all(|push| push.batch.is_none()) {
        return Cow::Borrowed(histories);
    }
    histories.iter().map(|history| fold_one(history.clone(), verdict)).collect()
}

fn fold_one(mut history: History, verdict: &mut Verdict) -> History {
    let mut batches = BTreeMap::<_, Push>::new();
    for copy in history.pushes.extract_if(.., |push| push.batch.is_some()) {
        let first = batches.entry((copy.worker, copy.batch, copy.shard)).or_insert_with(|| copy.clone());
        if (&first.rows, first.weight) != (&copy.rows, copy.weight) {
            verdict.report(|| (Kind::Malformed, format!("one batch is both {first:?} and {copy:?}")));
        }
        first.sent_ns = first.sent_ns.min(copy.sent_ns);
        match (first.outcome, copy.outcome) {
            (_, Outcome::Saved) => save(first, copy.acked_ns),
            (Outcome::Refused, other) => first.outcome = other,
            _ => {}
        }
    }
    for resume in &history.resumes {
        let passed = (resume.worker, None, 0)..(resume.worker, Some(resume.batch), 0);
        batches.range_mut(passed).for_each(|(_, push)| save(push, Some(resume.end_ns.max(push.sent_ns))));
    }
    history.pushes.extend(batches.into_values());
    history
}

fn save(push: &mut Push, acked_ns: Option<u64>) {
    (push.outcome, push.acked_ns) = (Outcome::Saved, push.acked_ns.into_iter().chain(acked_ns).min());
}
