//! Builds the TLS configuration for each kind of connection from the files: which certificate
//! it presents, and which authorities it trusts.
//!
//! No session is resumed, since that would skip the check of a certificate which may have expired since.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hawser_access::Secret;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{NoClientAuth, NoServerSessionStorage};
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_cert::der::Encode;

use super::callers::NodeVerifier;
use super::certificate::Certificate;
use super::client_trust::ClientTrust;
use super::key_stores::Password;
use super::pem_files;
use crate::config::TlsFiles;
use crate::secrets;

pub struct Credentials {
    /// This node's own certificate, and then its intermediates.
    pub chain: Vec<CertificateDer<'static>>,
    pub clients: TlsAcceptor,
    /// For the HTTP port. It does not require a client certificate, since some paths are open to
    /// all.
    pub visitors: TlsAcceptor,
    pub peers: Option<(TlsAcceptor, TlsConnector)>,
}

/// Which other ways of authenticating are configured. They decide how much must be required of
/// certificates.
#[derive(Clone, Copy)]
pub struct Alternatives {
    pub passwords: bool,
    pub node_secret: bool,
    /// Only the main listener's certificate does.
    pub links_nodes: bool,
}

/// The contents of the files.
#[derive(PartialEq)]
pub struct Pems {
    /// The table of the settings that name them.
    table: String,
    certificate: Vec<u8>,
    key: Option<Vec<u8>>,
    password: Option<Vec<u8>>,
    client_ca: Option<Vec<u8>>,
    peer_ca: Option<Vec<u8>>,
}

impl Pems {
    pub fn read(table: &str, files: &TlsFiles) -> Result<Self> {
        let read = |key: &str, path: &Option<PathBuf>| {
            let complaint =
                |path: &Path| format!("setting `{table}.{key}`: cannot read {}", path.display());
            let read = |path| std::fs::read(path).with_context(|| complaint(path));
            path.as_deref().map(read).transpose()
        };
        let password = files
            .password_file
            .as_ref()
            .map(|it| secrets::read(&format!("{table}.password_file"), it));
        Ok(Self {
            table: table.to_owned(),
            certificate: read("certificate", &files.certificate)?.unwrap_or_default(),
            key: read("key", &files.key)?,
            password: password.transpose()?.map(|it| it.expose().to_vec()),
            client_ca: read("client_ca", &files.client_ca)?,
            peer_ca: read("peer_ca", &files.peer_ca)?,
        })
    }

    pub fn credentials(&self, alternatives: Alternatives) -> Result<Credentials> {
        let (secret, source) =
            (self.password.clone().map(Secret::new), format!("{}.password_file", self.table));
        let password = Password { secret: secret.as_ref(), source: &source };
        let trusted = |key, file: &Option<Vec<u8>>| {
            let read = |file| pem_files::certificates(&password.open_authorities(file)?);
            file.as_deref().map(read).transpose().with_context(|| self.setting(key))
        };
        let (client_ca, peer_ca) =
            (trusted("client_ca", &self.client_ca)?, trusted("peer_ca", &self.peer_ca)?);
        let peer_ca = peer_ca.map(roots).transpose().with_context(|| self.setting("peer_ca"))?;
        if let Some((clients, peers)) = client_ca.clone().zip(peer_ca.as_ref()) {
            let mut authorities = RootCertStore::empty();
            authorities.add_parsable_certificates(clients);
            ensure!(
                alternatives.node_secret
                    || !authorities.roots.iter().any(|it| peers.roots.contains(it)),
                "setting `tls.peer_ca`: clients could join as nodes, since it shares an authority with \
                 {}.client_ca; give nodes their own, or set security.node_secret_file too",
                self.table
            );
        }
        let trust = client_ca.map(|it| ClientTrust::new(&it, crypto_provider())).transpose();
        let (trust, own) =
            (trust.with_context(|| self.setting("client_ca"))?, self.identity(&password)?);
        let for_clients = |insists| match trust.clone() {
            Some(mut trust) => {
                trust.insists = insists;
                acceptor(&own, Arc::new(trust))
            }
            None => acceptor(&own, Arc::new(NoClientAuth)),
        };
        let peers = peer_ca.filter(|_| alternatives.links_nodes).map(|roots| {
            let algorithms = crypto_provider().signature_verification_algorithms;
            let verifier = NodeVerifier { roots: Arc::clone(&roots), algorithms };
            anyhow::Ok((acceptor(&own, Arc::new(verifier))?, connector(&own, roots)?))
        });
        Ok(Credentials {
            clients: for_clients(!alternatives.passwords)?,
            visitors: for_clients(false)?,
            peers: peers.transpose()?,
            chain: own.cert,
        })
    }

    fn identity(&self, password: &Password) -> Result<CertifiedKey> {
        let read_chain = || {
            let chain = pem_files::certificates(&password.open_identity(&self.certificate)?)?;
            let own = Certificate::parse(&chain[0]).context("the certificate is malformed")?;
            anyhow::Ok((own.body().subject_public_key_info().to_der()?, chain))
        };
        let (public_key, chain) = read_chain().with_context(|| self.setting("certificate"))?;
        let read_key = || {
            let file = password.open_identity(self.key.as_ref().unwrap_or(&self.certificate))?;
            let key =
                crypto_provider().key_provider.load_private_key(pem_files::private_key(&file)?);
            let key = key.ok().context(
                "give a key for RSA of 2,048 to 8,192 bits, P-256, P-384, P-521 or Ed25519",
            )?;
            ensure!(
                key.public_key().is_some_and(|it| *it == *public_key),
                "give the key of the first certificate in {}.certificate",
                self.table
            );
            Ok(key)
        };
        Ok(CertifiedKey::new(chain, read_key().with_context(|| self.setting("key"))?))
    }

    fn setting(&self, key: &str) -> String {
        format!("setting `{}.{key}`", self.table)
    }
}

fn acceptor(own: &CertifiedKey, verifier: Arc<dyn ClientCertVerifier>) -> Result<TlsAcceptor> {
    let config = ServerConfig::builder_with_provider(crypto_provider())
        .with_safe_default_protocol_versions()?;
    let own = Arc::new(SingleCertAndKey::from(own.clone()));
    let mut config = config.with_client_cert_verifier(verifier).with_cert_resolver(own);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

fn connector(own: &CertifiedKey, roots: Arc<RootCertStore>) -> Result<TlsConnector> {
    let config = ClientConfig::builder_with_provider(crypto_provider())
        .with_safe_default_protocol_versions()?;
    let own = Arc::new(SingleCertAndKey::from(own.clone()));
    let mut config = config.with_root_certificates(roots).with_client_cert_resolver(own);
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config).into())
}

pub fn crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn roots(authorities: Vec<CertificateDer>) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    authorities.into_iter().try_for_each(|it| roots.add(it))?;
    Ok(Arc::new(roots))
}
