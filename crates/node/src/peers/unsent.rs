//! What a link has encoded and not yet written.
//!
//! Large batches are written without being copied. A controller sends every broker the same
//! metadata, which may be megabytes. That is encoded once, and shared by all the links.

use std::any::Any;
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::sync::{Arc, Weak};

use bytes::{Buf, Bytes, BytesMut};
use hawser_model::{FeatureLevel, Map};
use hawser_protocol::peer::control::FromController;
use hawser_protocol::peer::{Hello, Message, Unsendable};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// Anything smaller is quicker to copy than to give to the kernel as a separate buffer.
const SHARED_BYTES: usize = 16 << 10;
/// Spares most frames from growing their buffer a field at a time.
const USUAL_FRAME_BYTES: usize = 16 << 10;

pub struct Unsent {
    /// The feature level that the two ends have agreed on.
    level: FeatureLevel,
    pieces: VecDeque<Bytes>,
    pieces_bytes: usize,
    /// The buffer that small messages are still being appended to. It is written after `pieces`.
    open: BytesMut,
    /// The size of the largest message since there was last nothing to write.
    largest_bytes: usize,
}

/// A cache of the encoded frames of those metadata snapshots and changes that the controller still
/// holds.
#[derive(Default)]
pub struct Broadcasts(Mutex<Frames>);

type Source = Weak<dyn Any + Send + Sync>;

#[derive(Default)]
struct Frames {
    /// The key is the memory address of the encoded value, the index that a change follows, and the
    /// frame's level. The weak pointer keeps that address from being reused, and the value from
    /// being changed in place.
    known: Map<(usize, u64, FeatureLevel), (Source, Bytes)>,
    bytes: usize,
    bytes_after_sweep: usize,
}

impl Unsent {
    pub fn starting_with(hello: &Hello, level: FeatureLevel) -> Self {
        let mut open = BytesMut::new();
        hello.encode(level, &mut open);
        Self { level, pieces: VecDeque::new(), pieces_bytes: 0, open, largest_bytes: 0 }
    }

    /// `shared` is from [`Broadcasts::frame_of`].
    pub fn push(&mut self, message: Message, shared: Option<Result<Bytes, Unsendable>>) {
        let before = self.remaining();
        // Growing it for a round's second message would copy the first.
        if self.open.is_empty() {
            self.open.reserve(USUAL_FRAME_BYTES);
        }
        let rest = match shared {
            // The controller resends metadata that a broker is slow to apply, and the first frame
            // may still be in this queue.
            Some(Ok(frame)) if self.is_sending(&frame) => return,
            Some(frame) => frame.map(|frame| vec![frame]),
            None => message.encode_head(self.level, &mut self.open),
        };
        match rest {
            Ok(rest) => self.append(rest),
            Err(error) => tracing::error!("dropping a message to a peer, which is a bug: {error}"),
        }
        self.largest_bytes = self.largest_bytes.max(self.remaining() - before);
    }

    /// What waits to be written, apart from the largest message. One large message, such as the
    /// metadata image, is no sign that the peer has stopped reading.
    pub fn backlog(&self) -> usize {
        self.remaining().saturating_sub(self.largest_bytes)
    }

    /// A piece that is partly written has lost its start, so pieces are told apart by their ends.
    fn is_sending(&self, frame: &Bytes) -> bool {
        let ends_alike = |piece: &Bytes| piece.as_ptr_range().end == frame.as_ptr_range().end;
        frame.len() >= SHARED_BYTES && self.pieces.iter().any(ends_alike)
    }

    fn append(&mut self, rest: Vec<Bytes>) {
        self.open.reserve(rest.iter().map(Bytes::len).filter(|&size| size < SHARED_BYTES).sum());
        for bytes in rest {
            if bytes.len() < SHARED_BYTES {
                self.open.extend_from_slice(&bytes);
            } else {
                let copied = self.open.split().freeze();
                self.pieces_bytes += copied.len() + bytes.len();
                self.pieces.extend([copied, bytes].into_iter().filter(|it| !it.is_empty()));
            }
        }
    }

    /// Writes everything. If this is cancelled, exactly the unwritten bytes remain. If it
    /// completes, the buffers are freed.
    pub async fn write(&mut self, output: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        output.write_all_buf(self).await?;
        (self.open, self.largest_bytes) = (BytesMut::new(), 0);
        output.flush().await
    }
}

impl Buf for Unsent {
    fn remaining(&self) -> usize {
        self.pieces_bytes + self.open.len()
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&self.open, |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let chunks = self.pieces.iter().map(|piece| &piece[..]).chain([&self.open[..]]);
        slices.iter_mut().zip(chunks).map(|(slice, chunk)| *slice = IoSlice::new(chunk)).count()
    }

    fn advance(&mut self, mut count: usize) {
        self.pieces_bytes = self.pieces_bytes.saturating_sub(count);
        while let Some(written) = self.pieces.pop_front_if(|piece| piece.len() <= count) {
            count -= written.len();
        }
        match self.pieces.front_mut() {
            Some(piece) => piece.advance(count),
            None => self.open.advance(count),
        }
    }
}

impl Broadcasts {
    /// The shared frame for a message that many brokers get. `None` for any other kind of message.
    pub fn frame_of(
        &self,
        message: &Message,
        level: FeatureLevel,
    ) -> Option<Result<Bytes, Unsendable>> {
        let (after, source) = match message {
            Message::ToBroker(FromController::Snapshot(cluster)) => {
                (0, Arc::downgrade(cluster) as _)
            }
            Message::ToBroker(FromController::Changes { after, changes, .. })
                if changes.len() == 1 =>
            {
                (*after, Arc::downgrade(&changes[0]) as _)
            }
            _ => return None,
        };
        Some(self.0.lock().recall(source, after, message, level))
    }
}

impl Frames {
    fn recall(
        &mut self,
        source: Source,
        after: u64,
        message: &Message,
        level: FeatureLevel,
    ) -> Result<Bytes, Unsendable> {
        if self.bytes > 2 * self.bytes_after_sweep {
            self.known.retain(|_, (source, _)| source.strong_count() > 0);
            self.bytes = self.known.values().map(|(_, frame)| frame.len()).sum();
            self.bytes_after_sweep = self.bytes;
        }
        let key = (source.as_ptr().addr(), after, level);
        if let Some((_, frame)) = self.known.get(&key) {
            return Ok(frame.clone());
        }
        let mut frame = BytesMut::new();
        message.clone().encode(level, &mut frame)?;
        let frame = frame.freeze();
        self.bytes += frame.len();
        self.known.insert(key, (source, frame.clone()));
        Ok(frame)
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Address, Cluster, Record};
    use hawser_model::{BrokerEpoch, LeaderEpoch, NodeId, Offset, ReplicaId, Timestamp};
    use hawser_protocol::batch::Builder;
    use hawser_protocol::peer::Channel;
    use hawser_protocol::peer::pull::{Attempt, Envelope, Feed, Item, Session, Step};
    use tokio::io::AsyncReadExt;

    use super::*;

    const LEVEL: FeatureLevel = FeatureLevel::NEWEST;

    fn message_with_batches_of(sizes: &[usize]) -> Message {
        let batch = |&size: &usize| {
            let (time, value) = (Timestamp::new(1), vec![size as u8; size]);
            let batch = Builder::new().record(time, None, Some(&value)).finish();
            batch.place(Offset::ZERO, LeaderEpoch::default(), time)
        };
        let batches = sizes.iter().map(batch).collect();
        let step = Step::Append { batches, committed: Offset::ZERO, start: Offset::ZERO };
        let items = vec![Item { replica_id: ReplicaId::new(1), attempt: Attempt::default(), step }];
        let session = Session { follower: BrokerEpoch::new(1), serial: 1 };
        let envelope = Envelope { session, number: 1, received: 0, urgent: false };
        Message::Feed(Feed::Items { envelope, items, access: Default::default() })
    }

    #[tokio::test]
    async fn copied_and_shared_batches_leave_in_order_however_little_each_write_takes() {
        let (node, address) = (NodeId::new(1), Address { host: "here".into(), port: 1 });
        let hello = Hello {
            cluster: "depot".into(),
            node,
            to: node,
            address,
            channel: Channel::Bulk,
            boot: Default::default(),
            is_probe: false,
            tunnel_to: None,
        };
        let (mut unsent, mut expected) = (Unsent::starting_with(&hello, LEVEL), BytesMut::new());
        hello.encode(LEVEL, &mut expected);
        for sizes in [&[10, 40_001, 20, 30][..], &[], &[20_002, 30_003], &[50]] {
            unsent.push(message_with_batches_of(sizes), None);
            message_with_batches_of(sizes).encode(LEVEL, &mut expected).unwrap();
        }
        assert_eq!(unsent.remaining(), expected.len());

        let ((mut output, mut input), mut written) =
            (tokio::io::duplex(777), vec![0; expected.len()]);
        tokio::try_join!(unsent.write(&mut output), input.read_exact(&mut written)).unwrap();
        assert!(written == expected && !unsent.has_remaining());
    }

    #[test]
    fn a_large_snapshot_that_is_sent_again_while_it_is_on_its_way_is_not_queued_twice() {
        let (node, address) = (NodeId::new(1), Address { host: "here".into(), port: 1 });
        let hello = Hello {
            cluster: "depot".into(),
            node,
            to: node,
            address,
            channel: Channel::Control,
            boot: Default::default(),
            is_probe: false,
            tunnel_to: None,
        };
        let (mut unsent, mut cluster) = (Unsent::starting_with(&hello, LEVEL), Cluster::default());
        let (id, name) = (cluster.next_topic(), "x".repeat(100_000));
        cluster.apply(&Record::Topic { id, name, settings: Box::default() });
        let (broadcasts, cluster) = (Broadcasts::default(), Arc::new(cluster));
        let snapshot = || Message::ToBroker(FromController::Snapshot(Arc::clone(&cluster)));

        unsent.push(snapshot(), broadcasts.frame_of(&snapshot(), LEVEL));
        unsent.advance(unsent.chunk().len());
        unsent.advance(1000);
        let left = unsent.remaining();
        unsent.push(snapshot(), broadcasts.frame_of(&snapshot(), LEVEL));
        assert_eq!(unsent.remaining(), left);
    }

    #[test]
    fn a_snapshot_is_encoded_once_and_again_when_it_changes() {
        let (broadcasts, mut cluster) = (Broadcasts::default(), Arc::new(Cluster::default()));
        let frame = |cluster: &Arc<Cluster>| {
            let message = Message::ToBroker(FromController::Snapshot(Arc::clone(cluster)));
            broadcasts.frame_of(&message, LEVEL).unwrap().unwrap()
        };
        let first = frame(&cluster);
        assert_eq!(frame(&cluster).as_ptr(), first.as_ptr());
        Arc::make_mut(&mut cluster).position.index += 1;
        assert_ne!(frame(&cluster), first);
    }
}
