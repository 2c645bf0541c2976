//! Lets the leaders of tiered partitions take turns at one kind of work.
//!
//! # Invariant
//!
//! A leader has at most one turn at a time, and only [`AT_ONCE`] leaders have one, which bounds the
//! memory and the requests to the store. What a leader knows lasts for one leader epoch, and its
//! successor starts again from the metadata.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::TopicFolder;
use hawser_model::{LeaderEpoch, ReplicaId};

use super::{Led, Work};
use crate::env::Env;
use crate::outbox::Timer;
use crate::waiter::{Outcome, TierTask, Turn};

const AT_ONCE: usize = 8;
const FIRST_RETRY: Duration = Duration::from_millis(100);
/// The pause between retries doubles this often, to 6.4 seconds.
const MOST_DOUBLINGS: u32 = 6;

pub trait Chore: Default {
    const TASK: fn(Turn) -> TierTask;

    /// Begins a turn. If this waits for something, the waiter must be `task`.
    fn begin(&mut self, work: &mut Work, led: Led, task: TierTask) -> Next;

    fn resume(&mut self, work: &mut Work, led: Led, task: TierTask, outcome: Outcome) -> Next;
}

pub enum Next {
    /// The turn goes on when the wait is over.
    Wait,
    Again,
    /// The next turn comes after this time, if any, or when the leader is woken.
    Rest(Option<Duration>),
    /// The turn has failed. The next comes after a pause, and nothing brings it forward.
    Retry,
}

#[derive(Default)]
pub struct Turns<C> {
    leaders: BTreeMap<ReplicaId, Leader<C>>,
    queue: VecDeque<Turn>,
    running: usize,
    last_serial: u64,
}

struct Leader<C> {
    /// The state is for this leader epoch and folder.
    scope: (LeaderEpoch, TopicFolder),
    turn: Turn,
    state: C,
    is_resting: bool,
    timer: Option<Timer>,
    failures: u32,
}

impl<C: Chore> Turns<C> {
    pub fn follow(&mut self, env: &mut Env, replica_id: ReplicaId, led: Option<Led>) {
        let scope = led.map(|it| (it.partition.epoch, it.folder));
        if let Some(old) = self.leaders.get(&replica_id).filter(|it| Some(it.scope) != scope) {
            env.out.cancel(old.timer);
            self.leaders.remove(&replica_id);
        }
        let Some(scope) = scope else { return };
        self.leaders.entry(replica_id).or_insert_with(|| {
            self.last_serial += 1;
            let (turn, state) = (Turn { replica_id, serial: self.last_serial }, C::default());
            Leader { scope, turn, state, is_resting: true, timer: None, failures: 0 }
        });
        self.wake(replica_id);
    }

    pub fn wake(&mut self, replica_id: ReplicaId) {
        if let Some(leader) = self.leaders.get_mut(&replica_id)
            && std::mem::take(&mut leader.is_resting)
        {
            self.queue.push_back(leader.turn);
        }
    }

    pub fn state_mut(&mut self, replica_id: ReplicaId) -> Option<&mut C> {
        Some(&mut self.leaders.get_mut(&replica_id)?.state)
    }

    pub fn states_from(&self, first: ReplicaId) -> impl Iterator<Item = (ReplicaId, &C)> {
        self.leaders.range(first..).map(|(&replica_id, leader)| (replica_id, &leader.state))
    }

    pub fn is_settled(&self) -> bool {
        self.queue.is_empty() || self.running == AT_ONCE
    }

    pub fn settle(&mut self, work: &mut Work) {
        while let Some(turn) = self.queue.pop_front_if(|_| self.running < AT_ONCE) {
            self.run(work, turn, None);
        }
    }

    pub fn resume(&mut self, work: &mut Work, turn: Turn, outcome: Outcome) {
        if !matches!(outcome, Outcome::Due) {
            self.running -= 1;
            return self.run(work, turn, Some(outcome));
        }
        if let Some(leader) = self.leaders.get_mut(&turn.replica_id) {
            leader.is_resting |= leader.failures > 0;
            self.wake(turn.replica_id);
        }
    }

    fn run(&mut self, work: &mut Work, turn: Turn, outcome: Option<Outcome>) {
        let leader = self.leaders.get_mut(&turn.replica_id).filter(|it| it.turn == turn);
        let Some(leader) = leader else { return };
        let (view, task) = (work.env.view, C::TASK(turn));
        work.env.out.cancel(leader.timer.take());
        let led = work.parts.replicas.get(turn.replica_id).and_then(|it| Led::by(view, it));
        let next = match (led, outcome) {
            (None, _) => Next::Rest(None),
            (Some(led), None) => leader.state.begin(work, led, task),
            (Some(led), Some(outcome)) => leader.state.resume(work, led, task, outcome),
        };
        let pause = match next {
            Next::Wait => return self.running += 1,
            Next::Again => return self.queue.push_back(turn),
            Next::Rest(pause) => {
                (leader.is_resting, leader.failures) = (true, 0);
                pause
            }
            Next::Retry => {
                leader.failures = leader.failures.min(MOST_DOUBLINGS) + 1;
                Some(FIRST_RETRY * (1 << (leader.failures - 1)))
            }
        };
        leader.timer = pause.map(|pause| work.env.out.set_timer(view.now() + pause, task));
    }
}
