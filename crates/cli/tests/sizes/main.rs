//! Whatever a cluster has accepted, it can send; and neither ordinary use nor a token takes a node past its memory.
//!
//! Each case is scaled down to be quick. With `EMBEDPS_FULL_SIZE=1` it runs at the size at which it was found, best
//! with `EMBEDPS_PROGRAM` naming an optimized build.

mod harness;
mod ordinary;
mod tokens;
