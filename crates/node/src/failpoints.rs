//! Makes a [failpoint](embedps_net::failpoints) of each step that the IO-free node counts in [`Node::coverage`].
//!
//! The driver reaches it at the end of the poll that follows the step. The step's writes and messages have then been handed
//! to other threads, and may or may not have left the process.

use embedps_net::failpoints;
use embedps_replica::Node;

/// The steps that have an action, and how often each has been taken. It is empty in a release build.
pub(crate) struct Failpoints(Vec<(String, u64)>);

impl Failpoints {
    pub(crate) fn new() -> Self {
        Self(failpoints::configured().into_iter().map(|step| (step, 0)).collect())
    }

    /// Reaches those that the node has taken since the last call.
    pub(crate) fn follow(&mut self, node: &Node) {
        for (step, seen) in &mut self.0 {
            let taken = node.coverage().get(step.as_str()).copied().unwrap_or(0);
            if taken > std::mem::replace(seen, taken) {
                failpoints::reach(step);
            }
        }
    }
}
