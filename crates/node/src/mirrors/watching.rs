//! Keeps the source in sight. It cannot be restored as a whole without its brokers' connections breaking.
//!
//! # Invariant
//!
//! The source stays in sight only while at least half of the connections that answered last time answer again, after
//! any new ones have been opened. So a rolling restart or a dead broker costs no comparison, and an outage does.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use hawser_mirror::topics::Selector;
use hawser_protocol::kafka::messages::ApiVersionsRequest;

use super::worker::{Worker, now, reach};
use crate::client::Remote;

const MOST_WATCHED: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub fn watch(worker: &Arc<Worker>, mut lister: Remote, _: Selector) {
    // A listing closes and opens connections unseen, so it has its own.
    let (mut source, _) =
        reach(&worker.home, &worker.mirror).expect("it was reached in the same way before");
    let mut answers =
        |address: &String| source.call_at(address, &ApiVersionsRequest::default(), 0).is_ok();
    let (mut watched, mut since) = (Vec::new(), now());
    while let Some(is_running) = worker.cluster().map(|it| worker.is_running(&it)) {
        watched.retain(|_| is_running);
        let (before, mut added) = (watched.len(), Vec::new());
        if is_running && before < MOST_WATCHED {
            worker.note("reaching the source", lister.catalog(Some(&[])).map(drop));
            let others = lister.addresses().values().filter(|it| !watched.contains(*it));
            added.extend(others.filter(|it| answers(it)).take(MOST_WATCHED - before).cloned());
        }
        let asked_at = now();
        watched.retain(&mut answers);
        let is_broken = watched.is_empty() || 2 * watched.len() < before;
        if is_broken {
            since = asked_at;
        }
        watched.extend(added);
        if !watched.is_empty() {
            worker.trust.lock().see_source(since, asked_at);
            if is_broken {
                worker.announce();
            }
        }
        sleep(LOOK_EVERY);
    }
}
