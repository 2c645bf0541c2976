//! The settings for authentication, and the check that they leave no port open by accident.
//!
//! # Invariant
//!
//! A node accepts unauthenticated connections only on loopback, or where its configuration says that this is
//! meant.

use std::collections::BTreeSet;
use std::path::PathBuf;

use hawser_access::User;
use hawser_access::sasl::Mechanism;

use super::super_users::SuperUsers;
use super::{Checked, Config, ListenerSettings, Role, is_loopback, require};

#[derive(Clone, Debug)]
pub struct Security {
    /// The enabled SASL mechanisms. If there are any, clients must log in.
    ///
    /// Clients may then do only what ACLs allow. It is off by default because it needs the
    /// operator's passwords, and a node listens only on loopback by default. Turn it on before a
    /// port faces a network. Its cost was not measured by itself. See journal/security.md.
    pub sasl: BTreeSet<Mechanism>,
    pub admin_user: String,
    /// If set, `admin_user` is a super user with the password in this file.
    ///
    /// That user can grant the first right, and can log in while the controllers are down. There is
    /// none by default, since a default password would be known to all. Set it together with
    /// `sasl`. The gain has no figure. See journal/security.md.
    pub admin_password_file: Option<PathBuf>,
    pub super_users: SuperUsers,
    pub principal_mapping_rules: hawser_access::NameRules,
    /// If set, both ends of a link must prove that they know what is in this file.
    ///
    /// That keeps strangers from joining as nodes, and needs no certificates. It is off by default
    /// because the operator must give every node the secret. Set it, or `tls.peer_ca`, before the
    /// peer port faces a network. Its cost was not measured. See journal/security.md.
    pub node_secret_file: Option<PathBuf>,
    /// Also links with nodes that have no secret yet, so that it can be brought in by a rolling
    /// restart. It is off by default because the secret then keeps nobody out. Turn it on only for
    /// that restart. See journal/listeners-and-tokens.md.
    pub node_secret_optional: bool,
    /// Lets a port face a network with no logins or secrets to set up. That gain was not measured.
    /// It is off by default because whoever reaches the port can read or destroy all data. Turn it
    /// on only in a network that nobody else can reach. journal/security.md has the logins that it
    /// does without.
    pub allow_unauthenticated: bool,
    /// More host names that the HTTP interface answers to.
    pub http_hosts: BTreeSet<String>,
}

impl Default for Security {
    fn default() -> Self {
        Self {
            sasl: BTreeSet::new(),
            admin_user: "admin".to_owned(),
            admin_password_file: None,
            super_users: SuperUsers::default(),
            principal_mapping_rules: Default::default(),
            node_secret_file: None,
            node_secret_optional: false,
            allow_unauthenticated: false,
            http_hosts: BTreeSet::new(),
        }
    }
}

impl Config {
    /// Whether any listener does. Then there are ACLs.
    pub fn authenticates_clients(&self) -> bool {
        self.client_listeners().any(|it| it.authenticates())
    }

    /// Those that any listener offers.
    pub(crate) fn mechanisms(&self) -> BTreeSet<Mechanism> {
        self.client_listeners().flat_map(|it| it.sasl).copied().collect()
    }

    fn authenticates_nodes(&self) -> bool {
        self.demands_node_secret() || self.tls.peer_ca.is_some() && !self.tls.peer_ca_optional
    }

    pub(crate) fn demands_node_secret(&self) -> bool {
        self.security.node_secret_file.is_some() && !self.security.node_secret_optional
    }

    pub(crate) fn broker_security(&self) -> hawser_broker::Security {
        let Security { sasl, admin_user, admin_password_file, .. } = &self.security;
        let with_passwords = self.mechanisms().into_iter().filter(Mechanism::takes_password);
        hawser_broker::Security {
            has_only_plain: with_passwords.eq([Mechanism::Plain]),
            authenticates: self.authenticates_clients(),
            admin: admin_password_file.as_ref().map(|_| admin_user.clone()),
            tls: self.tls.certificate.is_some(),
            sasl: !sasl.is_empty(),
        }
    }
}

pub fn check(config: &Config) -> Checked {
    let Security { admin_password_file, super_users: SuperUsers(super_users), .. } =
        &config.security;
    let (is_on, has_admin) = (config.authenticates_clients(), admin_password_file.is_some());
    let advice = "no password is asked for; set security.sasl too, with SCRAM or PLAIN";
    let takes_passwords = config.mechanisms().iter().any(Mechanism::takes_password);
    require(!has_admin || takes_passwords, "security.admin_password_file", advice)?;
    let advice = "nobody is asked who they are; set security.sasl or tls.client_ca too";
    require(is_on || super_users.is_empty(), "security.super_users", advice)?;
    let advice =
        "a client without a login is never a super user; take ANONYMOUS out, and grant it ACLs";
    let has_strangers = config.client_listeners().any(|it| !it.authenticates());
    let names_them = super_users.contains(User::ANONYMOUS);
    require(!(has_strangers && names_them), "security.super_users", advice)?;
    let advice = "nobody could grant the first right; set this, or security.super_users";
    require(
        !is_on || has_admin || !super_users.is_empty(),
        "security.admin_password_file",
        advice,
    )?;
    let advice = "clients must log in, but anyone could join as a node; set this, or tls.peer_ca";
    let has_secret = config.security.node_secret_file.is_some();
    require(
        !is_on || has_secret || config.tls.peer_ca.is_some(),
        "security.node_secret_file",
        advice,
    )?;
    let advice = "set security.node_secret_file too";
    require(
        has_secret || !config.security.node_secret_optional,
        "security.node_secret_optional",
        advice,
    )?;
    exposure(config)
}

fn exposure(config: &Config) -> Checked {
    let logins = |it: ListenerSettings| {
        (it.authenticates(), format!("{} or {}", it.key("sasl"), it.key("tls.client_ca")))
    };
    let nodes = (
        config.authenticates_nodes(),
        "security.node_secret_file or tls.peer_ca, and not as optional".to_owned(),
    );
    let for_clients = config.client_listeners().filter(|_| config.has_role(Role::Broker));
    let mut ports = for_clients.map(|it| (it.key("listen"), it.listen, logins(it))).chain([
        ("listen.peer".to_owned(), &config.listen.peer, nodes),
        ("listen.http".to_owned(), &config.listen.http, logins(config.main_listener())),
    ]);
    ports.try_for_each(|(key, address, (is_guarded, settings))| {
        let advice = format!(
            "whoever can reach {address} could read or destroy all data; set {settings} (see \
             docs/security.md), or say that this is meant with security.allow_unauthenticated = true"
        );
        let is_meant = config.security.allow_unauthenticated;
        require(is_guarded || is_meant || is_loopback(&address.host), &key, &advice)
    })
}
