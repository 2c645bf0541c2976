//! Gives commands to the object store, and remembers who waits for each.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;
use hawser_tiering::{Command, Failure, Reply};

use crate::clock::Every;
use crate::env::Env;
use crate::event::Effect;
use crate::view::View;
use crate::waiter::{Outcome, Waiter};

const WARN_EVERY: Duration = Duration::from_secs(10);
/// For this long a failure is reported in the status. It outlasts the pause between two retries.
const FAILURE_SHOWS_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Store {
    last_id: u64,
    callers: BTreeMap<u64, Caller>,
    last_failure: Option<(Instant, String)>,
    warning: Every,
}

enum Caller {
    Waiter(Waiter),
    Readers,
}

impl Store {
    /// The wait ends with `Outcome::Tier`.
    pub fn call(&mut self, env: &mut Env, command: Command, waiter: impl Into<Waiter>) {
        self.give(env, command, Caller::Waiter(waiter.into()));
    }

    /// The result goes to whoever calls [`Self::finish`]. Returns the command's id.
    pub fn call_for_readers(&mut self, env: &mut Env, command: Command) -> u64 {
        self.give(env, command, Caller::Readers)
    }

    fn give(&mut self, env: &mut Env, command: Command, caller: Caller) -> u64 {
        self.last_id += 1;
        self.callers.insert(self.last_id, caller);
        env.out.push(Effect::Tier { id: self.last_id, command });
        self.last_id
    }

    /// Returns a result that is for readers.
    pub fn finish(
        &mut self,
        env: &mut Env,
        id: u64,
        result: Result<Reply, Failure>,
    ) -> Option<Result<Reply, Failure>> {
        if let Err(failure) = &result {
            self.note_failure(env.view, failure.to_string());
        }
        match self.callers.remove(&id).expect("a command is answered once") {
            Caller::Waiter(waiter) => {
                env.out.wake(waiter, Outcome::Tier(result.into()));
                None
            }
            Caller::Readers => Some(result),
        }
    }

    pub fn note_failure(&mut self, view: &View, failure: String) {
        if self.warning.is_due(WARN_EVERY, view.now()) {
            tracing::warn!(%failure, "tiered storage has failed, and will try again");
        }
        self.last_failure = Some((view.now(), failure));
    }

    pub fn late_failure(&self, view: &View) -> Option<String> {
        let (at, failure) = self.last_failure.as_ref()?;
        (view.now() - *at < FAILURE_SHOWS_FOR).then(|| failure.clone())
    }
}
