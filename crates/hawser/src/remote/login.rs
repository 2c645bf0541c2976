//! Who the command line says that it is, to Kafka ports and HTTP ports alike.

mod tls;

use std::path::PathBuf;

use anyhow::{Context, Result};
use hawser_access::Secret;
use hawser_access::sasl::Mechanism;
use hawser_model::metadata::ScramHash;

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
    #[command(flatten)]
    pub tls: TlsFiles,
}

impl Login {
    pub fn mechanism(&self) -> Mechanism {
        self.sasl.unwrap_or(Mechanism::Scram(ScramHash::Sha512))
    }

    /// `None` if no user was named.
    pub fn credentials(&self) -> Result<Option<(&str, Secret)>> {
        let Some(user) = &self.user else { return Ok(None) };
        let password = match &self.password_file {
            Some(path) => {
                let contents = std::fs::read(path).context("cannot read --password-file")?;
                Secret::from_file_contents(&contents)
                    .map_err(anyhow::Error::msg)
                    .context("--password-file")?
            }
            None => Secret::new(std::env::var(PASSWORD_VARIABLE).ok().with_context(|| {
                format!("give {user}'s password in {PASSWORD_VARIABLE}, or with --password-file")
            })?),
        };
        Ok(Some((user, password)))
    }
}

fn mechanism(name: &str) -> Result<Mechanism, &'static str> {
    Mechanism::named(name).ok_or("give SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN")
}
