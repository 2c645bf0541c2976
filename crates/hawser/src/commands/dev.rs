//! `hawser dev`: one process with both roles, and no configuration.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use hawser_node::config::{Override, Source};

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the data is kept
    #[arg(long, default_value = "hawser-dev")]
    dir: PathBuf,
    /// The Kafka port. The next is for nodes, and the one after that for the console
    #[arg(long, default_value_t = 9092, value_parser = clap::value_parser!(u16).range(1..=65533))]
    port: u16,
    /// Listen on this address. Nobody is asked to log in, so whoever reaches it can do anything
    #[arg(long, default_value = "127.0.0.1", value_name = "IP")]
    listen: IpAddr,
    /// Give the node this setting; see docs/configuration.md
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

pub fn run(&Arguments { ref dir, port, listen, ref set }: &Arguments) -> Result<()> {
    let peer = format!("127.0.0.1:{}", port + 1);
    let mut source = Source::default();
    source.set("cluster", "dev");
    source.set("id", 1);
    source.set("roles", vec!["broker", "controller"]);
    source.set("disks", vec!["disk-0"]);
    source.set("controllers", vec![format!("1@{peer}")]);
    source.set("listen.kafka", SocketAddr::new(listen, port).to_string());
    source.set("listen.peer", peer);
    source.set("listen.http", SocketAddr::new(listen, port + 2).to_string());
    source.set("security.allow_unauthenticated", !listen.is_loopback());
    if listen.is_unspecified() {
        source.set("advertise.kafka", format!("127.0.0.1:{port}"));
    }
    // There is no other node to wait for.
    source.set("controller.election_timeout", "100ms");
    source.set("broker.heartbeat_interval", "25ms");
    source.apply(set);
    let config = source.to_config(&std::path::absolute(dir)?)?;
    let is_empty = |disk: &PathBuf| match disk.read_dir() {
        Ok(mut names) => names.all(|it| it.is_ok_and(|it| it.file_name() == "lost+found")),
        Err(error) => error.kind() == ErrorKind::NotFound,
    };
    if config.disks.iter().all(is_empty) {
        hawser_node::founding::order(&config.disks)?;
    }
    for disk in config.disks.iter().chain(&config.tiering.folder()) {
        std::fs::create_dir_all(disk).with_context(|| format!("cannot make {}", disk.display()))?;
    }
    let (kafka, http) = (config.advertised_kafka(), config.listen.http.port);
    println!("Kafka clients: {kafka}\nConsole: http://localhost:{http}/");
    hawser_node::run(&config)
}
