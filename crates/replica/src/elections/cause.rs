//! Why an election is held. Its winner logs that, and a leader that gives the lead up logs why it does.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The replica has just started, or an election of others came to nothing.
    NoLeader,
    Silence,
    Slow,
    GaveWay,
    Handover,
    LostMajority,
    Recovery,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::NoLeader => "it had yet to hear from a leader",
            Self::Silence => "the leader was silent",
            Self::Slow => "the leader was voted out as slow",
            Self::GaveWay => "the leader gave way",
            Self::Handover => "the leader handed over",
            Self::LostMajority => "no majority had answered it as the leader",
            Self::Recovery => "a replica that recovers needs a new term",
        })
    }
}
