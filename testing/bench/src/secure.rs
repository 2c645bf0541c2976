//! A cluster with mutual TLS on every connection, and a generator that ACLs bind.

use std::fs;
use std::path::Path;

use anyhow::Result;
use hawser_harness::{Authority, Builder, Cluster, PATIENCE};
use hawser_model::metadata::{Acl, Matching, Operation, Permission, ResourceKind};
use kafka_protocol::messages::CreateAclsRequest;
use kafka_protocol::messages::create_acls_request::AclCreation;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};

use crate::tls::IDENTITY;
use crate::wire::{self, Connection};

/// From here on every new connection uses TLS, until [`forget`].
pub fn start(shape: Builder, dir: &Path) -> Result<Cluster> {
    let (nodes, clients) = (Authority::new()?, Authority::new()?);
    let identity = nodes.issue("node")?;
    let files = [
        ("tls.certificate", identity.clone()),
        ("tls.key", identity),
        ("tls.peer_ca", nodes.root()),
        ("tls.client_ca", clients.root()),
    ];
    let mut shape = shape.set("security.super_users", r#"["CN=operator,O=Depot"]"#);
    for (setting, file) in files {
        // The nodes go on reading these once the authorities have gone.
        fs::copy(file, dir.join(setting))?;
        shape = shape.set(setting, dir.join(setting).display());
    }
    let cluster = shape.start()?;
    assume("operator", &clients, &nodes)?;
    grant_to_fleet(&cluster)?;
    assume("fleet", &clients, &nodes)?;
    Ok(cluster)
}

pub fn forget() {
    *IDENTITY.write() = None;
}

fn assume(name: &str, issuer: &Authority, trusted: &Authority) -> Result<()> {
    let (identity, mut roots) = (issuer.issue(name)?, RootCertStore::empty());
    roots.add(CertificateDer::from_pem_file(trusted.root())?)?;
    let config = ClientConfig::builder_with_provider(hawser_node::crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let chain = vec![CertificateDer::from_pem_file(&identity)?];
    let config = config.with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(&identity)?)?;
    *IDENTITY.write() = Some(config.into());
    Ok(())
}

fn grant_to_fleet(cluster: &Cluster) -> Result<()> {
    let acls = [
        (ResourceKind::Topic, Acl::WILDCARD),
        (ResourceKind::Group, Acl::WILDCARD),
        (ResourceKind::Cluster, Acl::CLUSTER),
    ];
    let acls = acls.map(|(kind, name)| {
        AclCreation::default()
            .with_principal("User:CN=fleet,O=Depot".into())
            .with_host("*".into())
            .with_permission_type(Permission::Allow as i8)
            .with_operation(Operation::All as i8)
            .with_resource_type(kind as i8)
            .with_resource_pattern_type(Matching::Literal as i8)
            .with_resource_name(name.into())
    });
    let request = CreateAclsRequest::default().with_creations(acls.into());
    // A broker answers once it has the ACLs, so asking each leaves none behind.
    cluster.bootstrap().split(',').try_for_each(|address| {
        let results = Connection::open(address.parse()?, PATIENCE)?.call(&request)?.results;
        results.iter().try_for_each(|result| wire::ensure_success(result.error_code))
    })
}
