//! TLS 1.3 under a connection. The caller checks that the node's certificate is signed by one of the cluster's
//! authorities, and names the host that was dialled.
//!
//! Callers have no certificates. They prove a secret inside the channel, and the proof covers a value that
//! only the channel's two ends know, so whoever relays it into another channel gains nothing.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::Address;
use rustls::Error::InvalidCertificate;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{Acceptor, WantsServerCert};
use rustls::version::TLS13;
use rustls::{
    CertificateError as Fault, ClientConfig, ConfigBuilder, ConnectionCommon, InvalidMessage, RootCertStore,
    ServerConfig, WantsVerifier,
};
use tokio::io::{AsyncReadExt, Join, Take, join};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, TlsConnector, client, server};

use crate::read_ahead::ReadAhead;
use crate::sources::lines;
use crate::{Error, SettingError, Sources};

/// The first byte of every TLS connection.
pub(crate) const FIRST_BYTE: u8 = 0x16;
/// Left alone, rustls makes a system call for every 4 KiB that it reads.
const BUFFER_BYTES: usize = 32 << 10;
/// What a caller encrypts for one system call. Left alone, rustls makes four for a shard's part of a large step.
const CALLER_WRITE_BYTES: usize = 512 << 10;
/// All that is read from a caller who has proved nothing yet. A browser's greeting and request fit.
const STRANGER_BYTES: u64 = 12 << 10;
/// From RFC 9266.
const BINDING_LABEL: &[u8] = b"EXPORTER-Channel-Binding";
/// Just after the year 9999, and so later than any time that a certificate can name.
const LAST_TIME: Duration = Duration::from_secs(253_402_300_800);

type Socket = Join<ReadAhead<Take<OwnedReadHalf>>, OwnedWriteHalf>;
pub(crate) type Accepted = server::TlsStream<Socket>;

fn roots(authorities: &[u8]) -> Result<RootCertStore, SettingError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(Sources::TLS_CA, authorities)? {
        roots.add(certificate).map_err(|error| SettingError::new(Sources::TLS_CA, error))?;
    }
    Ok(roots)
}

pub(crate) fn connector(authorities: &[u8]) -> Result<TlsConnector, SettingError> {
    let roots = roots(authorities)?;
    let mut config = client_builder().with_root_certificates(roots).with_no_client_auth();
    // Every connection checks the certificate anew.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// For a server with these certificates and this key, both in PEM.
pub fn acceptor(chain: &[u8], key: &[u8]) -> Result<TlsAcceptor, SettingError> {
    let chain = certificates(Sources::TLS_CERT, chain)?;
    // The parser's own error may quote the file.
    let key = PrivateKeyDer::from_pem_slice(&plain(key))
        .map_err(|_| SettingError::new(Sources::TLS_KEY, "the file holds no unencrypted key in PEM"))?;
    let config = server_builder().with_single_cert(chain, key);
    let mut config = config.map_err(|error| {
        SettingError::new(Sources::TLS_KEY, format!("it does not go with {}: {error}", Sources::TLS_CERT))
    })?;
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

/// Judges a node's certificate as a caller will, who dials this address and trusts these authorities.
pub(crate) fn check(authorities: &[u8], chain: &[u8], address: &Address) -> Result<(), SettingError> {
    let name = server_name(address).map_err(|error| SettingError::new(Sources::TLS_CERT, error))?;
    verify(authorities, &certificates(Sources::TLS_CERT, chain)?, &name, UnixTime::now())?
        .map_err(|error| fault(error, &name))
}

/// Judges a server's certificate and its issuer's, where the callers' authorities and the name that they dial are unknown.
///
/// The verifier looks at the dates before all else. Any further certificates may be for paths that no caller takes.
pub fn check_certificate_dates(chain: &[u8]) -> Result<(), SettingError> {
    for certificate in certificates(Sources::TLS_CERT, chain)?.into_iter().take(2) {
        if let Err(
            error @ InvalidCertificate(
                Fault::Expired | Fault::ExpiredContext { .. } | Fault::NotValidYetContext { .. },
            ),
        ) = verify(chain, &[certificate], &any_name(), UnixTime::now())?
        {
            return Err(fault(error, &any_name()));
        }
    }
    Ok(())
}

fn fault(error: rustls::Error, name: &ServerName) -> SettingError {
    // The library's own words include the present time, so the same fault would look new at every reading.
    let why = match error {
        InvalidCertificate(Fault::Expired | Fault::ExpiredContext { .. }) => "has expired".into(),
        InvalidCertificate(Fault::NotValidYet | Fault::NotValidYetContext { .. }) => {
            "is not valid yet".into()
        }
        InvalidCertificate(Fault::NotValidForName | Fault::NotValidForNameContext { .. }) => {
            format!("lacks the node's name, {}", name.to_str())
        }
        InvalidCertificate(Fault::UnknownIssuer | Fault::BadSignature) => {
            format!("is not signed by an authority in {}", Sources::TLS_CA)
        }
        other => format!("is of no use: {other}"),
    };
    SettingError::new(Sources::TLS_CERT, format!("the certificate {why}"))
}

/// When the first of the chain's certificates ends, in seconds since 1970.
///
/// The verifier names the end of whichever has expired, so it is asked about ever earlier times. That spares a parser.
pub(crate) fn expiry_s(authorities: &[u8], chain: &[u8]) -> Option<u64> {
    let (chain, anybody, mut end) = (certificates(Sources::TLS_CERT, chain).ok()?, any_name(), None);
    loop {
        let time = end.unwrap_or(UnixTime::since_unix_epoch(LAST_TIME));
        match verify(authorities, &chain, &anybody, time).ok()? {
            Err(InvalidCertificate(Fault::ExpiredContext { not_after, .. })) if not_after < time => {
                end = Some(not_after)
            }
            _ => return end.map(|end| end.as_secs()),
        }
    }
}

fn verify(
    authorities: &[u8],
    chain: &[CertificateDer],
    name: &ServerName,
    time: UnixTime,
) -> Result<Result<(), rustls::Error>, SettingError> {
    let verifier =
        WebPkiServerVerifier::builder_with_provider(roots(authorities)?.into(), provider()).build();
    let verifier = verifier.map_err(|error| SettingError::new(Sources::TLS_CA, error))?;
    Ok(verifier.verify_server_cert(&chain[0], &chain[1..], name, &[], time).map(drop))
}

pub(crate) fn any_name() -> ServerName<'static> {
    Ipv4Addr::UNSPECIFIED.into()
}

pub(crate) fn server_name(address: &Address) -> io::Result<ServerName<'static>> {
    let host = address.as_str().rsplit_once(':').map_or("", |(host, _)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(io::Error::other)
}

pub(crate) fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("ring has TLS 1.3")
}

pub(crate) fn server_builder() -> ConfigBuilder<ServerConfig, WantsServerCert> {
    let builder = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    builder.expect("ring has TLS 1.3").with_no_client_auth()
}

// It is deprecated for lack of a post-quantum key exchange. SECURITY.md says so.
#[allow(deprecated)]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
    // The quicker one first.
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}

/// Without byte order marks and indentation, behind which the parser would skip an entry in silence.
fn plain(pem: &[u8]) -> Vec<u8> {
    Vec::from_iter(lines(pem)).join(&b'\n')
}

fn certificates(variable: &'static str, pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, SettingError> {
    let all = CertificateDer::pem_slice_iter(&plain(pem)).collect::<Result<Vec<_>, _>>().ok();
    all.filter(|all| !all.is_empty())
        .ok_or_else(|| SettingError::new(variable, "the file holds no certificates in PEM"))
}

pub(crate) async fn connect(
    connector: &TlsConnector,
    name: ServerName<'static>,
    stream: TcpStream,
) -> Result<client::TlsStream<Join<ReadAhead<OwnedReadHalf>, OwnedWriteHalf>>, Error> {
    let (input, output) = stream.into_split();
    let socket = join(ReadAhead::new(input), output);
    let mut stream = connector.connect(name, socket).await.map_err(explain)?;
    stream.get_mut().1.set_buffer_limit(Some(CALLER_WRITE_BYTES));
    Ok(stream)
}

/// Whether TLS is what the caller sends next.
pub(crate) async fn begins(stream: &TcpStream) -> Result<bool, Error> {
    let mut first = [0];
    if stream.peek(&mut first).await? == 0 { Err(Error::Closed) } else { Ok(first == [FIRST_BYTE]) }
}

/// The caller has `patience` for its first message. The stream ends after [`STRANGER_BYTES`], unless it is passed to [`trust`].
pub(crate) async fn accept(
    acceptor: &TlsAcceptor,
    stream: TcpStream,
    patience: Duration,
) -> Result<Accepted, Error> {
    let (input, output) = stream.into_split();
    let input = ReadAhead::with_capacity(BUFFER_BYTES, input.take(STRANGER_BYTES));
    let hello = LazyConfigAcceptor::new(Acceptor::default(), join(input, output));
    let hello = timeout(patience, hello).await.map_err(|_| Error::TimedOut)?.map_err(explain)?;
    hello.into_stream(acceptor.config().clone()).await.map_err(explain)
}

pub(crate) fn trust(stream: &mut Accepted) {
    stream.get_mut().0.reader_mut().stream.set_limit(u64::MAX);
}

/// The same at both ends of one channel, and different in every other.
pub(crate) fn binding<Side>(channel: &ConnectionCommon<Side>) -> Result<[u8; 32], Error> {
    channel.export_keying_material([0; 32], BINDING_LABEL, None).map_err(Error::Tls)
}

fn explain(error: io::Error) -> Error {
    match error.downcast::<rustls::Error>() {
        Ok(rustls::Error::InvalidMessage(InvalidMessage::InvalidContentType)) => Error::TheyLackTls,
        Ok(error) => Error::Tls(error),
        Err(error) => error.into(),
    }
}
