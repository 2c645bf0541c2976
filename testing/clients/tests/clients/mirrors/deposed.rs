//! A broker that has lost Kafka's controller goes on listing itself as a leader.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;

use super::{QUICK, mirror, records};

/// Relays connections to `target`, for as long as somebody takes them from the receiver.
fn relay(target: String) -> Result<(String, mpsc::Receiver<TcpStream>)> {
    let (listener, (sender, connections)) = (TcpListener::bind("127.0.0.1:0")?, mpsc::channel());
    let address = listener.local_addr()?.to_string();
    std::thread::spawn(move || -> Result<()> {
        loop {
            let (near, far) = (listener.accept()?.0, TcpStream::connect(&target)?);
            sender.send(near.try_clone()?)?;
            for (mut from, mut to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    Ok((address, connections))
}

#[test]
fn a_broker_that_lists_old_leaders_is_not_believed() -> Result<()> {
    let (mut old, new) = (Subject::kafka_with(3, &QUICK)?, Subject::hawser(1)?);
    let brokers = Vec::from_iter(old.bootstrap().split(',').map(str::to_owned));
    let Subject::Kafka(kafka, folder) = &mut old else { unreachable!() };
    let properties = std::fs::read_to_string(folder.path().join("node-3/server.properties"))?;
    let (voter, controller) =
        properties.lines().find_map(|it| it.split_once('@')).context("no voter")?;
    let (address, connections) = relay(controller.to_owned())?;
    kafka.spawn_with(3, |it| _ = it.args(["--override", &format!("{voter}@{address}")]))?;
    kafka.wait_until_ready(3)?;
    old.admin().create_topic("scans", 3)?;
    mirror(&new, &format!("create old --from {}", brokers[2]))?;
    mirror(&new, "status old --wait 3m")?;
    let sound = Admin::new(&brokers[0]);
    let partition =
        (0..3).find(|&it| sound.leader("scans", it).ok() == Some(3)).context("it leads none")?;

    let open = Vec::from_iter(connections.try_iter());
    drop(connections);
    open.iter().for_each(|it| _ = it.shutdown(Shutdown::Both));
    retry(|| {
        ensure!(sound.leader("scans", partition)? != 3, "it still leads");
        Ok(())
    })?;
    let mut kcat = hawser_stock::kcat()?;
    Program::run(
        kcat.args(["-P", "-b", &brokers[0], "-t", "scans", "-p", &partition.to_string()]),
        "late\n",
    )?;
    mirror(&new, "promote old --wait 1m")?;

    assert_eq!(records(&new, "scans")?.len(), 1);
    new.finish()
}
