//! Requests to a node's HTTP port.

use std::time::Duration;

use anyhow::{Context, Result};

const HTTP_TIMEOUT: Duration = Duration::from_secs(10);

pub fn get(http: &str, path: &str) -> Result<String> {
    let url = format!("http://{http}{path}");
    let body = agent().get(&url).call().and_then(|reply| reply.into_body().read_to_string());
    body.with_context(|| format!("GET {url}"))
}

pub fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).timeout_global(Some(HTTP_TIMEOUT)).build().into()
}
