//! The command line's end of TLS.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use hawser_node::client::{self, Certificates, Options};
use hawser_node::key_stores::Password;
use hawser_node::{crypto_provider, pem_files};
use rustls::ClientConfig;
use ureq::tls::{Certificate, ClientCert, PrivateKey, TlsConfig};

use super::{HEADING, read_secret};

#[derive(Default, clap::Args)]
pub struct TlsFiles {
    /// Use TLS, and trust the authorities in this file
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Authenticate with the client certificate in this file
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TLS_CERTIFICATE", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// The client certificate's private key [default: in the certificate's file]
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TLS_KEY", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// A file that holds the password of those that are encrypted
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TLS_PASSWORD_FILE", value_name = "FILE")]
    tls_password_file: Option<PathBuf>,
}

/// The contents of the TLS files.
pub struct Tls {
    authorities: Certificates,
    /// The client certificate and its key, both still as PEM.
    identity: Option<(Certificates, Vec<u8>)>,
}

const BAD_KEY: &str = "give --tls-key the certificate's key";

impl TlsFiles {
    /// `None` if TLS was not asked for.
    pub fn read(&self) -> Result<Option<Tls>> {
        let Some(authorities) = &self.tls_ca else {
            anyhow::ensure!(self.tls_certificate.is_none(), "--tls-certificate needs --tls-ca too");
            return Ok(None);
        };
        let source = "--tls-password-file";
        let secret =
            self.tls_password_file.as_ref().map(|it| read_secret(it, source)).transpose()?;
        let password = Password { secret: secret.as_ref(), source };
        let identity = self.tls_certificate.as_ref().map(|path| {
            let chain = read(path, |it| pem_files::certificates(&password.open_identity(it)?))?;
            anyhow::Ok((
                chain,
                read(self.tls_key.as_ref().unwrap_or(path), |it| password.open_identity(it))?,
            ))
        });
        let authorities =
            read(authorities, |it| pem_files::certificates(&password.open_authorities(it)?))?;
        Ok(Some(Tls { authorities, identity: identity.transpose()? }))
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

fn read<T>(path: &Path, open: impl Fn(&[u8]) -> Result<T>) -> Result<T> {
    let read = || open(&std::fs::read(path)?);
    read().with_context(|| format!("cannot use {}", path.display()))
}
