//! The code that tonic generates from the gRPC interface.

#![allow(unreachable_pub)]

tonic::include_proto!("embedps.v1");
pub(crate) const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
