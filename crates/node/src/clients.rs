//! Kafka clients' connections.
//!
//! # Invariant
//!
//! A connection's requests reach the broker in order, overlap there, and are answered in order.
//! Whatever one client sends, or fails to send or to read, the others are served.

mod admission;
mod budget;
mod connection;
mod decode;
mod frames;
mod login;
mod pipeline;

use std::sync::Arc;

use hawser_broker::{ConnectionId, Event, RequestId};
use hawser_model::Map;
use hawser_protocol::kafka::Response;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use self::admission::{Admission, Seat};
use self::budget::Budget;
use self::connection::Connection;
use self::decode::Decoder;
use self::pipeline::Pipeline;
use crate::config::ClientLimits;
use crate::log_throttle::LogThrottle;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::socket;
use crate::tls::Tls;

/// What all of a broker's connections share.
pub struct Clients {
    limits: ClientLimits,
    budget: Budget,
    decoder: Decoder,
    tls: Option<Arc<Tls>>,
    events: Mailbox<Event>,
    /// A closed connection stays until the broker has answered all its requests.
    pipelines: Mutex<Map<ConnectionId, Arc<Pipeline>>>,
    metrics: Arc<Metrics>,
    complaints: LogThrottle,
}

impl Clients {
    pub fn new(
        limits: ClientLimits,
        events: Mailbox<Event>,
        tls: Option<Arc<Tls>>,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Arc<Self>> {
        let (budget, decoder) = (Budget::new(&limits), Decoder::new()?);
        let (pipelines, complaints) = Default::default();
        Ok(Arc::new(Self { limits, budget, decoder, tls, events, pipelines, metrics, complaints }))
    }

    /// Connections run on `thread`, and may take `spare_files` of the process's open files.
    pub async fn accept(self: Arc<Self>, listener: TcpListener, thread: Handle, spare_files: u64) {
        let admission = Admission::new(&self.limits, spare_files, Arc::clone(&self.metrics));
        for id in (0..).map(ConnectionId) {
            let (stream, from) = socket::accept(&listener).await;
            let Some(seat) = admission.admit(from.ip().to_canonical()) else { continue };
            if let Ok(stream) = stream.into_std() {
                thread.spawn(Arc::clone(&self).serve(id, stream, seat));
            }
        }
    }

    pub fn respond(&self, id: RequestId, response: Response) {
        self.pipelines.lock()[&id.connection].answer(id.serial, response);
    }

    async fn serve(self: Arc<Self>, id: ConnectionId, stream: std::net::TcpStream, seat: Seat) {
        let Ok(stream) = TcpStream::from_std(stream) else { return };
        let (client, pipeline) = (seat.client, Arc::new(Pipeline::default()));
        self.pipelines.lock().insert(id, Arc::clone(&pipeline));

        Connection { id, client, pipeline: &pipeline, clients: &self }.serve(stream).await;
        drop(seat);

        self.events.send(Event::Disconnected(id));
        while !pipeline.is_empty() {
            pipeline.next_answer().await;
        }
        self.pipelines.lock().remove(&id);
    }
}

#[cfg(test)]
mod tests;
