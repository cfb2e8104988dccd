//! The rules by which a parent's and a child's log take the steps of a split, however late or often they come.

use embedps_protocol::{Bequest, HashRange, Position, Serial, ShardId, SplitStep, Tenancy};

const ALL: HashRange = HashRange { first: 0, last: u64::MAX };
const HIGH: HashRange = HashRange { first: 1 << 63, last: u64::MAX };
const CHILD: ShardId = ShardId(1);

fn at(index: u64) -> Position {
    Position { index, ..Position::default() }
}

fn cede(seal: u64) -> SplitStep {
    SplitStep::Cede { child: CHILD, range: HIGH, seal: at(seal) }
}

fn inherit(child: Tenancy, (run, number): (u64, u64), seal: Option<u64>) -> Option<Tenancy> {
    let step = SplitStep::Inherit(Serial { run: (run, 0), number }, Bequest::State { seal: seal.map(at) });
    child.take(&step, at(1000))
}

fn ready(seal: u64) -> Option<Tenancy> {
    let new = Tenancy::Filling {
        parent_range: ALL,
        range: HIGH,
        next: Serial::default(),
        is_whole: false,
        ready: None,
    };
    inherit(new, (2, 0), Some(seal))
}

fn opens(child: Tenancy, seal: u64) -> bool {
    child.take(&SplitStep::Open { seal: at(seal) }, at(1000)).and_then(Tenancy::range) == Some(HIGH)
}

#[test]
fn a_parent_cedes_once_right_after_the_seal_and_never_to_a_child_that_it_has_renounced() {
    let (parent, renounce) = (Tenancy::of(ALL), SplitStep::Renounce { child: CHILD });
    assert_eq!(parent.take(&cede(5), at(6)), None, "the child lacks an entry");
    let ceded = parent.take(&cede(5), at(5)).unwrap();
    assert_eq!((ceded.range(), ceded.ceded_to(CHILD)), (ALL.without(HIGH), Some(at(5))));
    assert!(ceded.take(&cede(6), at(6)).is_none() && ceded.take(&renounce, at(6)).is_none());
    let renounced = parent.take(&renounce, at(4)).unwrap();
    assert!(renounced.has_renounced(CHILD, HIGH) && !ceded.has_renounced(CHILD, HIGH));
    assert_eq!(renounced.take(&cede(5), at(5)), None);
}

#[test]
fn a_child_takes_only_the_next_bequest_or_the_first_of_a_later_run() {
    let taken = [(2, 1), (3, 0), (2, 0), (2, 2), (1, 0), (3, 1)]
        .map(|serial| inherit(ready(5).unwrap(), serial, None).is_some());
    assert_eq!(taken, [true, true, false, false, false, false]);
}

#[test]
fn a_child_opens_only_for_the_seal_that_it_is_ready_for() {
    let child = ready(5).unwrap();
    assert!(opens(child, 5) && !opens(child, 6));
    assert!(!opens(inherit(child, (2, 1), None).unwrap(), 5), "it has changed since");
    assert!(!opens(child.take(&SplitStep::Cancel, at(1000)).unwrap(), 5));
    assert_eq!(ready(1001), None, "its own sessions could collide with its parent's");
}
