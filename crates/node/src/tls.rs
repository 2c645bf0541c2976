//! TLS for clients and between nodes.
//!
//! # Invariant
//!
//! New connections use the latest files that were good together. So a certificate is renewed
//! without a restart, and one that is half written or wrong leaves the old one in service.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use tokio::io::BufReader;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::config::{Config, TlsFiles};
use crate::socket::Socket;
use crate::threads;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

pub struct Tls {
    current: RwLock<Credentials>,
    /// A storm of new clients must not hold up those that are being served.
    handshakes: Handle,
}

struct Credentials {
    clients: TlsAcceptor,
    /// Insists on no certificate, since some paths are open to all.
    visitors: TlsAcceptor,
    peers: Option<(TlsAcceptor, TlsConnector)>,
}

/// What the other ways of authenticating leave to certificates.
#[derive(Clone, Copy)]
struct Alternatives {
    passwords: bool,
    node_secret: bool,
}

/// What the files hold.
#[derive(PartialEq)]
struct Pems {
    certificate: Vec<u8>,
    key: Vec<u8>,
    client_ca: Option<Vec<u8>>,
    peer_ca: Option<Vec<u8>>,
}

impl Tls {
    /// `None` if the configuration does not ask for TLS.
    pub fn start(Config { tls: files, security, .. }: &Config) -> Result<Option<Arc<Self>>> {
        if files.certificate.is_none() {
            return Ok(None);
        }
        let alternatives = Alternatives {
            passwords: !security.sasl.is_empty(),
            node_secret: security.node_secret_file.is_some(),
        };
        let pems = Pems::read(files)?;
        let current = RwLock::new(pems.credentials(alternatives)?);
        let tls = Arc::new(Self { current, handshakes: threads::spawn_event_loop("handshakes")? });
        let (reloaded, files) = (Arc::clone(&tls), files.clone());
        let reload = move || reloaded.reload(&files, pems, alternatives);
        threads::spawn_small("certificates".to_owned(), reload)?;
        Ok(Some(tls))
    }

    pub fn covers_peers(&self) -> bool {
        self.current.read().peers.is_some()
    }

    pub async fn accept_client(&self, stream: Socket) -> io::Result<server::TlsStream<Socket>> {
        let acceptor = self.current.read().clients.clone();
        self.handshakes.spawn(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream))).await??
    }

    pub async fn accept_visitor(
        &self,
        stream: BufReader<Socket>,
    ) -> io::Result<server::TlsStream<BufReader<Socket>>> {
        let acceptor = self.current.read().visitors.clone();
        self.handshakes.spawn(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream))).await??
    }

    pub async fn accept_peer(&self, stream: Socket) -> io::Result<server::TlsStream<Socket>> {
        timeout(HANDSHAKE_TIMEOUT, self.for_peers().0.accept(stream)).await?
    }

    /// The peer's certificate must name `host`.
    pub async fn connect_to_peer(
        &self,
        host: &str,
        stream: Socket,
    ) -> io::Result<client::TlsStream<Socket>> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        timeout(HANDSHAKE_TIMEOUT, self.for_peers().1.connect(name, stream)).await?
    }

    fn for_peers(&self) -> (TlsAcceptor, TlsConnector) {
        self.current.read().peers.clone().expect("links ask only if they are covered")
    }

    fn reload(&self, files: &TlsFiles, loaded: Pems, alternatives: Alternatives) {
        let mut seen = Some(loaded);
        loop {
            std::thread::sleep(RELOAD_INTERVAL);
            let pems = Pems::read(files);
            if pems.as_ref().ok() == seen.as_ref() {
                continue;
            }
            seen = None;
            match pems.and_then(|pems| seen.insert(pems).credentials(alternatives)) {
                Ok(credentials) => {
                    *self.current.write() = credentials;
                    tracing::info!("reloaded the TLS files");
                }
                Err(error) => tracing::warn!("keeping the old TLS files: {error:#}"),
            }
        }
    }
}

impl Pems {
    fn read(files: &TlsFiles) -> Result<Self> {
        let read = |key: &str, path: &Option<PathBuf>| {
            let complaint =
                |path: &Path| format!("setting `{key}`: cannot read {}", path.display());
            let read = |path| std::fs::read(path).with_context(|| complaint(path));
            path.as_deref().map(read).transpose()
        };
        Ok(Self {
            certificate: read("tls.certificate", &files.certificate)?.unwrap_or_default(),
            key: read("tls.key", &files.key)?.unwrap_or_default(),
            client_ca: read("tls.client_ca", &files.client_ca)?,
            peer_ca: read("tls.peer_ca", &files.peer_ca)?,
        })
    }

    fn credentials(&self, alternatives: Alternatives) -> Result<Credentials> {
        let client_ca =
            self.client_ca.as_deref().map(|pem| roots("tls.client_ca", pem)).transpose()?;
        let peer_ca = self.peer_ca.as_deref().map(|pem| roots("tls.peer_ca", pem)).transpose()?;
        if let Some((clients, peers)) = client_ca.as_ref().zip(peer_ca.as_ref()) {
            ensure!(
                alternatives.node_secret
                    || !clients.roots.iter().any(|it| peers.roots.contains(it)),
                "setting `tls.peer_ca`: clients could join as nodes, since it shares an authority with \
                 tls.client_ca; give nodes their own, or set security.node_secret_file too"
            );
        }
        let clients = self.acceptor(client_ca.clone(), !alternatives.passwords)?;
        let peers = peer_ca.map(|roots| {
            anyhow::Ok((self.acceptor(Some(Arc::clone(&roots)), true)?, self.connector(roots)?))
        });
        Ok(Credentials {
            clients,
            visitors: self.acceptor(client_ca, false)?,
            peers: peers.transpose()?,
        })
    }

    /// With `roots`, the other end is asked for a certificate, which one of them must have signed.
    fn acceptor(&self, roots: Option<Arc<RootCertStore>>, insists: bool) -> Result<TlsAcceptor> {
        let verifier = match roots
            .map(|it| WebPkiClientVerifier::builder_with_provider(it, crypto_provider()))
        {
            Some(verifier) if insists => verifier.build()?,
            Some(verifier) => verifier.allow_unauthenticated().build()?,
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let (chain, key) = self.identity()?;
        let config = ServerConfig::builder_with_provider(crypto_provider())
            .with_safe_default_protocol_versions()?;
        let config = config.with_client_cert_verifier(verifier).with_single_cert(chain, key);
        Ok(Arc::new(config.context("setting `tls.key`: give the key of tls.certificate")?).into())
    }

    fn connector(&self, roots: Arc<RootCertStore>) -> Result<TlsConnector> {
        let (chain, key) = self.identity()?;
        let config = ClientConfig::builder_with_provider(crypto_provider())
            .with_safe_default_protocol_versions()?;
        Ok(Arc::new(config.with_root_certificates(roots).with_client_auth_cert(chain, key)?).into())
    }

    fn identity(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        // The parser's own error might quote the key.
        let key = PrivateKeyDer::from_pem_slice(&self.key).ok();
        let key =
            key.context("setting `tls.key`: give a PEM file with an unencrypted private key")?;
        Ok((certificates("tls.certificate", &self.certificate)?, key))
    }
}

/// The one that the other end has shown, and the handshake has verified.
pub fn certificate_of<S>(stream: &server::TlsStream<S>) -> Option<Vec<u8>> {
    Some(stream.get_ref().1.peer_certificates()?.first()?.to_vec())
}

pub fn names_host(certificate: &[u8], host: &str) -> bool {
    let certificate = CertificateDer::from(certificate);
    let parsed =
        ParsedCertificate::try_from(&certificate).ok().zip(ServerName::try_from(host).ok());
    parsed.is_some_and(|(certificate, name)| verify_server_name(&certificate, &name).is_ok())
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but is far lighter to build")]
pub fn crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn certificates(setting: &str, pem: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> =
        CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().unwrap_or_default();
    ensure!(!found.is_empty(), "setting `{setting}`: give a PEM file of certificates");
    Ok(found)
}

fn roots(setting: &str, pem: &[u8]) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(setting, pem)? {
        roots.add(certificate).with_context(|| format!("setting `{setting}`"))?;
    }
    Ok(Arc::new(roots))
}
