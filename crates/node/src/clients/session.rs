//! The life of a login by token, and its renewal on the same connection (KIP-368).
//!
//! # Invariant
//!
//! No request that is read after its connection's token has expired reaches the broker. A renewal
//! changes nothing but that time: it must be of the same user.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use hawser_access::sasl::{Mechanism, Step};
use hawser_access::{Offer, Proof, User};
use hawser_protocol::kafka::messages::{ApiKey, SaslHandshakeResponse};
use hawser_protocol::kafka::{Request, RequestBody, Response};

use super::frames::{End, Frame};
use super::login::{self, MAX_TOKEN_FRAME_BYTES};
use super::pipeline::Pipeline;
use crate::authenticator::{Authenticator, BadToken, Caller};

const MECHANISM: Mechanism = Mechanism::OAuthBearer;

pub struct Session {
    user: Arc<str>,
    ends_at: Instant,
    awaits_token: bool,
}

impl Session {
    /// `None` for a login that does not expire.
    pub fn of(user: &User) -> Option<Box<Self>> {
        let Proof::Token { lifetime } = user.proof else { return None };
        Some(Box::new(Self {
            user: Arc::clone(&user.name),
            ends_at: Instant::now() + lifetime,
            awaits_token: false,
        }))
    }

    /// Whether this frame is for the broker, and not for [`Self::renew`].
    pub fn passes(&self, frame: &Frame) -> Result<bool, End> {
        match frame.key() {
            Some(ApiKey::SaslHandshake | ApiKey::SaslAuthenticate) => Ok(false),
            _ if Instant::now() < self.ends_at => Ok(true),
            _ => Err(End::Expired),
        }
    }

    pub async fn renew(
        &mut self,
        frame: Frame,
        (authenticator, client): (&Authenticator, IpAddr),
        pipeline: &Pipeline,
    ) -> Result<(), End> {
        if frame.bytes.len() > MAX_TOKEN_FRAME_BYTES {
            return Err(End::NotRenewed);
        }
        let Request { header, body } = Request::decode(frame.bytes)?;
        let respond = |response: Response| {
            pipeline.answer(pipeline.ask(&header, None), response, 0, None);
            pipeline.wake_writer();
        };
        match (body, std::mem::take(&mut self.awaits_token)) {
            (RequestBody::SaslHandshake(asked), false)
                if Mechanism::named(&asked.mechanism) == Some(MECHANISM) =>
            {
                respond(
                    SaslHandshakeResponse::default().with_mechanisms(vec![asked.mechanism]).into(),
                );
                self.awaits_token = true;
            }
            (RequestBody::SaslAuthenticate(asked), true) => {
                let offer = &Offer::new(&[MECHANISM].into(), &[].into());
                let caller = Caller { address: client, offer, presence: Some(&pipeline.presence) };
                let step = authenticator.begin_login(caller, MECHANISM, &asked.auth_bytes).await;
                let Ok(Step::Token { token, .. }) = step else { return Err(End::NotRenewed) };
                let checked =
                    authenticator.check_token(caller, token, Some(self.user.to_string())).await;
                match &checked {
                    Ok(user) => respond(login::acceptance(Some(user)).into()),
                    Err(BadToken::Undecided) => {}
                    Err(why) => respond(login::refusal(why).into()),
                }
                *self = *checked.ok().as_ref().and_then(Self::of).ok_or(End::NotRenewed)?;
            }
            _ => return Err(End::NotRenewed),
        }
        Ok(())
    }
}
