//! Repeats heartbeats, and the controller's answers, on spare connections while their link loses packets.
//!
//! A few losses in a row hold up all that follows on one connection for longer than a broker's session
//! lasts. They seldom do so on several at once. The controller ignores a heartbeat that it has had.
//! An answer is repeated as a mere greeting, which tells no time, renews no lease and admits no metadata.
//!
//! # Invariant
//!
//! Only a packet that the kernel had to send again brings spares in. So a controller that is merely
//! slow, as when it takes over from another, gets no further connections.

use std::io;
use std::time::{Duration, Instant};

use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::{FromBroker, FromController};
use socket2::{SockRef, Socket};
use tokio::net::TcpStream;

use super::pacing::resent_segments;
use crate::mailbox::Mailbox;

const SPARES: usize = 3;
const USED_AFTER_A_LOSS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Spares {
    /// The first has the next turn.
    links: [Option<Mailbox<Message>>; SPARES],
    last_loss: Option<Instant>,
}

impl Spares {
    pub fn note_loss(&mut self) {
        self.last_loss = Some(Instant::now());
    }

    pub fn repeat(&mut self, message: &Message, start: impl FnOnce() -> Mailbox<Message>) {
        if keeps_a_session(message)
            && self.last_loss.is_some_and(|it| it.elapsed() < USED_AFTER_A_LOSS)
        {
            let mut copy = message.clone();
            if let Message::ToBroker(FromController::Alive { time, asker, .. }) = &mut copy {
                (*time, *asker) = (None, None);
            }
            self.links[0].get_or_insert_with(start).send(copy);
            self.links.rotate_left(1);
        }
    }
}

/// Watches one connection for lost packets.
pub struct Losses {
    socket: Socket,
    seen: u32,
}

impl Losses {
    pub fn of(stream: &TcpStream) -> io::Result<Self> {
        Ok(Self { socket: SockRef::from(stream).try_clone()?, seen: 0 })
    }

    /// Whether there have been more since the last call.
    pub fn have_grown(&mut self) -> bool {
        let resent = resent_segments(&self.socket).unwrap_or(self.seen);
        std::mem::replace(&mut self.seen, resent) != resent
    }
}

pub fn keeps_a_session(message: &Message) -> bool {
    matches!(
        message,
        Message::ToController(FromBroker::Heartbeat(_))
            | Message::ToBroker(FromController::Alive { .. })
    )
}
