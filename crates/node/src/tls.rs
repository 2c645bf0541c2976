//! TLS for clients and between nodes.
//!
//! # Invariant
//!
//! New connections use the latest set of certificate, key and CA files that was valid as a whole.
//! So a certificate is renewed without a restart, and one that is half written or wrong leaves the
//! old one in service. No stranger's handshake runs on a thread that carries requests or heartbeats.

mod callers;
mod certificate;
mod client_trust;
mod credentials;
pub mod key_stores;
pub mod pem_files;
mod proof;
mod renewal;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::RwLock;
use prometheus_client::metrics::gauge::Gauge;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, TlsConnector, client, server};

use self::certificate::Certificate;
use self::credentials::Credentials;
pub use self::credentials::crypto_provider;
use self::renewal::Loader;
use crate::config::{Config, ListenerSettings};
use crate::metrics::Metrics;
use crate::socket::{Presence, Socket};
use crate::threads;

/// The first byte that a client of TLS sends.
pub const HANDSHAKE_BYTE: u8 = 0x16;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);
/// Files that are refused would stop the next start, so the warning is repeated each minute.
const REFUSALS_PER_WARNING: u64 = 30;

pub struct Tls {
    current: RwLock<Credentials>,
    /// The thread for handshakes, so that a storm of new clients does not hold up those that are
    /// being served.
    handshakes: Handle,
    /// The same for the peer port. It is apart, so that such a storm does not hold up links either.
    peer_handshakes: Handle,
}

impl Tls {
    /// `None` if the listener does not ask for TLS.
    pub fn start(
        config: &Config,
        listener: ListenerSettings,
        metrics: &Metrics,
    ) -> Result<Option<Arc<Self>>> {
        if listener.tls.certificate.is_none() {
            return Ok(None);
        }
        let mut loader = Loader::new(config, listener);
        let tls = Arc::new(Self::new(loader.load(None)?.expect("none were loaded before"))?);
        let reloaded = Arc::clone(&tls);
        let setting = [("setting", listener.key("tls.certificate"))];
        let expiry = metrics.certificate_expiry_timestamp_seconds.get_or_create(&setting).clone();
        expiry.set(tls.expiry());
        let reload = move || reloaded.reload(loader, &expiry);
        threads::spawn_small("certificates".to_owned(), reload)?;
        Ok(Some(tls))
    }

    fn new(credentials: Credentials) -> Result<Self> {
        let handshakes = threads::spawn_event_loop("handshakes")?;
        let peer_handshakes = match credentials.peers {
            Some(_) => threads::spawn_event_loop("peer-handshakes")?,
            None => handshakes.clone(),
        };
        Ok(Self { current: RwLock::new(credentials), handshakes, peer_handshakes })
    }

    pub fn covers_peers(&self) -> bool {
        self.current.read().peers.is_some()
    }

    /// A client that has left by the time that its hello is read costs no key exchange and no signature.
    /// If the calling thread `is_apart` from those that carry requests, it shakes hands itself.
    pub async fn accept_client(
        &self,
        stream: Socket,
        is_apart: bool,
    ) -> io::Result<server::TlsStream<Socket>> {
        let config = Arc::clone(self.current.read().clients.config());
        let handshake = async move {
            let presence = Presence::of(&stream);
            let hello = LazyConfigAcceptor::new(Default::default(), stream).await?;
            if presence.has_left() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            hello.into_stream(config).await
        };
        let thread = if is_apart { Handle::current() } else { self.handshakes.clone() };
        shake_hands(&thread, handshake).await
    }

    pub async fn accept_visitor(
        &self,
        stream: BufReader<Socket>,
    ) -> io::Result<server::TlsStream<BufReader<Socket>>> {
        let acceptor = self.current.read().visitors.clone();
        shake_hands(&self.handshakes, acceptor.accept(stream)).await
    }

    pub async fn accept_peer<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        &self,
        stream: S,
    ) -> io::Result<server::TlsStream<S>> {
        shake_hands(&self.peer_handshakes, self.for_peers().0.accept(stream)).await
    }

    /// Runs `work` on the thread for peers' handshakes, after those that are ready to go on.
    pub async fn behind_peers(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.peer_handshakes.spawn(work).await.expect("the thread never ends");
    }

    /// The peer's certificate must name `host`.
    pub async fn connect_to_peer<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        host: &str,
        stream: S,
    ) -> io::Result<client::TlsStream<S>> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        timeout(HANDSHAKE_TIMEOUT, self.for_peers().1.connect(name, stream)).await?
    }

    fn for_peers(&self) -> (TlsAcceptor, TlsConnector) {
        self.current.read().peers.clone().expect("links ask only if they are covered")
    }

    /// When the first certificate of the chain in use expires, in Unix seconds.
    fn expiry(&self) -> i64 {
        let current = self.current.read();
        let chain = current.chain.iter().flat_map(|it| Certificate::parse(it));
        chain
            .map(|it| it.body().validity().not_after.to_unix_duration().as_secs() as i64)
            .min()
            .unwrap_or(0)
    }

    fn reload(&self, mut loader: Loader, expiry: &Gauge) {
        let mut refusals = 0u64;
        loop {
            std::thread::sleep(RELOAD_INTERVAL);
            let outcome = loader.load(Some(&self.current.read()));
            refusals = if outcome.is_ok() { 0 } else { refusals + 1 };
            match outcome {
                Ok(Some(credentials)) => {
                    *self.current.write() = credentials;
                    expiry.set(self.expiry());
                    tracing::info!("reloaded the TLS files");
                }
                Err(error) if refusals % REFUSALS_PER_WARNING == 1 => {
                    tracing::warn!("keeping the old TLS files: {error:#}");
                }
                _ => {}
            }
        }
    }
}

/// Dropping this future ends the handshake and closes its socket.
async fn shake_hands<T: Send + 'static>(
    thread: &Handle,
    handshake: impl Future<Output = io::Result<T>> + Send + 'static,
) -> io::Result<T> {
    let mut task = JoinSet::new();
    task.spawn_on(async { timeout(HANDSHAKE_TIMEOUT, handshake).await }, thread);
    task.join_next().await.expect("it has one task")??
}

/// Logs a failed handshake as a refused login, if this node has refused the client's certificate.
pub fn audit_refusal(client: IpAddr, error: &io::Error) {
    let cause = error.get_ref().and_then(|it| it.downcast_ref());
    if let Some(why @ tokio_rustls::rustls::Error::InvalidCertificate(_)) = cause {
        hawser_access::audit::log_refused_login("", client, why);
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

#[cfg(test)]
pub mod tests {
    use std::io::Read;
    use std::pin::pin;
    use std::task::{Context, Waker};

    use tokio::io::AsyncWriteExt;
    use tokio_rustls::rustls::client::Resumption;
    use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
    use tokio_rustls::rustls::{
        ALL_VERSIONS, ClientConfig, ClientConnection, HandshakeKind, RootCertStore,
        ServerConnection, Stream,
    };

    use super::credentials::{Alternatives, Pems};
    use super::*;
    use crate::config::TlsFiles;
    use crate::socket::connection;

    /// Its certificate names `localhost`, and is its own authority.
    pub fn tls() -> Tls {
        let own = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, own.signing_key.serialize_pem() + &own.cert.pem()).unwrap();
        let [certificate, key, client_ca, peer_ca] = [(); 4].map(|()| Some(file.path().into()));
        let pems = Pems::read(
            "tls",
            &TlsFiles { certificate, key, client_ca, peer_ca, ..TlsFiles::default() },
        )
        .unwrap();
        let alternatives = Alternatives { passwords: false, node_secret: true, links_nodes: true };
        Tls::new(pems.credentials(alternatives).unwrap()).unwrap()
    }

    pub fn client_hello(tls: &Tls) -> Vec<u8> {
        let (config, mut hello) = (Arc::clone(tls.for_peers().1.config()), Vec::new());
        let mut client = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
        client.write_tls(&mut hello).unwrap();
        hello
    }

    /// Shakes hands, and blocks this thread meanwhile. Then it reads a byte, and so any session ticket.
    async fn call(tls: &Tls, sessions: &Resumption) -> HandshakeKind {
        let (mut caller, called) = connection().await;
        let mut accepting = pin!(tls.accept_peer(called));
        assert!(accepting.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        let mut config = ClientConfig::clone(tls.for_peers().1.config());
        config.resumption = sessions.clone();
        let mut client =
            ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
        client.complete_io(&mut caller).expect("the handshake needs nothing of this thread");

        let mut called = accepting.await.unwrap();
        called.write_all(&[7]).await.unwrap();
        called.flush().await.unwrap();
        Stream::new(&mut client, &mut caller).read_exact(&mut [0]).unwrap();
        client.handshake_kind().unwrap()
    }

    #[test]
    fn a_trusted_certificate_is_worth_nothing_without_its_key() {
        let tls = tls();
        let Credentials { chain, clients, .. } = &*tls.current.read();
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(chain.clone());
        let other_key = rcgen::KeyPair::generate().unwrap().serialize_der().try_into().unwrap();
        let other_key = crypto_provider().key_provider.load_private_key(other_key).unwrap();
        let stolen = Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain.clone(), other_key)));
        let own = Arc::clone(&tls.for_peers().1.config().client_auth_cert_resolver);
        for version in ALL_VERSIONS {
            let outcomes = [own.clone(), stolen.clone()].map(|identity| {
                let config = ClientConfig::builder_with_provider(crypto_provider())
                    .with_protocol_versions(&[version])
                    .unwrap();
                let config = config
                    .with_root_certificates(roots.clone())
                    .with_client_cert_resolver(identity);
                let client =
                    ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
                let server = ServerConnection::new(Arc::clone(clients.config())).unwrap();
                proof::shake_hands([client.into(), server.into()]).is_ok()
            });
            assert_eq!(outcomes, [true, false], "{version:?}");
        }
    }

    #[tokio::test]
    async fn a_handshake_on_the_peer_port_takes_no_time_of_the_thread_that_accepts_it() {
        call(&tls(), &Resumption::disabled()).await;
    }

    #[tokio::test]
    async fn a_client_that_has_left_behind_its_hello_is_sent_no_signature() {
        let (tls, (mut caller, called)) = (tls(), connection().await);
        std::io::Write::write_all(&mut caller, &client_hello(&tls)).unwrap();
        caller.shutdown(std::net::Shutdown::Write).unwrap();
        while Presence::of(&called).seems_open() {
            tokio::task::yield_now().await;
        }

        assert!(tls.accept_client(called, false).await.is_err());
        assert_eq!(caller.read(&mut [0]).unwrap(), 0);
    }

    #[tokio::test]
    async fn a_caller_that_comes_again_has_its_certificate_checked_again() {
        let (tls, sessions) = (tls(), Resumption::default());
        call(&tls, &sessions).await;
        assert_eq!(call(&tls, &sessions).await, HandshakeKind::Full);
    }
}
