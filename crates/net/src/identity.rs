//! A node says who it is before it is told anything, and the caller hangs up unless that is whom it meant.
//!
//! ```text
//! node:  has a cluster: u8 | cluster: u64 | length: u16 | name
//! ```
//!
//! A name is only a way to find a node: records go stale, and IP addresses are handed on. A node that got
//! another's messages would answer, truly, that it has no such replicas, and the other would be blamed.

use embedps_protocol::{Address, ClusterId, Identity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Error;
use crate::handshake::Stream;

/// Whom a caller means by an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Callee {
    /// The node of exactly this name. If both sides know their cluster, it must be the same.
    Member(Option<ClusterId>),
    /// Whichever node it leads to, as in `--join` and `--address`.
    Seed,
    /// Whichever node of this cluster it leads to.
    AnyOf(ClusterId),
}

impl Callee {
    /// Whether the node that was reached at this address is the one that was meant.
    pub fn check(self, address: &Address, reached: &Identity) -> Result<(), Error> {
        match (self, reached.cluster) {
            (Self::Member(Some(ours)) | Self::AnyOf(ours), Some(theirs)) if ours != theirs => {
                Err(Error::WrongCluster(theirs))
            }
            (Self::AnyOf(_), None) => Err(Error::NoCluster),
            (Self::Member(_), _) if reached.name != *address => Err(Error::WrongNode(reached.name.clone())),
            _ => Ok(()),
        }
    }
}

/// A list of seeds leads to more than one cluster, so nobody can tell which was meant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the addresses lead to two clusters: {seed} leads to {node} of cluster {theirs}, and another to cluster \
     {ours}; give addresses of one cluster only"
)]
pub struct TwoClusters {
    seed: Address,
    node: Address,
    ours: ClusterId,
    theirs: ClusterId,
}

impl TwoClusters {
    /// Looks among what [`crate::meet`] found for a node of another cluster than `ours`.
    pub fn check(ours: ClusterId, met: &[(Address, Result<Identity, Error>)]) -> Result<(), Self> {
        met.iter().try_for_each(|(seed, reached)| match reached {
            Ok(Identity { name, cluster: Some(theirs) }) if *theirs != ours => {
                Err(Self { seed: seed.clone(), node: name.clone(), ours, theirs: *theirs })
            }
            _ => Ok(()),
        })
    }
}

pub(crate) async fn say(
    stream: &mut impl Stream,
    Identity { name, cluster }: &Identity,
) -> Result<(), Error> {
    let (name, limit_bytes) = (name.as_str().as_bytes(), u16::MAX.into());
    let length =
        u16::try_from(name.len()).map_err(|_| Error::Oversized { bytes: name.len(), limit_bytes })?;
    let (has_cluster, id) = ([u8::from(cluster.is_some())], cluster.map_or(0, |cluster| cluster.0));
    stream.write_all(&[&has_cluster[..], &id.to_le_bytes(), &length.to_le_bytes(), name].concat()).await?;
    Ok(stream.flush().await?)
}

pub(crate) async fn hear(stream: &mut impl Stream) -> Result<Identity, Error> {
    let (has_cluster, id) = (stream.read_u8().await? != 0, stream.read_u64_le().await?);
    let mut name = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut name).await?;
    let name = str::from_utf8(&name).map_err(|_| Error::Stranger)?;
    Ok(Identity { name: name.into(), cluster: has_cluster.then_some(ClusterId(id)) })
}
