//! Calls to a node's HTTP interface.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Client {
    address: String,
    agent: ureq::Agent,
}

impl Client {
    pub fn new(address: &str) -> Self {
        Self::with_timeout(address, TIMEOUT)
    }

    pub fn with_timeout(address: &str, timeout: Duration) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(timeout)).build().into();
        Self { address: address.to_owned(), agent }
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.read(self.agent.get(self.url(path)).call())
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.read(self.agent.post(self.url(path)).send_json(body))
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    fn read<T: DeserializeOwned>(
        &self,
        reply: Result<ureq::http::Response<ureq::Body>, ureq::Error>,
    ) -> Result<T> {
        let address = &self.address;
        let (head, mut body) =
            reply.with_context(|| format!("no node answers HTTP at {address}"))?.into_parts();
        let text = body.with_config().limit(u64::MAX).read_to_string()?;
        ensure!(head.status.is_success(), "{address} says: {}", text.trim());
        serde_json::from_str(&text).with_context(|| format!("{address} gave an unexpected answer"))
    }
}
