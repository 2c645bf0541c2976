//! Who the command line says that it is, to Kafka ports and HTTP ports alike.

mod tls;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hawser_access::sasl::Mechanism;
use hawser_access::{NodeSecret, Secret};
use hawser_model::metadata::ScramHash;
use hawser_node::client::{Credentials, Options};

pub use tls::TlsFiles;

/// A password is never an argument, where every user of the machine could see it.
const PASSWORD_VARIABLE: &str = "HAWSER_PASSWORD";
const HEADING: &str = "Logging in";

#[derive(Default, clap::Args)]
pub struct Login {
    /// Log in as this user, with the password in HAWSER_PASSWORD or in --password-file
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_USER", value_name = "NAME")]
    user: Option<String>,
    /// A file that holds the user's password
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN [default: SCRAM-SHA-512]
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_SASL", value_name = "MECHANISM")]
    #[arg(value_parser = mechanism)]
    sasl: Option<Mechanism>,
    /// Log in with the OAuth token in this file, and not as --user
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The nodes' secret, or else the node's TLS key. A node without logins asks for it while it is out of touch with its cluster
    #[arg(long, global = true, help_heading = HEADING, env = "HAWSER_NODE_SECRET_FILE", value_name = "FILE")]
    node_secret_file: Option<PathBuf>,
    #[command(flatten)]
    pub tls: TlsFiles,
}

impl Login {
    pub fn mechanism(&self) -> Mechanism {
        let for_token = self.token_file.as_ref().map(|_| Mechanism::OAuthBearer);
        for_token.or(self.sasl).unwrap_or(Mechanism::Scram(ScramHash::Sha512))
    }

    /// The user and its password, or no name and a token. `None` if neither was given.
    pub fn credentials(&self) -> Result<Option<(&str, Secret)>> {
        if let Some(path) = &self.token_file {
            return Ok(Some(("", read_secret(path, "--token-file")?)));
        }
        let Some(user) = &self.user else { return Ok(None) };
        let file = (self.password_file.as_deref(), "--password-file");
        Ok(Some((user, read_password(user, PASSWORD_VARIABLE, file)?)))
    }

    pub fn operators_token(&self) -> Result<Option<Vec<u8>>> {
        let Some(path) = &self.node_secret_file else { return Ok(None) };
        let contents = std::fs::read(path).context("cannot read --node-secret-file")?;
        let contents = Secret::from_file_contents(&contents).map_err(anyhow::Error::msg);
        let secret = NodeSecret::for_operator(&contents.context("--node-secret-file")?);
        Ok(Some(
            secret.context("--node-secret-file is too short for a node secret")?.operators_token(),
        ))
    }

    pub fn for_kafka(&self) -> Result<Credentials> {
        let tls = self.tls.read()?.map(|tls| tls.for_kafka()).transpose()?;
        let sasl = self.credentials()?.map(|(user, it)| (self.mechanism(), user.to_owned(), it));
        Ok(Credentials { tls, sasl, options: Options::OWN_CLUSTER })
    }
}

/// From the file that `option` has named, or else from the environment.
pub fn read_password(
    user: &str,
    variable: &str,
    (file, option): (Option<&Path>, &str),
) -> Result<Secret> {
    let Some(path) = file else {
        let advice = || format!("give {user}'s password in {variable}, or with {option}");
        return std::env::var(variable).ok().map(Secret::new).with_context(advice);
    };
    read_secret(path, option)
}

fn read_secret(path: &Path, option: &str) -> Result<Secret> {
    let contents = std::fs::read(path).with_context(|| format!("cannot read {option}"))?;
    Secret::from_one_line(&contents).map_err(anyhow::Error::msg).context(option.to_owned())
}

pub fn mechanism(name: &str) -> Result<Mechanism, &'static str> {
    Mechanism::named(name)
        .filter(Mechanism::takes_password)
        .ok_or("give SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN")
}
