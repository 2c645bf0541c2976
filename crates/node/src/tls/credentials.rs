//! Builds the TLS configuration for each kind of connection from the PEM files: which certificate
//! it presents, and which authorities it trusts.
//!
//! No session is resumed, since that would skip the check of a certificate which may have expired since.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::callers::NodeVerifier;
use super::pem_files;
use crate::config::TlsFiles;

pub struct Credentials {
    /// This node's own.
    pub certificate: CertificateDer<'static>,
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
}

/// The contents of the PEM files.
#[derive(PartialEq)]
pub struct Pems {
    /// The table of the settings that name them.
    table: String,
    certificate: Vec<u8>,
    key: Vec<u8>,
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
        Ok(Self {
            table: table.to_owned(),
            certificate: read("certificate", &files.certificate)?.unwrap_or_default(),
            key: read("key", &files.key)?.unwrap_or_default(),
            client_ca: read("client_ca", &files.client_ca)?,
            peer_ca: read("peer_ca", &files.peer_ca)?,
        })
    }

    pub fn credentials(&self, alternatives: Alternatives) -> Result<Credentials> {
        let client_ca = self
            .client_ca
            .as_deref()
            .map(|pem| roots(pem).with_context(|| self.setting("client_ca")))
            .transpose()?;
        let peer_ca = self
            .peer_ca
            .as_deref()
            .map(|pem| roots(pem).with_context(|| self.setting("peer_ca")))
            .transpose()?;
        if let Some((clients, peers)) = client_ca.as_ref().zip(peer_ca.as_ref()) {
            ensure!(
                alternatives.node_secret
                    || !clients.roots.iter().any(|it| peers.roots.contains(it)),
                "setting `tls.peer_ca`: clients could join as nodes, since it shares an authority with \
                 tls.client_ca; give nodes their own, or set security.node_secret_file too"
            );
        }
        let clients =
            self.acceptor(client_verifier(client_ca.clone(), !alternatives.passwords)?)?;
        let peers = peer_ca.map(|roots| {
            let algorithms = crypto_provider().signature_verification_algorithms;
            let verifier = NodeVerifier { roots: Arc::clone(&roots), algorithms };
            anyhow::Ok((self.acceptor(Arc::new(verifier))?, self.connector(roots)?))
        });
        Ok(Credentials {
            certificate: self.identity()?.0.swap_remove(0),
            clients,
            visitors: self.acceptor(client_verifier(client_ca, false)?)?,
            peers: peers.transpose()?,
        })
    }

    fn acceptor(&self, verifier: Arc<dyn ClientCertVerifier>) -> Result<TlsAcceptor> {
        let (chain, key) = self.identity()?;
        let config = ServerConfig::builder_with_provider(crypto_provider())
            .with_safe_default_protocol_versions()?;
        let config = config.with_client_cert_verifier(verifier).with_single_cert(chain, key);
        let mut config =
            config.with_context(|| self.setting("key") + ": give the certificate's own key")?;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config).into())
    }

    fn connector(&self, roots: Arc<RootCertStore>) -> Result<TlsConnector> {
        let (chain, key) = self.identity()?;
        let config = ClientConfig::builder_with_provider(crypto_provider())
            .with_safe_default_protocol_versions()?;
        let mut config = config.with_root_certificates(roots).with_client_auth_cert(chain, key)?;
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config).into())
    }

    fn identity(&self) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let key = pem_files::private_key(&self.key).with_context(|| self.setting("key"))?;
        let chain = pem_files::certificates(&self.certificate);
        Ok((chain.with_context(|| self.setting("certificate"))?, key))
    }

    fn setting(&self, key: &str) -> String {
        format!("setting `{}.{key}`", self.table)
    }
}

/// With `roots`, the other end is asked for a certificate, which one of them must have signed.
fn client_verifier(
    roots: Option<Arc<RootCertStore>>,
    insists: bool,
) -> Result<Arc<dyn ClientCertVerifier>> {
    Ok(match roots.map(|it| WebPkiClientVerifier::builder_with_provider(it, crypto_provider())) {
        Some(verifier) if insists => verifier.build()?,
        Some(verifier) => verifier.allow_unauthenticated().build()?,
        None => WebPkiClientVerifier::no_client_auth(),
    })
}

pub fn crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn roots(pem: &[u8]) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in pem_files::certificates(pem)? {
        roots.add(certificate)?;
    }
    Ok(Arc::new(roots))
}
