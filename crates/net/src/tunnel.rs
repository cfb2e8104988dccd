//! TLS without certificates, for a connection that is [forwarded](crate::route).
//!
//! The node shows a key that it has just drawn, and the caller takes any. So the channel alone proves nobody. The handshake
//! inside it does: its proofs cover a value that only the channel's two ends know, and fail if a relay has opened a channel to each side.

use std::sync::Arc;

use ring::rand::SystemRandom;
use ring::signature::Ed25519KeyPair;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::verify_tls13_signature_with_raw_key;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, PeerIncompatible, SignatureScheme};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::tls::{client_builder, provider, server_builder};

pub(crate) fn connector() -> TlsConnector {
    let builder = client_builder().dangerous().with_custom_certificate_verifier(Arc::new(AnyKey));
    let mut config = builder.with_no_client_auth();
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

pub(crate) fn acceptor() -> TlsAcceptor {
    let drawn =
        Ed25519KeyPair::generate_pkcs8(&SystemRandom::new()).expect("the kernel provides random numbers");
    let key = PrivatePkcs8KeyDer::from(drawn.as_ref().to_vec());
    let key = provider().key_provider.load_private_key(key.into()).expect("ring reads its own key");
    let public = key.public_key().expect("it has a public half").to_vec();
    let key = AlwaysResolvesServerRawPublicKeys::new(CertifiedKey::new(vec![public.into()], key).into());
    let mut config = server_builder().with_cert_resolver(Arc::new(key));
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
}

#[derive(Debug)]
struct AnyKey;

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = provider().signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
