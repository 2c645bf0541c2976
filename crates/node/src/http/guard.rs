//! The middleware that authenticates and authorizes every HTTP request.
//!
//! # Invariant
//!
//! Every route is protected by default. Unless a route is named here, reading it takes the right to
//! describe the cluster, and any other method takes the right to alter the cluster. A request is
//! authorized once all of it has arrived, so a client cannot keep a right by holding back its body.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use hawser_access::{Operation, Resource, Rights, User};

use super::listener::Visitor;
use super::login::Login;
use super::{Refusal, browsers, forbid, refuse};
use crate::api;
use crate::authenticator::Authenticator;
use crate::config::Config;

const MAX_BODY_BYTES: usize = 2 << 20;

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

    async fn admit(
        &self,
        visitor: &Visitor,
        request: &Parts,
        body: &mut Body,
        reply: &mut HeaderMap,
    ) -> Result<Rights, Refusal> {
        let (path, only_reads) = (request.uri.path(), request.method.is_safe());
        if !only_reads && browsers::is_from_another_page(&request.headers) {
            return Err(forbid("this request comes from another web page"));
        }
        let is_probe = only_reads && [api::HEALTH, api::READY].contains(&path);
        let Some(authenticator) = self.authenticator.as_ref().filter(|_| !is_probe) else {
            // This guards against DNS rebinding. With authentication it is needless, because a
            // browser sends a password only to the host name that it was entered for.
            let is_ours = browsers::is_addressed_to_us(&request.headers, &self.own_names);
            let advice = "this node is not known by that name; add it to security.http_hosts";
            return if is_ours { Ok(Rights::UNLIMITED) } else { Err(forbid(advice)) };
        };
        if self.has_tls && !visitor.is_encrypted && !visitor.address.is_loopback() {
            return Err(forbid("use https://, on this same port"));
        }
        let user = Login { authenticator, visitor, reply }.identify(request).await?;
        authorize(authenticator, &user, visitor, request)?;
        visitor.pool_entry.lock().note_login();
        let whole = axum::body::to_bytes(std::mem::take(body), MAX_BODY_BYTES).await;
        *body = whole.map_err(refuse)?.into();
        authorize(authenticator, &user, visitor, request)
    }
}

fn authorize(
    authenticator: &Authenticator,
    user: &User,
    visitor: &Visitor,
    request: &Parts,
) -> Result<Rights, Refusal> {
    if authenticator.doubts(user) {
        let why = "this node is out of touch with the cluster, so it serves only the admin";
        return Err((StatusCode::SERVICE_UNAVAILABLE, why.to_owned()));
    }
    let revoked = || (StatusCode::UNAUTHORIZED, "that password is no longer valid".to_owned());
    let rights = authenticator.rights(user, visitor.address).ok_or_else(revoked)?;
    // The rights that an admin request needs depend on its body, so the broker checks them.
    let after_admin = request.uri.path().strip_prefix(api::ADMIN);
    if !after_admin.is_some_and(|rest| rest.is_empty() || rest.starts_with('/')) {
        let only_reads = request.method.is_safe();
        let operation = if only_reads { Operation::Describe } else { Operation::Alter };
        rights.demand(operation, Resource::Cluster).map_err(|why| forbid(why.message))?;
    }
    Ok(rights)
}

async fn pass(
    State(guard): State<Arc<Guard>>,
    Extension(visitor): Extension<Visitor>,
    request: Request,
    next: Next,
) -> Response {
    let (mut head, mut body) = request.into_parts();
    let mut reply = HeaderMap::new();
    let mut response = match guard.admit(&visitor, &head, &mut body, &mut reply).await {
        Ok(rights) => {
            if ![api::HEALTH, api::READY].contains(&head.uri.path()) {
                visitor.pool_entry.lock().note_login();
            }
            head.extensions.insert(rights);
            next.run(Request::from_parts(head, body)).await
        }
        Err(refusal) if visitor.scram.lock().is_some() && body.is_end_stream() => {
            refusal.into_response()
        }
        // An unauthenticated client must not be able to keep its connection by never finishing a
        // body.
        Err(refusal) => ([(header::CONNECTION, "close")], refusal).into_response(),
    };
    response.headers_mut().extend(reply);
    browsers::protect(response.headers_mut());
    response
}
