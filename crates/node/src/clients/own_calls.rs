//! Requests that the node itself makes of its broker, for the console.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use bytes::BytesMut;
use hawser_access::{Proof, User};
use hawser_broker::{ConnectionId, Event, RequestId};
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::{Request, split_request};

use super::Clients;
use super::pipeline::Pipeline;

/// Sockets are numbered from the other end.
static NEXT_ID: AtomicU64 = AtomicU64::new(u64::MAX);

impl Clients {
    /// The request has every right, so the caller checks those of whoever it asks for. The future
    /// must be run to its end.
    pub async fn call<C: Call>(&self, request: &C, version: i16) -> Result<C::Response> {
        let mut buffer = BytesMut::new();
        client::encode_request(request, version, 0, &mut buffer)?;
        let request = Request::decode(split_request(&mut buffer)?.context("no request")?)?;

        let (connection, client) =
            (ConnectionId(NEXT_ID.fetch_sub(1, Ordering::Relaxed)), Ipv4Addr::LOCALHOST.into());
        let pipeline = Arc::new(Pipeline::default());
        pipeline.belongs_to(self.shares.of(client));
        self.pipelines.write().insert(connection, Arc::clone(&pipeline));
        self.events.send(Event::Connected {
            connection,
            client,
            user: User { proof: Proof::OwnNode, ..User::anonymous() },
            listener: Default::default(),
        });
        let serial = pipeline.ask(&request.header, None);
        self.events.send(Event::Request { id: RequestId { connection, serial }, request });
        let (header, response) = pipeline.next_answer().await;
        self.events.send(Event::Disconnected(connection));
        self.pipelines.write().remove(&connection);

        response.encode(&header, &mut buffer)?;
        let frame = client::split_response(&mut buffer).context("the broker is too busy")?;
        Ok(client::decode_response::<C>(frame, version)?.1)
    }
}
