//! Lets a node that starts with more rows than its share borrow the memory that the other nodes of its command do not use.
//!
//! The nodes of one `serve` divide its memory equally. So after a disk is added, the old ones hold too much, and the new one nothing.
//! They still tell the catalog their shares, so replicas leave them. Until then each may grow by its part of what is free among them all.
//!
//! A replica that moves counts twice for a while, so nothing seems free. What was lent is therefore taken back only as its node frees
//! it. The kernel's measure of all the processes together keeps the command within its limit meanwhile.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{MemfdFlags, memfd_create};

/// A node that has loaded its replicas, and needs less than this much of its share, never borrows again.
const SETTLED_PERCENT: u64 = 90;

/// A node's [`Use`] and its loan, on the board.
type BoardEntry = [[u8; 8]; 4];

/// One node's place among those of its command.
#[derive(Clone, Debug)]
pub struct Siblings {
    /// From [`Self::board`].
    pub board: PathBuf,
    /// Counted from 0.
    pub nth: usize,
    /// How many nodes the command runs.
    pub count: usize,
}

impl Siblings {
    /// A file in memory for what the nodes tell each other. Processes that are started while it is open find it at the path.
    pub fn board(count: usize) -> io::Result<(impl Sized, PathBuf)> {
        let file = File::from(memfd_create("embedps-siblings", MemfdFlags::empty())?);
        file.set_len((count * size_of::<BoardEntry>()) as u64)?;
        let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
        Ok((file, path.into()))
    }
}

/// What one node says on the board. That of a node which has ended stands, since it will be restarted.
#[derive(Clone, Copy, Default)]
pub(crate) struct Use {
    /// As counted against its share.
    pub(crate) row_bytes: u64,
    /// By the kernel's measure.
    pub(crate) process_bytes: u64,
    /// Whether it has read all its replicas from its disk.
    pub(crate) is_loaded: bool,
}

pub(crate) struct Borrower {
    board: File,
    place: Siblings,
    loan: Loan,
    /// What each process may hold before it refuses pushes.
    full_bytes: u64,
    free_bytes: u64,
}

impl Borrower {
    pub(crate) fn open(place: Siblings, share_bytes: u64, full_bytes: u64) -> io::Result<Self> {
        let board = File::options().read(true).write(true).open(&place.board)?;
        let loan = Loan::new(share_bytes, place.count);
        Ok(Self { board, place, loan, full_bytes, free_bytes: u64::MAX })
    }

    /// At each tick. Returns what the node may take beyond its share.
    pub(crate) fn review(&mut self, own: Use) -> u64 {
        let said: BoardEntry =
            [own.row_bytes, own.process_bytes, own.is_loaded.into(), self.loan.bytes()].map(u64::to_ne_bytes);
        let mut all = vec![said; self.place.count];
        // If the board cannot be read, the others count as being like this node, and so lend nothing.
        let _ =
            self.board.write_all_at(said.as_flattened(), (self.place.nth * size_of::<BoardEntry>()) as u64);
        let _ = self.board.read_at(all.as_flattened_mut().as_flattened_mut(), 0);
        let (uses, loans): (Vec<_>, Vec<_>) = all
            .iter()
            .map(|said| said.map(u64::from_ne_bytes))
            .map(|[row_bytes, process_bytes, loaded, loan]| {
                (Use { row_bytes, process_bytes, is_loaded: loaded > 0 }, loan)
            })
            .unzip();
        self.free_bytes = match loans.iter().any(|bytes| *bytes > 0) {
            true => uses
                .iter()
                .fold(self.full_bytes * uses.len() as u64, |free, it| free.saturating_sub(it.process_bytes)),
            false => u64::MAX,
        };
        self.loan.review(self.place.nth, &uses);
        self.loan.bytes()
    }

    /// What all the processes together may still take.
    pub(crate) fn free_bytes(&self) -> u64 {
        self.free_bytes
    }
}

struct Loan {
    share_bytes: u64,
    /// What the node's rows may take. `None` once it has settled.
    limit_bytes: Option<u64>,
    /// What each node counts for.
    counted: Vec<Use>,
}

impl Loan {
    fn new(share_bytes: u64, nodes: usize) -> Self {
        Self { share_bytes, limit_bytes: Some(share_bytes), counted: vec![Use::default(); nodes] }
    }

    fn review(&mut self, nth: usize, uses: &[Use]) {
        let (before, own) = (self.counted[nth], uses[nth]);
        // Replicas begin to move while this node still loads. Until it has loaded, the others count as they have started.
        for (counted, now) in
            self.counted.iter_mut().zip(uses).filter(|(it, _)| before.is_loaded || !it.is_loaded)
        {
            *counted = *now;
        }
        let mean_bytes = self.counted.iter().map(|it| it.row_bytes / uses.len() as u64).sum();
        let fair_bytes = self.share_bytes.checked_sub(mean_bytes).map_or(0, |free| own.row_bytes + free);
        let freed_bytes = before.row_bytes.saturating_sub(own.row_bytes);
        let is_needed = !own.is_loaded || own.row_bytes >= self.share_bytes / 100 * SETTLED_PERCENT;
        self.limit_bytes =
            self.limit_bytes.filter(|_| is_needed).map(|it| it.saturating_sub(freed_bytes).max(fair_bytes));
    }

    fn bytes(&self) -> u64 {
        self.limit_bytes.map_or(0, |it| it.saturating_sub(self.share_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the first of two nodes with shares of 1,000 may take, after each of these states. It loads in the first `loading`.
    fn limits<const N: usize>(loading: usize, states: [(u64, u64); N]) -> [u64; N] {
        let mut loan = Loan::new(1000, 2);
        std::array::from_fn(|at| {
            let of = |row_bytes, is_loaded| Use { row_bytes, process_bytes: 0, is_loaded };
            loan.review(0, &[of(states[at].0, at >= loading), of(states[at].1, true)]);
            1000 + loan.bytes()
        })
    }

    #[test]
    fn a_loan_outlasts_copies_shrinks_as_replicas_leave_and_ends_for_good() {
        let states = [(400, 0), (1000, 300), (1600, 600), (1600, 600), (1300, 600), (800, 800), (1000, 0)];
        assert_eq!(limits(2, states), [1200, 1500, 1800, 1800, 1500, 1000, 1000]);
    }

    #[test]
    fn nodes_that_are_all_full_lend_nothing_and_a_borrower_fills_up_too() {
        assert_eq!(limits(1, [(500, 1000), (1050, 1000), (1100, 1000)]), [1000; 3]);
        assert_eq!(limits(0, [(1800, 0), (1900, 500), (1950, 500)]), [1900; 3]);
    }
}
