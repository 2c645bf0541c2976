//! `hawser mirror create`: has a broker look at the source, and then start the mirror.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hawser_access::sasl::Mechanism;
use hawser_model::metadata::{Concealed, Selection, Source, SourceLogin, SourceTls};
use hawser_node::api::{self, MirrorPlan, NewMirror};

use super::some_of;
use crate::remote::{Target, mechanism, read_password};
use crate::show;

const HEADING: &str = "Logging in at the source";
const PASSWORD_VARIABLE: &str = "HAWSER_FROM_PASSWORD";

#[derive(clap::Args)]
pub struct Arguments {
    name: String,
    /// The Kafka addresses of one or more of the source's brokers, as this cluster's brokers reach them
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    from: Vec<String>,
    /// Copy the topics whose whole name matches this regular expression, also those created later
    #[arg(long, value_name = "PATTERN", default_value = ".*")]
    topics: String,
    /// But not those that match this one
    #[arg(long, value_name = "PATTERN", default_value = "__.*")]
    exclude: String,
    /// Copy the offsets of the groups that match this one
    #[arg(long, value_name = "PATTERN", default_value = ".*")]
    groups: String,
    /// Copy all of the source's ACLs too, and follow their changes
    #[arg(long)]
    acls: bool,
    /// The same for its client quotas
    #[arg(long)]
    quotas: bool,
    /// Only say what would be copied, and what would be different here
    #[arg(long)]
    plan: bool,
    /// Log in as this user, with the password in HAWSER_FROM_PASSWORD or in --from-password-file
    #[arg(long, help_heading = HEADING, value_name = "NAME")]
    from_user: Option<String>,
    /// A file that holds the user's password
    #[arg(long, help_heading = HEADING, value_name = "FILE", requires = "from_user")]
    from_password_file: Option<PathBuf>,
    /// SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN
    #[arg(long, help_heading = HEADING, value_name = "MECHANISM", requires = "from_user")]
    #[arg(default_value = "SCRAM-SHA-512", value_parser = mechanism)]
    from_sasl: Mechanism,
    /// Use TLS, and trust the authorities in this PEM file
    #[arg(long, help_heading = HEADING, value_name = "FILE")]
    from_tls_ca: Option<PathBuf>,
    /// Authenticate with the client certificate in this PEM file
    #[arg(long, help_heading = HEADING, value_name = "FILE", requires = "from_tls_ca")]
    from_tls_certificate: Option<PathBuf>,
    /// The client certificate's private key [default: in the certificate's file]
    #[arg(long, help_heading = HEADING, value_name = "FILE", requires = "from_tls_certificate")]
    from_tls_key: Option<PathBuf>,
}

pub fn submit(target: &Target, new: &NewMirror) -> Result<MirrorPlan> {
    target.post(&target.any_http_port()?, api::NEW_MIRROR, new)
}

pub fn run(target: &Target, arguments: Arguments) -> Result<()> {
    let new = arguments.new_mirror(target)?;
    let (plan, NewMirror { name, selection, is_plan, .. }) = (submit(target, &new)?, new);
    target.print(&plan, |plan| {
        let partitions: u64 = plan.topics.values().copied().map(u64::from).sum();
        let counts = [
            (plan.topics.len() as u64, "topic"),
            (partitions, "partition"),
            (plan.groups.len() as u64, "group"),
        ];
        let [topics, partitions, groups] = counts.map(|(number, noun)| show::count(number, noun));
        let verb = if is_plan { "would copy" } else { "is copying" };
        let mut lines = vec![format!(
            "The mirror '{name}' {verb} {topics} with {partitions}, and the offsets of {groups}."
        )];
        if is_plan {
            let rows = plan.topics.iter().map(|(name, count)| [name.clone(), count.to_string()]);
            lines.push(format!("\n{}", show::table(["TOPIC", "PARTITIONS"], rows)));
        }
        lines.extend(plan.remarks.iter().map(|(what, topics)| match topics.is_empty() {
            true => format!("- {what}"),
            false => format!("- {}: {what}", some_of(topics)),
        }));
        let others = [
            (selection.acls, ", nor ACLs without --acls"),
            (selection.quotas, ", nor quotas without --quotas"),
        ];
        let others = String::from_iter(others.into_iter().filter(|it| !it.0).map(|it| it.1));
        lines.push(format!("- Users are not copied{others}."));
        lines.push("- Producers must be restarted when they change clusters.".to_owned());
        lines.push(match is_plan {
            true => "This was a plan: nothing has changed.".to_owned(),
            false => format!("`hawser mirror status {name}` shows how far it has come."),
        });
        lines.join("\n")
    });
    Ok(())
}

impl Arguments {
    pub fn new_mirror(self, target: &Target) -> Result<NewMirror> {
        let source = self.source()?;
        let Self { name, topics, exclude, groups, acls, quotas, plan: is_plan, .. } = self;
        if acls {
            target.remote()?.acls().context("--acls cannot take effect in this cluster")?;
        }
        let selection = Selection { topics, excluded_topics: exclude, groups, acls, quotas };
        Ok(NewMirror { name, source, selection, is_plan })
    }

    fn source(&self) -> Result<Source> {
        let login = self.from_user.clone().map(|user| {
            let file = self.from_password_file.as_deref();
            let password = read_password(&user, PASSWORD_VARIABLE, (file, "--from-password-file"))?;
            let mechanism = self.from_sasl.name().to_owned();
            anyhow::Ok(SourceLogin {
                mechanism,
                user,
                password: Concealed(password.expose().to_vec()),
            })
        });
        let tls = self.from_tls_ca.as_deref().map(|authorities| {
            let identity = self.from_tls_certificate.as_deref().map(|chain| {
                anyhow::Ok((read(chain)?, read(self.from_tls_key.as_deref().unwrap_or(chain))?))
            });
            anyhow::Ok(SourceTls {
                authorities: read(authorities)?,
                identity: identity.transpose()?,
            })
        });
        Ok(Source {
            bootstrap: self.from.clone(),
            login: login.transpose()?,
            tls: tls.transpose()?,
            ..Source::default()
        })
    }
}

fn read(path: &Path) -> Result<Concealed> {
    std::fs::read(path).map(Concealed).with_context(|| format!("cannot read {}", path.display()))
}
