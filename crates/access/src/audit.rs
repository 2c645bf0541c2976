//! The audit log: who asked for each administrative change, and who was denied what.
//!
//! # Invariant
//!
//! A change is logged before it is sent to the controller, and again if that refuses it. Text that a
//! client chose is quoted, a line's length is bounded, and no line holds a secret. The I/O layer
//! bounds the rate, before a line is formatted.

mod wording;

use std::fmt::{self, Display};
use std::net::IpAddr;
use std::sync::Arc;

use hawser_model::metadata::{AccessChange, Cluster, Operation};
use hawser_protocol::peer::admin::{Rejection, Reply, Request};

pub use self::wording::is_change;
use crate::User;

/// The targets of the kinds of line. Each has the field `user`.
pub const CHANGES: &str = "audit::changes";
pub const DENIALS: &str = "audit::denials";
pub const LOGINS: &str = "audit::logins";
pub const OFFSETS: &str = "audit::commits";

const LONGEST_TEXT_BYTES: usize = 1000;

/// Who made a request, and from where.
#[derive(Clone, Debug)]
pub struct Author {
    user: Arc<str>,
    client: IpAddr,
}

impl Author {
    pub fn new(user: &User, client: IpAddr) -> Self {
        Self { user: Arc::clone(&user.name), client }
    }

    pub fn asks_to(&self, change: impl Display) {
        self.log("change", format_args!("asks to {change}"));
    }

    /// Logs each of the request's changes.
    pub fn asks(&self, cluster: &Cluster, request: &Request) {
        if is_change(request) {
            wording::describe(self, cluster, request);
        }
    }

    /// Logs which of the changes that were asked for have not been made.
    pub fn hears(&self, reply: Option<&Reply>) {
        match reply {
            Some(Reply::Created(results)) => self.log_refusals(results),
            Some(Reply::Each(results)) => self.log_refusals(results),
            Some(Reply::Plans(results)) => self.log_refusals(results),
            Some(Reply::Forbidden(why)) => self.is_refused(&why.message),
            Some(Reply::Waiting(wait)) => self.is_refused(&wait.text),
            Some(_) => {}
            None => self.log("timeout", "has no answer; the change may still take effect"),
        }
    }

    /// Logs a denial that no ACL has caused, and returns the reason.
    pub fn is_denied(&self, why: &'static str) -> &'static str {
        log_denial(&self.user, self.client, why);
        why
    }

    pub fn lacks(&self, operation: Operation, resource: impl Display) {
        log_denial(&self.user, self.client, lack(&self.user, self.client, operation, resource));
    }

    /// A reset looks like the commit of a consumer that assigns its own partitions. Those can be many,
    /// so they have an allowance of their own.
    pub fn sets_offsets(&self, group: &str, offsets: impl Display) {
        let (user, client) = (beginning(&self.user), self.client);
        let what = format_args!("asks to set offsets of the group {group:?} to {offsets}");
        tracing::info!(target: OFFSETS, audit = "commit", user, %client, "{user:?} {}", clipped(what));
    }

    fn log_refusals<T>(&self, results: &[Result<T, Rejection>]) {
        let refusals = results.iter().filter_map(|it| it.as_ref().err());
        refusals.for_each(|why| self.is_refused(&why.message));
    }

    fn is_refused(&self, why: &str) {
        self.log("refusal", format_args!("is refused: {why:?}"));
    }

    fn log(&self, audit: &str, what: impl Display) {
        let (user, client) = (beginning(&self.user), self.client);
        tracing::info!(target: CHANGES, audit, user, %client, "{user:?} {}", clipped(what));
    }
}

/// `user` is empty for a client that has not logged in.
pub fn log_denial(user: &str, client: IpAddr, what: impl Display) {
    let user = beginning(user);
    tracing::info!(target: DENIALS, audit = "denial", user, %client, "{}", clipped(what));
}

/// `user` is the account that was tried, or empty. Anybody can cause these lines, so they do not use up
/// that user's allowance for denials.
pub fn log_refused_login(user: &str, client: IpAddr, why: impl Display) {
    let user = beginning(user);
    tracing::info!(target: LOGINS, audit = "denial", user, %client, "refusing a login: {}", clipped(why));
}

/// The active controller logs each change of a user or an ACL, also one that a mirror makes. So a client's
/// change is in the logs of two nodes.
pub fn log_decision(change: &AccessChange) {
    tracing::info!(target: CHANGES, audit = "decision", user = "", "deciding to {}", clipped(change));
}

pub(crate) fn lack(
    user: &str,
    host: IpAddr,
    operation: Operation,
    on: impl Display,
) -> impl Display {
    fmt::from_fn(move |f| {
        write!(f, "user {user:?} at {host} lacks the right to {operation:?} on {on}")
    })
}

fn beginning(text: &str) -> &str {
    &text[..text.floor_char_boundary(LONGEST_TEXT_BYTES)]
}

fn clipped(what: impl Display) -> impl Display {
    fmt::from_fn(move |f| {
        let whole = what.to_string();
        write!(
            f,
            "{}{}",
            beginning(&whole),
            if whole.len() > LONGEST_TEXT_BYTES { "…" } else { "" }
        )
    })
}
