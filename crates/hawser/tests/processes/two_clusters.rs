//! Commands whose addresses lead to two clusters with the same name, as forwarded ports may.

use std::net::{TcpListener, TcpStream};

use anyhow::Result;
use hawser_harness::Cluster;

use crate::shell::{command, say};
use crate::{complaint_of, one_broker};

/// Passes the connections to a new address on to each of `to` in turn, for as long as the tests run.
pub fn forward(to: &[&str]) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (address, to) =
        (listener.local_addr()?, Vec::from_iter(to.iter().map(|it| it.to_string())));
    std::thread::spawn(move || {
        for (near, to) in listener.incoming().flatten().zip(to.iter().cycle()) {
            let Ok(far) = TcpStream::connect(to) else { continue };
            let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            for (mut source, mut sink) in [(near, far), back] {
                std::thread::spawn(move || {
                    _ = std::io::copy(&mut source, &mut sink);
                    sink.shutdown(std::net::Shutdown::Both)
                });
            }
        }
    });
    Ok(address.to_string())
}

fn with_topic(name: &str) -> Result<Cluster> {
    let cluster = one_broker().start()?;
    say(&cluster, &format!("topic create {name} --partitions 1"))?;
    Ok(cluster)
}

#[test]
fn a_command_does_nothing_in_a_cluster_to_which_its_address_has_come_to_lead() -> Result<()> {
    let billing = with_topic("invoices")?;
    let test = one_broker().set("advertise.kafka", billing.bootstrap()).start()?;
    say(&test, "topic create scratch --partitions 1")?;

    for (words, lookups) in [("topic delete scratch", 2), ("drain 1", 1)] {
        let fickle =
            forward(&[vec![test.bootstrap(); lookups], vec![billing.bootstrap()]].concat())?;
        let mut command = command(&test, words);
        let complaint = complaint_of(command.env("HAWSER_BOOTSTRAP", &fickle));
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
