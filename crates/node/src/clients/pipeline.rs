//! One connection's requests, from when they are read until their answers are taken for writing.
//!
//! # Invariant
//!
//! Answers leave in the order of their requests. A request's charge lasts for exactly as long
//! as the broker has it, whether or not its connection is still open.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Poll, Waker};

use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Header, Response};
use parking_lot::Mutex;

use super::admin_turns::AdminTurn;
use super::budget::Charge;
use super::unread::Held;
use crate::listings::is_listing;

#[derive(Default)]
pub struct Pipeline(Mutex<State>);

#[derive(Default)]
struct State {
    /// The serial of the first slot.
    first: u64,
    slots: VecDeque<Slot>,
    /// The large answers, by serial, until they have been written.
    large: Vec<(u64, Held)>,
    pieces_written: u64,
    /// The connection's task, which both reads and writes. It changes when it changes threads.
    task: Option<Waker>,
    wants_room: bool,
    is_abandoned: bool,
}

struct Slot {
    header: Header,
    stage: Stage,
}

enum Stage {
    Asked { _charge: Charge, _turn: Option<AdminTurn> },
    Answered(Response),
}

impl Pipeline {
    /// A Fetch also waits for any earlier one, so that a client that does not read its answers
    /// keeps few records in memory. Any request waits for a listing's answer, which it could
    /// overtake.
    pub async fn room_for(&self, key: Option<ApiKey>, max_in_flight: usize) {
        let is_fetch = key == Some(ApiKey::Fetch);
        self.when(|state| {
            state.wants_room = state.slots.len() >= max_in_flight
                || state.slots.back().is_some_and(Slot::awaits_listing)
                || (is_fetch && state.slots.iter().any(|slot| slot.header.key == ApiKey::Fetch));
            (!state.wants_room).then_some(())
        })
        .await;
    }

    /// Returns the request's serial.
    pub fn ask(&self, header: &Header, charge: Charge, turn: Option<AdminTurn>) -> u64 {
        let header = Header { client_id: None, ..*header };
        let mut state = self.0.lock();
        state
            .slots
            .push_back(Slot { header, stage: Stage::Asked { _charge: charge, _turn: turn } });
        state.first + state.slots.len() as u64 - 1
    }

    /// Of a request that has not been answered.
    pub fn version_of(&self, serial: u64) -> i16 {
        let state = self.0.lock();
        state.slots[(serial - state.first) as usize].header.version
    }

    pub fn answer(&self, serial: u64, response: Response, held: Option<Held>) {
        let mut state = self.0.lock();
        let (response, held) =
            if state.is_abandoned { (Response::Silence, None) } else { (response, held) };
        let index = (serial - state.first) as usize;
        let stage = &mut state.slots[index].stage;
        assert!(matches!(stage, Stage::Asked { .. }), "a request is answered once");
        *stage = Stage::Answered(response);
        state.large.extend(held.map(|held| (serial, held)));
        if index == 0 || state.wants_room || !state.large.is_empty() {
            state.wake();
        }
    }

    /// Lets go of the answers, now and as they come: nobody is left to read them.
    pub fn abandon(&self) {
        let mut state = self.0.lock();
        state.is_abandoned = true;
        state.large.clear();
        for slot in &mut state.slots {
            if let Stage::Answered(response) = &mut slot.stage {
                *response = Response::Silence;
            }
        }
    }

    /// To be called only once those that were taken before have been written.
    pub async fn next_answer(&self) -> (Header, Response) {
        self.when(|state| {
            state.large.retain(|(serial, _)| *serial >= state.first);
            state.pop()
        })
        .await
    }

    /// Its serial, once there is one.
    pub async fn first_large_answer(&self) -> u64 {
        self.when(|state| state.large.first().map(|(serial, _)| *serial)).await
    }

    /// The socket has taken some of an answer, and not all.
    pub fn note_piece_written(&self) {
        self.0.lock().pieces_written += 1;
    }

    pub fn pieces_written(&self) -> u64 {
        self.0.lock().pieces_written
    }

    pub fn holds(&self, large_answer: u64) -> bool {
        self.0.lock().large.iter().any(|(serial, _)| *serial == large_answer)
    }

    pub fn next_answer_now(&self) -> Option<(Header, Response)> {
        self.0.lock().pop()
    }

    /// Returns once every answer has been taken.
    pub async fn emptied(&self) {
        self.when(|state| {
            state.wants_room = !state.slots.is_empty();
            state.slots.is_empty().then_some(())
        })
        .await;
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().slots.is_empty()
    }

    pub fn awaits_broker(&self) -> bool {
        self.0.lock().slots.front().is_some_and(|slot| matches!(slot.stage, Stage::Asked { .. }))
    }

    /// How many requests were ever asked, plus how many answers and pieces of them were taken.
    pub fn progress(&self) -> u64 {
        let state = self.0.lock();
        2 * state.first + state.slots.len() as u64 + state.pieces_written
    }

    fn when<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> impl Future<Output = T> {
        poll_fn(move |context| {
            let mut state = self.0.lock();
            let found = ready(&mut state);
            if found.is_none() {
                state
                    .task
                    .get_or_insert_with(|| context.waker().clone())
                    .clone_from(context.waker());
            }
            found.map_or(Poll::Pending, Poll::Ready)
        })
    }
}

impl Slot {
    fn awaits_listing(&self) -> bool {
        is_listing(self.header.key) && matches!(self.stage, Stage::Asked { .. })
    }
}

impl State {
    fn pop(&mut self) -> Option<(Header, Response)> {
        let slot = self.slots.pop_front_if(|slot| matches!(slot.stage, Stage::Answered(_)))?;
        let Stage::Answered(response) = slot.stage else { unreachable!("it was just checked") };
        self.first += 1;
        if self.wants_room {
            self.wake();
        }
        Some((slot.header, response))
    }

    fn wake(&self) {
        if let Some(task) = &self.task {
            task.wake_by_ref();
        }
    }
}
