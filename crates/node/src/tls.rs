//! TLS for clients and between nodes.
//!
//! # Invariant
//!
//! New connections use the latest set of certificate, key and CA files that was valid as a whole.
//! So a certificate is renewed without a restart, and one that is half written or wrong leaves the
//! old one in service.

mod credentials;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::RwLock;
use tokio::io::BufReader;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

pub use self::credentials::crypto_provider;
use self::credentials::{Alternatives, Credentials, Pems};
use crate::config::{Config, TlsFiles};
use crate::socket::Socket;
use crate::threads;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

pub struct Tls {
    current: RwLock<Credentials>,
    /// The thread for handshakes, so that a storm of new clients does not hold up those that are
    /// being served.
    handshakes: Handle,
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
        self.shake_hands(acceptor.accept(stream)).await
    }

    pub async fn accept_visitor(
        &self,
        stream: BufReader<Socket>,
    ) -> io::Result<server::TlsStream<BufReader<Socket>>> {
        let acceptor = self.current.read().visitors.clone();
        self.shake_hands(acceptor.accept(stream)).await
    }

    /// Runs a handshake on the thread for handshakes. Dropping this future ends the handshake and
    /// closes its socket.
    async fn shake_hands<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let mut task = JoinSet::new();
        task.spawn_on(async { timeout(HANDSHAKE_TIMEOUT, handshake).await }, &self.handshakes);
        task.join_next().await.expect("it has one task")??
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

/// The certificate that the other end has presented and the handshake has verified.
pub fn certificate_of<S>(stream: &server::TlsStream<S>) -> Option<Vec<u8>> {
    Some(stream.get_ref().1.peer_certificates()?.first()?.to_vec())
}

pub fn names_host(certificate: &[u8], host: &str) -> bool {
    let certificate = CertificateDer::from(certificate);
    let parsed =
        ParsedCertificate::try_from(&certificate).ok().zip(ServerName::try_from(host).ok());
    parsed.is_some_and(|(certificate, name)| verify_server_name(&certificate, &name).is_ok())
}
