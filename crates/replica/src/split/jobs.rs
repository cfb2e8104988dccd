//! What a split asks of a shard's rows.

use embedps_table::Rows;

use crate::RowResult;
use crate::disk::Ticket;
use crate::io::SplitJob;

impl SplitJob {
    pub(crate) fn run(self, rows: &mut Rows) -> Option<(Ticket, RowResult)> {
        match self {
            Self::BeginOutflow { portion, max_backlog_bytes } => {
                rows.begin_outflow(portion, max_backlog_bytes)
            }
            Self::FlowOut { ticket, max_bytes, may_scan } => {
                return Some((ticket, RowResult::Delivery(rows.flow_out(max_bytes, may_scan))));
            }
            Self::Foresee { portion, max_bytes } => rows.foresee(portion, max_bytes),
            Self::EndOutflow => rows.end_outflow(),
            Self::ReserveFor(portion) => rows.reserve_for(portion),
            Self::FlowIn { index, ref payload, .. } => rows.flow_in(index, payload),
            Self::Narrow { index, portion, .. } => rows.narrow(index, portion),
            Self::Purge { max_bytes, .. } => rows.purge(max_bytes),
        }
        let (Self::FlowIn { ticket, .. } | Self::Narrow { ticket, .. } | Self::Purge { ticket, .. }) = self
        else {
            return None;
        };
        Some((ticket, RowResult::Applied))
    }
}
