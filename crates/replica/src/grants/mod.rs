//! Flow control: whoever holds a queue grants room in it, in bytes.
//!
//! Workers wait for pulls and not for pushes. But a push in the log is work that competes with pulls on every replica, in
//! sockets and queues that know no priority. So only as much is let in as keeps a group busy ([`pipe`]), and each of its
//! [`followers`]. A backlog waits where it costs nothing: in the leader's [`inbox`], and mostly at the clients.
//! [`stragglers`] says when a majority is not enough to go on, [`replays`] when a follower that is behind must wait for the
//! pushes, [`copy_orders`] when it had better take the rows, and [`log_pace`] how fast the logs can be freed.

mod copy_orders;
mod fair_queue;
mod followers;
mod inbox;
mod log_pace;
mod openings;
mod pipe;
mod replays;
mod stopwatch;
mod stragglers;

pub(crate) use self::copy_orders::CopyOrders;
pub(crate) use self::followers::Followers;
pub(crate) use self::inbox::{Commitments, Inbox, InboxBounds, Offer, Pusher};
pub(crate) use self::log_pace::{LogPace, Throttle, group_rate};
pub(crate) use self::openings::Openings;
pub(crate) use self::pipe::{Pipe, PipeBounds};
pub(crate) use self::replays::{Replays, catch_up_bytes_per_s};
pub(crate) use self::stopwatch::Stopwatch;
pub(crate) use self::stragglers::{Congestion, PERIODS_TO_GAIN, Straggler, StragglerNeed};
