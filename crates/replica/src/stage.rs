//! How far a replica has come on its way into its group.
//!
//! ```text
//!  init, recover -> Founding ------------.
//!  restart -------> Loading -> Replaying -+-> Whole -> Joined
//!  invitation ----> Invited -> Copying ---'              |
//!                                 ^----- too far behind -'
//! ```
//!
//! It goes from `Whole` to `Joined` only once its disk is [trusted](crate::trust), and only when `Joined` does it vote, confirm
//! entries or serve.

use embedps_protocol::peer::Headway;
use embedps_protocol::{Position, Time};
use embedps_table::{Cursor, TableSet};

use crate::machine::Machine;
use crate::transfer::{Checkpoints, Copy, Load, PiecesInFlight};

pub(crate) enum Stage {
    Invited {
        until: Time,
    },
    Founding,
    Loading(Load),
    Replaying,
    Copying(Copy),
    Whole,
    /// `started_at` is the furthest that it can have known the log to be committed before.
    Joined {
        started_at: Position,
    },
    Gone(EndReason),
}

impl Stage {
    pub(crate) fn intake_mut(&mut self) -> Option<&mut PiecesInFlight> {
        match self {
            Self::Loading(load) => Some(load.intake_mut()),
            Self::Copying(copy) => copy.intake_mut(),
            _ => None,
        }
    }

    pub(crate) fn is_joined(&self) -> bool {
        matches!(self, Self::Joined { .. })
    }

    /// Whether it has all its rows, and has ended its copy or its replay.
    pub(crate) fn is_ready(&self) -> bool {
        matches!(self, Self::Whole | Self::Joined { .. })
    }

    /// Whether every row is here or on the way from this node's own disk.
    pub(crate) fn is_whole(&self) -> bool {
        match self {
            Self::Invited { .. } | Self::Gone(_) => false,
            Self::Copying(copy) => copy.is_whole(),
            Self::Founding | Self::Loading(_) | Self::Replaying | Self::Whole | Self::Joined { .. } => true,
        }
    }

    pub(crate) fn headway(&self, machine: &Machine, checkpoints: &Checkpoints) -> Headway {
        match self {
            Self::Loading(load) => Headway::Rows(load.intake().next()),
            Self::Copying(copy) => match copy.intake() {
                _ if copy.is_whole() => Headway::Checkpoint(checkpoints.next()),
                Some(intake) if intake.is_complete() => Headway::Log(machine.applied()),
                Some(intake) => Headway::Rows(intake.next()),
                None => Headway::Nothing,
            },
            Self::Replaying => Headway::Log(machine.applied()),
            Self::Whole | Self::Joined { .. } => Headway::Whole,
            Self::Invited { .. } | Self::Founding | Self::Gone(_) => Headway::Nothing,
        }
    }

    /// The share of its rows that have arrived, while they do. It takes all tables to be equally large, since the sizes of those
    /// to come are not known.
    pub(crate) fn progress(&self, tables: &TableSet) -> Option<f32> {
        let next = match self {
            Self::Loading(load) => load.intake().next(),
            Self::Copying(copy) => copy.intake().map_or(Cursor::START, PiecesInFlight::next),
            Self::Invited { .. } => Cursor::START,
            _ => return None,
        };
        let done = tables.tables.iter().filter(|table| table.id < next.table).count();
        Some((done as f32 + next.hash as f32 / u32::MAX as f32) / tables.tables.len().max(1) as f32)
    }
}

/// Why a replica ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EndReason {
    /// A majority of the full count holds all that is in its files.
    Removed,
    /// What is left on the disk may still be the best there is.
    Abandoned,
}
