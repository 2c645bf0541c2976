//! `hawser acl`: lists, adds and removes ACLs.

use anyhow::{Context, Result, bail};
use hawser_model::metadata::{Acl, Matching, Operation, Pattern, Permission, ResourceKind, Rule};
use hawser_protocol::kafka::messages::create_acls_request::AclCreation;
use hawser_protocol::kafka::messages::delete_acls_request::DeleteAclsFilter;
use hawser_protocol::kafka::messages::describe_acls_response::{
    AclDescription, DescribeAclsResource,
};
use hawser_protocol::kafka::messages::{CreateAclsRequest, DeleteAclsRequest};
use std::collections::BTreeSet;

use crate::remote::{self, Brokers, Target};
use crate::show;

const VERSION: i16 = 3;
const USER: &str = "User:";

const ANY_HOST: Rule =
    Rule { permission: Permission::Deny, operation: Operation::All, host: None, prefix: None };

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  hawser acl add truck write --topic scans\n  \
                        hawser acl add billing read --topic scans --group billing")]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the ACLs
    List {
        /// Only those that apply to this user
        name: Option<String>,
    },
    /// Allow or deny a user some operations on some resources
    Add(Selection),
    /// Remove the ACLs that `add` makes of the same arguments
    Remove(Selection),
}

#[derive(clap::Args)]
struct Selection {
    /// A user's name, a certificate's subject, or '*' for all
    name: String,
    /// With commas between them: read, write, create, delete, alter, describe, describe-configs,
    /// alter-configs, cluster-action, idempotent-write or all
    #[arg(required = true, value_delimiter = ',', value_parser = operation)]
    operations: Vec<Operation>,
    #[command(flatten)]
    resources: Resources,
    /// Take each resource's name as a prefix
    #[arg(long)]
    prefixed: bool,
    /// Deny the operations, whatever other ACLs allow
    #[arg(long)]
    deny: bool,
    /// Only from this client address, or range such as 10.1.0.0/16
    #[arg(long, value_name = "IP", value_parser = parse_host)]
    host: Option<Rule>,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Resources {
    /// A topic, or '*' for all
    #[arg(long)]
    topic: Vec<String>,
    /// A consumer group, or '*' for all
    #[arg(long)]
    group: Vec<String>,
    /// A transactional id, or '*' for all
    #[arg(long, value_name = "ID")]
    transactional_id: Vec<String>,
    /// The cluster itself
    #[arg(long)]
    cluster: bool,
}

fn operation(word: &str) -> Result<Operation, &'static str> {
    let word = word.replace(['-', '_'], "");
    let mut known = (0..=i8::MAX).filter_map(Operation::from_wire);
    known
        .find(|it| format!("{it:?}").eq_ignore_ascii_case(&word))
        .ok_or("--help lists the operations")
}

fn without_prefix(principal: &str) -> &str {
    principal.strip_prefix(USER).unwrap_or(principal)
}

impl Selection {
    fn acls(&self) -> BTreeSet<Acl> {
        let Resources { topic, group, transactional_id, cluster } = &self.resources;
        let matching = if self.prefixed { Matching::Prefixed } else { Matching::Literal };
        let permission = if self.deny { Permission::Deny } else { Permission::Allow };
        let named = [
            (ResourceKind::Topic, topic),
            (ResourceKind::Group, group),
            (ResourceKind::TransactionalId, transactional_id),
        ];
        let named =
            named.iter().flat_map(|(kind, names)| names.iter().map(|it| (*kind, matching, &**it)));
        let cluster = cluster.then_some((ResourceKind::Cluster, Matching::Literal, Acl::CLUSTER));
        let acls = named.chain(cluster).flat_map(|(kind, matching, name)| {
            self.operations.iter().map(move |&operation| Acl {
                pattern: Pattern { kind, matching, name: name.to_owned() },
                user: without_prefix(&self.name).to_owned(),
                rule: Rule { permission, operation, ..self.host.unwrap_or(ANY_HOST) },
            })
        });
        acls.collect()
    }
}

pub fn run(Arguments { target, command }: Arguments) -> Result<()> {
    let brokers = Brokers::of(&target)?;
    let user = match command {
        Command::List { name } => name,
        Command::Add(it) => add(&brokers, &it.acls()).map(|()| Some(it.name))?,
        Command::Remove(it) => remove(&target, &brokers, &it.acls()).map(|()| Some(it.name))?,
    };
    let mut acls = list(&brokers)?;
    if let Some(user) = user {
        acls.retain(|acl| [without_prefix(&user), Acl::WILDCARD].contains(&&*acl.user));
    }
    target.print(&acls, describe);
    Ok(())
}

fn on_the_wire(Acl { pattern, user, rule }: &Acl) -> AclCreation {
    AclCreation::default()
        .with_resource_type(pattern.kind as i8)
        .with_resource_name(pattern.name.clone().into())
        .with_resource_pattern_type(pattern.matching as i8)
        .with_principal(format!("{USER}{user}").into())
        .with_host(rule.host_text().into())
        .with_operation(rule.operation as i8)
        .with_permission_type(rule.permission as i8)
}

fn from_the_wire(resource: &DescribeAclsResource, acl: &AclDescription) -> Option<Acl> {
    Some(Acl {
        pattern: Pattern {
            kind: ResourceKind::from_wire(resource.resource_type)?,
            matching: Matching::from_wire(resource.pattern_type)?,
            name: resource.resource_name.to_string(),
        },
        user: without_prefix(&acl.principal).to_owned(),
        rule: Rule {
            permission: Permission::from_wire(acl.permission_type)?,
            operation: Operation::from_wire(acl.operation)?,
            ..ANY_HOST.for_host(&acl.host)?
        },
    })
}

/// Of the result, only the host counts.
fn parse_host(text: &str) -> Result<Rule, &'static str> {
    ANY_HOST.for_host(text).ok_or("write an IP address, or a range such as 10.1.0.0/16")
}

fn add(brokers: &Brokers, acls: &BTreeSet<Acl>) -> Result<()> {
    let request =
        CreateAclsRequest::default().with_creations(acls.iter().map(on_the_wire).collect());
    let results = brokers.call_any(&request, VERSION)?.results;
    results.iter().try_for_each(|it| remote::explain(it.error_code, &it.error_message))
}

/// A mistyped name must not pass for a right that was revoked.
fn remove(target: &Target, brokers: &Brokers, acls: &BTreeSet<Acl>) -> Result<()> {
    if let Some(missing) = acls.difference(&list(brokers)?).next() {
        target.await_revocations()?;
        bail!("nothing was removed, since there is no ACL to {missing}");
    }
    let filters = acls.iter().map(on_the_wire).map(|acl| {
        DeleteAclsFilter::default()
            .with_resource_type_filter(acl.resource_type)
            .with_resource_name_filter(Some(acl.resource_name))
            .with_pattern_type_filter(acl.resource_pattern_type)
            .with_principal_filter(Some(acl.principal))
            .with_host_filter(Some(acl.host))
            .with_operation(acl.operation)
            .with_permission_type(acl.permission_type)
    });
    let request = DeleteAclsRequest::default().with_filters(filters.collect());
    let results = brokers.call_any(&request, VERSION)?.filter_results;
    results.iter().try_for_each(|it| remote::explain(it.error_code, &it.error_message))
}

fn list(brokers: &Brokers) -> Result<BTreeSet<Acl>> {
    let answer = brokers.call_any(&hawser_node::client::all_acls(), VERSION)?;
    remote::explain(answer.error_code, &answer.error_message)?;
    let acls =
        answer.resources.iter().flat_map(|on| on.acls.iter().map(|it| from_the_wire(on, it)));
    acls.collect::<Option<_>>()
        .context("the broker has a kind of ACL that this command does not know")
}

fn describe(acls: &BTreeSet<Acl>) -> String {
    let rows = acls.iter().map(|Acl { pattern, user, rule }| {
        let prefix = if pattern.matching == Matching::Prefixed { " prefix" } else { "" };
        let right = format!("{:?} {:?}", rule.permission, rule.operation);
        [
            user.clone(),
            right,
            format!("{:?}{prefix}", pattern.kind),
            pattern.name.clone(),
            rule.host_text(),
        ]
    });
    show::table(["USER", "RIGHT", "ON", "NAME", "FROM"], rows)
}
