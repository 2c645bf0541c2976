//! Refuses a Produce's batches before they are decompressed, if their user may not write them.
//!
//! # Invariant
//!
//! It refuses only what the broker would refuse by the same ACLs, and nothing by ACLs that may be out of
//! date. The broker still authorizes every batch itself.

use std::net::IpAddr;

use hawser_access::Operation::Write;
use hawser_access::audit::Author;
use hawser_access::{Resource, Rights, User};
use hawser_model::metadata::AccessVersion;
use hawser_protocol::kafka::produce::Denial;
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use crate::authenticator::Authenticator;

#[derive(Clone)]
pub enum Screen {
    /// The user may write to some topic. One that is named by its id passes, since only the broker
    /// knows its name, and the user could cause the same work with a topic of its own.
    By(Rights),
    /// The user may write to no topic.
    Nothing(Author),
    /// The request was too large to keep, and its batch has been left out.
    TooLarge,
}

/// A connection's screen, which is kept until any user or ACL changes.
pub struct UserScreen {
    user: User,
    client: IpAddr,
    latest: Option<(AccessVersion, Screen)>,
}

impl Screen {
    pub const OPEN: Self = Self::By(Rights::UNLIMITED);

    pub fn check(&self, transactional_id: Option<&str>, topic: &TopicRef) -> Result<(), Denial> {
        let rights = match self {
            Self::By(rights) => rights,
            Self::Nothing(author) => {
                match topic {
                    TopicRef::Name(name) => author.lacks(Write, Resource::Topic(name)),
                    TopicRef::Id(id) => {
                        author.lacks(Write, format_args!("the topic with the id {id}"))
                    }
                }
                return Err((ErrorCode::TopicAuthorizationFailed, None));
            }
            Self::TooLarge => {
                let message = Some("the batch is over the broker's clients.max_request_bytes");
                return Err((ErrorCode::MessageTooLarge, message));
            }
        };
        let check = |resource| rights.check(Write, resource).map_err(|code| (code, None));
        if let Some(id) = transactional_id {
            check(Resource::TransactionalId(id))?;
        }
        if let TopicRef::Name(name) = topic {
            check(Resource::Topic(name))?;
        }
        Ok(())
    }
}

impl UserScreen {
    pub fn new(user: User, client: IpAddr) -> Self {
        Self { user, client, latest: None }
    }

    pub async fn current(&mut self, authenticator: Option<&Authenticator>) -> Screen {
        let Some(authenticator) = authenticator.filter(|it| it.has_logins()) else {
            return Screen::OPEN;
        };
        let known = self.by_known_acls(authenticator);
        if matches!(&known, Screen::By(it) if it.are_unlimited()) || authenticator.has_lease_now() {
            return known;
        }
        match Box::pin(authenticator.is_up_to_date()).await {
            true => self.by_known_acls(authenticator),
            false => Screen::OPEN,
        }
    }

    fn by_known_acls(&mut self, authenticator: &Authenticator) -> Screen {
        let version = authenticator.access_version();
        self.latest.take_if(|(made_at, _)| *made_at != version);
        let (_, screen) = self.latest.get_or_insert_with(|| {
            let rights = authenticator.rights(&self.user, self.client);
            let nothing = || Screen::Nothing(Author::new(&self.user, self.client));
            (version, rights.filter(Rights::may_write_somewhere).map_or_else(nothing, Screen::By))
        });
        screen.clone()
    }
}
