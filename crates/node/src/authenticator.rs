//! Checks who users are, for the Kafka port and the HTTP port. It exists only with logins on.
//!
//! # Invariant
//!
//! It has the latest users and ACLs that this node knows of. Hashing a password takes neither a
//! thread that serves connections, nor more than a few processors.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hawser_access::sasl::{self, Mechanism, Step};
use hawser_access::{Accounts, Refused, Rights, Secret, User};
use hawser_model::metadata::Access;
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::config::Config;
use crate::log::LogThrottle;
use crate::metrics::Metrics;
use crate::{secrets, threads};

/// As in Kafka. It slows a guesser, and a client that retries at once.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);
const MAX_HASHING_THREADS: usize = 4;

pub struct Authenticator {
    /// Empty if only certificates are taken.
    pub mechanisms: BTreeSet<Mechanism>,
    accounts: Accounts,
    access: RwLock<Access>,
    hashing_turns: Arc<Semaphore>,
    hashers: Handle,
    metrics: Arc<Metrics>,
    complaints: LogThrottle,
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
        let names = security.super_users.iter().map(|it| it.strip_prefix("User:").unwrap_or(it));
        let mut accounts = Accounts::new(names.map(str::to_owned).collect(), rand::random());
        if let Some(path) = &security.admin_password_file {
            let password = secrets::read("security.admin_password_file", path)?;
            accounts = accounts.with_admin(&security.admin_user, &password);
        }
        Ok(Some(Arc::new(Self {
            mechanisms: security.sasl.clone(),
            accounts,
            access: RwLock::default(),
            hashing_turns: Arc::new(Semaphore::new(threads::pool_size(MAX_HASHING_THREADS))),
            hashers,
            metrics,
            complaints: LogThrottle::default(),
        })))
    }

    /// Called by each of the node's roles, after each step.
    pub fn learn(&self, access: &Access) {
        if access.version() > self.access.read().version() {
            let mut known = self.access.write();
            if access.version() > known.version() {
                *known = access.clone();
            }
        }
    }

    pub fn rights(&self, user: &User, host: IpAddr) -> Rights {
        Rights::of(user, host, &self.access.read())
    }

    pub fn certified(&self, certificate: &[u8]) -> Option<User> {
        self.accounts.certified(certificate)
    }

    pub fn begin_login(&self, mechanism: Mechanism, message: &[u8]) -> Result<Step, Refused> {
        sasl::begin(mechanism, message, &self.accounts, &self.access.read(), &rand::random())
    }

    /// A client that gives up while it waits for its turn costs nothing.
    pub async fn check_password(
        self: &Arc<Self>,
        name: String,
        password: Secret,
    ) -> Result<User, Refused> {
        let turn = Arc::clone(&self.hashing_turns).acquire_owned().await;
        let (authenticator, access) = (Arc::clone(self), self.access.read().clone());
        let check = move || {
            let _turn = turn;
            authenticator.accounts.check_password(&access, &name, &password)
        };
        self.hashers.spawn_blocking(check).await.unwrap_or(Err(Refused::UnknownUser))
    }

    /// Returns when the client may be told.
    pub async fn note_refusal(&self, client: IpAddr, why: &Refused) {
        self.metrics.logins_refused.inc();
        if self.complaints.allows() {
            tracing::info!(%client, "refusing a login: {why}");
        }
        tokio::time::sleep(REFUSAL_DELAY).await;
    }
}
