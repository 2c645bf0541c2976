//! The middleware that authenticates and authorizes every HTTP request.
//!
//! # Invariant
//!
//! No route is reached without the right that it [needs], and each denial is logged. A request is
//! authorized once all of it has arrived, so a client cannot keep a right by holding back its body.
//! The exceptions are at an open broker that has yet to read its disks: [`OwnStateOnly`], and the opening of a disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, MatchedPath, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use hawser_access::audit::{self, Author};
use hawser_access::{Operation, Resource, Rights, User};
use hawser_model::Nonce;

use super::listener::Visitor;
use super::login::Login;
use super::needs::{self, Need};
use super::{Refusal, browsers, forbid, out_of_touch, refuse, strangers};
use crate::api;
use crate::authenticator::{Authenticator, NoRights};
use crate::config::Config;
use crate::listener::Listener;

const MAX_BODY_BYTES: usize = 2 << 20;
/// For those who may alter the cluster. Their requests can name every partition, and a restore's plan is held only to
/// `controller.max_config_bytes`.
pub const MAX_OPERATORS_BODY_BYTES: usize = 256 << 20;

/// Marks a stranger's request to an open broker that is still recovering its disks, and so cannot tell
/// whether there are ACLs. It gets the console's files, and metrics of nothing but this node.
#[derive(Clone)]
pub struct OwnStateOnly;

pub struct Guard {
    authenticator: Arc<Authenticator>,
    own_names: BTreeSet<String>,
    listener: Arc<Listener>,
    /// How each path must end, on a port for Kafka clients.
    path_ending: Option<String>,
}

impl Guard {
    pub fn new(
        config: &Config,
        listener: &Arc<Listener>,
        authenticator: Arc<Authenticator>,
    ) -> Self {
        let addresses = [&config.listen.http, config.advertised_kafka(), config.advertised_peer()];
        let names = addresses.iter().map(|it| &it.host).chain(&config.security.http_hosts);
        let own_names = names.map(|name| name.to_ascii_lowercase()).collect();
        Self { authenticator, own_names, listener: Arc::clone(listener), path_ending: None }
    }

    /// Serves only requests that are [meant for](api::meant_for) this process. Only a Kafka client
    /// can learn its `boot`, so no web page can make such a request.
    pub fn only_for_commands(self, boot: Nonce) -> Self {
        Self { path_ending: Some(api::meant_for("", &boot.to_string())), ..self }
    }

    /// Handlers find the visitor's [`Rights`] and [`Author`] among the request's extensions.
    pub fn around(self, routes: Router) -> Router {
        // The guard has the only limit on a body.
        routes
            .layer(DefaultBodyLimit::disable())
            .layer(middleware::from_fn_with_state(Arc::new(self), pass))
    }

    fn may_show_own_state(&self, request: &Parts) -> bool {
        let route = request.extensions.get().map(MatchedPath::as_str);
        self.authenticator.awaits_disks.load(Relaxed)
            && self.authenticator.operators_proof.is_none()
            && matches!(route, Some("/" | "/console/{*file}" | api::METRICS))
    }

    async fn admit(
        &self,
        visitor: &Visitor,
        request: &Parts,
        body: &mut Body,
        reply: &mut HeaderMap,
    ) -> Result<(User, Rights), Refusal> {
        let (path, only_reads) = (request.uri.path(), request.method.is_safe());
        let deny = |why| {
            audit::log_denial("", visitor.address, why);
            forbid(why)
        };
        if !only_reads && browsers::is_from_another_page(&request.headers) {
            return Err(deny("this request comes from another web page"));
        }
        if self.path_ending.as_ref().is_some_and(|ending| !path.ends_with(ending)) {
            let why = "this port is for Kafka clients, and the request is not meant for this process, \
                       so nothing was done";
            return Err((StatusCode::MISDIRECTED_REQUEST, why.to_owned()));
        }
        let is_probe = only_reads && need(request) == Need::Nothing;
        // This guards against DNS rebinding. With a login it is needless, because a browser sends a
        // password only to the host name that it was entered for.
        if (is_probe || self.listener.anonymous.is_some())
            && self.path_ending.is_none()
            && !browsers::is_addressed_to_us(&request.headers, &self.own_names)
        {
            return Err(deny("this node is not known by that name; add it to security.http_hosts"));
        }
        if is_probe {
            return Ok((User::anonymous(), Rights::UNLIMITED));
        }
        let (Listener { anonymous, tls, offer, .. }, authenticator) =
            (&*self.listener, &self.authenticator);
        let user = match anonymous {
            Some(user) => user.clone(),
            None if tls.is_some() && !visitor.is_encrypted && !visitor.address.is_loopback() => {
                return Err(deny("use https://, on this same port"));
            }
            None => Login { authenticator, offer, visitor, reply }.identify(request).await?,
        };
        let rights = authorize(authenticator, &user, visitor, request, &[]).await?;
        visitor.note_login();
        if body.is_end_stream() {
            return Ok((user, rights));
        }
        let is_operator = rights.allows(Operation::Alter, Resource::Cluster);
        let most_bytes = if is_operator { MAX_OPERATORS_BODY_BYTES } else { MAX_BODY_BYTES };
        let whole = axum::body::to_bytes(std::mem::take(body), most_bytes).await;
        let whole = whole.map_err(refuse)?;
        let rights = authorize(authenticator, &user, visitor, request, &whole).await?;
        *body = whole.into();
        Ok((user, rights))
    }
}

async fn authorize(
    authenticator: &Authenticator,
    user: &User,
    visitor: &Visitor,
    request: &Parts,
    body: &[u8],
) -> Result<Rights, Refusal> {
    if user.proof == hawser_access::Proof::Nothing {
        strangers::admit(authenticator, &request.headers).await?;
        // The disk that would tell of any ACLs may hang, and have to be replaced.
        let route = request.extensions.get().map(MatchedPath::as_str);
        if authenticator.awaits_disks.load(Relaxed) && needs::opens_a_disk(route) {
            return Ok(Rights::UNLIMITED);
        }
    }
    if user.proof == hawser_access::Proof::Nothing
        && needs::lease(request.extensions.get().map(MatchedPath::as_str), body)
        && !authenticator.is_up_to_date().await
    {
        return Err(out_of_touch());
    }
    let deny = |why| Author::new(user, visitor.address).is_denied(why);
    let rights = authenticator.current_rights(user, visitor.address).await;
    let rights = rights.map_err(|why| match why {
        NoRights::Revoked => {
            (StatusCode::UNAUTHORIZED, deny("that password is no longer valid").into())
        }
        NoRights::Undecided => out_of_touch(),
    })?;
    match need(request) {
        Need::OnCluster(operation) => {
            rights.demand(operation, Resource::Cluster).map_err(|why| forbid(why.message))?;
        }
        Need::SuperUser(why) if !rights.are_unlimited() => return Err(forbid(deny(why))),
        Need::SuperUser(_) | Need::AsInKafka | Need::Nothing => {}
    }
    Ok(rights)
}

fn need(request: &Parts) -> Need {
    needs::of(request.extensions.get().map(MatchedPath::as_str))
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
        Ok((user, rights)) => {
            if need(&head) != Need::Nothing {
                visitor.note_login();
            }
            let author = Author::new(&user, visitor.address);
            if !head.method.is_safe() && need(&head) != Need::AsInKafka {
                author.asks_to(format_args!("{} {:?}", head.method, head.uri.path()));
            }
            head.extensions.insert(author);
            head.extensions.insert(rights);
            crate::log::await_audit();
            next.run(Request::from_parts(head, body)).await
        }
        Err((StatusCode::SERVICE_UNAVAILABLE, _)) if guard.may_show_own_state(&head) => {
            head.extensions.insert(OwnStateOnly);
            next.run(Request::from_parts(head, Body::empty())).await
        }
        Err(refusal) if visitor.scram.lock().is_some() && body.is_end_stream() => {
            refusal.into_response()
        }
        // An unauthenticated client must not be able to keep its connection by never finishing a
        // body.
        Err(refusal) => ([(header::CONNECTION, "close")], refusal).into_response(),
    };
    crate::log::await_audit();
    response.headers_mut().extend(reply);
    browsers::protect(response.headers_mut());
    response
}
