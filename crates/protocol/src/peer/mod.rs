//! Between two nodes. Any frame may be lost, delayed, reordered or duplicated.

mod body;
mod copy;
mod frame;
mod nodes;
mod note;
mod raft;
mod status;

pub use body::*;
pub use copy::*;
pub use frame::*;
pub use nodes::*;
pub use note::*;
pub use raft::*;
pub use status::*;
