//! Authenticates users, for both the Kafka port and the HTTP port. It exists only if authentication
//! is on.
//!
//! # Invariant
//!
//! The authenticator has the latest users and ACLs that this node knows of. A client's password is never
//! hashed on a thread that serves connections, nor on more than a few cores at once. No client
//! learns whether its password was right before the [`LoginThrottle`] allows it.

pub mod jwks;
mod throttle;
pub mod tokens;

use std::fmt::Display;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_access::sasl::{self, Mechanism, Proving, Step};
use hawser_access::{Accounts, Proof, Refused, Rights, Secret, User};
use hawser_model::metadata::{Access, AccessVersion, Cluster};
use hawser_protocol::peer::control::LEASE;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use self::jwks::Jwks;
use self::throttle::LoginThrottle;
pub use self::tokens::BadToken;
use crate::config::{Config, OAuth};
use crate::metrics::Metrics;
use crate::{secrets, threads};

/// How long a failed login waits for its answer, as in Kafka. It slows a client that retries at
/// once.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);
const MAX_HASHING_THREADS: usize = 4;

pub struct Authenticator {
    known: RwLock<Known>,
    issuer: Option<(Arc<OAuth>, Jwks)>,
    /// When this node last knew its users and ACLs to be in force.
    vouched_at: Mutex<Option<Instant>>,
    throttle: LoginThrottle,
    hashing_turns: Arc<Semaphore>,
    hashers: Handle,
    metrics: Arc<Metrics>,
}

#[derive(Clone)]
struct Known {
    accounts: Arc<Accounts>,
    access: Access,
    has_cluster_secret: bool,
}

impl Authenticator {
    pub fn start(
        config: &Config,
        hashers: Handle,
        metrics: Arc<Metrics>,
    ) -> Result<Option<Arc<Self>>> {
        if !config.authenticates_clients() {
            return Ok(None);
        }
        let security = &config.security;
        let mut accounts = Accounts::new(security.super_users.0.clone(), rand::random());
        if let Some(path) = &security.admin_password_file {
            let password = secrets::read("security.admin_password_file", path)?;
            accounts = accounts.with_admin(&security.admin_user, password);
        }
        let jwks = config
            .oauth
            .jwks_url
            .as_ref()
            .map(|url| Jwks::start(url, &config.oauth, Arc::clone(&metrics)));
        let issuer = jwks.transpose()?.map(|jwks| (Arc::new(config.oauth.clone()), jwks));
        Ok(Some(Self::new(accounts, issuer, hashers, metrics)))
    }

    fn new(
        accounts: Accounts,
        issuer: Option<(Arc<OAuth>, Jwks)>,
        hashers: Handle,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        Arc::new(Self {
            known: RwLock::new(Known {
                accounts: Arc::new(accounts),
                access: Access::default(),
                has_cluster_secret: false,
            }),
            issuer,
            vouched_at: Mutex::default(),
            throttle: LoginThrottle::default(),
            hashing_turns: Arc::new(Semaphore::new(threads::pool_size(MAX_HASHING_THREADS))),
            hashers,
            metrics,
        })
    }

    /// Takes over the users and ACLs if they are newer than the known ones. Both the broker and the
    /// controller call this after each step.
    pub fn learn(&self, cluster: &Cluster) {
        let (access, secret) = (cluster.access(), cluster.secret());
        let is_news = |known: &Known| {
            (access.version(), secret.is_some())
                > (known.access.version(), known.has_cluster_secret)
        };
        if !is_news(&self.known.read()) {
            return;
        }
        let accounts = Arc::clone(&self.known.read().accounts);
        let accounts = Arc::new(accounts.following(secret, access));
        let mut known = self.known.write();
        if is_news(&known) {
            *known =
                Known { accounts, access: access.clone(), has_cluster_secret: secret.is_some() };
        }
    }

    /// The broker says after each step whether it has its lease. On a node without one, the
    /// controller vouches for as long as it is part of a working quorum.
    pub fn vouch(&self, has_lease: bool) {
        *self.vouched_at.lock() = has_lease.then(Instant::now);
    }

    /// Whether this user may have lost a right without this node's knowing.
    pub fn doubts(&self, user: &User) -> bool {
        !user.needs_no_metadata() && self.vouched_at.lock().is_none_or(|at| at.elapsed() >= LEASE)
    }

    /// `None` if the user's login has been revoked.
    pub fn rights(&self, user: &User, host: IpAddr) -> Option<Rights> {
        Rights::of(user, host, &self.known.read().access)
    }

    /// Changes whenever [`Self::rights`] may.
    pub fn access_version(&self) -> AccessVersion {
        self.known.read().access.version()
    }

    pub fn certified(&self, certificate: &[u8]) -> Option<User> {
        self.known.read().accounts.certified(certificate)
    }

    /// Takes a client's first message. `None` if it is malformed.
    pub async fn begin_login(
        &self,
        client: IpAddr,
        mechanism: Mechanism,
        message: &[u8],
    ) -> Option<Step> {
        let Known { accounts, access, .. } = self.known.read().clone();
        let step = sasl::begin(mechanism, message, &accounts, &access, &rand::random());
        self.note_outcome(client, step).await.ok()
    }

    /// Verifies a SCRAM client's proof. Returns the user, and the final message to send to the
    /// client.
    pub async fn finish_login(
        &self,
        client: IpAddr,
        proving: Proving,
        message: &[u8],
    ) -> Option<(User, String)> {
        let name = proving.name.clone();
        let verdict = proving.finish(message, &self.known.read().access);
        self.release_verdict(client, &name, verdict).await
    }

    /// Checks a password on a hashing thread. A client that disconnects while it waits for such a
    /// thread costs no hashing.
    pub async fn check_password(
        self: &Arc<Self>,
        client: IpAddr,
        name: String,
        password: Secret,
    ) -> Option<User> {
        let this = Arc::clone(self);
        let check = move || {
            let Known { accounts, access, .. } = this.known.read().clone();
            (accounts.check_password(&access, &name, &password), name)
        };
        let (verdict, name) = self.in_turn(check).await?;
        self.release_verdict(client, &name, verdict).await
    }

    /// Checks an OAuth token, whose user must be `named` if that is given.
    pub async fn check_token(
        &self,
        client: IpAddr,
        token: Secret,
        named: Option<String>,
    ) -> Result<User, BadToken> {
        let verdict = async {
            let (settings, jwks) = self.issuer.as_ref().ok_or(BadToken::Undecided)?;
            let header =
                jsonwebtoken::decode_header(token.expose()).or(Err(BadToken::Malformed))?;
            let keys = jwks.keys_for(&header).await.ok_or(BadToken::Undecided)?;
            let settings = Arc::clone(settings);
            let check = move || tokens::check(&settings, &token, (header.alg, &keys));
            let (name, lifetime) = self.in_turn(check).await.ok_or(BadToken::Undecided)??;
            let user = self.known.read().accounts.user(&name, Proof::Token { lifetime });
            named.is_none_or(|it| it == name).then_some(user).ok_or(BadToken::OtherUser)
        };
        self.note_outcome(client, verdict.await).await
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let turn = Arc::clone(&self.hashing_turns).acquire_owned().await;
        let work = move || {
            let _turn = turn;
            work()
        };
        self.hashers.spawn_blocking(work).await.ok()
    }

    async fn release_verdict<T>(
        &self,
        client: IpAddr,
        name: &str,
        verdict: Result<T, Refused>,
    ) -> Option<T> {
        self.throttle.await_turn(client, name, verdict.is_ok()).await;
        self.note_outcome(client, verdict).await.ok()
    }

    /// Logs and delays a refusal, and returns when the client may be told the outcome.
    async fn note_outcome<T, E: Display>(
        &self,
        client: IpAddr,
        outcome: Result<T, E>,
    ) -> Result<T, E> {
        if let Err(why) = &outcome {
            self.metrics.logins_refused.inc();
            hawser_access::audit::log_denial("", client, format_args!("refusing a login: {why}"));
            tokio::time::sleep(REFUSAL_DELAY).await;
        }
        outcome
    }
}

#[cfg(test)]
impl Authenticator {
    /// With one user, `admin`.
    pub fn with_admin(password: &Secret) -> Arc<Self> {
        let password = Secret::new(password.expose());
        let accounts = Accounts::new(Default::default(), [0; 16]).with_admin("admin", password);
        Self::new(accounts, None, Handle::current(), Arc::default())
    }
}
