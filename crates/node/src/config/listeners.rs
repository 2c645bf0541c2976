//! The listeners for Kafka clients: the main one, and those under `listeners.NAME`.
//!
//! A named listener inherits nothing, so its own table says all about whom it lets in.

use std::collections::BTreeSet;

use hawser_access::sasl::Mechanism;
use hawser_model::metadata::Address;

use super::{Checked, Config, TlsFiles, require};

const MOST_NAMED: usize = 16;
const MAX_NAME_BYTES: usize = 32;

/// The settings under `listeners.NAME`.
#[derive(Clone, Debug, Default)]
pub struct NamedListener {
    pub listen: Option<Address>,
    pub advertise: Option<Address>,
    pub sasl: BTreeSet<Mechanism>,
    pub tls: TlsFiles,
}

/// The settings of any listener.
#[derive(Clone, Copy)]
pub struct ListenerSettings<'a> {
    /// `None` for the main one.
    pub name: Option<&'a str>,
    pub listen: &'a Address,
    pub advertised: &'a Address,
    pub sasl: &'a BTreeSet<Mechanism>,
    pub tls: &'a TlsFiles,
}

impl ListenerSettings<'_> {
    pub fn authenticates(&self) -> bool {
        !self.sasl.is_empty() || self.tls.client_ca.is_some()
    }

    /// The whole key of what a named listener's table calls `field`.
    pub fn key(&self, field: &str) -> String {
        match (self.name, field) {
            (Some(name), _) => format!("listeners.{name}.{field}"),
            (None, "listen" | "advertise") => format!("{field}.kafka"),
            (None, "sasl") => "security.sasl".to_owned(),
            (None, _) => field.to_owned(),
        }
    }
}

impl Config {
    /// The HTTP port has this one's certificate and logins too.
    pub fn main_listener(&self) -> ListenerSettings<'_> {
        let (listen, advertised) = (&self.listen.kafka, self.advertised_kafka());
        ListenerSettings {
            name: None,
            listen,
            advertised,
            sasl: &self.security.sasl,
            tls: &self.tls,
        }
    }

    /// The main one, and then the others by name.
    pub fn client_listeners(&self) -> impl Iterator<Item = ListenerSettings<'_>> {
        let named = self.listeners.iter().filter_map(|(name, named)| {
            let NamedListener { listen, advertise, sasl, tls } = named;
            let listen = listen.as_ref()?;
            let advertised = advertise.as_ref().unwrap_or(listen);
            Some(ListenerSettings { name: Some(name), listen, advertised, sasl, tls })
        });
        [self.main_listener()].into_iter().chain(named)
    }
}

pub fn check(config: &Config) -> Checked {
    require(config.listeners.len() <= MOST_NAMED, "listeners", "give at most 16")?;
    config.listeners.iter().try_for_each(|(name, named)| {
        let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
        let advice = "name it with up to 32 letters, digits, dashes and underscores";
        let fits = (1..=MAX_NAME_BYTES).contains(&name.len());
        require(is_plain && fits, &format!("listeners.{name}"), advice)?;
        let advice = "it is missing; add, say, listen = \"0.0.0.0:9095\"";
        require(named.listen.is_some(), &format!("listeners.{name}.listen"), advice)
    })
}
