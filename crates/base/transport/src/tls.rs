//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).

use std::{io, sync::Arc};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use vireo_crypto::{PublicKey, SigningKey};

use crate::buffered_socket::BufferedSocket;

pub type TlsStream<S = TcpStream> = tokio_rustls::TlsStream<BufferedSocket<S>>;

/// The version of the framing and of every message. Peers of different versions refuse each other.
const ALPN_PROTOCOL: &[u8] = b"vireo/5";
/// The DER encodings of RFC 8410, up to the 32 bytes of the key.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// One key's side of the handshake, as a client and as a server.
pub struct TlsIdentity {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl TlsIdentity {
    pub fn new(signing_key: &SigningKey) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384],
            kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
            ..aws_lc_rs::default_provider()
        });
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &signing_key.expose_seed()].concat());
        let certified_key = Arc::new(CertifiedKey::new(
            vec![[PUBLIC_KEY_PREFIX, &signing_key.get_public_key().0].concat().into()],
            provider.key_provider.load_private_key(private_key.into())?,
        ));
        let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));

        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                certified_key.clone(),
            )));
        client_config.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        client_config.enable_sni = false;
        client_config.resumption = Resumption::disabled();

        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified_key)));
        server_config.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        server_config.send_tls13_tickets = 0;

        Ok(Self { connector: Arc::new(client_config).into(), acceptor: Arc::new(server_config).into() })
    }

    /// Completes a handshake as the client. Fails unless the server holds `expected_key`.
    ///
    /// The failure precedes the client's authentication. Another server therefore neither learns the client's key,
    /// nor replaces a connection that it has with this client.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        expected_key: &PublicKey,
    ) -> io::Result<TlsStream<S>> {
        let socket = BufferedSocket::new(socket);
        let stream = self.connector.connect(create_server_name(expected_key), socket).await?.into();
        get_peer_key(&stream).map(|_| stream)
    }

    /// Completes a handshake as the server, and returns the key that the client holds.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(PublicKey, TlsStream<S>)> {
        let socket = BufferedSocket::new(socket);
        let stream = self.acceptor.accept(socket).await?.into();
        Ok((get_peer_key(&stream)?, stream))
    }
}

/// Returns the name by which the verifier learns which key to expect. It is neither resolved nor sent.
fn create_server_name(key: &PublicKey) -> ServerName<'static> {
    let hex = key.to_string();
    // A label has at most 63 characters, and the last one must not be numeric.
    let (head, tail) = hex.split_at(hex.len() / 2);
    format!("{head}.{tail}.invalid").try_into().expect("hexadecimal labels form a DNS name")
}

fn get_peer_key<S>(stream: &TlsStream<S>) -> io::Result<PublicKey> {
    let (_, state) = stream.get_ref();
    if state.alpn_protocol() != Some(ALPN_PROTOCOL) {
        return Err(io::Error::other(Error::NoApplicationProtocol));
    }
    let raw_key = state.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented);
    raw_key.and_then(parse_raw_key).map_err(io::Error::other)
}

fn parse_raw_key(raw_key: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let bytes = raw_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
    // aws-lc accepts a key of small order, for which anyone can sign.
    bytes.map(PublicKey).filter(PublicKey::is_valid).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts the named server, and any client, if it proves possession of its Ed25519 key.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// Implements the methods that the client's and the server's verifier traits have in common.
macro_rules! impl_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _raw_key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            raw_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let raw_key = SubjectPublicKeyInfoDer::from(raw_key.as_ref());
            verify_tls13_signature_with_raw_key(message, &raw_key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    impl_signature_verification!();

    fn verify_server_cert(
        &self,
        raw_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_expected = create_server_name(&parse_raw_key(raw_key)?) == *server_name;
        is_expected.then(ServerCertVerified::assertion).ok_or(CertificateError::NotValidForName.into())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    impl_signature_verification!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        raw_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_raw_key(raw_key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use vireo_crypto::Secret;

    use super::*;

    fn create_key(seed: u8) -> SigningKey {
        SigningKey::from_secret(&Secret::from_bytes([seed; 32]))
    }

    #[tokio::test]
    async fn authenticate_the_client_only_to_the_expected_server() {
        let [server, client] = [1, 2].map(|seed| TlsIdentity::new(&create_key(seed)).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (server_seed, expected_client) in [(1, Some(create_key(2).get_public_key())), (3, None)] {
            let client_socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (server_socket, _) = listener.accept().await.unwrap();
            let server_key = create_key(server_seed).get_public_key();
            let (connected, accepted) =
                tokio::join!(client.connect(client_socket, &server_key), server.accept(server_socket));
            assert_eq!(connected.is_ok(), expected_client.is_some());
            assert_eq!(accepted.ok().map(|(key, _)| key), expected_client);
        }
    }

    #[test]
    fn refuse_a_key_of_small_order() {
        let parse_key = |key: [u8; 32]| parse_raw_key(&[PUBLIC_KEY_PREFIX, &key].concat().into()).ok();
        let key = create_key(1).get_public_key();
        assert_eq!(parse_key(key.0), Some(key));
        assert_eq!(parse_key([0; 32]), None);
        assert_eq!(parse_key(std::array::from_fn(|index| (index == 0).into())), None);
    }
}
