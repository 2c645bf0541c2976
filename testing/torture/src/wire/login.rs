//! Who a client is to a cluster that wants TLS and a password.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

#[derive(Clone, Debug)]
pub struct Login {
    pub user: &'static str,
    /// The file of the authority that vouches for the brokers.
    authority: PathBuf,
    tls: Arc<ClientConfig>,
}

impl Login {
    /// Every user has the same.
    pub const PASSWORD: &str = "ask-the-harbour-master";
    /// A user that has a password, and no right to anything.
    pub const STRANGER: &str = "stranger";

    pub fn new(user: &'static str, authority: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(authority)?)?;
        let tls = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { user, authority: authority.to_owned(), tls: tls.into() })
    }

    pub fn as_user(&self, user: &'static str) -> Self {
        Self { user, ..self.clone() }
    }

    pub fn java_settings(&self) -> Vec<String> {
        let module = "org.apache.kafka.common.security.scram.ScramLoginModule";
        let (user, password) = (self.user, Self::PASSWORD);
        vec![
            "security.protocol=SASL_SSL".into(),
            "sasl.mechanism=SCRAM-SHA-512".into(),
            format!(
                r#"sasl.jaas.config={module} required username="{user}" password="{password}";"#
            ),
            "ssl.truststore.type=PEM".into(),
            format!("ssl.truststore.location={}", self.authority.display()),
        ]
    }

    pub fn rdkafka_settings(&self) -> Vec<String> {
        vec![
            "security.protocol=SASL_SSL".into(),
            "sasl.mechanism=SCRAM-SHA-256".into(),
            format!("sasl.username={}", self.user),
            format!("sasl.password={}", Self::PASSWORD),
            format!("ssl.ca.location={}", self.authority.display()),
        ]
    }

    pub(super) async fn encrypt(&self, socket: TcpStream) -> Result<TlsStream<TcpStream>> {
        let host = socket.peer_addr()?.ip().into();
        Ok(TlsConnector::from(self.tls.clone()).connect(host, socket).await?)
    }

    /// The one message of SASL's `PLAIN`.
    pub(super) fn greeting(&self) -> String {
        format!("\0{}\0{}", self.user, Self::PASSWORD)
    }
}
