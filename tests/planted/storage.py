"""Bugs in the log's files, and bugs that make the rows of two replicas differ."""

from planted.bug import Bug, Edit, RustTest, Seeds

LOG = "crates/store/src/log"
FAULTS = "crates/store/src/tests/faults.rs"
LINE = "crates/node/src/rows/job_queue.rs"
TABLE = "crates/table/src"

BUGS = [
    Bug(
        "log-confirms-unsynced",
        "The log confirms a write that it has not synced.",
        [Edit(f"{LOG}/writer.rs", "chain(contents.chunks()))?;", "@ if true { return Ok(()); }")],
        RustTest(FAULTS, "writes_that_wait_share_one_sync_and_none_is_confirmed_before_it", "no sync"),
    ),
    Bug(
        "damage-as-torn-tail",
        "The log is taken to end at the first batch that does not read, though more follow.",
        [Edit(f"{LOG}/chain.rs", "self.check_nothing_follows(last, files, buffer)?;", "")],
        RustTest("crates/store/src/tests/damage.rs", "no_flipped_bit_goes_unnoticed", "lost in silence"),
    ),
    Bug(
        "checkpoint-overwritten-early",
        "A checkpoint's file is used again while a power cut could still bring its name back.",
        [
            Edit(
                "crates/store/src/checkpoint/mod.rs",
                "if ok {\n                        self.disk.sync(&self.folder)?;",
                "if ok {",
            )
        ],
        RustTest(
            "crates/store/src/tests/checkpoints.rs",
            "a_checkpoint_is_overwritten_only_once_its_replacement_is_durable",
            "is not durable",
        ),
    ),
    Bug(
        "random-admission",
        "Each replica throws dice of its own over whether a push counts towards a new row.",
        [
            Edit(
                f"{TABLE}/store/mod.rs",
                "counts.admits(",
                "std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), id) % 64 > 0 && @",
            )
        ],
        Seeds("replicas differ"),
    ),
    Bug(
        "fused-multiply-add",
        "The code for wide vectors rounds once where the plain code rounds twice.",
        [
            Edit(
                "crates/table/src/optimizer.rs",
                "weights[at] - self.lr * f32::from_le_bytes(gradient[at])",
                """if crate::cpu::WIDEST.get() == crate::cpu::Vectors::Baseline { @ }
                else { f32::from_le_bytes(gradient[at]).mul_add(-self.lr, weights[at]) }""",
            )
        ],
        RustTest(f"{TABLE}/replay.rs", "every_loop_gives_the_bits_of_earlier_releases", "Avx2, 1 stripes"),
    ),
    Bug(
        "stripes-out-of-order",
        "A push visits a stripe before an earlier one has.",
        [
            Edit(
                LINE,
                "jobs.iter().for_each(|(_, job)| job.visit",
                "jobs.iter().rev().for_each(|(_, job)| job.visit",
            )
        ],
        RustTest(LINE, "the_results_are_those_of_one_thread_without_stripes", "the results differ"),
    ),
    Bug(
        "state-saved-apart",
        "A copy has each row's weights as of its piece, but the optimizer's state as of the first piece.",
        [
            Edit(
                f"{TABLE}/store/ranges.rs",
                "const ID_BYTES",
                """type States = std::collections::BTreeMap<(*const Store, u64), f32>;
                thread_local!(static STATES: std::cell::RefCell<States> = Default::default()); @""",
            ),
            Edit(
                f"{TABLE}/store/ranges.rs",
                "pub(crate) fn span(&self, from_hash: u32, max_rows: usize) -> Span {",
                """@ for slot in self.ordered(0).filter(|_| from_hash == 0) {
                    STATES.with_borrow_mut(|states| states.insert((&*self.stores[0], slot.id), slot.state));
                }""",
            ),
            Edit(
                f"{TABLE}/store/ranges.rs",
                "out.extend_from_slice(&slot.id.to_le_bytes());",
                """@ let key = (&raw const *self.stores[0], slot.id);
                let state = STATES.with_borrow(|states| states.get(&key).copied());
                let mut slot = slot.clone();
                slot.state = state.unwrap_or(slot.state); let slot = &slot;""",
            ),
        ],
        Seeds("replicas differ"),
    ),
    Bug(
        "copied-mark-counts",
        "A mark's checksum does not depend on its file.",
        [
            Edit(
                "crates/store/src/mark.rs",
                "fn bind(seed: u64, file: &fs::Metadata) -> u64 {",
                "@ if true { return seed; }",
            )
        ],
        RustTest(
            "crates/store/src/tests/trust.rs",
            "a_copy_of_a_mark_proves_nothing_however_it_is_put_back",
            "a copy vouches as",
        ),
    ),
]
