//! Kafka's own tools manage users and ACLs; Java and librdkafka clients are held to them.

use std::io::{Read, Seek, Write};
use std::process::Command;

use anyhow::Result;
use hawser_harness::run;
use hawser_protocol::kafka::messages::{MetadataRequest, SaslHandshakeRequest};

use super::{Locked, one_broker, password};
use crate::client::Connection;

/// Runs one of Kafka's tools, or kcat, with a record on its input. Returns all that it printed.
fn shell(locked: &Locked, login: Login, line: &str) -> Result<String> {
    let (program, words) = line.split_once(' ').unwrap();
    let settings = tempfile::NamedTempFile::new()?;
    let mut command = match program {
        "kcat" => kcat(login)?,
        _ => java(login, program, &settings)?,
    };
    let option = if program == "kcat" { "-b" } else { "--bootstrap-server" };
    let mut input = tempfile::tempfile()?;
    input.write_all(b"parcel-17\n").and_then(|()| input.rewind())?;
    command.args([option, locked.cluster.bootstrap()]).args(words.split(' ')).stdin(input);
    let output = command.output()?;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

/// A mechanism, a user and a password.
type Login<'a> = (&'a str, &'a str, &'a str);

fn kcat((mechanism, user, password): Login) -> Result<Command> {
    let mut kcat = hawser_stock::kcat()?;
    kcat.args([
        "-m60",
        "-Xsecurity.protocol=sasl_plaintext",
        &format!("-Xsasl.mechanism={mechanism}"),
    ]);
    kcat.args([format!("-Xsasl.username={user}"), format!("-Xsasl.password={password}")]);
    Ok(kcat)
}

fn java(
    (mechanism, user, password): Login,
    tool: &str,
    mut settings: &tempfile::NamedTempFile,
) -> Result<Command> {
    let module = if mechanism == "PLAIN" { "plain.Plain" } else { "scram.Scram" };
    write!(
        settings,
        "security.protocol=SASL_PLAINTEXT\nsasl.mechanism={mechanism}\n\
         sasl.jaas.config=org.apache.kafka.common.security.{module}LoginModule required \
         username=\"{user}\" password=\"{password}\";"
    )?;
    let mut java = hawser_stock::java()?;
    java.arg("-XX:TieredStopAtLevel=1").arg(format!("org.apache.kafka.tools.{tool}"));
    java.arg("--command-config").arg(settings.path());
    Ok(java)
}

#[track_caller]
fn expect(locked: &Locked, login: Login, line: &str, wanted: &str) {
    let said = shell(locked, login, line).unwrap();
    assert!(said.contains(wanted), "`{line}` as {login:?} said, without `{wanted}`:\n{said}");
}

#[test]
fn java_and_librdkafka_get_only_what_kafkas_tools_have_granted() -> Result<()> {
    let locked =
        Locked::start(one_broker().set("broker.coordinator.initial_rebalance_delay", "1ms"))?;
    run(&mut locked.hawser("admin", "topic create scans --partitions 1"))?;
    let (admins, trucks) = (password("admin"), password("truck"));
    let [plain, sha256, sha512] =
        ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"].map(|it| (it, "truck", &*trucks));
    let check = |login, line: &str, wanted| expect(&locked, login, line, wanted);
    let admin = ("SCRAM-SHA-256", "admin", &*admins);
    let operate = |line: &str, wanted| check(admin, line, wanted);

    let user = "ConfigCommand --entity-type users --entity-name truck";
    let passwords = format!(
        "SCRAM-SHA-256=[password={trucks}],SCRAM-SHA-512=[iterations=8192,password={trucks}]"
    );
    operate(&format!("{user} --alter --add-config {passwords}"), "Completed");
    operate(&format!("{user} --describe"), "SCRAM-SHA-512=iterations=8192");
    check(plain, "ConsoleProducer --topic scans", "AuthorizationException");
    check(sha256, "kcat -P -t scans", "Topic authorization failed");

    let acls =
        "AclCommand --allow-principal User:truck --topic sc --resource-pattern-type prefixed";
    operate(&format!("{acls} --add --producer"), "Adding ACLs");
    shell(&locked, sha512, "ConsoleProducer --topic scans")?;
    check(plain, "kcat -P -t scans -Xtransactional.id=t", "Transactional Id authorization failed");
    shell(&locked, sha512, "kcat -P -t scans -Xenable.idempotence=true")?;
    let consume = "consumer.ConsoleConsumer --topic scans --group billing --from-beginning --max-messages 2 --timeout-ms 60000";
    check(sha256, consume, "GroupAuthorizationException");
    check(plain, "kcat -C -t scans -e", "Topic authorization failed");

    operate(&format!("{acls} --add --consumer --group billing"), "Adding ACLs");
    check(sha256, consume, "parcel-17\nparcel-17\n");
    check(sha512, "kcat -G billing-2 scans -o beginning -e -q", "parcel-17\nparcel-17\n");

    shell(&locked, admin, &format!("{acls} --remove --force --operation Write"))?;
    let listed = shell(
        &locked,
        ("PLAIN", "admin", &admins),
        "AclCommand --list --topic scans --resource-pattern-type match",
    )?;
    assert!(listed.contains("operation=READ") && !listed.contains("WRITE"), "{listed}");
    operate(&format!("{user} --alter --delete-config SCRAM-SHA-512"), "Completed");
    check(sha512, "TopicCommand --list", "SaslAuthenticationException");
    locked.finish()
}

/// As sarama and old clients do, when they are told to.
#[test]
fn after_the_oldest_handshake_messages_come_without_headers() -> Result<()> {
    let locked = Locked::start(one_broker())?;
    for (password, is_right) in [(&*password("admin"), true), ("hush-guess", false)] {
        let mut client = Connection::to(locked.cluster.bootstrap())?;
        client.call(&SaslHandshakeRequest::default().with_mechanism("PLAIN".into()), 0)?;
        let login = format!("\0admin\0{password}");
        client.0.write_all(&[&(login.len() as u32).to_be_bytes(), login.as_bytes()].concat())?;
        assert_eq!(client.0.read_exact(&mut [0; 4]).is_ok(), is_right);
        assert_eq!(client.call(&MetadataRequest::default(), 1).is_ok(), is_right);
    }
    locked.finish()
}

#[test]
fn java_and_librdkafka_are_told_of_a_wrong_password() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    for mechanism in ["PLAIN", "SCRAM-SHA-512"] {
        let guess = (mechanism, "truck", "hush-guess");
        expect(&locked, guess, "TopicCommand --list", "wrong user name or password");
        expect(&locked, guess, "kcat -P -t scans", "wrong user name or password");
    }
    let swapped = ("SCRAM-SHA-256", &*password("truck"), "truck");
    expect(&locked, swapped, "kcat -P -t scans", "wrong user name or password");
    locked.finish()
}
