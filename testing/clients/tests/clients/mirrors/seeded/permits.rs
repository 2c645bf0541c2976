//! Gives a site logins, and changes its rights and quotas at random.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use hawser_clients::*;
use hawser_harness::{Ports, binary, run};
use hawser_protocol::kafka::messages::alter_client_quotas_request::*;
use hawser_protocol::kafka::messages::create_acls_request::*;
use hawser_protocol::kafka::messages::delete_acls_request::*;
use rand::Rng;

use super::check;

pub const ANY: i8 = 1;
const USERS: [&str; 2] = ["truck", "clerk"];

/// Its main listener needs no login and allows everything, so that any client can use it. Its second one is for `admin`.
pub fn start_site(brokers: u16, ports: &Ports) -> Result<Subject> {
    let mut site = Subject::hawser(brokers)?;
    let Subject::Hawser(cluster) = &site else { unreachable!() };
    let secret = cluster.dir().join("secret");
    let addresses = Vec::from_iter(ports.range().map(|port| format!("127.0.0.1:{port}")));
    fs::write(&secret, "sixteen or more bytes")?;
    fs::write(cluster.dir().join("locked"), addresses[..brokers.into()].join(","))?;
    for node in cluster.nodes() {
        let path = node.command.last().context("no configuration")?;
        let mut text = fs::read_to_string(path)?;
        text += &format!(
            "\n[security]\nadmin_password_file = {secret:?}\nnode_secret_file = {secret:?}\n"
        );
        text += &match addresses.get(node.id as usize - 1) {
            Some(it) => format!("[listeners.locked]\nlisten = {it:?}\nsasl = 'SCRAM-SHA-512'\n"),
            None => "sasl = 'SCRAM-SHA-512'\n".to_owned(),
        };
        fs::write(path, text)?;
    }
    site.blackout()?;
    administer(&site, "status --wait 3m")?;
    administer(&site, "acl add ANONYMOUS all --topic * --group * --transactional-id * --cluster")?;
    Ok(site)
}

pub fn administer(site: &Subject, words: &str) -> Result<String> {
    let Subject::Hawser(cluster) = site else { unreachable!("Kafka is only a source") };
    run(Command::new(binary()?)
        .args(words.split(' '))
        .env("HAWSER_BOOTSTRAP", fs::read_to_string(cluster.dir().join("locked"))?)
        .env("HAWSER_USER", "admin")
        .env("HAWSER_PASSWORD_FILE", cluster.dir().join("secret")))
}

pub fn change(site: &Subject, rng: &mut impl Rng, topic: &str, group: &str) -> Result<()> {
    let user = USERS[rng.random_range(0..USERS.len())];
    let (principal, broker) = (format!("User:{user}"), || site.admin().connect(1));
    // Kafka's codes for a topic or a group, and for a denial or an allowance.
    let (kind, resource) = [(2, topic), (3, group)][rng.random_range(0..2)];
    let permission = rng.random_range(2..=3);
    match rng.random_range(0..5) {
        0 | 1 => {
            // By name or by prefix, and for All, Read or Write.
            let acl = AclCreation::default()
                .with_resource_type(kind)
                .with_resource_name(name(resource))
                .with_resource_pattern_type(rng.random_range(3..=4))
                .with_principal(name(&principal))
                .with_host(name("*"))
                .with_operation(rng.random_range(2..=4))
                .with_permission_type(permission);
            let request = CreateAclsRequest::default().with_creations(vec![acl]);
            retry(|| check(broker()?.call(2, &request)?.results[0].error_code, &[]))
        }
        2 => {
            let filter = DeleteAclsFilter::default()
                .with_resource_type_filter(ANY)
                .with_resource_name_filter(None)
                .with_pattern_type_filter(ANY)
                .with_principal_filter(Some(name(&principal)))
                .with_host_filter(None)
                .with_operation(ANY)
                .with_permission_type(permission);
            let request = DeleteAclsRequest::default().with_filters(vec![filter]);
            retry(|| check(broker()?.call(2, &request)?.filter_results[0].error_code, &[]))
        }
        _ => {
            let whose = EntityData::default()
                .with_entity_type(name("user"))
                .with_entity_name(Some(name(user)));
            let rates = ["producer_byte_rate", "consumer_byte_rate"].map(|key| {
                let rate = OpData::default().with_key(name(key)).with_remove(rng.random());
                rate.with_value(rng.random_range(1000..9000).into())
            });
            let entry = EntryData::default().with_entity(vec![whose]).with_ops(rates.into());
            let request = AlterClientQuotasRequest::default().with_entries(vec![entry]);
            retry(|| check(broker()?.call(1, &request)?.entries[0].error_code, &[]))
        }
    }
}
