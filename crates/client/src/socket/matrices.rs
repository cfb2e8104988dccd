//! Pulls into a caller's matrices, and pushes from them, so that only the kernel copies a row.
//!
//! The connections' tasks write into the matrices while the pull is under way. Each shard's pieces are a [`Destination`], which
//! at most one answer is read into. All rooms are shut before the caller gets its matrices back, and before any other answer is
//! copied there. So an answer that a hedge has overtaken spoils nothing, however late its bytes come.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use embedps_net::Landing;
use embedps_protocol::ShardId;
use embedps_table::Table;
use embedps_table::batch::ABSENT;

use super::Client;
use crate::plan::row_bytes;
use crate::{Error, GradientMatrix, Layout, Patience, PullPlan, PushPlan, Skip};

/// With so many pushes unanswered, the next is copied. One shard that is stuck would hold on to each whole matrix.
const MAX_BORROWING_PUSHES: u64 = 4;

/// Where the rows of a layout go, in the wire's form. Its tables all have one `dim` and one `wire`.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct RowMatrix<'a> {
    pub tables: &'a [Table],
    pub layout: &'a Layout,
    pub out: &'a mut [u8],
}

/// What is left to fill of one shard's piece of each matrix.
pub(super) struct Destination(Mutex<VecDeque<&'static mut [u8]>>);

pub(super) type Destinations = BTreeMap<ShardId, Arc<Destination>>;

/// Shuts the rooms when it is dropped. That waits for at most one system call each.
struct DestinationsGuard(Destinations);

impl Destination {
    fn pieces(&self) -> MutexGuard<'_, VecDeque<&'static mut [u8]>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Landing for Destination {
    fn fill(&self, read: &mut dyn FnMut(&mut [u8]) -> usize) -> bool {
        let mut pieces = self.pieces();
        let Some(piece) = pieces.pop_front() else { return false };
        let filled = read(piece);
        if filled < piece.len() {
            pieces.push_front(&mut piece[filled..]);
        }
        true
    }
}

impl Drop for DestinationsGuard {
    fn drop(&mut self) {
        self.0.values().for_each(|room| room.pieces().clear());
    }
}

impl Client {
    /// As [`Client::pull_many`], into the matrices. After an error they hold anything.
    ///
    /// # Safety
    /// The future must be run to its end or dropped, and not leaked.
    #[allow(unsafe_code)]
    pub async unsafe fn pull_into(
        &self,
        mut matrices: Vec<RowMatrix<'_>>,
        patience: Patience,
    ) -> Result<(), Error> {
        // SAFETY: The caller promises the same.
        unsafe { self.read_into(&mut matrices, false, patience) }.await
    }

    /// As [`Client::pull_into`], but an ID without a row gets zero bytes, which are zeros in every wire form.
    ///
    /// # Safety
    /// The future must be run to its end or dropped, and not leaked.
    #[allow(unsafe_code)]
    pub async unsafe fn lookup_into(
        &self,
        mut matrices: Vec<RowMatrix<'_>>,
        patience: Patience,
    ) -> Result<(), Error> {
        // SAFETY: The caller promises the same.
        unsafe { self.read_into(&mut matrices, true, patience) }.await?;
        for RowMatrix { tables, out, .. } in matrices {
            let rows = out.chunks_exact_mut(tables.first().map_or(1, row_bytes));
            rows.filter(|row| row.starts_with(&ABSENT)).for_each(|row| row.fill(0));
        }
        Ok(())
    }

    /// Layouts differ in their routing only if a shard was split between their making.
    #[allow(unsafe_code)]
    async unsafe fn read_into(
        &self,
        matrices: &mut [RowMatrix<'_>],
        is_lookup: bool,
        patience: Patience,
    ) -> Result<(), Error> {
        let left = patience.countdown();
        for like in
            matrices.chunk_by_mut(|one, next| one.layout.routing == next.layout.routing).collect::<Vec<_>>()
        {
            // SAFETY: The caller promises the same.
            unsafe { self.read_like_into(like, is_lookup, left()) }.await?;
        }
        Ok(())
    }

    #[allow(unsafe_code)]
    async unsafe fn read_like_into(
        &self,
        matrices: &mut [RowMatrix<'_>],
        is_lookup: bool,
        patience: Patience,
    ) -> Result<(), Error> {
        let (left, driver) = (patience.countdown(), self.driver());
        let tables = matrices.iter().flat_map(|it| it.tables).cloned().collect();
        let layout = Layout::join(&matrices[0].layout.routing, matrices.iter().map(|it| it.layout));
        let mut pieces = pieces_by_shard(matrices)?;
        let mut plan = PullPlan::laid_out(tables, layout, is_lookup)?;
        plan.follow_restores(&self.map().tables);
        let mut pulled = loop {
            // SAFETY: `open` takes the pieces back before they are used again, or their borrow ends.
            let lend = |piece: &mut &mut [u8]| unsafe { &mut *std::ptr::from_mut(*piece) };
            let room = |pieces: &mut Vec<_>| {
                Arc::new(Destination(Mutex::new(pieces.iter_mut().map(lend).collect())))
            };
            let open =
                DestinationsGuard(pieces.iter_mut().map(|(shard, pieces)| (*shard, room(pieces))).collect());
            match driver.pull(&plan, open.0.clone(), Skip::Nothing, left()).await {
                Ok(pulled) => break pulled,
                Err(error) => driver.follow_restores(&mut plan, error, Skip::Nothing, left().span()).await?,
            }
        };
        if !pulled.outages.is_empty() {
            return Err(Error::Unavailable(pulled.take_outages()));
        }
        plan.mend(&mut pulled);
        for (shard, answer) in pulled.rows.iter().filter(|(_, answer)| !answer.is_empty()) {
            let mut rest = &answer[..];
            for piece in pieces.remove(shard).unwrap_or_default() {
                piece.copy_from_slice(rest.split_off(..piece.len()).expect("the core has checked its size"));
            }
        }
        Ok(())
    }

    /// For [`Client::push_batch`], from matrices that it may hold on to until every shard has answered.
    pub fn plan_from(&self, matrices: &[GradientMatrix<'_>]) -> Result<PushPlan, Error> {
        let borrow = self.stats().unacknowledged_pushes < MAX_BORROWING_PUSHES;
        PushPlan::of_matrices(&self.map(), matrices, borrow)
    }
}

/// None of them is empty.
fn pieces_by_shard<'a>(matrices: &'a mut [RowMatrix]) -> Result<BTreeMap<ShardId, Vec<&'a mut [u8]>>, Error> {
    let mut pieces = BTreeMap::<_, Vec<_>>::new();
    for RowMatrix { tables, layout, out } in matrices {
        let mut out = &mut **out;
        let row_bytes = layout.check_matrix(tables, out.len(), row_bytes)?;
        for (shard, rows) in (0..).zip(layout.first_rows().windows(2)).filter(|(_, rows)| rows[0] < rows[1]) {
            let piece = out.split_off_mut(..(rows[1] - rows[0]) * row_bytes).expect("its size was checked");
            pieces.entry(ShardId(shard)).or_default().push(piece);
        }
    }
    Ok(pieces)
}
