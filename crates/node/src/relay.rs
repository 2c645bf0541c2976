//! Passes the HTTP port's administrative requests to the active controller, by way of the broker.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hawser_access::Rights;
use hawser_access::audit::{self, Author};
use hawser_broker::Event;
use hawser_model::Map;
use hawser_protocol::peer::admin;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::mailbox::Mailbox;

pub struct Relay {
    events: Mailbox<Event>,
    next_id: AtomicU64,
    waiting: Mutex<Map<u64, oneshot::Sender<admin::Reply>>>,
}

impl Relay {
    pub fn new(events: Mailbox<Event>) -> Arc<Self> {
        Arc::new(Self { events, next_id: AtomicU64::new(0), waiting: Mutex::default() })
    }

    /// `None` if no controller answered in time.
    pub async fn ask(&self, rights: Rights, request: admin::Request) -> Option<admin::Reply> {
        self.pass_on(None, rights, request).await
    }

    /// The same for a client, whose changes are audited.
    pub async fn ask_for(
        &self,
        author: Author,
        rights: Rights,
        request: admin::Request,
    ) -> Option<admin::Reply> {
        let author = audit::is_change(&request).then_some(author);
        let reply = self.pass_on(author.clone(), rights, request).await;
        author.inspect(|it| it.hears(reply.as_ref()));
        reply
    }

    async fn pass_on(
        &self,
        author: Option<Author>,
        rights: Rights,
        request: admin::Request,
    ) -> Option<admin::Reply> {
        let (id, (sender, reply)) =
            (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.waiting.lock().insert(id, sender);
        self.events.send(Event::Ask { id, rights, author, request });
        reply.await.ok()
    }

    pub fn answer(&self, id: u64, reply: Option<admin::Reply>) {
        if let (Some(sender), Some(reply)) = (self.waiting.lock().remove(&id), reply) {
            // Whoever asked may have gone.
            let _ = sender.send(reply);
        }
    }
}
