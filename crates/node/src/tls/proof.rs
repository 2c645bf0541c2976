//! Tries TLS files before they are used.
//!
//! Open connections outlive a change of the files, so a bad certificate would otherwise show only
//! at each node's next restart, on one node after another.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use tokio_rustls::rustls::{ClientConnection, Connection, ServerConnection};
use x509_cert::der::oid::db::rfc4519::CN;
use x509_cert::der::oid::db::rfc5280::ID_KP_SERVER_AUTH;
use x509_cert::ext::pkix::ExtendedKeyUsage;
use x509_cert::name::Name;

use super::certificate::Certificate;
use super::credentials::Credentials;
use super::{crypto_provider, names_host};

/// Links the node to itself, in memory, as another node with the same authorities would.
pub fn links_nodes(credentials: &Credentials, peer_host: &str) -> Result<()> {
    let Some((acceptor, connector)) = &credentials.peers else { return Ok(()) };
    let name = peer_host.to_owned().try_into()?;
    let caller = ClientConnection::new(Arc::clone(connector.config()), name)?;
    let called = ServerConnection::new(Arc::clone(acceptor.config()))?;
    shake_hands([caller.into(), called.into()]).with_context(|| {
        format!(
            "setting `tls.certificate`: nodes cannot link with it; it must be signed under \
             tls.peer_ca, be of version 3 and valid now, name {peer_host}, and allow serverAuth"
        )
    })
}

pub(super) fn shake_hands(mut ends: [Connection; 2]) -> Result<()> {
    while ends.iter().any(|end| end.is_handshaking()) {
        let ([from, to], mut flight) = (&mut ends, Vec::new());
        while from.wants_write() {
            from.write_tls(&mut flight)?;
        }
        ensure!(!flight.is_empty(), "the handshake does not end");
        let mut unread = &flight[..];
        while !unread.is_empty() {
            to.read_tls(&mut unread)?;
            to.process_new_packets()?;
        }
        ends.reverse();
    }
    Ok(())
}

/// What a client checks, but for the authority, since only the client knows which it trusts.
pub fn serves_clients(credentials: &Credentials, kafka_host: &str) -> Result<()> {
    let certificate = Certificate::parse(&credentials.chain[0])?;
    let (signed, now) = (certificate.body(), SystemTime::now());
    let (from, until) = (signed.validity().not_before, signed.validity().not_after);
    ensure!(
        certificate.is_valid_at(now),
        "the certificate is valid only from {from} until {until}"
    );
    let uses = signed.get_extension::<ExtendedKeyUsage>()?;
    ensure!(
        uses.is_none_or(|(_, uses)| uses.0.contains(&ID_KP_SERVER_AUTH)),
        "the certificate does not allow serverAuth"
    );
    ensure!(
        names_host(&credentials.chain[0], kafka_host),
        "the certificate does not name {kafka_host}"
    );
    Ok(())
}

/// Refuses a certificate that comes alone, although the chain in use shows that its issuer is an intermediate.
/// A chain may get shorter at its top, as when an authority drops a cross-signed root.
pub fn keeps_intermediates(new: &Credentials, old: &Credentials) -> Result<()> {
    let (new, old) = (path(new)?, path(old)?);
    let is_root = |it: &Certificate| it.body().issuer() == it.body().subject();
    let ([own], [_, intermediate, ..]) = (&new[..], &old[..]) else { return Ok(()) };
    let (issuer, former) = (own.body().issuer(), intermediate.body().subject());
    // An authority's intermediates differ only in their common names, and any may sign the next certificate.
    let owner = |name: &Name| Vec::from_iter(name.iter().filter(|it| it.oid != CN).cloned());
    let is_higher = old[1..].iter().any(|it| it.body().issuer() == issuer);
    let is_alike = issuer == former || owner(issuer) == owner(former) && !owner(issuer).is_empty();
    ensure!(
        is_root(own) || is_root(intermediate) || is_higher || !is_alike,
        "the chain in use has an intermediate certificate, and the new one lacks that of {issuer}; \
         add it to the file"
    );
    Ok(())
}

/// The node's own certificate, and then each one's issuer for as long as the chain has it.
fn path(credentials: &Credentials) -> Result<Vec<Certificate>> {
    let algorithms = crypto_provider().signature_verification_algorithms.all;
    let mut rest =
        Vec::from_iter(credentials.chain[1..].iter().flat_map(|it| Certificate::parse(it)));
    let mut path = vec![Certificate::parse(&credentials.chain[0])?];
    while let Some(next) =
        rest.iter().position(|it| it.has_issued(&path[path.len() - 1], algorithms))
    {
        path.push(rest.remove(next));
    }
    Ok(path)
}
