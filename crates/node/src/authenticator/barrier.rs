//! How a node without a broker finds out that its users and ACLs are the latest.
//!
//! # Invariant
//!
//! Such a node has no lease, so no change waits for it. It serves a request only once it has applied
//! all that was committed when the request came, as the active controller and its quorum confirm.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use hawser_model::metadata::Position;
use hawser_model::{MetadataLogId, Nonce};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::Request;
use hawser_protocol::peer::control::{AskId, FromBroker, FromController};
use tokio::sync::{Mutex, watch};
use tokio::time::{interval, timeout};

use super::PATIENCE;
use crate::peers::Peers;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

pub struct Barrier {
    peers: Arc<Peers>,
    boot: Nonce,
    applied: watch::Sender<(Option<MetadataLogId>, Position)>,
    rounds_begun: AtomicU64,
    /// The last round that has ended, and its outcome. Rounds run one at a time, under this lock.
    last_round: Mutex<(u64, bool)>,
}

impl Barrier {
    pub fn new(peers: Arc<Peers>) -> Self {
        let (applied, rounds_begun, last_round) = Default::default();
        Self { peers, boot: Nonce::new(rand::random()), applied, rounds_begun, last_round }
    }

    pub fn note_applied(&self, log: Option<MetadataLogId>, position: Position) {
        let applied = (log, position);
        self.applied.send_if_modified(|it| std::mem::replace(it, applied) != applied);
    }

    /// All who wait share the next round.
    pub async fn pass(&self) -> bool {
        let begun_before = self.rounds_begun.load(Ordering::SeqCst);
        let mut last = self.last_round.lock().await;
        if last.0 <= begun_before {
            let serial = self.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
            let round = self.catch_up(AskId { boot: self.boot, serial });
            *last = (serial, timeout(PATIENCE, round).await.is_ok());
        }
        last.1
    }

    async fn catch_up(&self, asked: AskId) {
        let (mut answers, mut applied) = (self.peers.answers(), self.applied.subscribe());
        let (mut ticks, mut goals) = (interval(ASK_AGAIN_AFTER), Vec::new());
        loop {
            // A position of another term may be one of another history.
            let (own_log, own) = *applied.borrow_and_update();
            let is_reached = |&(log, goal): &(_, Position)| {
                log == own_log && goal.term == own.term && goal.index <= own.index
            };
            if goals.iter().any(is_reached) {
                return;
            }
            tokio::select! {
                _ = ticks.tick() => self.ask(asked),
                _ = applied.changed() => {}
                _ = answers.changed() => {
                    if let Some(FromController::Answer { id, position, metadata_log_id, .. }) =
                        *answers.borrow_and_update()
                        && id == asked
                    {
                        goals.push((metadata_log_id, position));
                    }
                }
            }
        }
    }

    fn ask(&self, id: AskId) {
        for controller in self.peers.controllers() {
            let ask = FromBroker::Ask { id, request: Request::Barrier, witness: None, as_of: None };
            self.peers.send(controller, Message::ToController(ask));
        }
    }
}
