//! Authenticates a Kafka client, before any of its requests reaches the broker.
//!
//! # Invariant
//!
//! Until it has logged in, a client can send only a few ApiVersions and SASL requests, and can make the
//! node keep only a few kilobytes, or a token, for a few seconds. Nothing is read beyond the end of its login.

use std::fmt::Display;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hawser_access::sasl::{Mechanism, Step};
use hawser_access::{Proof, User};
use hawser_broker::Greeting;
use hawser_protocol::kafka::client::CLIENT_ID;
use hawser_protocol::kafka::messages::{ApiKey, SaslAuthenticateResponse, SaslHandshakeResponse};
use hawser_protocol::kafka::{
    ErrorCode, Header, Request, RequestBody, Response, api_versions, refuse_if_misrouted,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use super::frames::begins_http;
use crate::authenticator::{Authenticator, BadToken, Caller, NoLogin};
use crate::listener::Listener;
use crate::socket::Presence;

const TIMEOUT: Duration = Duration::from_secs(20);
const MAX_FRAME_BYTES: usize = 8 << 10;
/// A token may list hundreds of groups.
pub const MAX_TOKEN_FRAME_BYTES: usize = 32 << 10;
/// A client asks once, and again in an older version if need be. This leaves it two to spare.
const MAX_API_VERSIONS: usize = 4;
const EXPECTED: [ApiKey; 3] =
    [ApiKey::ApiVersions, ApiKey::SaslHandshake, ApiKey::SaslAuthenticate];
const REFUSAL: &str = "wrong user name or password";

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Closed(#[from] io::Error),
    #[error("its login was refused")]
    Refused,
    #[error("this node cannot serve it now")]
    TurnedAway,
    #[error("it did not begin with a SASL login; check its security.protocol")]
    OutOfTurn,
    #[error("it asked for a mechanism that its listener does not offer")]
    Mechanism,
    #[error("it did not log in within {TIMEOUT:?}")]
    TooSlow,
    #[error(
        "its certificate has no subject, or none that security.principal_mapping_rules gives a name"
    )]
    Nameless,
    /// With what has been read of its request.
    #[error("it speaks HTTP")]
    Http(Bytes),
}

/// Finds out who the client is: by its certificate if it has shown one, or else by a SASL login.
/// Sets `software` if the client names its software meanwhile.
pub async fn identify(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    certificate: Option<&[u8]>,
    (listener, authenticator): (&Listener, &Arc<Authenticator>),
    (client, presence): (IpAddr, &Presence),
    software: &mut Option<Greeting>,
) -> Result<User, Failure> {
    if let Some(certificate) = certificate {
        return authenticator.certified(certificate).ok_or(Failure::Nameless);
    }
    let login = Login {
        stream,
        listener,
        authenticator,
        caller: Caller { address: client, offer: &listener.offer, presence: Some(presence) },
        software,
        is_bare: false,
        max_frame_bytes: MAX_FRAME_BYTES,
    };
    Box::pin(timeout(TIMEOUT, login.run())).await.unwrap_or(Err(Failure::TooSlow))
}

/// `user` is given once the login is complete.
pub fn acceptance(user: Option<&User>) -> SaslAuthenticateResponse {
    let response = SaslAuthenticateResponse::default().with_error_message(None);
    match user.map(|it| &it.proof) {
        Some(Proof::Token { lifetime }) => {
            response.with_session_lifetime_ms(lifetime.as_millis() as i64)
        }
        _ => response,
    }
}

pub fn refusal(why: impl Display) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default()
        .with_error_code(ErrorCode::SaslAuthenticationFailed.code())
        .with_error_message(Some(format!("Authentication failed: {why}").into()))
}

struct Login<'a, S> {
    stream: &'a mut S,
    listener: &'a Listener,
    authenticator: &'a Arc<Authenticator>,
    caller: Caller<'a>,
    software: &'a mut Option<Greeting>,
    /// After a SaslHandshake of version 0, messages have a length and no header.
    is_bare: bool,
    max_frame_bytes: usize,
}

/// One of the mechanism's own messages, and the request that it came in.
struct Message {
    bytes: Bytes,
    header: Option<Header>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Login<'_, S> {
    async fn run(mut self) -> Result<User, Failure> {
        let mechanism = self.agree_on_mechanism().await?;
        if mechanism == Mechanism::OAuthBearer {
            self.max_frame_bytes = MAX_TOKEN_FRAME_BYTES;
        }
        let mut message = self.receive().await?;
        let (authenticator, caller) = (self.authenticator, self.caller);
        let outcome = match authenticator.begin_login(caller, mechanism, &message.bytes).await {
            Ok(Step::Challenge(challenge, proving)) => {
                self.reply(&message, challenge, None).await?;
                message = self.receive().await?;
                authenticator.finish_login(caller, proving, &message.bytes).await
            }
            Ok(Step::Check { name, password }) => {
                let checked = authenticator.check_password(caller, name, password).await;
                checked.map(|user| (user, String::new()))
            }
            Ok(Step::Token { token, named }) => {
                match authenticator.check_token(caller, token, named).await {
                    Ok(user) => Ok((user, String::new())),
                    Err(BadToken::Undecided) => Err(NoLogin::Undecided),
                    Err(why) => return self.refuse(&message, why).await,
                }
            }
            Err(why) => Err(why),
        };
        match outcome {
            Ok((user, final_message)) => {
                self.reply(&message, final_message, Some(&user)).await.map(|()| user)
            }
            Err(NoLogin::Wrong) => self.refuse(&message, REFUSAL).await,
            // Most clients give up at a refusal, but not when their connection closes.
            Err(NoLogin::Undecided) => Err(Failure::Refused),
        }
    }

    async fn agree_on_mechanism(&mut self) -> Result<Mechanism, Failure> {
        let mut api_versions_left = MAX_API_VERSIONS;
        loop {
            let Request { header, body } = self.read_request().await?;
            let asked = match body {
                RequestBody::SaslHandshake(asked) => asked,
                RequestBody::ApiVersions(asked) => {
                    *self.software = Some(Greeting::new(&asked, header.version));
                    api_versions_left =
                        api_versions_left.checked_sub(1).ok_or(Failure::OutOfTurn)?;
                    let has_share_groups = self.authenticator.serves_share_groups.load(Relaxed);
                    let (cluster, node) = &self.authenticator.cluster_and_node;
                    let answer = refuse_if_misrouted(&asked, cluster, *node)
                        .unwrap_or_else(|| api_versions(header.version, has_share_groups));
                    self.respond(&header, answer).await?;
                    continue;
                }
                _ => return Err(Failure::OutOfTurn),
            };
            let offered = self.listener.offer.mechanisms();
            let chosen = Mechanism::named(&asked.mechanism).filter(|it| offered.contains(it));
            if let Some(chosen) = chosen
                && self.may_be_kafkajs(&header)
                && (!chosen.takes_password() && self.authenticator.lacks_keys()
                    || !self.authenticator.is_up_to_date().await)
            {
                return Err(Failure::TurnedAway);
            }
            let code = chosen.map_or(ErrorCode::UnsupportedSaslMechanism.code(), |_| 0);
            let names = offered.iter().map(|mechanism| mechanism.name().into()).collect();
            let response = SaslHandshakeResponse::default().with_mechanisms(names);
            self.respond(&header, response.with_error_code(code)).await?;
            self.is_bare = header.version == 0;
            return chosen.ok_or(Failure::Mechanism);
        }
    }

    /// KafkaJS takes a closure after the handshake for a wrong password, and gives up. So if its login
    /// cannot be judged it is closed before that, although it has not yet said whether it is the admin.
    fn may_be_kafkajs(&self, handshake: &Header) -> bool {
        self.software.as_ref().is_none_or(|it| it.name.is_empty())
            && handshake.client_id.as_deref() != Some(CLIENT_ID)
    }

    async fn receive(&mut self) -> Result<Message, Failure> {
        if self.is_bare {
            return Ok(Message { bytes: self.read_frame().await?, header: None });
        }
        match self.read_request().await? {
            Request { header, body: RequestBody::SaslAuthenticate(request) } => {
                Ok(Message { bytes: request.auth_bytes, header: Some(header) })
            }
            _ => Err(Failure::OutOfTurn),
        }
    }

    async fn reply(
        &mut self,
        to: &Message,
        words: String,
        user: Option<&User>,
    ) -> Result<(), Failure> {
        let Some(header) = &to.header else {
            return self
                .write(&[&(words.len() as u32).to_be_bytes(), words.as_bytes()].concat())
                .await;
        };
        self.respond(header, acceptance(user).with_auth_bytes(words.into())).await
    }

    async fn refuse(&mut self, to: &Message, why: impl Display) -> Result<User, Failure> {
        if let Some(header) = &to.header {
            self.respond(header, refusal(why)).await?;
        }
        Err(Failure::Refused)
    }

    async fn read_request(&mut self) -> Result<Request, Failure> {
        let frame = self.read_frame().await?;
        if !EXPECTED.iter().any(|&key| frame.starts_with(&(key as i16).to_be_bytes())) {
            return Err(Failure::OutOfTurn);
        }
        Request::decode(frame).map_err(|_| Failure::OutOfTurn)
    }

    async fn read_frame(&mut self) -> Result<Bytes, Failure> {
        let length = self.stream.read_u32().await?;
        if begins_http(&length.to_be_bytes()) {
            return Err(Failure::Http(Bytes::copy_from_slice(&length.to_be_bytes())));
        }
        if length as usize > self.max_frame_bytes {
            return Err(Failure::OutOfTurn);
        }
        let mut frame = vec![0; length as usize];
        self.stream.read_exact(&mut frame).await?;
        Ok(frame.into())
    }

    async fn respond(&mut self, to: &Header, response: impl Into<Response>) -> Result<(), Failure> {
        let mut bytes = BytesMut::new();
        response.into().encode(to, &mut bytes).map_err(io::Error::other)?;
        self.write(&bytes).await
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        self.stream.write_all(bytes).await?;
        Ok(self.stream.flush().await?)
    }
}
