//! Commands whose addresses lead to two clusters with the same name, as forwarded ports may.

use std::net::{TcpListener, TcpStream};

use anyhow::Result;
use hawser_harness::Cluster;

use crate::shell::{command, say};
use crate::{complaint_of, one_broker};

/// Passes every connection to `from` on to `to`, for as long as the tests run.
fn forward(from: &str, to: &str) -> Result<()> {
    let (listener, to) = (TcpListener::bind(from)?, to.to_owned());
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&to) else { continue };
            let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            for (mut source, mut sink) in [(near, far), back] {
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut source, &mut sink);
                    sink.shutdown(std::net::Shutdown::Both)
                });
            }
        }
    });
    Ok(())
}

fn with_topic(name: &str) -> Result<Cluster> {
    let cluster = one_broker().start()?;
    say(&cluster, &format!("topic create {name} --partitions 1"))?;
    Ok(cluster)
}

#[test]
fn a_command_does_nothing_in_a_cluster_that_has_its_brokers_http_port() -> Result<()> {
    let (test, billing) = (with_topic("scratch")?, with_topic("invoices")?);
    let elsewhere = |address: &str| address.replace("127.0.0.1", "127.0.0.2");
    forward(&elsewhere(test.bootstrap()), test.bootstrap())?;
    forward(&elsewhere(&test.node(1).http), &billing.node(1).http)?;

    for words in ["topic delete scratch", "drain 1"] {
        let mut command = command(&test, words);
        let complaint = complaint_of(command.env("HAWSER_BOOTSTRAP", elsewhere(test.bootstrap())));
        assert!(complaint.contains("nothing was done"), "{complaint}");
    }

    assert!(say(&billing, "topic list")?.contains("invoices"));
    test.finish().and(billing.finish())
}

#[test]
fn a_command_does_not_follow_an_advertised_address_into_another_cluster() -> Result<()> {
    let billing = with_topic("scans")?;
    let test = one_broker().set("advertise.kafka", billing.bootstrap()).start()?;

    let complaint = complaint_of(&mut command(&test, "disk open --broker 1 /no/such/disk"));

    assert!(complaint.contains("belongs to another cluster"), "{complaint}");
    test.finish().and(billing.finish())
}
