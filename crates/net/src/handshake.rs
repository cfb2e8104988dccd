//! Both sides prove that they know the secret, and neither sends it.
//!
//! ```text
//! caller:  magic | version | nonce | purpose
//! node:    magic | version | nonce
//! caller:  HMAC("caller", both nonces, purpose)
//! node:    HMAC("node", both nonces, purpose), or zeros if the caller's proof was wrong
//! ```
//!
//! Fresh nonces keep a proof from being replayed, and the labels from being reflected. The caller proves
//! first, so a stranger gets nothing to guess the secret against. Every read has a fixed size, so a
//! stranger cannot make a node allocate. The magic and the version keep their place in every release.

use std::io::ErrorKind;

use embedps_protocol::WIRE_VERSION;
use embedps_protocol::peer::Lane;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Secret};

const MAGIC: [u8; 8] = *b"embedps\0";
const NONCE_BYTES: usize = 32;

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Requests from the caller, and responses to it.
    Client,
    /// Frames from the caller, and nothing back.
    Peer(Lane),
}

/// A purpose travels as its place in this list.
const PURPOSES: [Purpose; 4] =
    [Purpose::Client, Purpose::Peer(Lane::Control), Purpose::Peer(Lane::Log), Purpose::Peer(Lane::Copy)];

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

/// The side that connected.
pub(crate) async fn call(stream: &mut impl Stream, purpose: Purpose, secret: &Secret) -> Result<(), Error> {
    let code = [PURPOSES.iter().position(|&known| known == purpose).expect("all are listed") as u8];
    let ours = nonce();
    write(stream, &[&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &ours, &code].concat()).await?;
    read_preamble(stream).await?;
    let theirs: [u8; NONCE_BYTES] = read(stream).await?;
    write(stream, &secret.prove(&[b"caller", &ours, &theirs, &code])).await?;
    let proof: [u8; 32] = read(stream).await?;
    secret.accepts(&[b"node", &ours, &theirs, &code], &proof).then_some(()).ok_or(Error::WrongSecret)
}

/// The side that listened.
pub(crate) async fn answer(stream: &mut impl Stream, secret: &Secret) -> Result<Purpose, Error> {
    let ours = nonce();
    let mut greeting = [0; 12 + NONCE_BYTES];
    greeting[..8].copy_from_slice(&MAGIC);
    greeting[8..12].copy_from_slice(&WIRE_VERSION.to_le_bytes());
    greeting[12..].copy_from_slice(&ours);

    match read_preamble(stream).await {
        Err(error @ Error::WrongVersion { .. }) => {
            write(stream, &greeting).await?;
            // Closing with bytes unread would reset the connection, and the caller might miss our version.
            let _ = stream.read(&mut [0; 256]).await;
            return Err(error);
        }
        other => other?,
    }
    let theirs: [u8; NONCE_BYTES] = read(stream).await?;
    let code: [u8; 1] = read(stream).await?;
    let purpose = *PURPOSES.get(usize::from(code[0])).ok_or(Error::Stranger)?;
    write(stream, &greeting).await?;

    let proof: [u8; 32] = read(stream).await?;
    if !secret.accepts(&[b"caller", &theirs, &ours, &code], &proof) {
        write(stream, &[0; 32]).await?;
        return Err(Error::WrongSecret);
    }
    write(stream, &secret.prove(&[b"node", &theirs, &ours, &code])).await?;
    Ok(purpose)
}

async fn read_preamble(stream: &mut impl Stream) -> Result<(), Error> {
    if read(stream).await? != MAGIC {
        return Err(Error::Stranger);
    }
    match u32::from_le_bytes(read(stream).await?) {
        WIRE_VERSION => Ok(()),
        theirs => Err(Error::WrongVersion { theirs }),
    }
}

async fn read<const N: usize>(stream: &mut impl Stream) -> Result<[u8; N], Error> {
    let mut bytes = [0; N];
    match stream.read_exact(&mut bytes).await {
        Ok(_) => Ok(bytes),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(Error::Closed),
        Err(error) => Err(error.into()),
    }
}

async fn write(stream: &mut impl Stream, bytes: &[u8]) -> Result<(), Error> {
    stream.write_all(bytes).await?;
    Ok(stream.flush().await?)
}

fn nonce() -> [u8; NONCE_BYTES] {
    let mut nonce = [0; NONCE_BYTES];
    getrandom::fill(&mut nonce).expect("the kernel provides random numbers");
    nonce
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;

    async fn meet(caller: &str, node: &str) -> (Result<(), Error>, Result<Purpose, Error>) {
        let (mut a, mut b) = duplex(1024);
        let (caller, node) = (Secret::new(caller), Secret::new(node));
        tokio::join!(call(&mut a, Purpose::Peer(Lane::Log), &caller), answer(&mut b, &node))
    }

    #[tokio::test]
    async fn only_equal_secrets_connect() {
        for (caller, node) in [("", ""), ("sesame\n", "sesame")] {
            assert!(matches!(meet(caller, node).await, (Ok(()), Ok(Purpose::Peer(Lane::Log)))));
        }
        for (caller, node) in [("", "sesame"), ("sesame", ""), ("barley", "sesame")] {
            assert!(matches!(meet(caller, node).await, (Err(Error::WrongSecret), Err(Error::WrongSecret))));
        }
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
        let (result, ()) = tokio::join!(call(&mut a, Purpose::Client, &secret), impostor);
        assert!(matches!(result, Err(Error::WrongSecret)));
    }

    #[tokio::test]
    async fn another_version_is_told_ours() {
        let (mut a, mut b) = duplex(1024);
        write(&mut a, &[&MAGIC[..], &99u32.to_le_bytes(), b"news"].concat()).await.unwrap();
        assert!(matches!(answer(&mut b, &Secret::default()).await, Err(Error::WrongVersion { theirs: 99 })));
        read_preamble(&mut a).await.unwrap();
    }

    #[tokio::test]
    async fn a_browser_is_a_stranger() {
        let (mut a, mut b) = duplex(1024);
        write(&mut a, b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        assert!(matches!(answer(&mut b, &Secret::default()).await, Err(Error::Stranger)));
    }
}
