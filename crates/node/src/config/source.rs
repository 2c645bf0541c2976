//! Settings as they were written, before they are parsed and checked.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;

use super::{BadSetting, Config, Role, Security, TlsFiles, check, keys};

const REQUIRED: [(&str, &str); 5] = [
    ("cluster", "cluster = \"billing\", the same on every node"),
    ("id", "id = 1, different on every node"),
    ("roles", "roles = [\"broker\"]"),
    ("disks", "disks = [\"/mnt/disk-0\", \"/mnt/disk-1\"]"),
    ("controllers", "controllers = [\"1001@10.0.0.7:9093\"]"),
];

/// If one of these is set, the node is not standalone, so no topic gets fewer replicas than that.
const REPLICATION: [&str; 2] =
    ["controller.default_replication_factor", "topic.min.insync.replicas"];

/// Values by their full dotted keys.
#[derive(Clone, Debug, Default)]
pub struct Source(BTreeMap<String, toml::Value>);

/// `KEY=VALUE` from a command line. The value needs no quotes.
#[derive(Clone, Debug)]
pub struct Override {
    pub key: String,
    pub value: toml::Value,
}

impl Source {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path);
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        text.parse().with_context(|| format!("{} is not valid TOML", path.display()))
    }

    pub fn set(&mut self, key: &str, value: impl Into<toml::Value>) {
        match value.into() {
            toml::Value::Table(table) => {
                table
                    .into_iter()
                    .for_each(|(name, value)| self.set(&format!("{key}.{name}"), value));
            }
            value => drop(self.0.insert(key.to_owned(), value)),
        }
    }

    pub fn get(&self, key: &str) -> Option<&toml::Value> {
        self.0.get(key)
    }

    pub fn apply(&mut self, overrides: &[Override]) {
        overrides.iter().for_each(|Override { key, value }| self.set(key, value.clone()));
    }

    /// The disks of a node that must be a controller. Its other settings may be on its command line.
    pub fn controllers_disks(&self, folder: &Path) -> Result<Vec<PathBuf>, BadSetting> {
        let mut config = Config::default();
        for (key, value) in self.0.iter().filter(|it| ["disks", "roles"].contains(&&**it.0)) {
            keys::assign(&mut config, key, value)?;
        }
        if self.0.contains_key("roles") && !config.has_role(Role::Controller) {
            return Err(BadSetting::new("roles", "this node is no controller; use one that is"));
        }
        if config.disks.is_empty() {
            return Err(BadSetting::new("disks", "it is missing; give it with --set"));
        }
        Ok(config.disks.iter().map(|it| folder.join(it)).collect())
    }

    /// Relative paths are taken to start from `folder`.
    pub fn to_config(&self, folder: &Path) -> Result<Config, BadSetting> {
        let mut config = Config::default();
        // A rack is often filled in from the machine's zone, and a machine may be in none.
        let is_given =
            |(key, value): &(&String, &toml::Value)| *key != "rack" || value.as_str() != Some("");
        for (key, value) in self.0.iter().filter(is_given) {
            keys::assign(&mut config, key, value)?;
        }
        if let Some((key, example)) = REQUIRED.iter().find(|(key, _)| !self.0.contains_key(*key)) {
            return Err(BadSetting::new(key, format!("it is missing; add, say, {example}")));
        }
        let tls = config.listeners.values_mut().map(|it| &mut it.tls).chain([&mut config.tls]);
        let tls = tls.flat_map(
            |TlsFiles { certificate, key, password_file, client_ca, peer_ca, .. }| {
                [certificate, key, password_file, client_ca, peer_ca]
            },
        );
        let Security { admin_password_file, node_secret_file, .. } = &mut config.security;
        let files = tls.chain([admin_password_file, node_secret_file, &mut config.oauth.jwks_ca]);
        for path in config.disks.iter_mut().chain(files.flatten()) {
            *path = folder.join(&path).components().collect();
        }
        config.controller.is_standalone = config.has_role(Role::Broker)
            && config.voters() == [config.id]
            && !REPLICATION.iter().any(|key| self.0.contains_key(*key));
        config.broker.has_object_store = config.tiering.url.is_some();
        check::whole(&config).map(|()| config)
    }
}

impl FromStr for Source {
    type Err = toml::de::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut source = Self::default();
        text.parse::<toml::Table>()?.into_iter().for_each(|(key, value)| source.set(&key, value));
        Ok(source)
    }
}

/// As TOML, a line a setting.
impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (key, value) in &self.0 {
            match key.strip_prefix(keys::TOPIC_PREFIX) {
                Some(name) => writeln!(f, "{}{name:?} = {value}", keys::TOPIC_PREFIX)?,
                None => writeln!(f, "{key} = {value}")?,
            }
        }
        Ok(())
    }
}

impl FromStr for Override {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) = text.split_once('=').ok_or("write it as KEY=VALUE")?;
        let value = value.trim();
        // A name such as `1.10` or `1_2` must not turn into the number that it looks like.
        let is_as_written =
            |it: &toml::Value| value.starts_with(['"', '\'', '[', '{']) || it.to_string() == value;
        let value = value.parse().ok().filter(is_as_written).unwrap_or_else(|| value.into());
        Ok(Self { key: key.trim().to_owned(), value })
    }
}
