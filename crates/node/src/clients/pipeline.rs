//! One connection's requests in flight, from when they are read until their responses are taken for
//! writing.
//!
//! # Invariant
//!
//! Requests take effect, and their responses leave, in the order in which they came. A request keeps its admission ticket for
//! exactly as long as the broker has it, whether or not its connection is still open.

mod driving;
mod shortcut;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_broker::prefetch;
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Header, Response, must_await};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::driving::Bell;
use super::gate::Pass;
use super::lobby::Stay;
use super::shares::Share;
use super::unread::{Held, LARGE_BYTES};
use crate::listings::is_listing;
use crate::socket::Presence;

#[derive(Default)]
pub struct Pipeline {
    state: Mutex<State>,
    bell: Bell,
    share: OnceLock<Arc<Share>>,
    pub presence: Presence,
    pub stay: Stay,
}

#[derive(Default)]
struct State {
    /// The serial number of the request in the first slot.
    first: u64,
    slots: VecDeque<Slot>,
    /// The size of the responses in `slots`.
    waiting_bytes: usize,
    /// The memory held by large responses, by serial number, until they have been written.
    large: Vec<(u64, Held)>,
    pieces_written: u64,
    /// Whether the [`shortcut`] may write to the socket.
    is_socket_lent: bool,
    /// What the socket did not take from the shortcut.
    unsent: Option<Bytes>,
    wants_room: bool,
    /// Whether a request has begun to arrive, and has no slot yet.
    is_reading: bool,
    does_more_than_produce: bool,
    is_abandoned: bool,
    hangs_up_when_empty: bool,
    /// Who waits for the first byte of which response to be written ahead of the rest.
    probes: Vec<(u64, oneshot::Sender<()>)>,
}

pub enum Next {
    Answer(Header, Response),
    /// The end of answers whose start has been written.
    Unsent(Bytes),
    /// The next response's first byte must be written, and then this sender told.
    FirstByte(oneshot::Sender<()>),
}

struct Slot {
    header: Header,
    asked_at: Instant,
    answer_bytes: usize,
    stage: Stage,
}

enum Stage {
    Asked { pass: Option<Pass> },
    Answered(Response),
}

impl Pipeline {
    pub fn of(presence: Presence) -> Self {
        Self { presence, ..Self::default() }
    }

    /// The receiver is told once the first byte of this request's response has been written, if that
    /// is before the response is ready.
    pub fn write_ahead(&self, serial: u64) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state.lock());
        if !state.is_abandoned && serial >= state.first {
            state.probes.push((serial, sender));
            self.bell.ring();
        }
        receiver
    }

    /// Whether it has carried any request that a plain producer does not send.
    pub fn does_more_than_produce(&self) -> bool {
        self.state.lock().does_more_than_produce
    }

    pub async fn until_it_does_more_than_produce(&self) {
        self.when(|state| state.does_more_than_produce.then_some(())).await;
    }

    /// Says whose connection this is, before its first request.
    pub fn belongs_to(&self, share: Arc<Share>) -> &Share {
        self.share.get_or_init(|| share)
    }

    pub fn share(&self) -> &Arc<Share> {
        self.share.get().expect("a connection that has asked something has a client")
    }

    /// The size of the responses that have not been taken for writing yet.
    pub fn waiting_bytes(&self) -> usize {
        self.state.lock().waiting_bytes
    }

    /// Waits until fewer than `max_in_flight` requests are in flight, and those that this one
    /// [must await](must_await) are answered. A Fetch also waits for any earlier Fetch, so that a
    /// client that does not read its responses keeps few records in memory. For the same reason,
    /// nothing is read while over [`LARGE_BYTES`] of responses wait.
    pub async fn room_for(&self, key: Option<ApiKey>, max_in_flight: usize) {
        let is_fetch = key == Some(ApiKey::Fetch);
        self.when(|state| {
            state.is_reading = true;
            state.wants_room = state.slots.len() >= max_in_flight
                || state.waiting_bytes > LARGE_BYTES
                || state.slots.iter().any(|slot| slot.holds_up(key))
                || (is_fetch && state.slots.iter().any(|slot| slot.header.key == ApiKey::Fetch));
            (!state.wants_room).then_some(())
        })
        .await;
    }

    /// Records a request that is being sent to the broker, and returns its serial number.
    pub fn ask(&self, header: &Header, pass: Option<Pass>) -> u64 {
        use ApiKey::{ApiVersions, InitProducerId, Metadata, Produce};
        let header = Header { client_id: None, ..*header };
        let mut state = self.state.lock();
        state.is_reading = false;
        if !matches!(header.key, Produce | Metadata | ApiVersions | InitProducerId)
            && !std::mem::replace(&mut state.does_more_than_produce, true)
        {
            self.bell.ring();
        }
        state.slots.push_back(Slot {
            header,
            asked_at: Instant::now(),
            answer_bytes: 0,
            stage: Stage::Asked { pass },
        });
        state.first + state.slots.len() as u64 - 1
    }

    /// The API version of a request that has not been answered yet.
    pub fn version_of(&self, serial: u64) -> i16 {
        let state = self.state.lock();
        state.slots[(serial - state.first) as usize].header.version
    }

    /// How long a request that has not been answered waited to be admitted, and how long it has since.
    pub fn waits_of(&self, serial: u64) -> [Duration; 2] {
        let state = self.state.lock();
        let slot = &state.slots[(serial - state.first) as usize];
        let pass = if let Stage::Asked { pass } = &slot.stage { pass.as_ref() } else { None };
        [pass.map(Pass::waited).unwrap_or_default(), slot.asked_at.elapsed()]
    }

    /// Begins to fetch the memory that an answer will touch. The pipeline itself should be in the cache.
    pub fn prefetch_next_slot(&self) {
        self.state.lock().slots.front().into_iter().for_each(prefetch);
    }

    /// Returns the type of the request, and when it went to the broker. The response waits for
    /// [`Self::deliver`].
    pub fn answer(
        &self,
        serial: u64,
        response: Response,
        bytes: usize,
        held: Option<Held>,
    ) -> (ApiKey, Instant) {
        let mut state = self.state.lock();
        let (response, held) =
            if state.is_abandoned { (Response::Silence, None) } else { (response, held) };
        let index = (serial - state.first) as usize;
        state.waiting_bytes += bytes;
        state.slots[index].answer_bytes = bytes;
        let stage = &mut state.slots[index].stage;
        assert!(matches!(stage, Stage::Asked { .. }), "a request is answered once");
        *stage = Stage::Answered(response);
        state.large.extend(held.map(|held| (serial, held)));
        if state.wants_room {
            self.bell.wake_reader();
        }
        (state.slots[index].header.key, state.slots[index].asked_at)
    }

    /// Discards all responses, present and future, because the connection has closed.
    pub fn abandon(&self) {
        let mut state = self.state.lock();
        (state.is_abandoned, state.is_socket_lent, state.unsent) = (true, false, None);
        state.large.clear();
        state.probes.clear();
        for slot in &mut state.slots {
            if let Stage::Answered(response) = &mut slot.stage {
                *response = Response::Silence;
            }
        }
    }

    /// A request that waits to be read is answered first too.
    pub fn hang_up_when_empty(&self) {
        let mut state = self.state.lock();
        state.hangs_up_when_empty = true;
        self.bell.ring();
    }

    /// Waits for the next response in order, where there is no socket to write it to.
    pub async fn next_answer(&self) -> (Header, Response) {
        poll_fn(|context| {
            self.bell.listen(context.waker());
            self.state.lock().next_answer(&self.bell).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Waits for the next thing to write. Call it only after the responses taken earlier have been
    /// written, since it releases their memory. With `lends_socket`, the [`shortcut`] may write
    /// meanwhile.
    pub async fn next(&self, lends_socket: bool) -> Next {
        self.when(|state| {
            let next = (state.unsent.take().map(Next::Unsent))
                .or_else(|| state.next_answer(&self.bell).map(|it| Next::Answer(it.0, it.1)))
                .or_else(|| {
                    let place = state.probes.iter().position(|it| it.0 == state.first)?;
                    Some(Next::FirstByte(state.probes.swap_remove(place).1))
                });
            state.is_socket_lent = lends_socket && next.is_none();
            next
        })
        .await
    }

    /// Waits until some large response holds memory, and returns its serial number.
    pub async fn first_large_answer(&self) -> u64 {
        self.when(|state| state.large.first().map(|(serial, _)| *serial)).await
    }

    /// Records that the socket has taken part of a response, but not all of it.
    pub fn note_piece_written(&self) {
        self.state.lock().pieces_written += 1;
    }

    pub fn pieces_written(&self) -> u64 {
        self.state.lock().pieces_written
    }

    pub fn holds(&self, large_answer: u64) -> bool {
        self.state.lock().large.iter().any(|(serial, _)| *serial == large_answer)
    }

    pub fn next_answer_now(&self) -> Option<(Header, Response)> {
        self.state.lock().pop(&self.bell)
    }

    /// Returns once every response has been taken for writing.
    pub async fn emptied(&self) {
        self.when(|state| {
            state.wants_room = !state.slots.is_empty();
            state.slots.is_empty().then_some(())
        })
        .await;
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().slots.is_empty()
    }

    pub fn awaits_broker(&self) -> bool {
        self.state
            .lock()
            .slots
            .front()
            .is_some_and(|slot| matches!(slot.stage, Stage::Asked { .. }))
    }

    /// A counter that rises with every request read, every response taken and every partial write.
    /// If it stands still, the connection is idle.
    pub fn progress(&self) -> u64 {
        let state = self.state.lock();
        2 * state.first + state.slots.len() as u64 + state.pieces_written
    }

    /// Only for the futures of [`Self::drive`], which listens to the bell for them.
    fn when<T>(&self, mut ready: impl FnMut(&mut State) -> Option<T>) -> impl Future<Output = T> {
        poll_fn(move |_| ready(&mut self.state.lock()).map_or(Poll::Pending, Poll::Ready))
    }
}

impl Slot {
    /// Nothing at all is read behind a [listing](crate::listings).
    fn holds_up(&self, later: Option<ApiKey>) -> bool {
        let earlier = self.header.key;
        matches!(self.stage, Stage::Asked { .. })
            && (is_listing(earlier) || later.is_some_and(|later| must_await(earlier, later)))
    }
}

impl State {
    fn next_answer(&mut self, bell: &Bell) -> Option<(Header, Response)> {
        self.large.retain(|(serial, _)| *serial >= self.first);
        if self.hangs_up_when_empty && self.slots.is_empty() && !self.is_reading {
            let key = ApiKey::ApiVersions;
            let nothing = Header { key, version: 0, correlation_id: 0, client_id: None };
            return Some((nothing, Response::HangUp));
        }
        self.pop(bell)
    }

    fn pop(&mut self, bell: &Bell) -> Option<(Header, Response)> {
        let slot = self.slots.pop_front_if(|slot| matches!(slot.stage, Stage::Answered(_)))?;
        let Stage::Answered(response) = slot.stage else { unreachable!("it was just checked") };
        self.first += 1;
        self.probes.retain(|it| it.0 >= self.first);
        self.waiting_bytes -= slot.answer_bytes;
        if self.wants_room {
            bell.wake_reader();
        }
        Some((slot.header, response))
    }
}
