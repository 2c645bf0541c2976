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
mod pipeline;
mod worker;

use std::sync::Arc;

use hawser_broker::{ConnectionId, Event, RequestId};
use hawser_protocol::kafka::Response;
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use self::admission::Admission;
use self::budget::Budget;
use self::decode::Decoder;
use self::worker::Worker;
use crate::config::ClientLimits;
use crate::log_throttle::LogThrottle;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::pace::Pace;
use crate::socket;
use crate::tls::Tls;

/// What all of a broker's connections share.
struct Commons {
    limits: ClientLimits,
    budget: Budget,
    decoder: Decoder,
    tls: Option<Arc<Tls>>,
    metrics: Arc<Metrics>,
    complaints: LogThrottle,
}

#[derive(Clone)]
pub struct Clients {
    commons: Arc<Commons>,
    /// A connection belongs to the worker that its id names, modulo their number.
    workers: Vec<Arc<Worker>>,
}

/// Gathers one step's responses, so that each worker is woken once.
pub struct Responses {
    workers: Vec<Arc<Worker>>,
    batches: Vec<Vec<(RequestId, Response)>>,
}

impl Clients {
    /// Connections run on the broker's own thread unless there are `network` threads.
    pub fn new(
        limits: ClientLimits,
        (broker, events): (&Handle, &Mailbox<Event>),
        (network, pace): (&[Handle], Pace),
        tls: Option<Arc<Tls>>,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Self> {
        let (budget, decoder) = (Budget::new(&limits), Decoder::new()?);
        let complaints = LogThrottle::default();
        let commons = Arc::new(Commons { limits, budget, decoder, tls, metrics, complaints });
        let workers = match network {
            [] => vec![Worker::beside(broker, events, &commons)],
            _ => network
                .iter()
                .map(|thread| Worker::apart(thread, pace.clone(), events, &commons))
                .collect(),
        };
        Ok(Self { commons, workers })
    }

    pub fn responses(&self) -> Responses {
        let batches = self.workers.iter().map(|_| Vec::new()).collect();
        Responses { workers: self.workers.clone(), batches }
    }

    /// `spare_files` is how many of the process's open files clients may take.
    pub async fn accept(self, listener: TcpListener, spare_files: u64) {
        let Commons { limits, metrics, .. } = &*self.commons;
        let admission = Admission::new(limits, spare_files, Arc::clone(metrics));
        for id in 0.. {
            let (stream, from) = socket::accept(&listener).await;
            let Some(seat) = admission.admit(from.ip().to_canonical()) else { continue };
            if let Ok(stream) = stream.into_std() {
                self.workers[id as usize % self.workers.len()].adopt(
                    ConnectionId(id),
                    stream,
                    seat,
                );
            }
        }
    }
}

impl Responses {
    pub fn push(&mut self, id: RequestId, response: Response) {
        let worker = id.connection.0 as usize % self.workers.len();
        self.batches[worker].push((id, response));
    }

    pub fn flush(&mut self) {
        for (worker, batch) in self.workers.iter().zip(&mut self.batches) {
            worker.deliver(batch);
        }
    }
}

#[cfg(test)]
mod tests;
