//! The binary as its users meet it: real processes, sockets, signals and folders.

mod abandoned;
mod alerts;
mod browser;
mod certificates;
mod chart;
mod client;
mod command_line;
mod configs;
mod connections;
mod controllers;
mod demo;
mod dev;
mod disasters;
mod disks;
mod documents;
mod duplicate_id;
mod escapes;
mod full_file_system;
mod hidden;
mod limits;
mod listeners;
mod local_cluster;
mod log_start;
mod may_stop;
mod mirrors;
mod moves;
mod newest_versions;
mod node;
mod oauth;
mod replication_factor;
mod restart;
mod security;
mod share_members;
mod shell;
mod shortages;
mod tiering;
mod tls;
mod traffic;
mod two_clusters;
mod verify;
mod watching;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use hawser_harness::{Builder, Cluster};

/// The least that serves a client.
fn one_broker() -> Builder {
    Cluster::builder().brokers(1).controllers(1)
}

fn hawser() -> Command {
    Command::new(hawser_harness::binary().expect("cargo has built it"))
}

/// Runs a command that must fail, and returns what it said.
#[track_caller]
fn complaint_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(1), "{complaint}");
    complaint
}

/// Every file in a folder, with its bytes.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}
