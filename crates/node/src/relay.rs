//! Passes the HTTP port's administrative requests to the active controller, by way of the broker.
//! Also asks the broker for the ages of records.

mod line;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use hawser_access::Rights;
use hawser_access::audit::{self, Author};
use hawser_broker::{Event, Proof};
use hawser_model::{Map, Offset, PartitionId};
use hawser_protocol::peer::admin;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

pub use self::line::Line;
use crate::clock;
use crate::mailbox::Mailbox;

pub struct Relay {
    events: Mailbox<Event>,
    next_id: AtomicU64,
    waiting: Mutex<Map<u64, oneshot::Sender<admin::Reply>>>,
    ages: Mutex<Map<u64, oneshot::Sender<Duration>>>,
    /// The connection of each request that a client has made, and the thread that serves it.
    lines: Mutex<Map<u64, (Line, Handle)>>,
}

impl Relay {
    pub fn new(events: Mailbox<Event>) -> Arc<Self> {
        Arc::new(Self {
            events,
            next_id: AtomicU64::new(0),
            waiting: Mutex::default(),
            ages: Mutex::default(),
            lines: Mutex::default(),
        })
    }

    /// `None` if no controller answered in time.
    pub async fn ask(&self, rights: Rights, request: admin::Request) -> Option<admin::Reply> {
        self.pass_on(None, (None, None), rights, request).await
    }

    /// The same for a client, whose changes are audited.
    pub async fn ask_for(
        &self,
        (author, line, seen): (Author, Line, Option<u64>),
        rights: Rights,
        request: admin::Request,
    ) -> Option<admin::Reply> {
        let author = audit::is_change(&request).then_some(author);
        let reply = self.pass_on(author.clone(), (Some(line), seen), rights, request).await;
        // A first try that only learns the index is no change.
        let is_first_try = seen == Some(0) && matches!(reply, Some(admin::Reply::Overtaken(_)));
        author.filter(|_| !is_first_try).inspect(|it| it.hears(reply.as_ref()));
        reply
    }

    async fn pass_on(
        &self,
        author: Option<Author>,
        (line, seen): (Option<Line>, Option<u64>),
        rights: Rights,
        request: admin::Request,
    ) -> Option<admin::Reply> {
        let (id, (sender, reply)) =
            (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.waiting.lock().insert(id, sender);
        self.lines.lock().extend(line.map(|it| (id, (it, Handle::current()))));
        self.events.send(Event::Ask { id, rights, author, request, seen });
        reply.await.ok()
    }

    /// See [`Event::AskAge`].
    pub fn ask_age(&self, place: (PartitionId, Offset)) -> oneshot::Receiver<Duration> {
        let (id, (sender, age)) =
            (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.ages.lock().insert(id, sender);
        self.events.send(Event::AskAge { id, place });
        age
    }

    /// How many ages the broker has yet to tell.
    pub fn ages_owed(&self) -> usize {
        self.ages.lock().len()
    }

    pub fn tell_age(&self, id: u64, age: Option<Duration>) {
        // Whoever asked may have gone.
        let _ = self.ages.lock().remove(&id).zip(age).map(|(sender, age)| sender.send(age));
    }

    pub fn probe(&self, id: u64, ask: u64, proof: Proof) {
        let events = self.events.clone();
        let Some((line, thread)) = self.lines.lock().get(&ask).cloned() else {
            return events.send(Event::Probed { id, at: None });
        };
        thread.spawn(async move {
            let at = line.has_waiting_client(proof).await.then(clock::now);
            events.send(Event::Probed { id, at });
        });
    }

    pub fn answer(&self, id: u64, reply: Option<admin::Reply>) {
        self.lines.lock().remove(&id);
        if let (Some(sender), Some(reply)) = (self.waiting.lock().remove(&id), reply) {
            // Whoever asked may have gone.
            let _ = sender.send(reply);
        }
    }
}
