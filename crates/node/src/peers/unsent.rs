//! What a link has encoded and not yet written.
//!
//! A controller tells every broker the same metadata, which may be megabytes. That is encoded
//! once, and the bytes are shared by all the links.

use std::any::Any;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use hawser_model::Map;
use hawser_protocol::peer::control::FromController;
use hawser_protocol::peer::{Hello, Message};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// A smaller frame is copied, so that it leaves in one write with its neighbours.
const SHARED_BYTES: usize = 16 << 10;

pub struct Unsent {
    pieces: VecDeque<Bytes>,
    /// Comes after the pieces.
    open: BytesMut,
}

/// The frames of the snapshots and changes that the controller still holds.
#[derive(Default)]
pub struct Broadcasts(Mutex<Frames>);

#[derive(Default)]
struct Frames {
    /// By the address of what was encoded, and the index that a change follows. The weak pointer
    /// keeps that address from being reused, and what lies there from being changed in place.
    known: Map<(usize, u64), (Weak<dyn Any + Send + Sync>, Bytes)>,
    bytes: usize,
    bytes_after_sweep: usize,
}

impl Unsent {
    pub fn starting_with(hello: &Hello) -> Self {
        let mut open = BytesMut::new();
        hello.encode(&mut open);
        Self { pieces: VecDeque::new(), open }
    }

    pub fn bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum::<usize>() + self.open.len()
    }

    pub fn push(&mut self, message: Message, broadcasts: &Broadcasts) {
        match broadcasts.frame_of(&message) {
            Some(frame) if frame.len() < SHARED_BYTES => self.open.extend_from_slice(&frame),
            Some(frame) => {
                self.close_piece();
                self.pieces.push_back(frame);
            }
            None => message.encode(&mut self.open),
        }
    }

    /// If it is cancelled, just what was not written is left. If not, no buffer is.
    pub async fn write(&mut self, output: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        loop {
            if self.pieces.is_empty() {
                self.close_piece();
            }
            let Some(piece) = self.pieces.front_mut() else { return output.flush().await };
            output.write_all_buf(piece).await?;
            self.pieces.pop_front();
        }
    }

    fn close_piece(&mut self) {
        if !self.open.is_empty() {
            self.pieces.push_back(std::mem::take(&mut self.open).freeze());
        }
    }
}

impl Broadcasts {
    /// `None` if it is not the kind of message that many brokers get.
    fn frame_of(&self, message: &Message) -> Option<Bytes> {
        let (after, source) = match message {
            Message::ToBroker(FromController::Snapshot(cluster)) => {
                (0, Arc::downgrade(cluster) as _)
            }
            Message::ToBroker(FromController::Changes { after, changes }) if changes.len() == 1 => {
                (*after, Arc::downgrade(&changes[0]) as _)
            }
            _ => return None,
        };
        Some(self.0.lock().recall(source, after, message))
    }
}

impl Frames {
    fn recall(
        &mut self,
        source: Weak<dyn Any + Send + Sync>,
        after: u64,
        message: &Message,
    ) -> Bytes {
        if self.bytes > 2 * self.bytes_after_sweep {
            self.known.retain(|_, (source, _)| source.strong_count() > 0);
            self.bytes = self.known.values().map(|(_, frame)| frame.len()).sum();
            self.bytes_after_sweep = self.bytes;
        }
        let (_, frame) = self.known.entry((source.as_ptr().addr(), after)).or_insert_with(|| {
            let mut frame = BytesMut::new();
            message.clone().encode(&mut frame);
            self.bytes += frame.len();
            (source, frame.freeze())
        });
        frame.clone()
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::Cluster;

    use super::*;

    #[test]
    fn a_snapshot_is_encoded_once_and_again_when_it_changes() {
        let (broadcasts, mut cluster) = (Broadcasts::default(), Arc::new(Cluster::default()));
        let frame = |cluster: &Arc<Cluster>| {
            let message = Message::ToBroker(FromController::Snapshot(Arc::clone(cluster)));
            broadcasts.frame_of(&message).unwrap()
        };
        let first = frame(&cluster);
        assert_eq!(frame(&cluster).as_ptr(), first.as_ptr());
        Arc::make_mut(&mut cluster).position.index += 1;
        assert_ne!(frame(&cluster), first);
    }
}
