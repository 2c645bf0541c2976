//! A blocking Kafka client, for the command line and for mirrors.

mod aborted;
mod connection;
mod membership;
mod remote;

use std::sync::Arc;

use anyhow::{Context, Result};
use hawser_access::Secret;
use hawser_access::sasl::Mechanism;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::DescribeAclsRequest;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

pub use self::aborted::Aborted;
pub use self::connection::{Connection, Resource};
pub use self::membership::{Member, Membership, group_exists};
pub use self::remote::{Remote, cluster_id};
use crate::tls::{crypto_provider, pem_files};

pub type Certificates = Vec<CertificateDer<'static>>;

/// Who a client says that it is, and whom it trusts.
#[derive(Clone)]
pub struct Credentials {
    pub tls: Option<Arc<ClientConfig>>,
    pub sasl: Option<(Mechanism, String, Secret)>,
    pub options: Options,
}

/// Which of the command line's options an error should point to.
#[derive(Clone, Copy)]
pub struct Options {
    pub address: &'static str,
    /// What comes before `user`, `sasl` and `tls-ca`.
    pub prefix: &'static str,
}

impl Options {
    pub const OWN_CLUSTER: Self = Self { address: "--bootstrap", prefix: "--" };
    pub const SOURCE: Self = Self { address: "--from", prefix: "--from-" };
}

/// `identity` is a client certificate, and a PEM file with its key.
pub fn tls_config(
    authorities: Certificates,
    identity: Option<(Certificates, Vec<u8>)>,
    Options { prefix, .. }: Options,
) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    let config = ClientConfig::builder_with_provider(crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let Some((chain, key)) = identity else { return Ok(config.with_no_client_auth().into()) };
    pem_files::ensure_client_can_show(&chain)
        .with_context(|| format!("{prefix}tls-certificate"))?;
    let key = pem_files::private_key(&key).with_context(|| format!("{prefix}tls-key"))?;
    let advice =
        || format!("give {prefix}tls-key a PEM file with the certificate's unencrypted key");
    Ok(config.with_client_auth_cert(chain, key).with_context(advice)?.into())
}

pub fn all_acls() -> DescribeAclsRequest {
    const ANY: i8 = 1;
    DescribeAclsRequest::default()
        .with_resource_type_filter(ANY)
        .with_resource_name_filter(None)
        .with_pattern_type_filter(ANY)
        .with_principal_filter(None)
        .with_host_filter(None)
        .with_operation(ANY)
        .with_permission_type(ANY)
}

/// Fails unless `code` means success.
pub fn check(code: i16) -> Result<()> {
    ErrorCode::try_from_code(code).map_or(Ok(()), |error| Err(error.into()))
}

pub fn address_of(host: &str, port: impl std::fmt::Display) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}
