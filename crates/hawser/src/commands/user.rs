//! `hawser user`: lists, sets and deletes the users who log in with a password.

use std::collections::BTreeMap;
use std::io::{IsTerminal, Read};

use anyhow::{Context, Result, bail, ensure};
use hawser_access::Secret;
use hawser_access::sasl::Mechanism;
use hawser_access::scram::{SALT_TAG, SaltedPassword, USUAL_ITERATIONS};
use hawser_model::metadata::ScramHash;
use hawser_protocol::kafka::messages::alter_user_scram_credentials_request::{
    ScramCredentialDeletion, ScramCredentialUpsertion,
};
use hawser_protocol::kafka::messages::{
    AlterUserScramCredentialsRequest, DescribeUserScramCredentialsRequest,
};
use serde::Serialize;
use serde_json::json;

use crate::remote::{self, Brokers, Target};
use crate::show;

const VERSION: i16 = 0;
const MOST_PASSWORD_BYTES: usize = 4096;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the users
    List,
    /// Create a user, or change its password, which is read from standard input
    #[command(after_help = "Example: hawser user set truck < truck.password")]
    Set { name: String },
    /// Delete a user's password, which ends its logins. Its ACLs and quotas stay
    Delete { name: String },
}

#[derive(Serialize)]
struct Listed {
    name: String,
    hashes: Vec<ScramHash>,
    #[serde(skip)]
    salts: BTreeMap<ScramHash, Vec<u8>>,
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    let (brokers, change) = (Brokers::of(&target)?, AlterUserScramCredentialsRequest::default());
    match command {
        Command::List => target.print(&list(&brokers)?, |users| {
            let rows = users.iter().map(|user| {
                let mechanisms = user.hashes.iter().map(|&it| Mechanism::Scram(it).name());
                [user.name.clone(), show::list(mechanisms)]
            });
            show::table(["USER", "MECHANISMS"], rows)
        }),
        Command::Set { name } => {
            let password = read_password()?;
            // Under its present salt, the same password is no change, and ends no login.
            // Whoever cannot list the users is told why by the change.
            let user = list(&brokers).into_iter().flatten().find(|user| user.name == name);
            let mut salts = user.map(|it| it.salts).unwrap_or_default();
            let credentials = ScramHash::ALL.map(|hash| {
                let salt = salts.remove(&hash).unwrap_or_else(|| rand::random::<[u8; 16]>().into());
                credential(&name, (hash, salt), &password)
            });
            alter(&brokers, &change.with_upsertions(credentials.into()))?;
            target.print(&json!({ "set": name }), |_| format!("Set the password of {name:?}."));
        }
        Command::Delete { name } => {
            let user = list(&brokers)?.into_iter().find(|user| user.name == name);
            let Some(user) = user else {
                target.await_revocations()?;
                bail!("there is no user {name:?}");
            };
            let deletion = ScramCredentialDeletion::default().with_name(user.name.into());
            let deletions = user.hashes.iter().map(|&it| deletion.clone().with_mechanism(it as i8));
            alter(&brokers, &change.with_deletions(deletions.collect()))?;
            target.print(&json!({ "deleted": name }), |_| format!("Deleted {name:?}."));
        }
    }
    Ok(())
}

fn read_password() -> Result<Secret> {
    let (input, mut bytes) = (std::io::stdin(), Vec::new());
    ensure!(
        !input.is_terminal(),
        "give the password from a file or a pipe, so that it is not shown"
    );
    input.take(MOST_PASSWORD_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    let password = Secret::from_file_contents(&bytes).map_err(anyhow::Error::msg);
    let password = password.context("the password on standard input")?;
    ensure!(
        bytes.len() <= MOST_PASSWORD_BYTES && !password.expose().contains(&b'\n'),
        "a password is one line of at most {MOST_PASSWORD_BYTES} bytes"
    );
    Ok(password)
}

/// Only a salted hash leaves this machine.
fn credential(
    name: &str,
    (hash, salt): (ScramHash, Vec<u8>),
    password: &Secret,
) -> ScramCredentialUpsertion {
    let salted = SaltedPassword::derive(hash, password, &salt, USUAL_ITERATIONS);
    ScramCredentialUpsertion::default()
        .with_name(name.to_owned().into())
        .with_mechanism(hash as i8)
        .with_iterations(USUAL_ITERATIONS.get().cast_signed())
        .with_salt(salt.into())
        .with_salted_password(salted.expose().to_vec().into())
}

fn alter(brokers: &Brokers, request: &AlterUserScramCredentialsRequest) -> Result<()> {
    let results = brokers.call_any(request, VERSION)?.results;
    results.iter().try_for_each(|it| remote::explain(it.error_code, &it.error_message))
}

fn list(brokers: &Brokers) -> Result<Vec<Listed>> {
    let answer = brokers.call_any(&DescribeUserScramCredentialsRequest::default(), VERSION)?;
    remote::explain(answer.error_code, &answer.error_message)?;
    let users = answer.results.iter().map(|user| {
        let hashes =
            user.credential_infos.iter().filter_map(|it| ScramHash::from_wire(it.mechanism));
        let salts = user.credential_infos.iter().filter_map(|it| {
            let salt = it.unknown_tagged_fields.get(&SALT_TAG)?;
            Some((ScramHash::from_wire(it.mechanism)?, salt.to_vec()))
        });
        Listed { name: user.user.to_string(), hashes: hashes.collect(), salts: salts.collect() }
    });
    Ok(users.collect())
}
