//! Authenticates users, for both the Kafka port and the HTTP port.
//!
//! # Invariant
//!
//! No password is called wrong, and no right is granted, by users and ACLs that may be out of date.
//! A client's password is never
//! hashed on a thread that serves connections, nor on more than a few cores at once. No client
//! learns whether its password was right before the [`LoginThrottle`] allows it.

mod barrier;
pub mod jwks;
mod lease;
mod strangers;
pub mod tokens;

use std::fmt::Display;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Result;
use hawser_access::sasl::{self, Mechanism, Proving, Step};
use hawser_access::{Accounts, Offer, Proof, Refused, Rights, Secret, User};
use hawser_model::metadata::{Access, AccessVersion, Cluster, ClusterSecret};
use hawser_model::{NodeId, Now};
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use self::barrier::Barrier;
use self::jwks::Jwks;
use self::lease::LeaseWord;
pub use self::strangers::StoredAcls;
pub use self::tokens::BadToken;
use crate::config::{Config, OAuth};
use crate::login_throttle::LoginThrottle;
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::secrets::OperatorsProof;
use crate::socket::Presence;
use crate::{secrets, threads};

/// How long a failed login waits for its answer, as in Kafka. It slows a client that retries at
/// once.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);
const MAX_HASHING_THREADS: usize = 4;
/// How long a client waits for this node to become sure of its metadata. It covers a failover of the
/// controller.
const PATIENCE: Duration = Duration::from_millis(2500);

pub struct Authenticator {
    known: RwLock<Known>,
    issuer: Option<(Arc<OAuth>, Jwks)>,
    lease: LeaseWord,
    has_logins: bool,
    pub operators_proof: Option<OperatorsProof>,
    /// Whether no ACL binds a stranger. `None` until this node can tell.
    is_open: watch::Sender<Option<bool>>,
    /// Whether a broker without logins has yet to open the disks that would tell.
    pub awaits_disks: AtomicBool,
    /// For the ApiVersions requests that are answered before a login.
    pub serves_share_groups: AtomicBool,
    pub cluster_and_node: (String, NodeId),
    /// It takes the place of the lease on a node without a broker.
    barrier: Option<Barrier>,
    throttle: LoginThrottle,
    hashing_turns: Arc<Semaphore>,
    hashers: Handle,
    metrics: Arc<Metrics>,
}

#[derive(Clone)]
struct Known {
    accounts: Arc<Accounts>,
    access: Access,
    secret: Option<ClusterSecret>,
    is_open: bool,
}

/// Who tries to log in, and where.
#[derive(Clone, Copy)]
pub struct Caller<'a> {
    pub address: IpAddr,
    pub offer: &'a Offer,
    /// `None` where the caller's future is dropped as soon as its connection closes.
    pub presence: Option<&'a Presence>,
}

impl Caller<'_> {
    fn has_left(&self) -> bool {
        self.presence.is_some_and(Presence::has_left)
    }
}

/// Why a password has not let its client in.
#[derive(Debug, PartialEq, Eq)]
pub enum NoLogin {
    Wrong,
    /// This node may have missed a change of the password, or one came during the login. The client is to try again.
    Undecided,
}

/// Why a user may make no request.
pub enum NoRights {
    Revoked,
    Undecided,
}

impl Authenticator {
    /// A node without a broker gives its `peers`.
    pub fn start(
        config: &Config,
        peers: Option<Arc<Peers>>,
        hashers: Handle,
        metrics: Arc<Metrics>,
    ) -> Result<Arc<Self>> {
        let security = &config.security;
        let mut accounts = Accounts::new(security.super_users.0.clone(), rand::random())
            .with_name_rules(security.principal_mapping_rules.clone());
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
        let new = Self::new(accounts, issuer, peers.map(Barrier::new), hashers, metrics);
        let operators_proof = OperatorsProof::of(config)?;
        let has_logins = config.authenticates_clients();
        let serves_share_groups = config.broker.share_groups.into();
        Ok(Arc::new(Self {
            has_logins,
            operators_proof,
            serves_share_groups,
            cluster_and_node: (config.cluster.clone(), config.id),
            ..new
        }))
    }

    fn new(
        accounts: Accounts,
        issuer: Option<(Arc<OAuth>, Jwks)>,
        barrier: Option<Barrier>,
        hashers: Handle,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            known: RwLock::new(Known {
                accounts: Arc::new(accounts),
                access: Access::default(),
                secret: None,
                is_open: true,
            }),
            issuer,
            lease: LeaseWord::default(),
            has_logins: true,
            operators_proof: None,
            is_open: watch::Sender::new(None),
            awaits_disks: AtomicBool::new(false),
            serves_share_groups: AtomicBool::new(false),
            cluster_and_node: Default::default(),
            barrier,
            throttle: LoginThrottle::default(),
            hashing_turns: Arc::new(Semaphore::new(threads::pool_size(MAX_HASHING_THREADS))),
            hashers,
            metrics,
        }
    }

    /// Takes over the users and ACLs, even if a recovery has left them with a lower version. The broker
    /// calls this after each step or, on a node without one, the controller does. `disks_bind_strangers` is
    /// for a broker whose metadata has not caught up yet.
    pub fn learn(&self, cluster: &Cluster, disks_bind_strangers: bool) {
        let (access, secret) = (cluster.access(), cluster.secret());
        let is_same = |it: &Known| it.access.is_clone_of(access) && it.secret.as_ref() == secret;
        if !is_same(&self.known.read()) {
            let accounts = Arc::clone(&self.known.read().accounts);
            let accounts = Arc::new(accounts.following(secret, access));
            *self.known.write() = Known {
                accounts,
                access: access.clone(),
                secret: secret.copied(),
                is_open: User::is_open(access),
            };
        }
        let is_open = self.known.read().is_open && !disks_bind_strangers;
        self.is_open.send_if_modified(|it| it.replace(is_open) != Some(is_open));
        if let Some(barrier) = &self.barrier {
            barrier.note_applied(cluster.metadata_log_id(), cluster.position);
        }
    }

    pub fn has_logins(&self) -> bool {
        self.has_logins
    }

    pub fn is_open(&self) -> Option<bool> {
        *self.is_open.borrow()
    }

    /// The broker says after each step whether it had metadata and its lease at `now`.
    pub fn vouch(&self, now: Now, has_lease: bool) {
        self.lease.give(now, has_lease);
    }

    /// Whether this node knows of every change of users and ACLs that has been acknowledged.
    pub async fn is_up_to_date(&self) -> bool {
        match &self.barrier {
            Some(barrier) => Box::pin(barrier.pass()).await,
            None => self.lease.is_held().await,
        }
    }

    /// Whether a broker can say so without waiting.
    pub fn has_lease_now(&self) -> bool {
        self.lease.is_held_now()
    }

    /// Whether this node takes tokens, and has yet to get any of their issuer's keys.
    pub fn lacks_keys(&self) -> bool {
        self.issuer.as_ref().is_some_and(|(_, jwks)| jwks.is_empty())
    }

    /// Fails unless a verdict on this user's password can be relied on.
    async fn can_judge(&self, name: &str) -> Result<(), NoLogin> {
        let is_admin = self.known.read().accounts.is_admin(name);
        (is_admin || self.is_up_to_date().await).then_some(()).ok_or(NoLogin::Undecided)
    }

    /// The rights that a request which has arrived by now is served under.
    pub async fn current_rights(&self, user: &User, host: IpAddr) -> Result<Rights, NoRights> {
        let can_tell = match user.proof {
            _ if !user.needs_no_metadata() => self.is_up_to_date().await,
            Proof::Nothing => {
                let mut is_open = self.is_open.subscribe();
                tokio::select! {
                    biased;
                    _ = is_open.wait_for(|it| *it == Some(true)) => true,
                    is_up_to_date = self.is_up_to_date() => is_up_to_date,
                }
            }
            _ => true,
        };
        if !can_tell {
            return Err(NoRights::Undecided);
        }
        self.rights(user, host).ok_or(NoRights::Revoked)
    }

    /// As far as this node knows. `None` if the user's login has been revoked.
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

    /// Takes a client's first message.
    pub async fn begin_login(
        &self,
        caller: Caller<'_>,
        mechanism: Mechanism,
        message: &[u8],
    ) -> Result<Step, NoLogin> {
        if let Some(name) = sasl::challenged_user(mechanism, message) {
            self.can_judge(&name).await?;
        }
        let Known { accounts, access, .. } = self.known.read().clone();
        let chosen = (caller.offer, mechanism);
        let step = sasl::begin(chosen, message, &accounts, &access, &rand::random());
        self.note_outcome(caller.address, step, Refused::user).await.or(Err(NoLogin::Wrong))
    }

    /// Verifies a SCRAM client's proof. Returns the user, and the final message to send to the
    /// client.
    pub async fn finish_login(
        &self,
        caller: Caller<'_>,
        proving: Proving,
        message: &[u8],
    ) -> Result<(User, String), NoLogin> {
        let name = proving.name.clone();
        self.can_judge(&name).await?;
        let verdict = proving.finish(message, &self.known.read().access);
        self.release_verdict(caller.address, &name, verdict).await
    }

    /// Checks a password on a hashing thread, unless it is known to be right. The time that this takes tells
    /// which it is, so all of it happens in the client's turn at the throttle. A fleet that shares a
    /// password thus costs one hash.
    pub async fn check_password(
        self: &Arc<Self>,
        caller: Caller<'_>,
        name: String,
        password: Secret,
    ) -> Result<User, NoLogin> {
        self.can_judge(&name).await?;
        let turn = self.throttle.turn(caller.address, &name).await;
        if caller.has_left() {
            turn.forgo();
            return Err(NoLogin::Undecided);
        }
        let Known { accounts, access, .. } = self.known.read().clone();
        let verdict = match accounts.recall_password(caller.offer, &access, &name, &password) {
            Some(user) => Ok(user),
            None => {
                let (this, offer) = (Arc::clone(self), caller.offer.clone());
                let check = move || {
                    let Known { accounts, access, .. } = this.known.read().clone();
                    accounts.check_password(&offer, &access, &name, &password)
                };
                self.in_turn(caller, check).await.unwrap_or(Err(Refused::Abandoned))
            }
        };
        turn.end(verdict.is_ok());
        self.announce(caller.address, verdict).await
    }

    /// Checks an OAuth token, whose user must be `named` if that is given.
    pub async fn check_token(
        &self,
        caller: Caller<'_>,
        token: Secret,
        named: Option<String>,
    ) -> Result<User, BadToken> {
        let verdict = async {
            let (settings, jwks) = self.issuer.as_ref().ok_or(BadToken::Undecided)?;
            let header =
                jsonwebtoken::decode_header(token.expose()).or(Err(BadToken::Malformed))?;
            let check_with = async |keys: Option<Vec<_>>| {
                let (settings, token) = (Arc::clone(settings), token.clone());
                let (algorithm, keys) = (header.alg, keys.ok_or(BadToken::Undecided)?);
                let check = move || tokens::check(&settings, &token, (algorithm, &keys));
                self.in_turn(caller, check).await.ok_or(BadToken::Undecided)?
            };
            let mut checked = check_with(jwks.keys_for(&header, false).await).await;
            // A token that names no key may be the first of a new one.
            if checked == Err(BadToken::Forged) && header.kid.is_none() {
                checked = check_with(jwks.keys_for(&header, true).await).await;
            }
            let (name, lifetime) = checked?;
            let user = self.known.read().accounts.user(&name, Proof::Token { lifetime });
            named.is_none_or(|it| it == name).then_some(user).ok_or(BadToken::OtherUser)
        };
        self.note_outcome(caller.address, verdict.await, |_| "").await
    }

    /// `None` if the caller has left by its turn. Otherwise, once the queue was longer than the clients'
    /// timeout, every hash would be for one that has given up.
    async fn in_turn<T: Send + 'static>(
        &self,
        caller: Caller<'_>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let turn = Arc::clone(&self.hashing_turns).acquire_owned().await;
        if caller.has_left() {
            return None;
        }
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
    ) -> Result<T, NoLogin> {
        self.throttle.await_turn(client, name, verdict.is_ok()).await;
        self.announce(client, verdict).await
    }

    async fn announce<T>(&self, client: IpAddr, verdict: Result<T, Refused>) -> Result<T, NoLogin> {
        self.note_outcome(client, verdict, Refused::user).await.map_err(|why| match why {
            // The new password may be the same one, with another salt.
            Refused::Revoked(_) | Refused::Abandoned => NoLogin::Undecided,
            _ => NoLogin::Wrong,
        })
    }

    /// Logs and delays a refusal, and returns when the client may be told the outcome.
    async fn note_outcome<T, E: Display>(
        &self,
        client: IpAddr,
        outcome: Result<T, E>,
        user: fn(&E) -> &str,
    ) -> Result<T, E> {
        if let Err(why) = &outcome {
            self.metrics.logins_refused.inc();
            hawser_access::audit::log_refused_login(user(why), client, why);
            tokio::time::sleep(REFUSAL_DELAY).await;
            crate::log::await_audit();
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
        Arc::new(Self::new(accounts, None, None, Handle::current(), Arc::default()))
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use hawser_model::metadata::{AccessChange, Credential, Record, ScramHash};

    use super::*;

    fn history_with(users: &[&str]) -> Cluster {
        let mut cluster = Cluster::default();
        for &user in users {
            let (salt, stored_key, server_key) = Default::default();
            let credential =
                Credential { salt, iterations: NonZeroU32::MIN, stored_key, server_key };
            let (user, hash, credential) = (user.into(), ScramHash::Sha512, Some(credential));
            cluster
                .apply(&Record::Access(AccessChange::Credential { user, hash, credential }.into()));
        }
        cluster
    }

    #[tokio::test]
    async fn a_client_that_leaves_while_it_waits_for_its_turn_costs_no_hash() {
        let node = Authenticator::with_admin(&Secret::new("root"));
        let (client, socket) = crate::socket::connection().await;
        let (presence, listener) = (Presence::of(&socket), crate::listener::Listener::with_scram());
        let (address, offer) = ([127, 0, 0, 1].into(), &listener.offer);
        let caller = Caller { address, offer, presence: Some(&presence) };
        assert_eq!(node.in_turn(caller, || "hashed").await, Some("hashed"));

        let turns = node.hashing_turns.available_permits() as u32;
        let queue = node.hashing_turns.acquire_many(turns).await;
        let leave = async {
            drop(client);
            while presence.seems_open() {
                tokio::task::yield_now().await;
            }
            drop(queue);
        };
        assert_eq!(tokio::join!(node.in_turn(caller, || "hashed"), leave).0, None);
    }

    /// What a login gets at once, while no password can be hashed.
    async fn without_hashing(node: &Arc<Authenticator>, password: &str) -> Option<bool> {
        let listener = crate::listener::Listener::with_scram();
        let caller =
            Caller { address: [10, 0, 0, 1].into(), offer: &listener.offer, presence: None };
        let turns = node.hashing_turns.available_permits() as u32;
        let _queue = node.hashing_turns.acquire_many(turns).await;
        let login = node.check_password(caller, "admin".into(), Secret::new(password));
        Some(tokio::time::timeout(Duration::from_millis(1), login).await.ok()?.is_ok())
    }

    #[tokio::test(start_paused = true)]
    async fn a_password_is_hashed_once_and_a_guess_that_is_not_waited_for_is_still_throttled() {
        let node = Authenticator::with_admin(&Secret::new("root"));
        assert_eq!(without_hashing(&node, "root").await, None);
        let (offer, accounts) =
            (crate::listener::Listener::with_scram().offer, node.known.read().accounts.clone());
        accounts.check_password(&offer, &Access::default(), "admin", &Secret::new("root")).unwrap();
        assert_eq!(without_hashing(&node, "root").await, Some(true));

        for guess in 0..20 {
            assert_eq!(without_hashing(&node, &format!("guess {guess}")).await, None);
        }
        assert_eq!(without_hashing(&node, "root").await, None);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(without_hashing(&node, "root").await, Some(true));
    }

    #[tokio::test]
    async fn the_users_of_a_dropped_history_go_with_it_however_many_changes_it_had() {
        for dropped in [&["leaver"][..], &["ann", "bob", "leaver"]] {
            let node = Authenticator::with_admin(&Secret::new("root"));
            node.learn(&history_with(dropped), false);

            node.learn(&history_with(&["truck"]), false);

            let access = node.known.read().access.clone();
            assert_eq!(Vec::from_iter(access.accounts().map(|it| it.0)), ["truck"]);
        }
    }
}
