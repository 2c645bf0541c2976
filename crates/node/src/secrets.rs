//! Reads the secrets whose files the settings name.
//!
//! # Invariant
//!
//! No error message repeats a setting's value, in case the secret itself was given in place of a
//! path.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use hawser_access::{NodeSecret, Secret};

use crate::config::Config;

/// A password, which is one line.
pub fn read(setting: &str, path: &Path) -> Result<Secret> {
    read_with(Secret::from_one_line, setting, path)
}

fn read_with(
    parse: fn(&[u8]) -> Result<Secret, &'static str>,
    setting: &str,
    path: &Path,
) -> Result<Secret> {
    let complaint = |what| format!("setting `{setting}`: {what}");
    let contents = std::fs::read(path).with_context(|| complaint("cannot read that file"))?;
    parse(&contents).map_err(|why| anyhow!(complaint(why)))
}

pub fn node_secret(config: &Config) -> Result<Option<NodeSecret>> {
    let Some(path) = &config.security.node_secret_file else { return Ok(None) };
    let (setting, least) = ("security.node_secret_file", NodeSecret::LEAST_BYTES);
    let secret = NodeSecret::new(&read_with(Secret::from_file_contents, setting, path)?);
    secret.map(Some).with_context(|| {
        format!("setting `{setting}`: give at least {least} random characters on each line")
    })
}

/// What an operator must be able to read, to be served by a node that has no logins and is out of touch.
pub enum OperatorsProof {
    NodeSecret(NodeSecret),
    /// It is read at each use, since it may be replaced while the node runs.
    KeyFile(PathBuf),
}

impl OperatorsProof {
    /// `None` if this node takes anybody for another node.
    pub fn of(config: &Config) -> Result<Option<Self>> {
        let tls = &config.tls;
        let key = tls.peer_ca.as_ref().and(tls.key.as_ref().or(tls.certificate.as_ref()));
        Ok(node_secret(config)?.map(Self::NodeSecret).or(key.cloned().map(Self::KeyFile)))
    }

    pub fn is_shown_by(&self, token: &[u8]) -> bool {
        match self {
            Self::NodeSecret(secret) => secret.is_operators_token(token),
            Self::KeyFile(path) => read_with(Secret::from_file_contents, "tls.key", path)
                .ok()
                .and_then(|it| NodeSecret::for_operator(&it))
                .is_some_and(|it| it.is_operators_token(token)),
        }
    }
}
