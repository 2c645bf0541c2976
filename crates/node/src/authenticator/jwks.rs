//! The keys with which the issuer of tokens signs them, as its JWKS lists them.
//!
//! # Invariant
//!
//! They are fetched on a thread of their own, and kept until a fetch succeeds. So only a login with
//! an unknown key ever waits for the issuer, and any number of those cause one fetch at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Header};
use reqwest::{Certificate, Client, Url, redirect};
use serde::Deserialize;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::config::OAuth;
use crate::log::LogThrottle;
use crate::metrics::Metrics;
use crate::threads;
use crate::tls::pem_files;

/// A key that the issuer withdraws is accepted for about this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const LEAST_INTERVAL: Duration = Duration::from_secs(2);
/// Two fetches fit in the time that a client has for its login.
const FETCH_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_BYTES: usize = 1 << 20;

pub(super) struct Jwks {
    latest: watch::Receiver<Fetched>,
    wanted: Arc<Notify>,
}

#[derive(Default)]
struct Fetched {
    keys: Vec<Key>,
    /// When the latest fetch that has ended began.
    tried_at: Option<Instant>,
    has_failed: bool,
}

pub struct Key {
    id: Option<String>,
    algorithms: Vec<Algorithm>,
    pub public: DecodingKey,
}

impl Jwks {
    pub fn start(url: &Url, settings: &OAuth, metrics: Arc<Metrics>) -> Result<Self> {
        let client = client(url, settings).context("setting `oauth.jwks_ca`")?;
        let ((latest, receiver), wanted) =
            (watch::channel(Fetched::default()), Arc::<Notify>::default());
        let following = follow((client, url.clone()), latest, Arc::clone(&wanted), metrics);
        threads::spawn_event_loop("jwks")?.spawn(following);
        Ok(Self { latest: receiver, wanted })
    }

    pub fn is_empty(&self) -> bool {
        self.latest.borrow().keys.is_empty()
    }

    /// The keys that may have signed a token with this header. `None` if none is known, and the
    /// issuer cannot be asked. With `afresh`, the keys that are known by now do not count.
    pub async fn keys_for(&self, header: &Header, afresh: bool) -> Option<Vec<DecodingKey>> {
        let is_named = |key: &Key| header.kid.is_none() || key.id == header.kid;
        let suffices = |it: &Fetched| !afresh && it.keys.iter().any(is_named);
        let (mut latest, now) = (self.latest.clone(), Some(Instant::now()));
        if !suffices(&latest.borrow()) {
            self.wanted.notify_one();
        }
        let fetched = latest.wait_for(|it| suffices(it) || it.tried_at >= now).await.ok()?;
        let fitting =
            fetched.keys.iter().filter(|key| is_named(key) && key.algorithms.contains(&header.alg));
        (!fetched.has_failed || suffices(&fetched))
            .then(|| fitting.map(|key| key.public.clone()).collect())
    }
}

fn client(url: &Url, settings: &OAuth) -> Result<Client> {
    let builder = Client::builder().timeout(FETCH_TIMEOUT).redirect(redirect::Policy::none());
    let builder = match &settings.jwks_ca {
        Some(path) => {
            let authorities = pem_files::certificates(&std::fs::read(path)?)?;
            let authorities = authorities.iter().map(|it| Certificate::from_der(it));
            builder.tls_certs_only(authorities.collect::<Result<Vec<_>, _>>()?)
        }
        None if url.scheme() == "https" => builder,
        None => builder.tls_certs_only([]).no_proxy(),
    };
    Ok(builder.user_agent("hawser").build()?)
}

async fn follow(
    (client, url): (Client, Url),
    latest: watch::Sender<Fetched>,
    wanted: Arc<Notify>,
    metrics: Arc<Metrics>,
) {
    let complaints = LogThrottle::default();
    loop {
        let tried_at = Some(Instant::now());
        match download(&client, &url).await.and_then(|it| parse(&it)) {
            Ok(keys) => _ = latest.send_replace(Fetched { keys, tried_at, has_failed: false }),
            Err(error) => {
                metrics.jwks_fetches_failed.inc();
                if complaints.allows() {
                    tracing::warn!(
                        "cannot fetch oauth.jwks_url, so keeping the known keys: {error:#}"
                    );
                }
                latest.send_modify(|it| (it.tried_at, it.has_failed) = (tried_at, true));
            }
        }
        sleep(LEAST_INTERVAL).await;
        if !latest.borrow().keys.is_empty() {
            let _ = timeout(REFRESH_INTERVAL, wanted.notified()).await;
        }
    }
}

async fn download(client: &Client, url: &Url) -> Result<Vec<u8>> {
    if url.scheme() == "file" {
        return Ok(std::fs::read(url.to_file_path().unwrap_or_default())?);
    }
    let response = client.get(url.clone()).send().await.map_err(reqwest::Error::without_url);
    let (mut response, mut body) = (response?, Vec::new());
    ensure!(response.status().is_success(), "the answer is {}", response.status());
    while let Some(chunk) = response.chunk().await? {
        body.extend(chunk);
        ensure!(body.len() <= MAX_BYTES, "the answer is over 1 MiB");
    }
    Ok(body)
}

/// Keys of other kinds and for other uses are passed over, as RFC 7517 asks.
pub fn parse(document: &[u8]) -> Result<Vec<Key>> {
    #[derive(Deserialize)]
    struct Document {
        keys: Vec<serde_json::Value>,
    }
    let Document { keys } = serde_json::from_slice(document).context("that is not a JWKS")?;
    Ok(keys.iter().filter_map(signing_key).collect())
}

fn signing_key(listed: &serde_json::Value) -> Option<Key> {
    let key = Jwk::deserialize(listed).ok()?;
    // Whoever can read a JWKS could sign with a symmetric key in it.
    let public =
        DecodingKey::from_jwk(&key).ok().filter(|it| it.family() != AlgorithmFamily::Hmac)?;
    let mut algorithms = public.family().algorithms().to_vec();
    algorithms
        .retain(|it| listed["alg"].as_str().is_none_or(|only| only.parse().ok() == Some(*it)));
    let signs = key.common.public_key_use.is_none_or(|it| it == PublicKeyUse::Signature);
    let verifies = key.common.key_operations.is_none_or(|it| it.contains(&KeyOperations::Verify));
    (signs && verifies).then_some(Key { id: key.common.key_id, algorithms, public })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_public_keys_for_signing_are_taken_each_for_its_own_algorithm() {
        let document = r#"{"keys": [
            {"kid": "shared", "kty": "oct", "k": "c2l4dGVlbiBvciBtb3JlIGJ5dGVzLCBhbmQgbWFueSBtb3Jl"},
            {"kid": "encrypts", "kty": "RSA", "use": "enc", "n": "AQAB", "e": "AQAB"},
            {"kid": "wraps", "kty": "RSA", "key_ops": ["wrapKey"], "n": "AQAB", "e": "AQAB"},
            {"kid": "novel", "kty": "AKP", "alg": "ML-DSA-44"},
            {"kid": "signs", "kty": "RSA", "alg": "PS256", "key_ops": ["verify"], "n": "AQAB", "e": "AQAB"}
        ]}"#;
        let [only] = &parse(document.as_bytes()).unwrap()[..] else { panic!("one key signs") };
        assert_eq!(
            (only.id.as_deref(), &only.algorithms[..]),
            (Some("signs"), &[Algorithm::PS256][..])
        );
        assert!(parse(b"<html>").is_err() && parse(b"{}").is_err());
    }
}
