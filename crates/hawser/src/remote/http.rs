//! Calls to a node's HTTP interface.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::RequestBuilder;
use ureq::config::ConfigBuilder;
use ureq::typestate::AgentScope;

use super::Login;

const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Client {
    address: String,
    scheme: &'static str,
    agent: ureq::Agent,
    authorization: Option<String>,
}

impl Client {
    pub fn logging_in(address: &str, login: &Login) -> Result<Self> {
        let (scheme, config) = match login.tls.read()? {
            Some(tls) => ("https", config(TIMEOUT).tls_config(tls.for_http()?)),
            None => ("http", config(TIMEOUT)),
        };
        let authorization = login.credentials()?.map(|(user, password)| {
            let token = BASE64_STANDARD.encode([user.as_bytes(), password.expose()].join(&b':'));
            format!("Basic {token}")
        });
        Ok(Self {
            address: address.to_owned(),
            scheme,
            agent: config.build().into(),
            authorization,
        })
    }

    pub fn new(address: &str) -> Self {
        Self::with_timeout(address, TIMEOUT)
    }

    pub fn with_timeout(address: &str, timeout: Duration) -> Self {
        let agent = config(timeout).build().into();
        Self { address: address.to_owned(), scheme: "http", agent, authorization: None }
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.read(self.sign(self.agent.get(self.url(path))).call())
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.read(self.sign(self.agent.post(self.url(path))).send_json(body))
    }

    fn url(&self, path: &str) -> String {
        format!("{}://{}{path}", self.scheme, self.address)
    }

    fn sign<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        self.authorization.iter().fold(request, |request, it| request.header("authorization", it))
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

fn config(timeout: Duration) -> ConfigBuilder<AgentScope> {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(timeout))
}
