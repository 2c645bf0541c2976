//! Writes answers to Produce requests without waking their connection's task.
//!
//! # Invariant
//!
//! It writes only while the connection's writer waits for its next answer and has lent the socket,
//! and it holds the pipeline's lock meanwhile. What the socket does not take at once is the next
//! thing that the writer writes. So the bytes leave in the same order as if the writer wrote them all.

use bytes::{Bytes, BytesMut};
use hawser_protocol::kafka::Response;

use super::{Pipeline, Stage, State};

impl Pipeline {
    /// Must follow each [`Self::answer`]. Writes the answers that are ready or else wakes the
    /// writer, and returns how many bytes it has taken on. `scratch` is left empty.
    pub fn deliver(&self, scratch: &mut BytesMut) -> usize {
        let mut state = self.state.lock();
        while state.has_answer_to_write_here() {
            let (header, response) = state.pop(&self.bell).expect("it is answered");
            response.encode(&header, scratch).expect("every version of Produce can be answered");
        }
        let bytes = scratch.len();
        let written = if bytes > 0 { self.presence.send_now(scratch) } else { 0 };
        if written < bytes {
            state.unsent = Some(Bytes::copy_from_slice(&scratch[written..]));
            state.is_socket_lent = false;
        }
        scratch.clear();
        if state.needs_attendant() {
            self.bell.ring();
        }
        bytes
    }

    /// Like [`Self::deliver`], but it leaves all to the writer.
    pub fn wake_writer(&self) {
        if self.state.lock().needs_attendant() {
            self.bell.ring();
        }
    }

    /// The socket is about to be closed, or to carry something else.
    pub fn take_socket_back(&self) {
        self.state.lock().is_socket_lent = false;
    }
}

impl State {
    /// Answers that are charged to the memory budget, or probed for, are the writer's.
    fn has_answer_to_write_here(&self) -> bool {
        let is_plain = |it: &Response| matches!(it, Response::Produce(_) | Response::Silence);
        self.is_socket_lent
            && self.large.is_empty()
            && self.probes.is_empty()
            && self.next_response().is_some_and(is_plain)
    }

    fn needs_attendant(&self) -> bool {
        self.next_response().is_some()
            || self.unsent.is_some()
            || self.hangs_up_when_empty
            || !self.large.is_empty()
    }

    fn next_response(&self) -> Option<&Response> {
        match &self.slots.front()?.stage {
            Stage::Answered(response) => Some(response),
            Stage::Asked { .. } => None,
        }
    }
}
