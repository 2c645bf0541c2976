//! What a link has encoded and not yet written.
//!
//! A controller tells every broker the same metadata, which may be megabytes. That is encoded
//! once, and the bytes are shared by all the links.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use hawser_model::metadata::{Change, Cluster};
use hawser_protocol::peer::control::FromController;
use hawser_protocol::peer::{Hello, Message};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};

pub struct Unsent {
    pieces: VecDeque<Bytes>,
    /// Comes after the pieces.
    open: BytesMut,
}

/// The latest metadata that was encoded. A weak pointer keeps its address from being reused, and
/// what it points to from being changed in place.
#[derive(Default)]
pub struct Broadcasts {
    snapshot: Mutex<Option<(Weak<Cluster>, Bytes)>>,
    changes: Mutex<Option<(ChangesKey, Bytes)>>,
}

type ChangesKey = (u64, Vec<Weak<Change>>);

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
        match message {
            Message::ToBroker(FromController::Snapshot(cluster)) => {
                Some(recall(&self.snapshot, Arc::downgrade(cluster), Weak::ptr_eq, message))
            }
            Message::ToBroker(FromController::Changes { after, changes }) => {
                let key = (*after, changes.iter().map(Arc::downgrade).collect());
                let is_same = |a: &ChangesKey, b: &ChangesKey| {
                    a.0 == b.0 && a.1.iter().map(Weak::as_ptr).eq(b.1.iter().map(Weak::as_ptr))
                };
                Some(recall(&self.changes, key, is_same, message))
            }
            _ => None,
        }
    }
}

fn recall<K>(
    latest: &Mutex<Option<(K, Bytes)>>,
    key: K,
    is_same: impl Fn(&K, &K) -> bool,
    message: &Message,
) -> Bytes {
    let mut latest = latest.lock();
    latest.take_if(|(known, _)| !is_same(known, &key));
    let (_, frame) = latest.get_or_insert_with(|| {
        let mut frame = BytesMut::new();
        message.clone().encode(&mut frame);
        (key, frame.freeze())
    });
    frame.clone()
}

#[cfg(test)]
mod tests {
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
