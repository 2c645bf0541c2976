//! The command line's end of TLS.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use hawser_node::client::{self, Certificates, Options};
use hawser_node::{crypto_provider, pem_files};
use rustls::ClientConfig;
use ureq::tls::{Certificate, ClientCert, PrivateKey, TlsConfig};

use super::HEADING;

#[derive(Default, clap::Args)]
pub struct TlsFiles {
    /// Use TLS, and trust the authorities in this PEM file
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Authenticate with the client certificate in this PEM file
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TLS_CERTIFICATE", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// The client certificate's private key [default: in the certificate's file]
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TLS_KEY", value_name = "FILE")]
    tls_key: Option<PathBuf>,
}

/// The contents of the TLS files.
pub struct Tls {
    authorities: Certificates,
    /// The client certificate and its key, both still as PEM.
    identity: Option<(Certificates, Vec<u8>)>,
}

const BAD_KEY: &str = "give --tls-key a PEM file with the certificate's unencrypted key";

impl TlsFiles {
    /// `None` if TLS was not asked for.
    pub fn read(&self) -> Result<Option<Tls>> {
        let Some(authorities) = &self.tls_ca else {
            anyhow::ensure!(self.tls_certificate.is_none(), "--tls-certificate needs --tls-ca too");
            return Ok(None);
        };
        let identity = self.tls_certificate.as_ref().map(|path| {
            let key = std::fs::read(self.tls_key.as_ref().unwrap_or(path)).context(BAD_KEY)?;
            anyhow::Ok((certificates(path)?, key))
        });
        Ok(Some(Tls { authorities: certificates(authorities)?, identity: identity.transpose()? }))
    }
}

impl Tls {
    pub fn for_kafka(self) -> Result<Arc<ClientConfig>> {
        client::tls_config(self.authorities, self.identity, Options::OWN_CLUSTER)
    }

    pub fn for_http(self) -> Result<TlsConfig> {
        let convert = |all: &Certificates| -> Vec<_> {
            all.iter().map(|it| Certificate::from_der(it).to_owned()).collect()
        };
        let identity = self.identity.map(|(chain, key)| {
            let key = pem_files::private_key_as_pem(&key).context("--tls-key")?;
            let key = PrivateKey::from_pem(key.as_bytes()).ok().context(BAD_KEY)?;
            anyhow::Ok(ClientCert::new_with_certs(&convert(&chain), key))
        });
        let config = TlsConfig::builder().unversioned_rustls_crypto_provider(crypto_provider());
        let config = config.root_certs(convert(&self.authorities).into());
        Ok(config.client_cert(identity.transpose()?).build())
    }
}

fn certificates(path: &Path) -> Result<Certificates> {
    let read = || pem_files::certificates(&std::fs::read(path)?);
    read().with_context(|| format!("cannot use {}", path.display()))
}
