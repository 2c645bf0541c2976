//! The connections of one thread.

use std::sync::Arc;

use hawser_broker::{ConnectionId, Event, RequestId};
use hawser_model::Map;
use hawser_protocol::kafka::Response;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;

use super::Commons;
use super::admission::Seat;
use super::connection::Connection;
use super::pipeline::Pipeline;
use crate::clock;
use crate::mailbox::Mailbox;
use crate::pace::Pace;

pub struct Worker {
    thread: Handle,
    commons: Arc<Commons>,
    events: Mailbox<Event>,
    responses: Mailbox<(RequestId, Response)>,
    /// A closed connection stays until the broker has answered all its requests.
    pipelines: Mutex<Map<ConnectionId, Arc<Pipeline>>>,
}

impl Worker {
    /// On the broker's own thread.
    pub fn beside(thread: &Handle, events: &Mailbox<Event>, commons: &Arc<Commons>) -> Arc<Self> {
        let worker = Arc::new(Self {
            thread: thread.clone(),
            commons: Arc::clone(commons),
            events: events.clone(),
            responses: Mailbox::new(),
            pipelines: Mutex::default(),
        });
        thread.spawn(Arc::clone(&worker).distribute());
        worker
    }

    /// On another thread, from which the requests of a whole round cross together.
    pub fn apart(
        thread: &Handle,
        mut pace: Pace,
        events: &Mailbox<Event>,
        commons: &Arc<Commons>,
    ) -> Arc<Self> {
        let (round, events) = (Mailbox::new(), events.clone());
        let worker = Self::beside(thread, &round, commons);
        thread.spawn(async move {
            let mut batch = Vec::new();
            loop {
                round.receive(&mut batch).await;
                pace.begin_round(&batch, clock::now().instant);
                events.send_all(batch.drain(..));
                pace.between_rounds().await;
            }
        });
        worker
    }

    pub fn adopt(self: &Arc<Self>, id: ConnectionId, stream: std::net::TcpStream, seat: Seat) {
        self.thread.spawn(Arc::clone(self).serve(id, stream, seat));
    }

    pub fn deliver(&self, responses: &mut Vec<(RequestId, Response)>) {
        self.responses.send_all(responses.drain(..));
    }

    async fn distribute(self: Arc<Self>) {
        let mut batch = Vec::new();
        loop {
            self.responses.receive(&mut batch).await;
            let pipelines = self.pipelines.lock();
            for (id, response) in batch.drain(..) {
                pipelines[&id.connection].answer(id.serial, response);
            }
        }
    }

    async fn serve(self: Arc<Self>, id: ConnectionId, stream: std::net::TcpStream, seat: Seat) {
        let Ok(stream) = TcpStream::from_std(stream) else { return };
        let (client, pipeline) = (seat.client, Arc::new(Pipeline::default()));
        self.pipelines.lock().insert(id, Arc::clone(&pipeline));
        self.events.send(Event::Connected { connection: id, client });

        let Self { events, commons, .. } = &*self;
        Connection { id, client, pipeline: &pipeline, events, commons }.serve(stream).await;
        drop(seat);

        self.events.send(Event::Disconnected(id));
        while !pipeline.is_empty() {
            pipeline.next_answer().await;
        }
        self.pipelines.lock().remove(&id);
    }
}
