//! Finds out who sent an HTTP request: by its certificate, by a token, by SCRAM, or by Basic authentication.
//!
//! # Invariant
//!
//! Basic authentication sends the password itself, so it is asked for and taken only where it
//! cannot be overheard, or where the configuration allows that by offering PLAIN without TLS.

use std::sync::Arc;

use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use hawser_access::sasl::{Mechanism, Proving, Step, bearer_token};
use hawser_access::{Offer, Secret, User, http};
use hawser_model::metadata::ScramHash;

use super::listener::Visitor;
use super::{Refusal, forbid, out_of_touch};
use crate::authenticator::{Authenticator, BadToken, Caller, NoLogin};

const BASIC_CHALLENGE: &str = "Basic realm=\"Hawser\", charset=\"UTF-8\"";
const NOT_IN_THE_CLEAR: &str = "this node has no TLS, so a password could be overheard; \
    reach it on its own loopback address, as through `ssh -L`, or set tls.certificate";

/// The login of one request.
pub struct Login<'a> {
    pub authenticator: &'a Arc<Authenticator>,
    pub offer: &'a Offer,
    pub visitor: &'a Visitor,
    /// Headers to add to the response.
    pub reply: &'a mut HeaderMap,
}

impl<'a> Login<'a> {
    pub async fn identify(mut self, request: &Parts) -> Result<User, Refusal> {
        let outcome = self.try_to_identify(request).await;
        // A browser would hold the console's poll for a prompt, which goes when the poll times out.
        if request.headers.contains_key("x-requested-with") {
            self.reply.remove(header::WWW_AUTHENTICATE);
        }
        outcome
    }

    async fn try_to_identify(&mut self, request: &Parts) -> Result<User, Refusal> {
        if let Some(certificate) = &self.visitor.certificate {
            let user = self.authenticator.certified(certificate);
            return user.ok_or(forbid("that certificate's subject names no user"));
        }
        if self.offer.mechanisms().is_empty() {
            return Err(forbid("use https://, with a client certificate"));
        }
        let proving = self.visitor.scram.lock().take();
        let given = request.headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        if self.offer.mechanisms().contains(&Mechanism::OAuthBearer)
            && let Some(token) = given.and_then(bearer_token)
        {
            let checked = self.authenticator.check_token(self.caller(), token, None).await;
            return checked.map_err(|why| match why {
                BadToken::Undecided => (StatusCode::SERVICE_UNAVAILABLE, why.to_string()),
                _ => (StatusCode::UNAUTHORIZED, why.to_string()),
            });
        }
        if !self.offer.mechanisms().iter().any(Mechanism::takes_password) {
            self.add(header::WWW_AUTHENTICATE, "Bearer");
            return Err((StatusCode::UNAUTHORIZED, "give a token".to_owned()));
        }
        if let Some((hash, message)) = given.and_then(http::parse_scram_header) {
            return match proving {
                Some(proving) => self.finish_scram(proving, &message).await,
                None => Err(self.begin_scram(hash, &message).await),
            };
        }
        let Some((name, password)) =
            given.and_then(parse_basic).filter(|_| self.may_ask_for_basic())
        else {
            let advice = "give a user name and a password";
            return Err(self.ask(if self.may_ask_for_basic() { advice } else { NOT_IN_THE_CLEAR }));
        };
        let checked = self.authenticator.check_password(self.caller(), name, password).await;
        checked.map_err(|why| self.refuse(why))
    }

    fn caller(&self) -> Caller<'a> {
        Caller { address: self.visitor.address, offer: self.offer, presence: None }
    }

    async fn begin_scram(&mut self, hash: ScramHash, greeting: &str) -> Refusal {
        let (caller, mechanism) = (self.caller(), Mechanism::Scram(hash));
        let step = self.authenticator.begin_login(caller, mechanism, greeting.as_bytes()).await;
        let offered = self.offer.mechanisms();
        let (challenge, proving) = match step {
            Ok(Step::Challenge(challenge, proving)) => (challenge, proving),
            _ if !offered.contains(&mechanism) => {
                let names = Vec::from_iter(offered.iter().map(|it| it.name())).join(", ");
                return self.ask(&format!("this listener offers only {names}"));
            }
            step => return self.refuse(step.err().unwrap_or(NoLogin::Wrong)),
        };
        *self.visitor.scram.lock() = Some(proving);
        self.add(header::WWW_AUTHENTICATE, &http::scram_header(hash, &challenge));
        (StatusCode::UNAUTHORIZED, "answer the challenge on this connection".to_owned())
    }

    async fn finish_scram(&mut self, proving: Proving, proof: &str) -> Result<User, Refusal> {
        let proven =
            self.authenticator.finish_login(self.caller(), proving, proof.as_bytes()).await;
        let (user, own_proof) = proven.map_err(|why| self.refuse(why))?;
        self.add(http::AUTHENTICATION_INFO, &http::data_parameter(&own_proof));
        Ok(user)
    }

    fn may_ask_for_basic(&self) -> bool {
        self.visitor.is_encrypted
            || self.visitor.address.is_loopback()
            || self.offer.mechanisms().contains(&Mechanism::Plain)
    }

    fn refuse(&mut self, why: NoLogin) -> Refusal {
        match why {
            NoLogin::Wrong => self.ask("wrong user name or password"),
            NoLogin::Undecided => out_of_touch(),
        }
    }

    fn ask(&mut self, why: &str) -> Refusal {
        if self.may_ask_for_basic() {
            self.add(header::WWW_AUTHENTICATE, BASIC_CHALLENGE);
        }
        for hash in self.offer.mechanisms().iter().filter_map(Mechanism::hash) {
            let scheme = Mechanism::Scram(hash).name();
            self.add(header::WWW_AUTHENTICATE, &format!("{scheme} realm=\"Hawser\""));
        }
        (StatusCode::UNAUTHORIZED, why.to_owned())
    }

    fn add(&mut self, name: impl header::IntoHeaderName, value: &str) {
        self.reply.append(name, HeaderValue::from_str(value).expect("it is printable ASCII"));
    }
}

fn parse_basic(authorization: &str) -> Option<(String, Secret)> {
    let (scheme, token) = authorization.split_once(' ')?;
    let login = String::from_utf8(BASE64_STANDARD.decode(token.trim()).ok()?).ok()?;
    let (name, password) =
        login.split_once(':').filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    Some((name.to_owned(), Secret::new(password)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::listener::Listener;

    /// The status of a GET with the admin's password, and whether a browser would ask for one.
    async fn visit(from: [u8; 4], path: &str) -> (StatusCode, bool) {
        let authenticator = &Authenticator::with_admin(&Secret::new("root"));
        let visitor = &Visitor::new(from.into(), None);
        let offer = &Listener::with_scram().offer;
        let basic = format!("Basic {}", BASE64_STANDARD.encode("admin:root"));
        let request = axum::http::Request::get(path).header(header::AUTHORIZATION, basic);
        let (head, ()) = request.body(()).unwrap().into_parts();
        let mut reply = HeaderMap::new();
        let outcome =
            Login { authenticator, offer, visitor, reply: &mut reply }.identify(&head).await;
        let status = outcome.map_or_else(|refusal| refusal.0, |_| StatusCode::OK);
        (status, reply.values().any(|value| value == BASIC_CHALLENGE))
    }

    #[tokio::test]
    async fn without_tls_no_password_is_asked_for_or_taken_from_another_machine() {
        assert_eq!(visit([10, 0, 0, 1], "/").await, (StatusCode::UNAUTHORIZED, false));
        assert_eq!(visit([10, 0, 0, 1], "/metrics").await, (StatusCode::UNAUTHORIZED, false));
        assert_eq!(visit([127, 0, 0, 1], "/metrics").await, (StatusCode::OK, false));
        assert_eq!(visit([127, 0, 0, 1], "/").await, (StatusCode::OK, false));
    }
}
