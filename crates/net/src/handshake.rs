//! Both sides prove that they know a secret or a token, and neither sends it.
//!
//! ```text
//! caller:  magic | version | nonce | levels | claim | length: u16 | the token's terms
//! node:    magic | version | nonce | levels
//! both:    without certificates, the comparison of their routes
//! caller:  HMAC("caller", the first two lines, binding)
//! node:    HMAC("node" or "expired", the same), or zeros if the caller's proof was wrong
//! ```
//!
//! Fresh nonces keep a proof from being replayed, the labels from being reflected, and the binding to
//! TLS or to the [route](crate::route) from being relayed. The caller proves first, so a stranger who calls gets nothing to
//! guess the secret against. Every read is small, so a stranger cannot make a node allocate. The magic and
//! the version keep their place in every release. The levels are judged only after the proofs, which cover them, so
//! nobody on the way can talk two sides down to an older one. Only release 0.3.0 is refused sooner, since its proofs cover no route.

use embedps_protocol::peer::Lane;
use embedps_protocol::{Access, Level, LevelOffer, Levels, Role, WIRE_VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink};

use crate::credentials::Versions;
use crate::nonce::{NONCE_BYTES, nonce};
use crate::secret::Secret;
use crate::{Error, Pass, Terms, tls};

const MAGIC: [u8; 8] = *b"embedps\0";
/// In place of the magic, from a node that takes only TLS.
pub(crate) const USE_TLS: [u8; 8] = *b"embedps\x01";
/// What release 0.3.0 is told in place of the wire version. It shows no text of ours, but gives up at once on another version,
/// and asks its user to run the nodes' release.
const REFUSED_VERSION: u32 = WIRE_VERSION + 1;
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

impl Versions {
    /// The start of either side's first line.
    fn greeting(self) -> Vec<u8> {
        let Self { levels: LevelOffer { speaks, active }, of_workers } = self;
        let levels =
            [speaks.oldest, speaks.newest, active.unwrap_or(Level(0)), of_workers.oldest, of_workers.newest];
        [
            &MAGIC[..],
            &WIRE_VERSION.to_le_bytes(),
            &nonce(),
            levels.map(|it| it.0.to_le_bytes()).as_flattened(),
        ]
        .concat()
    }

    /// The other side's, and its greeting.
    async fn hear(stream: &mut impl Stream) -> Result<(Self, Vec<u8>), Error> {
        read_preamble(stream).await?;
        let rest: [u8; NONCE_BYTES + 10] = read(stream).await?;
        let level = |nth: usize| Level(u16::from_le_bytes(rest[NONCE_BYTES..].as_chunks().0[nth]));
        let levels = |nth| Levels { oldest: level(nth), newest: level(nth + 1) };
        let offer = LevelOffer { speaks: levels(0), active: Some(level(2)).filter(|it| it.0 > 0) };
        if offer.speaks.newest < Level::SECOND {
            return Err(Error::TooOld);
        }
        Ok((
            Self { levels: offer, of_workers: levels(3) },
            [&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &rest].concat(),
        ))
    }

    /// Both sides come to the same verdict. A client needs the cluster's level only for some requests, so that is checked with each.
    fn agree(self, theirs: Self, purpose: Purpose) -> Result<Level, Error> {
        match purpose {
            Purpose::Client => {
                let (ours, theirs) = (self.of_workers, theirs.of_workers);
                ours.common(theirs).ok_or(Error::WrongWorkerVersion { ours, theirs })
            }
            Purpose::Peer(_) => {
                let (ours, theirs) = (self.levels, theirs.levels);
                ours.agree(theirs).ok_or(Error::WrongLevel { ours, theirs })
            }
        }
    }
}

/// The first two lines. Nothing in them is to be believed before the proofs.
pub(crate) struct Greetings {
    hello: Vec<u8>,
    greeting: Vec<u8>,
    ours: Versions,
    theirs: Versions,
    purpose: Purpose,
    role: Role,
    terms: String,
}

impl Greetings {
    /// The side that connected.
    pub(crate) async fn call(
        stream: &mut impl Stream,
        purpose: Purpose,
        secret: &Secret,
        ours: Versions,
    ) -> Result<Self, Error> {
        let (role, terms) = (secret.role(), secret.terms_text());
        let claim =
            CLAIMS.iter().position(|&known| known == (purpose, role)).ok_or(Error::WrongSecret)? as u8;
        let hello =
            [&ours.greeting()[..], &[claim], &(terms.len() as u16).to_le_bytes(), terms.as_bytes()].concat();
        write(stream, &hello).await?;
        let (theirs, greeting) = Versions::hear(stream).await?;
        Ok(Self { hello, greeting, ours, theirs, purpose, role, terms: terms.into() })
    }

    /// The side that listened.
    pub(crate) async fn answer(stream: &mut impl Stream, ours: Versions) -> Result<Self, Error> {
        let greeting = ours.greeting();
        let (theirs, start) = match Versions::hear(stream).await {
            Err(error @ (Error::WrongVersion { .. } | Error::WeLackTls)) => {
                turn_away(stream, &greeting).await;
                return Err(error);
            }
            Err(Error::TooOld) => {
                turn_away(stream, &[&MAGIC[..], &REFUSED_VERSION.to_le_bytes()].concat()).await;
                return Err(Error::TooOld);
            }
            other => other?,
        };
        let fields @ [claim, length @ ..]: [u8; 3] = read(stream).await?;
        let (purpose, role) = *CLAIMS.get(usize::from(claim)).ok_or(Error::Stranger)?;
        let mut room = [0; Terms::MAX_BYTES];
        let text = room.get_mut(..u16::from_le_bytes(length).into()).ok_or(Error::Stranger)?;
        stream.read_exact(text).await?;
        let (hello, text) =
            ([&start, &fields[..], text].concat(), str::from_utf8(text).map_err(|_| Error::Stranger)?);
        write(stream, &greeting).await?;
        Ok(Self { hello, greeting, ours, theirs, purpose, role, terms: text.into() })
    }

    /// Follows [`Self::call`].
    pub(crate) async fn prove(
        self,
        stream: &mut impl Stream,
        secret: &Secret,
        binding: &[u8],
    ) -> Result<Pass, Error> {
        let Self { hello, greeting, ours, theirs, purpose, role, terms } = self;
        write(stream, &secret.prove(&[b"caller", &hello, &greeting, binding])).await?;
        let proof: [u8; 32] = read(stream).await?;
        let says = |label: &[u8]| secret.accepts(&[label, &hello, &greeting, binding], &proof);
        if !says(b"node") {
            return Err(if says(b"expired") { Error::Expired } else { Error::WrongSecret });
        }
        ours.agree(theirs, purpose)?;
        Ok(pass(role, Terms::parse(&terms).unwrap_or_default(), theirs, secret))
    }

    /// Follows [`Self::answer`], with all of the cluster's secrets.
    pub(crate) async fn check(
        self,
        stream: &mut impl Stream,
        secrets: &[Secret],
        binding: &[u8],
    ) -> Result<(Purpose, Pass), Error> {
        let Self { hello, greeting, ours, theirs, purpose, role, terms: ref text } = self;
        let proof: [u8; 32] = read(stream).await?;
        for secret in secrets {
            let held = secret.held_by(role, text);
            if held.accepts(&[b"caller", &hello, &greeting, binding], &proof)
                && let Some(terms) = Terms::parse(text)
            {
                let has_expired = terms.has_expired();
                let label: &[u8] = if has_expired { b"expired" } else { b"node" };
                write(stream, &held.prove(&[label, &hello, &greeting, binding])).await?;
                ours.agree(theirs, purpose)?;
                return if has_expired {
                    Err(Error::Expired)
                } else {
                    Ok((purpose, pass(role, terms, theirs, secret)))
                };
            }
        }
        write(stream, &[0; 32]).await?;
        Err(Error::WrongSecret)
    }
}

fn pass(role: Role, terms: Terms, theirs: Versions, secret: &Secret) -> Pass {
    let access = Access { role, prefix: terms.prefix.clone(), levels: theirs.levels.speaks };
    Pass { access, terms, secret: secret.clone() }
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

#[cfg(test)]
mod tests;
