//! Both sides prove that they know a secret or a token, and neither sends it.
//!
//! ```text
//! caller:  magic | version | nonce | claim
//! node:    magic | version | nonce
//! caller:  HMAC("caller", both nonces, claim, binding)
//! node:    HMAC("node", both nonces, claim, binding), or zeros if the caller's proof was wrong
//! ```
//!
//! Fresh nonces keep a proof from being replayed, the labels from being reflected, and the binding, which is
//! empty without TLS, from being relayed. The caller proves first, so a stranger who calls gets nothing to
//! guess the secret against. Every read has a fixed size, so a stranger cannot make a node allocate. The
//! magic and the version keep their place in every release.

use embedps_protocol::peer::Lane;
use embedps_protocol::{Role, WIRE_VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink};

use crate::secret::Secret;
use crate::{Error, Pass, tls};

const MAGIC: [u8; 8] = *b"embedps\0";
/// In place of the magic, from a node that takes only TLS.
pub(crate) const USE_TLS: [u8; 8] = *b"embedps\x01";
const NONCE_BYTES: usize = 32;
/// What is read and dropped of a caller who has been turned away.
const PARTING_BYTES: u64 = 4096;

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Requests from the caller, and responses to it.
    Client,
    /// Frames between two nodes, both ways.
    Peer(Lane),
}

/// All that a caller can claim to be. A claim travels as its place in this list.
const CLAIMS: [(Purpose, Role); 6] = [
    (Purpose::Client, Role::Owner),
    (Purpose::Peer(Lane::Control), Role::Owner),
    (Purpose::Peer(Lane::Log), Role::Owner),
    (Purpose::Peer(Lane::Copy), Role::Owner),
    (Purpose::Client, Role::Train),
    (Purpose::Client, Role::Read),
];

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

/// The side that connected.
pub(crate) async fn call(
    stream: &mut impl Stream,
    purpose: Purpose,
    secret: &Secret,
    binding: &[u8],
) -> Result<Pass, Error> {
    let role = secret.role();
    let claim = [CLAIMS.iter().position(|&known| known == (purpose, role)).ok_or(Error::WrongSecret)? as u8];
    let ours = nonce();
    write(stream, &[&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &ours, &claim].concat()).await?;
    read_preamble(stream).await?;
    let theirs: [u8; NONCE_BYTES] = read(stream).await?;
    write(stream, &secret.prove(&[b"caller", &ours, &theirs, &claim, binding])).await?;
    let proof: [u8; 32] = read(stream).await?;
    if !secret.accepts(&[b"node", &ours, &theirs, &claim, binding], &proof) {
        return Err(Error::WrongSecret);
    }
    Ok(Pass { role, secret: secret.clone() })
}

/// The side that listened, with all of the cluster's secrets.
pub(crate) async fn answer(
    stream: &mut impl Stream,
    secrets: &[Secret],
    binding: &[u8],
) -> Result<(Purpose, Pass), Error> {
    let ours = nonce();
    let greeting = [&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &ours].concat();
    match read_preamble(stream).await {
        Err(error @ (Error::WrongVersion { .. } | Error::WeLackTls)) => {
            turn_away(stream, &greeting).await;
            return Err(error);
        }
        other => other?,
    }
    let theirs: [u8; NONCE_BYTES] = read(stream).await?;
    let claim: [u8; 1] = read(stream).await?;
    let (purpose, role) = *CLAIMS.get(usize::from(claim[0])).ok_or(Error::Stranger)?;
    write(stream, &greeting).await?;

    let proof: [u8; 32] = read(stream).await?;
    for secret in secrets {
        let held = secret.held_by(role);
        if held.accepts(&[b"caller", &theirs, &ours, &claim, binding], &proof) {
            write(stream, &held.prove(&[b"node", &theirs, &ours, &claim, binding])).await?;
            return Ok((purpose, Pass { role, secret: secret.clone() }));
        }
    }
    write(stream, &[0; 32]).await?;
    Err(Error::WrongSecret)
}

/// Says why, and waits for the caller to hang up: closing with bytes unread would reset the connection, and
/// the caller might miss the reason.
pub(crate) async fn turn_away(stream: &mut impl Stream, reason: &[u8]) {
    if write(stream, reason).await.is_ok() && stream.shutdown().await.is_ok() {
        let _ = copy(&mut stream.take(PARTING_BYTES), &mut sink()).await;
    }
}

async fn read_preamble(stream: &mut impl Stream) -> Result<(), Error> {
    match read(stream).await? {
        MAGIC => {}
        USE_TLS | [tls::FIRST_BYTE, 3, ..] => return Err(Error::WeLackTls),
        _ => return Err(Error::Stranger),
    }
    match u32::from_le_bytes(read(stream).await?) {
        WIRE_VERSION => Ok(()),
        theirs => Err(Error::WrongVersion { theirs }),
    }
}

async fn read<const N: usize>(stream: &mut impl Stream) -> Result<[u8; N], Error> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn write(stream: &mut impl Stream, bytes: &[u8]) -> Result<(), Error> {
    stream.write_all(bytes).await?;
    Ok(stream.flush().await?)
}

pub(crate) fn nonce() -> [u8; NONCE_BYTES] {
    let mut nonce = [0; NONCE_BYTES];
    getrandom::fill(&mut nonce).expect("the kernel provides random numbers");
    nonce
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;

    const PEER: Purpose = Purpose::Peer(Lane::Log);

    /// What the node takes the caller for, if both are satisfied.
    async fn meet(caller: &Secret, bindings: [&[u8]; 2], node: &[Secret]) -> Option<(Purpose, Role)> {
        let (mut a, mut b) = duplex(1024);
        let purpose = if caller.role() == Role::Owner { PEER } else { Purpose::Client };
        match tokio::join!(call(&mut a, purpose, caller, bindings[0]), answer(&mut b, node, bindings[1])) {
            (Ok(_), Ok((purpose, pass))) => Some((purpose, pass.role)),
            (Err(Error::WrongSecret), Err(Error::WrongSecret)) => None,
            other => panic!("{other:?}"),
        }
    }

    #[tokio::test]
    async fn each_of_the_nodes_secrets_and_their_tokens_connect_and_nothing_else() {
        let node = ["sesame", "barley"].map(Secret::new);
        for (role, purpose) in
            [(Role::Owner, PEER), (Role::Train, Purpose::Client), (Role::Read, Purpose::Client)]
        {
            for secret in &node {
                assert_eq!(meet(&secret.held_by(role), [b"", b""], &node).await, Some((purpose, role)));
            }
            for other in ["", "rye"] {
                assert_eq!(meet(&Secret::new(other).held_by(role), [b"", b""], &node).await, None);
            }
        }
        assert_eq!(meet(&node[0], [b"", b""], &[Secret::default()]).await, None);
    }

    #[tokio::test]
    async fn a_token_proves_only_its_own_claim() {
        let node = [Secret::new("sesame")];
        for role in [Role::Train, Role::Read] {
            for claim in 0..CLAIMS.len() as u8 {
                let (mut a, mut b) = duplex(1024);
                let liar = async {
                    let ours = nonce();
                    write(&mut a, &[&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &ours, &[claim]].concat())
                        .await?;
                    let greeting: [u8; 44] = read(&mut a).await?;
                    let proof = node[0].held_by(role).prove(&[b"caller", &ours, &greeting[12..], &[claim]]);
                    write(&mut a, &proof).await
                };
                let (_, admitted) = tokio::join!(liar, answer(&mut b, &node, b""));
                let is_its_own = CLAIMS[usize::from(claim)] == (Purpose::Client, role);
                assert_eq!(admitted.is_ok(), is_its_own, "{role} is misjudged");
            }
        }
    }

    #[tokio::test]
    async fn a_proof_is_useless_in_another_channel() {
        let node = [Secret::new("sesame")];
        assert!(meet(&node[0], [b"one", b"one"], &node).await.is_some());
        assert!(meet(&node[0], [b"one", b"two"], &node).await.is_none());
    }

    #[tokio::test]
    async fn an_impostor_cannot_return_the_callers_own_proof() {
        let (mut a, mut b) = duplex(1024);
        let impostor = async {
            let hello: [u8; 45] = read(&mut b).await.unwrap();
            write(&mut b, &hello[..44]).await.unwrap();
            let proof: [u8; 32] = read(&mut b).await.unwrap();
            write(&mut b, &proof).await.unwrap();
        };
        let secret = Secret::new("sesame");
        let (result, ()) = tokio::join!(call(&mut a, Purpose::Client, &secret, b""), impostor);
        assert!(matches!(result, Err(Error::WrongSecret)));
    }

    #[tokio::test]
    async fn another_version_is_told_ours() {
        let (mut a, mut b) = duplex(1024);
        write(&mut a, &[&MAGIC[..], &99u32.to_le_bytes(), b"news"].concat()).await.unwrap();
        a.shutdown().await.unwrap();
        assert!(matches!(answer(&mut b, &[], b"").await, Err(Error::WrongVersion { theirs: 99 })));
        read_preamble(&mut a).await.unwrap();
    }

    #[tokio::test]
    async fn a_browser_is_a_stranger() {
        let (mut a, mut b) = duplex(1024);
        write(&mut a, b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        assert!(matches!(answer(&mut b, &[], b"").await, Err(Error::Stranger)));
    }
}
