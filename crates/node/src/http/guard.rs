//! The one layer that every HTTP request passes through.
//!
//! # Invariant
//!
//! A route needs no thought to be safe. Unless it is named here, reading it takes the right to
//! describe the cluster, and anything else the right to alter it.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use hawser_access::{Operation, Resource, Rights, Secret, User};

use super::listener::Visitor;
use super::{Refusal, browsers};
use crate::api;
use crate::authenticator::Authenticator;
use crate::config::Config;

const CHALLENGE: &str = "Basic realm=\"Hawser\", charset=\"UTF-8\"";

pub struct Guard {
    authenticator: Option<Arc<Authenticator>>,
    own_names: BTreeSet<String>,
    has_tls: bool,
}

impl Guard {
    pub fn new(config: &Config, authenticator: Option<Arc<Authenticator>>) -> Self {
        let addresses = [&config.listen.http, config.advertised_kafka(), config.advertised_peer()];
        let names = addresses.iter().map(|it| &it.host).chain(&config.security.http_hosts);
        let own_names = names.map(|name| name.to_ascii_lowercase()).collect();
        Self { authenticator, own_names, has_tls: config.tls.certificate.is_some() }
    }

    /// Handlers find the visitor's [`Rights`] among the request's extensions.
    pub fn around(self, routes: Router) -> Router {
        routes.layer(middleware::from_fn_with_state(Arc::new(self), pass))
    }

    async fn admit(&self, visitor: &Visitor, request: &Parts) -> Result<Rights, Refusal> {
        let (path, only_reads) = (request.uri.path(), request.method.is_safe());
        if !only_reads && browsers::is_from_another_page(&request.headers) {
            return Err(forbid("this request comes from another web page"));
        }
        let is_probe = only_reads && [api::HEALTH, api::READY].contains(&path);
        let Some(authenticator) = self.authenticator.as_ref().filter(|_| !is_probe) else {
            // A browser keeps a password for one name only, so with a login this is needless.
            let is_ours = browsers::is_addressed_to_us(&request.headers, &self.own_names);
            let advice = "this node is not known by that name; add it to security.http_hosts";
            return if is_ours { Ok(Rights::UNLIMITED) } else { Err(forbid(advice)) };
        };
        if self.has_tls && !visitor.is_encrypted && !visitor.address.is_loopback() {
            return Err(forbid("use https://, on this same port"));
        }
        let user = identify(authenticator, visitor, request).await?;
        let rights = authenticator.rights(&user, visitor.address);
        // What this one takes depends on its body, so the broker judges it.
        if path != api::ADMIN {
            let operation = if only_reads { Operation::Describe } else { Operation::Alter };
            rights.demand(operation, Resource::Cluster).map_err(|why| forbid(why.message))?;
        }
        Ok(rights)
    }
}

async fn pass(
    State(guard): State<Arc<Guard>>,
    Extension(visitor): Extension<Visitor>,
    request: Request,
    next: Next,
) -> Response {
    let (mut head, body) = request.into_parts();
    let mut response = match guard.admit(&visitor, &head).await {
        Ok(rights) => {
            if ![api::HEALTH, api::READY].contains(&head.uri.path()) {
                visitor.place.lock().note_login();
            }
            head.extensions.insert(rights);
            next.run(Request::from_parts(head, body)).await
        }
        // A stranger must not be able to keep its connection by never finishing a body.
        Err(refusal) => ([(header::CONNECTION, "close")], refusal).into_response(),
    };
    if response.status() == StatusCode::UNAUTHORIZED {
        let challenge = HeaderValue::from_static(CHALLENGE);
        response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
    }
    browsers::protect(response.headers_mut());
    response
}

async fn identify(
    authenticator: &Arc<Authenticator>,
    visitor: &Visitor,
    request: &Parts,
) -> Result<User, Refusal> {
    if let Some(certificate) = &visitor.certificate {
        let user = authenticator.certified(certificate);
        return user.ok_or(forbid("that certificate has no subject"));
    }
    if authenticator.mechanisms.is_empty() {
        return Err(forbid("use https://, with a client certificate"));
    }
    let ask = |what: &str| (StatusCode::UNAUTHORIZED, what.to_owned());
    let (name, password) = basic_login(request).ok_or(ask("give a user name and a password"))?;
    let checked = authenticator.check_password(name, password).await;
    if let Err(why) = &checked {
        authenticator.note_refusal(visitor.address, why).await;
    }
    checked.map_err(|_| ask("wrong user name or password"))
}

fn basic_login(request: &Parts) -> Option<(String, Secret)> {
    let (scheme, token) =
        request.headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let login = String::from_utf8(BASE64_STANDARD.decode(token.trim()).ok()?).ok()?;
    let (name, password) =
        login.split_once(':').filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    Some((name.to_owned(), Secret::new(password)))
}

pub fn forbid(why: impl Into<String>) -> Refusal {
    (StatusCode::FORBIDDEN, why.into())
}
