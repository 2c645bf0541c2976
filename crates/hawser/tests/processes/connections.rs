//! Many clients, and bad ones.

use std::io::{Read, Write};

use anyhow::Result;
use hawser_harness::wait_until;
use hawser_protocol::kafka::messages::ApiVersionsRequest;

use crate::client::{self, Connection};
use crate::one_broker;

/// Under the usual limit of 1,024 open files.
const CONNECTIONS: usize = 700;

#[test]
fn idle_connections_and_false_lengths_take_next_to_no_memory() -> Result<()> {
    let cluster = one_broker().start()?;
    let node = cluster.node(1);
    let before = node.memory_bytes("RssAnon")?;
    let mut connections = Vec::new();
    for _ in 0..CONNECTIONS {
        let mut connection = Connection::to(cluster.bootstrap())?;
        connection.call(&ApiVersionsRequest::default(), 0)?;
        connection.0.write_all(&[0x01, 0, 0, 0, 0, 0])?;
        connections.push(connection);
    }
    let each = node.memory_bytes("RssAnon")?.saturating_sub(before) / CONNECTIONS;
    assert!(each < 8 << 10, "a connection takes {each} bytes");
    client::write(cluster.bootstrap(), "parcel-17")?;

    drop(connections);
    let open = || node.metrics().unwrap().sum("hawser_client_connections");
    wait_until("the connections to be let go", || open() == Some(0.0))?;
    cluster.finish()
}

#[test]
fn nonsense_on_any_port_closes_its_connection_and_harms_nobody() -> Result<()> {
    let cluster = one_broker().start()?;
    let node = cluster.node(1);
    for address in [cluster.bootstrap(), &node.peer, &node.http, &cluster.node(1001).peer] {
        let mut connection = Connection::to(address)?;
        connection.0.write_all(&[0xff; 64])?;
        let end = connection.0.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(end, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)), "{end:?}");
    }
    client::write(cluster.bootstrap(), "parcel-17")?;
    client::expect(cluster.bootstrap(), &["parcel-17"])?;
    cluster.finish()
}
