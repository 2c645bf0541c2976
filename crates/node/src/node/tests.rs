//! A whole node inside the test's process, whose end would otherwise close every socket.

use std::net::{Ipv4Addr, SocketAddr};

use bytes::BytesMut;
use hawser_protocol::kafka::client;
use hawser_protocol::kafka::messages::ApiVersionsRequest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::*;
use crate::config::Source;

const DEADLINE: Duration = Duration::from_secs(60);

/// Free ports on a loopback address of this process's own, where no other test can take them.
fn addresses() -> [SocketAddr; 3] {
    let own = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    let reserved = [(); 3].map(|()| std::net::TcpListener::bind((own, 0)).unwrap());
    reserved.map(|it| it.local_addr().unwrap())
}

#[tokio::test]
async fn a_node_closes_its_port_when_it_begins_to_stop_and_its_connections_when_its_broker_has() {
    let (folder, [kafka, peer, http]) = (tempfile::tempdir().unwrap(), addresses());
    let settings = format!(
        r#"cluster = "billing"
        id = 1
        roles = ["broker", "controller"]
        disks = ["."]
        controllers = ["1@{peer}"]
        listen = {{ kafka = "{kafka}", peer = "{peer}", http = "{http}" }}"#
    );
    let config = settings.parse::<Source>().unwrap().to_config(folder.path()).unwrap();
    crate::founding::order(&config.disks).unwrap();
    let node = Node::start(&config).unwrap();
    let running = node.lifecycle.until(|state| state.broker == Some(Phase::Running));
    timeout(DEADLINE, running).await.expect("the broker does not start");
    let (mut connection, mut request) = (TcpStream::connect(kafka).await.unwrap(), BytesMut::new());
    client::encode_request(&ApiVersionsRequest::default(), 2, 1, &mut request).unwrap();
    connection.write_all(&request).await.unwrap();
    connection.read_u32().await.unwrap();

    node.lifecycle.advance(Role::Broker, Phase::Stopping);
    let refusal = async {
        while TcpStream::connect(kafka).await.is_ok() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(DEADLINE, refusal).await.expect("the port stays open");

    node.hand_over().await;
    let closure = timeout(DEADLINE, connection.read_to_end(&mut Vec::new())).await;
    closure.expect("the connection stays open").unwrap();
}
