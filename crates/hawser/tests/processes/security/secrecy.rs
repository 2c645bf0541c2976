//! What an eavesdropper, a guesser or a user without rights can find out.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use hawser_harness::run;
use hawser_protocol::kafka::messages::delete_topics_request::DeleteTopicState;
use hawser_protocol::kafka::messages::metadata_request::MetadataRequestTopic;
use hawser_protocol::kafka::messages::*;

use super::http::{answer, login, status};
use super::{Locked, one_broker, password, with};

/// Relays connections to `address`. Returns its own address, and all that callers send.
fn wiretap(address: &str) -> Result<(String, mpsc::Receiver<Vec<u8>>)> {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0")?, address.to_owned());
    let (own, (tap, overheard)) = (listener.local_addr()?.to_string(), mpsc::channel());
    thread::spawn(move || {
        for caller in listener.incoming().flatten() {
            let (node, mut bytes) = (TcpStream::connect(&address).unwrap(), [0; 4096]);
            let (mut from, mut to) = (node.try_clone().unwrap(), caller.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            while let Ok(count @ 1..) = (&caller).read(&mut bytes) {
                tap.send(bytes[..count].to_vec()).unwrap();
                (&node).write_all(&bytes[..count]).unwrap();
            }
        }
    });
    Ok((own, overheard))
}

#[test]
fn the_command_line_never_sends_its_password_and_its_login_cannot_be_replayed() -> Result<()> {
    let locked = Locked::start(one_broker().set("testing.fault_injection", true))?;
    let node = locked.cluster.node(1);
    let (address, overheard) = wiretap(&node.http)?;
    let mut command = Command::new(hawser_harness::binary()?);
    command.args(["fault", "--http", &address, "heal", "--user", "admin"]);
    run(command.env("HAWSER_PASSWORD", password("admin")))?;

    let overheard = String::from_utf8(overheard.try_iter().flatten().collect())?;
    let logins = Vec::from_iter(overheard.lines().filter(|it| it.starts_with("authorization")));
    assert!(!logins.is_empty(), "{overheard}");
    for login in logins {
        let token = login.rsplit(' ').next().unwrap().trim_start_matches("data=");
        let decoded = String::from_utf8(BASE64_STANDARD.decode(token)?)?;
        assert!(!decoded.contains(&password("admin")), "it sent {decoded}");
        assert_eq!(status(node, "GET /metrics", &[login]), 401);
    }
    locked.finish()
}

/// A slow machine only makes this pass more easily.
#[test]
fn parallel_connections_do_not_make_guessing_faster() -> Result<()> {
    const GUESSES: u32 = 50;
    let locked = Locked::start(one_broker())?;
    let (node, start) = (locked.cluster.node(1), Instant::now());
    thread::scope(|scope| {
        for number in 0..GUESSES / 2 {
            let guess = login("van", &format!("guess-{number}"));
            scope.spawn(move || assert_eq!(status(node, "GET /", &[&guess]), 401));
            scope.spawn(|| assert!(locked.log_in("van").is_err()));
        }
        assert!(locked.log_in("admin").is_ok());
    });
    assert!(start.elapsed() > Duration::from_secs(3), "{GUESSES} took {:?}", start.elapsed());
    locked.finish()
}

#[test]
fn asking_by_id_reveals_no_name() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut admin, mut truck) = (locked.log_in("admin")?, locked.log_in("truck")?);
    let id = admin.call(&with!(MetadataRequest { topics: None }), 12)?.topics[0].topic_id;

    let by_id = with!(DeleteTopicState { name: None, topic_id: id });
    let deleted = truck.call(&with!(DeleteTopicsRequest { topics: vec![by_id] }), 6)?;
    let by_id = with!(MetadataRequestTopic { name: None, topic_id: id });
    let described = truck.call(&with!(MetadataRequest { topics: Some(vec![by_id]) }), 12)?;
    let truck = login("truck", &password("truck"));
    let posted = answer(locked.cluster.node(1), r#"POST /admin {"DeleteTopics":[1]}"#, &[&truck]);

    let told = format!("{deleted:?} {described:?} {posted}");
    assert!(!told.contains("scans"), "{told}");
    assert_eq!(told.matches("lacks the right to Delete").count(), 2, "{told}");
    locked.finish()
}
