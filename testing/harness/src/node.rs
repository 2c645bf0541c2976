//! One node as `cluster.json` describes it, and what can be asked of it without owning it.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::Metrics;
use crate::http::{agent, get};

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub id: u32,
    pub roles: Vec<String>,
    /// Of its latest start.
    pub pid: u32,
    pub kafka: Option<String>,
    /// Where it listens for other nodes.
    pub peer: String,
    pub http: String,
    pub disks: Vec<PathBuf>,
    pub log: PathBuf,
    pub command: Vec<String>,
}

impl Node {
    pub fn is_broker(&self) -> bool {
        self.kafka.is_some()
    }

    pub fn is_ready(&self) -> bool {
        self.get("/ready").is_ok()
    }

    /// True also of a broker that is not ready because none of its disks works.
    pub fn has_started(&self) -> bool {
        let health = self.get("/health").ok().and_then(|text| serde_json::from_str(&text).ok());
        let role = if self.is_broker() { "broker" } else { "controller" };
        health.is_some_and(|health: serde_json::Value| health[role] == "running")
    }

    pub fn metrics(&self) -> Result<Metrics> {
        Metrics::read(&self.http)
    }

    /// The body of a successful answer.
    pub fn get(&self, path: &str) -> Result<String> {
        get(&self.http, path)
    }

    pub fn post(&self, path: &str, json: &serde_json::Value) -> Result<serde_json::Value> {
        let url = format!("http://{}{path}", self.http);
        let body =
            agent().post(&url).send_json(json).and_then(|reply| reply.into_body().read_json());
        body.with_context(|| format!("POST {url}"))
    }

    /// One of the kernel's figures for its process, such as `VmHWM` or `RssAnon`.
    pub fn memory_bytes(&self, figure: &str) -> Result<usize> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid))?;
        let line = status.lines().find_map(|line| line.strip_prefix(figure)?.strip_prefix(':'));
        let kibibytes = line.context("no such figure")?.trim_end_matches("kB").trim();
        Ok(kibibytes.parse::<usize>()? << 10)
    }

    /// All that it has logged, over all its starts.
    pub fn log_text(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    pub fn log_tail(&self, lines: usize) -> String {
        last_lines(&self.log_text(), lines)
    }
}

pub fn last_lines(text: &str, count: usize) -> String {
    let all: Vec<&str> = text.lines().collect();
    all[all.len().saturating_sub(count)..].join("\n")
}
