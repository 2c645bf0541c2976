//! The requests that have reached a broker's end of a connection, and have not been admitted yet.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_broker::admission::{Account, Place, Ticket};
use hawser_protocol::kafka::{Header, Request};

use crate::agenda::Time;

#[derive(Default)]
pub struct Unread {
    pub requests: VecDeque<(Time, Bytes, Option<Request>)>,
    pub account: Account,
    pub first: Progress,
}

/// How far the first request has come.
#[derive(Default)]
pub enum Progress {
    #[default]
    NotAsked,
    Waiting(Place),
    /// It is a large write, and the rest of it is on its way.
    Arriving(Ticket),
}

impl Unread {
    /// `request` is `None` if the frame is refused, which closes the connection.
    pub fn push(&mut self, now: Time, frame: Bytes, request: Option<Request>) {
        self.requests.push_back((now, frame, request));
    }

    pub fn oldest(&self) -> Option<(Time, &Header)> {
        let (since, _, request) = self.requests.front()?;
        Some((*since, &request.as_ref()?.header))
    }
}
