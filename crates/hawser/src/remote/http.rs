//! Calls to a node's HTTP interface.
//!
//! # Invariant
//!
//! The password is sent only under `--sasl PLAIN`. Otherwise each call proves it by SCRAM, and no
//! answer from the other end can make it fall back.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hawser_access::sasl::Mechanism;
use hawser_access::{Secret, http, scram};
use hawser_protocol::peer::admin;
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::RequestBuilder;
use ureq::config::ConfigBuilder;
use ureq::http::header::{AUTHORIZATION, AsHeaderName, WWW_AUTHENTICATE};
use ureq::http::response::Parts;
use ureq::http::{StatusCode, Uri};
use ureq::typestate::{AgentScope, WithBody};

use super::Login;

const TIMEOUT: Duration = Duration::from_secs(30);
/// Each try but the first and the last has lost to another client's change.
const MOST_TRIES: usize = 1000;

pub struct Client {
    address: String,
    scheme: &'static str,
    agent: ureq::Agent,
    credentials: Option<Credentials>,
    operators_token: Option<Vec<u8>>,
}

struct Credentials {
    mechanism: Mechanism,
    user: String,
    password: Secret,
}

/// The credentials for one HTTP request.
struct Signature {
    authorization: String,
    /// The server signature by which the node proves that it knows the password too.
    expected_proof: Option<String>,
}

/// The request reached another process than it was meant for, which did nothing.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Misdirected(String);

/// The node at this address does not know the request, or its answer has another shape.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} seems to run another release than this command; finish the upgrade, or use that release's `hawser`"
)]
pub struct OtherRelease(String);

type Reply = Result<ureq::http::Response<ureq::Body>, ureq::Error>;

impl Client {
    pub fn logging_in(address: &str, login: &Login) -> Result<Self> {
        let (scheme, config) = match login.tls.read()? {
            Some(tls) => ("https", config(TIMEOUT).tls_config(tls.for_http()?)),
            None => ("http", config(TIMEOUT)),
        };
        let credentials = login.credentials()?.map(|(user, password)| Credentials {
            mechanism: login.mechanism(),
            user: user.to_owned(),
            password,
        });
        let (agent, operators_token) = (config.build().into(), login.operators_token()?);
        Ok(Self { address: address.to_owned(), scheme, agent, credentials, operators_token })
    }

    pub fn new(address: &str) -> Self {
        Self::with_timeout(address, TIMEOUT)
    }

    pub fn with_timeout(address: &str, timeout: Duration) -> Self {
        let agent = config(timeout).build().into();
        Self {
            address: address.to_owned(),
            scheme: "http",
            agent,
            credentials: None,
            operators_token: None,
        }
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(self.agent.get(self.url(path)), RequestBuilder::call)
    }

    pub fn get_within<T: DeserializeOwned>(&self, path: &str, timeout: Duration) -> Result<T> {
        let request = self.agent.get(self.url(path)).config().timeout_global(Some(timeout)).build();
        self.call(request, RequestBuilder::call)
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        self.call(self.agent.post(self.url(path)), |request| send(request, body))
    }

    /// Says what it has seen, so that a copy which arrives after it was given up undoes nothing.
    pub fn ask(&self, path: &str, request: &admin::Request) -> Result<admin::Reply> {
        let mut seen = 0;
        for _ in 0..MOST_TRIES {
            let post = self.agent.post(self.url(path)).header(hawser_node::api::SEEN, seen);
            match self.call(post, |post| post.send_json(request))? {
                admin::Reply::Overtaken(index) => seen = index,
                reply => return Ok(reply),
            }
        }
        anyhow::bail!("nothing was done, since others keep changing the same thing; try again")
    }

    pub fn post_within<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        let request =
            self.agent.post(self.url(path)).config().timeout_global(Some(timeout)).build();
        self.call(request, |request| send(request, body))
    }

    fn url(&self, path: &str) -> String {
        format!("{}://{}{path}", self.scheme, self.address)
    }

    fn call<B, T: DeserializeOwned>(
        &self,
        mut request: RequestBuilder<B>,
        send: impl FnOnce(RequestBuilder<B>) -> Reply,
    ) -> Result<T> {
        let (address, mut expected_proof) = (&self.address, None);
        if let Some(signature) =
            self.sign(request.uri_ref().context("that address is not valid")?)?
        {
            request = request.header(AUTHORIZATION, signature.authorization);
            expected_proof = signature.expected_proof;
        }
        if let Some(token) = &self.operators_token {
            request =
                request.header(hawser_node::api::OPERATORS_TOKEN, BASE64_STANDARD.encode(token));
        }
        let (head, text) = self.read(send(request))?;
        if head.status == StatusCode::MISDIRECTED_REQUEST {
            return Err(Misdirected(format!("{address} says: {}", text.trim())).into());
        }
        ensure!(
            head.status != StatusCode::NOT_FOUND || !text.is_empty(),
            OtherRelease(address.clone())
        );
        ensure!(head.status.is_success(), "{address} says: {}", text.trim());
        let proof = header(&head, http::AUTHENTICATION_INFO).and_then(http::parse_data_parameter);
        ensure!(proof == expected_proof, "{address} does not know the password itself");
        serde_json::from_str(&text).with_context(|| OtherRelease(address.clone()))
    }

    /// `None` if there is no user to log in as, or if the node asks for no password.
    fn sign(&self, url: &Uri) -> Result<Option<Signature>> {
        let Some(Credentials { mechanism, user, password }) = &self.credentials else {
            return Ok(None);
        };
        let &Mechanism::Scram(hash) = mechanism else {
            let token = BASE64_STANDARD.encode([user.as_bytes(), password.expose()].join(&b':'));
            let authorization = match mechanism {
                Mechanism::OAuthBearer => format!("Bearer {}", str::from_utf8(password.expose())?),
                _ => format!("Basic {token}"),
            };
            return Ok(Some(Signature { authorization, expected_proof: None }));
        };
        // The agent keeps this connection for the request that answers the challenge.
        let client = scram::Client::new(hash, user, &rand::random());
        let greeting = http::scram_header(hash, &client.greeting());
        let request = self.agent.get(url).header(AUTHORIZATION, greeting);
        let ((head, text), address) = (self.read(request.call())?, &self.address);
        ensure!(head.status != StatusCode::SERVICE_UNAVAILABLE, "{address} says: {}", text.trim());
        let Some(challenge) = header(&head, WWW_AUTHENTICATE) else { return Ok(None) };
        let (_, challenge) = http::parse_scram_header(challenge)
            .with_context(|| format!("{address} sent no valid SCRAM challenge: {}", text.trim()))?;
        let (proof, expected_proof) = client
            .prove(&challenge, password)
            .with_context(|| format!("{address} sent no valid SCRAM challenge"))?;
        let authorization = http::scram_header(hash, &proof);
        Ok(Some(Signature { authorization, expected_proof: Some(expected_proof) }))
    }

    fn read(&self, reply: Reply) -> Result<(Parts, String)> {
        let silence = || format!("no node answers HTTP at {}", self.address);
        let (head, mut body) = reply.with_context(silence)?.into_parts();
        Ok((head, body.with_config().limit(u64::MAX).read_to_string()?))
    }
}

/// The library's own method would indent the text.
fn send(request: RequestBuilder<WithBody>, body: &impl Serialize) -> Reply {
    request
        .content_type("application/json")
        .send(serde_json::to_vec(body).map_err(ureq::Error::Json)?)
}

fn header(head: &Parts, name: impl AsHeaderName) -> Option<&str> {
    head.headers.get(name)?.to_str().ok()
}

fn config(timeout: Duration) -> ConfigBuilder<AgentScope> {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(timeout))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use hawser_mirror::survey::Survey;

    use super::*;

    #[test]
    fn an_unknown_route_and_an_answer_of_another_shape_are_put_down_to_the_release() {
        for (status, body) in [("404 Not Found", ""), ("200 OK", r#"{"topics":{},"groups":{}}"#)] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let client = Client::new(&listener.local_addr().unwrap().to_string());
            std::thread::spawn(move || {
                let (mut socket, _) = listener.accept()?;
                BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
                write!(socket, "HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
            });

            let why = client.get::<Survey>("/").unwrap_err();

            assert!(why.to_string().contains("another release"), "{why:#}");
        }
    }
}
