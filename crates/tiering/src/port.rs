//! Turns a request to the store into a future, which ends when the caller supplies the response.
//!
//! # Invariant
//!
//! The reads that the store has been given and has not answered are limited in number and in bytes.
//! The others wait their turn, and take no memory for their data.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use futures::channel::oneshot;

use crate::store::{Call, Request, Response, StoreError};

/// Each may take a connection.
const MOST_CALLS: usize = 128;

type Caller = oneshot::Sender<Result<Response, StoreError>>;

pub struct Port {
    most_bytes: u64,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    calls: u64,
    waiting: VecDeque<(Request, Caller)>,
    given: BTreeMap<Call, (u64, Caller)>,
    given_bytes: u64,
}

impl Port {
    pub fn new(most_bytes: u64) -> Self {
        Self { most_bytes, state: RefCell::default() }
    }

    pub async fn call(&self, request: Request) -> Result<Response, StoreError> {
        let (caller, response) = oneshot::channel();
        self.state.borrow_mut().waiting.push_back((request, caller));
        response.await.expect("the port keeps each caller until it is answered")
    }

    /// Whether a new request would have to wait.
    pub fn is_full(&self) -> bool {
        let state = self.state.borrow();
        state.given.len() >= MOST_CALLS || state.given_bytes > self.most_bytes
    }

    pub fn next_call(&self) -> Option<(Call, Request)> {
        let mut state = (!self.is_full()).then(|| self.state.borrow_mut())?;
        let (request, caller) = state.waiting.pop_front()?;
        let bytes = if matches!(request, Request::Get { .. }) { request.bytes() } else { 0 };
        let call = Call(state.calls);
        state.calls += 1;
        state.given_bytes += bytes;
        state.given.insert(call, (bytes, caller));
        Some((call, request))
    }

    pub fn answer(&self, call: Call, response: Result<Response, StoreError>) {
        let mut state = self.state.borrow_mut();
        if let Some((bytes, caller)) = state.given.remove(&call) {
            state.given_bytes -= bytes;
            let _ = caller.send(response);
        }
    }
}
