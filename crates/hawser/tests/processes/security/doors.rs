//! Every way of logging in, against every way of taking a password or a right away.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use hawser_access::sasl::Mechanism::{self, Plain, Scram};
use hawser_access::{Secret, http, scram};
use hawser_harness::{Ports, run};
use hawser_model::metadata::ScramHash::{self, Sha256, Sha512};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::*;

use super::{Locked, name, one_broker, with};
use crate::client::Connection;
use crate::shell::feed;

const OLD: &str = "hush-old";
const NEW: &str = "hush-new";

#[derive(Debug)]
struct Door {
    address: String,
    /// `None` for Kafka's protocol. Over HTTP, PLAIN stands for Basic authentication.
    path: Option<String>,
    mechanism: Mechanism,
    is_offered: bool,
}

impl Door {
    /// Whether the truck is told something that takes `Describe` on the cluster.
    fn serves(&self, password: &str) -> Result<bool> {
        match &self.path {
            Some(path) => self.serves_http(path, password),
            None => Ok(self.log_in(password)?.as_mut().is_some_and(is_served)),
        }
    }

    fn log_in(&self, password: &str) -> Result<Option<Connection>> {
        let mut connection = Connection::to(&self.address)?;
        let handshake = with!(SaslHandshakeRequest { mechanism: name(self.mechanism.name()) });
        if connection.call(&handshake, 1)?.error_code != 0 {
            return Ok(None);
        }
        let mut say = |words: String| {
            connection.call(&with!(SaslAuthenticateRequest { auth_bytes: words.into() }), 2)
        };
        let last = match self.mechanism.hash() {
            Some(hash) => {
                let client = scram::Client::new(hash, "truck", &[1; 32]);
                let challenge = say(client.greeting())?.auth_bytes;
                let proof = client.prove(str::from_utf8(&challenge)?, &Secret::new(password));
                proof.context("no challenge")?.0
            }
            None => format!("\0truck\0{password}"),
        };
        Ok((say(last)?.error_code == 0).then_some(connection))
    }

    fn serves_http(&self, path: &str, password: &str) -> Result<bool> {
        let mut stream = BufReader::new(TcpStream::connect(&self.address)?);
        let mut login = super::http::login("truck", password);
        if let Some(hash) = self.mechanism.hash() {
            let header = |it: &str| format!("authorization: {}", http::scram_header(hash, it));
            let client = scram::Client::new(hash, "truck", &[1; 32]);
            let head = get(&mut stream, path, &header(&client.greeting()))?;
            let mut offers = head.lines().filter_map(|it| it.strip_prefix("www-authenticate: "));
            let Some((_, challenge)) = offers.find_map(http::parse_scram_header) else {
                return Ok(false);
            };
            let proof = client.prove(&challenge, &Secret::new(password));
            login = header(&proof.context("no challenge")?.0);
        }
        let head = get(&mut stream, path, &login)?;
        let status = head.split(' ').nth(1).context("no status")?;
        assert!(["200", "401", "403"].contains(&status), "{self:?}: {head}");
        Ok(status == "200")
    }
}

/// The head of the response. The connection stays open.
fn get(stream: &mut BufReader<TcpStream>, path: &str, header: &str) -> Result<String> {
    let request = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n{header}\r\n\r\n");
    stream.get_mut().write_all(request.as_bytes())?;
    let mut head = String::new();
    while stream.read_line(&mut head)? > 2 {}
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
    stream.read_exact(&mut vec![0; length.context("no length")?.parse()?])?;
    Ok(head)
}

fn is_served(connection: &mut Connection) -> bool {
    let answer = connection.call(&DescribeUserScramCredentialsRequest::default(), 0);
    answer.is_ok_and(|it| it.error_code == 0)
}

/// What the command line puts at the end of each path on a port for Kafka clients.
fn boot(admin: &mut Connection) -> Result<String> {
    let broker = with!(DescribeConfigsResource {
        resource_type: 4,
        resource_name: name("1"),
        configuration_keys: Some(vec![name("hawser.identity")])
    });
    let answer = admin.call(&with!(DescribeConfigsRequest { resources: vec![broker] }), 4)?;
    let identity = answer.results[0].configs[0].value.as_deref();
    Ok(identity.and_then(|it| it.split_once('/')).context("no identity")?.1.to_owned())
}

/// Kafka's tools change the credential for `hash`, and no other.
fn check(main: &[Mechanism], second: &[Mechanism], hash: ScramHash) -> Result<()> {
    let names = |all: &[Mechanism]| Vec::from_iter(all.iter().map(|it| it.name())).join(",");
    let ports = Ports::reserve(1)?;
    let address = format!("127.0.0.1:{}", ports.base());
    let table = format!("{{ listen = '{address}', sasl = '{}' }}", names(second));
    let shape = one_broker().controllers(3).set("listeners.second", table);
    let locked = Locked::offering(&names(main), shape)?;
    let admin = || locked.log_in("admin");
    let hawser = |words| locked.hawser("admin", &format!("{words} --sasl PLAIN"));
    let say = |words| run(&mut hawser(words)).map(drop);
    let set = |password| feed(&mut hawser("user set truck"), password).map(drop);

    let for_commands = Some(hawser_node::api::meant_for("/api/mirrors", &boot(&mut admin()?)?));
    let listeners = [(locked.cluster.bootstrap(), main), (&address, second)];
    let ports = listeners.iter().flat_map(|&it| [(it, None), (it, for_commands.clone())]);
    let consoles = locked.cluster.nodes().iter().map(|it| ((&*it.http, main), Some("/".into())));
    let doors = Vec::from_iter(ports.chain(consoles).flat_map(|((address, offered), path)| {
        [Scram(Sha256), Scram(Sha512), Plain].map(|mechanism| Door {
            address: address.to_owned(),
            path: path.clone(),
            mechanism,
            is_offered: offered.contains(&mechanism) || mechanism == Plain && path.is_some(),
        })
    }));
    // Each with whether the new password works afterwards.
    type Way<'a> = (&'a str, &'a dyn Fn() -> Result<()>, bool);
    let ways: [Way; _] = [
        ("hawser user set", &|| set(NEW), true),
        ("hawser user delete", &|| say("user delete truck"), false),
        ("a new credential", &|| admin()?.set_credential("truck", hash, NEW), true),
        ("a deleted credential", &|| admin()?.delete_credential("truck", hash), false),
        ("hawser acl remove", &|| say("acl remove truck describe --cluster"), false),
        ("DeleteAcls", &|| admin()?.set_acls(&[], &[]), false),
        ("a denial", &|| say("acl add truck all --cluster --deny"), false),
    ];
    for (way, revoke, has_new) in ways {
        set(OLD).and_then(|()| say("acl add truck describe --cluster"))?;
        let mut open = Vec::new();
        for door in &doors {
            assert_eq!(door.serves(OLD)?, door.is_offered, "before {way}: {door:?}");
            if door.path.is_none() {
                open.extend(door.log_in(OLD)?);
            }
        }

        revoke()?;

        assert!(!open.iter_mut().any(is_served), "an open connection outlives {way}");
        for door in doors.iter().rev() {
            assert!(!door.serves(OLD)?, "after {way}: {door:?}");
            assert!(!has_new || door.serves(NEW)? == door.is_offered, "after {way}: {door:?}");
        }
    }
    locked.finish()
}

#[test]
fn what_is_revoked_is_gone_at_every_door_of_a_cluster_that_offers_sha_512() -> Result<()> {
    check(&[Scram(Sha512), Plain], &[Scram(Sha512)], Sha512)
}

#[test]
fn and_of_one_that_offers_sha_256_and_has_a_listener_with_plain_alone() -> Result<()> {
    check(&[Scram(Sha256), Plain], &[Plain], Sha256)
}

#[test]
fn and_of_one_that_offers_no_scram() -> Result<()> {
    ScramHash::ALL.into_iter().try_for_each(|hash| check(&[Plain], &[Plain], hash))
}

#[test]
fn a_login_whose_password_is_set_again_meanwhile_is_broken_off_and_not_refused() -> Result<()> {
    let locked = Locked::start(one_broker())?;
    let password = super::password("truck");
    feed(&mut locked.hawser("admin", "user set truck"), &password)?;
    let mut connection = Connection::to(locked.cluster.node(1).kafka.as_ref().unwrap())?;
    connection.call(&with!(SaslHandshakeRequest { mechanism: name(Scram(Sha512).name()) }), 1)?;
    let mut say = |words: String| {
        connection.call(&with!(SaslAuthenticateRequest { auth_bytes: words.into() }), 2)
    };
    let client = scram::Client::new(Sha512, "truck", &[1; 32]);
    let challenge = say(client.greeting())?.auth_bytes;
    let proof = client.prove(str::from_utf8(&challenge)?, &Secret::new(password));

    // Under another salt, as with the tools of Kafka.
    locked.log_in("admin")?.add_user("truck")?;

    let outcome = say(proof.context("no challenge")?.0);
    assert!(outcome.as_ref().is_err_and(|it| it.is::<std::io::Error>()), "{outcome:?}");
    locked.finish()
}
