//! The framing of messages between nodes.
//!
//! ```text
//! connection  a Greeting each way, a frame with the caller's Hello, a frame for each Message
//! greeting    magic (4), newest feature level (2), oldest feature level (2)
//! frame       length of the head (4), length of the bodies (4), CRC-32C of both and the head (4),
//!             head: the value without its batches' bodies, then each body's length (4)
//!             bodies
//! ```
//!
//! Frames are in the format of the newest feature level that both ends support. The greeting is the
//! same at every level.
//!
//! # Invariant
//!
//! Every byte is covered by exactly one checksum: the frame's, or its batch's own. So records are
//! checksummed once on the way in and not at all on the way out, and decoding does not copy them.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};
use hawser_format::{FeatureLevel, FeatureLevels, Format, Reader, TooNew, Unreadable, Writer};
use hawser_model::metadata::Address;
use hawser_model::{NodeId, Nonce};

use super::pull::{Feed, Step};
use super::{Channel, Message};
use crate::batch::{Batch, Packer};

const MAGIC: [u8; 4] = *b"HWSR";
const LENGTHS_BYTES: usize = 8;
const HEADER_BYTES: usize = 12;
const MAX_HELLO_BYTES: usize = 4 << 10;
const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// The feature levels that one end of a connection supports.
#[derive(Clone, Copy, Debug)]
pub struct Greeting(pub FeatureLevels);

/// The first frame on every connection between nodes. The accepting node sends one back only to
/// answer a probe, or to name the process that already has the caller's node id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    pub cluster: String,
    pub node: NodeId,
    /// Tells the sender from any other process that has, or had, the same id.
    pub boot: Nonce,
    /// The node that the sender meant to connect to.
    pub to: NodeId,
    /// Where the sender listens for its peers.
    pub address: Address,
    pub channel: Channel,
    /// No messages follow. The sender only asks for the other end's own [`Hello`].
    pub is_probe: bool,
    /// What follows is a whole connection to this node, which the receiver passes on unless it is that node.
    pub tunnel_to: Option<NodeId>,
}

/// A frame that cannot be read. Nothing after it on the connection can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("the other end is not a Hawser node; Kafka clients belong on the Kafka port")]
    NotHawser,
    #[error(
        "the peer supports {0}, and this node {ours}; upgrade the older one, through a release \
         that supports a level of each if need be",
        ours = FeatureLevels::SUPPORTED
    )]
    NoCommonLevel(FeatureLevels),
    #[error("a frame claims an impossible length")]
    Length,
    #[error("a frame was corrupted in transit")]
    Checksum,
    #[error("a frame is intact, but this build cannot read it: {0}")]
    Unreadable(#[from] Unreadable),
}

/// The message is not sent. Every protocol between nodes allows for lost messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsendable {
    #[error("a message of {0} bytes exceeds the {MAX_MESSAGE_BYTES} that a peer accepts")]
    TooLarge(usize),
    #[error(transparent)]
    TooNew(#[from] TooNew),
}

impl Greeting {
    pub const BYTES: usize = 8;
    pub const OURS: Self = Self(FeatureLevels::SUPPORTED);

    pub fn encode(self) -> Vec<u8> {
        let Self(FeatureLevels { oldest, newest }) = self;
        [&MAGIC[..], &newest.get().to_be_bytes(), &oldest.get().to_be_bytes()].concat()
    }

    pub fn decode(bytes: [u8; Self::BYTES]) -> Result<Self, BadFrame> {
        let mut levels = bytes.strip_prefix(&MAGIC).ok_or(BadFrame::NotHawser)?;
        let [newest, oldest] = [levels.get_u16(), levels.get_u16()].map(FeatureLevel::new);
        Ok(Self(FeatureLevels { oldest, newest }))
    }

    /// The level at which this build speaks to the sender of the greeting.
    pub fn agreed_level(self) -> Result<FeatureLevel, BadFrame> {
        FeatureLevels::SUPPORTED.newest_in_common(self.0).ok_or(BadFrame::NoCommonLevel(self.0))
    }
}

impl Hello {
    pub const TUNNELS_FROM: FeatureLevel = FeatureLevel::new(5);

    pub fn encode(&self, level: FeatureLevel, out: &mut BytesMut) {
        write_head(self, level, &[], out).expect("a node's own name and address are short");
    }

    /// Takes a `Hello` from the front of `buffer`, if all of it has arrived.
    pub fn split(buffer: &mut BytesMut) -> Result<Option<Self>, BadFrame> {
        let Some(size) = whole_frame(buffer, MAX_HELLO_BYTES)? else { return Ok(None) };
        let (head, _) = open_frame(buffer.split_to(size).freeze())?;
        Ok(Some(Self::read(&mut Reader::new(&head))?))
    }
}

impl Message {
    pub fn encode(self, level: FeatureLevel, out: &mut BytesMut) -> Result<(), Unsendable> {
        self.encode_head(level, out)?.iter().for_each(|body| out.put_slice(body));
        Ok(())
    }

    /// Appends the start of the message's frame to `out`, and returns the batch bodies that must
    /// follow it.
    pub fn encode_head(
        mut self,
        level: FeatureLevel,
        out: &mut BytesMut,
    ) -> Result<Vec<Bytes>, Unsendable> {
        let mut count = 0;
        self.for_each_batch(|_| count += 1);
        let mut bodies = Vec::with_capacity(count);
        self.for_each_batch(|batch| bodies.push(std::mem::take(&mut batch.body)));
        write_head(&self, level, &bodies, out)?;
        Ok(bodies)
    }

    /// The size of the frame that begins `buffer`, once its header has arrived.
    pub fn frame_size(buffer: &[u8]) -> Result<Option<usize>, BadFrame> {
        frame_size(buffer, MAX_MESSAGE_BYTES)
    }

    /// Takes the next message from `buffer`, if all of it has arrived. Its batches share that
    /// memory.
    pub fn split(buffer: &mut BytesMut) -> Result<Option<Self>, BadFrame> {
        let Some(size) = whole_frame(buffer, MAX_MESSAGE_BYTES)? else { return Ok(None) };
        let (head, mut bodies) = open_frame(buffer.split_to(size).freeze())?;
        let mut reader = Reader::new(&head);
        let mut message = Self::read(&mut reader)?;
        let mut lengths = reader.rest();

        let mut intact = true;
        message.for_each_batch(|batch| {
            let length = lengths.try_get_u32().unwrap_or(0) as usize;
            batch.body = bodies.split_to(length.min(bodies.len()));
            intact &= batch.is_intact();
        });
        match (intact, lengths.is_empty() && bodies.is_empty()) {
            (true, true) => Ok(Some(message)),
            (true, false) => Err(Unreadable::Malformed.into()),
            (false, _) => Err(BadFrame::Checksum),
        }
    }

    /// Copies small batches out of the buffer of this size that they were read into. Replicated batches
    /// stay in memory for very different times, so none may keep alive a buffer much larger than itself.
    pub fn unshare(&mut self, buffer_bytes: usize, packer: &mut Packer) {
        self.for_each_batch(|batch| {
            packer.pack(&mut batch.body);
            Packer::detach(&mut batch.body, buffer_bytes);
        });
    }

    pub fn for_each_batch(&mut self, mut visit: impl FnMut(&mut Batch)) {
        match self {
            Self::Feed(Feed::Items { items, .. }) => {
                for item in items {
                    if let Step::Append { batches, .. } = &mut item.step {
                        batches.iter_mut().for_each(&mut visit);
                    }
                }
            }
            Self::RangeReply(reply) => {
                reply.chunk.iter_mut().flat_map(|chunk| &mut chunk.batches).for_each(visit);
            }
            _ => {}
        }
    }
}

/// Appends a frame's header and head. On an error, `out` is unchanged.
fn write_head(
    value: &impl Format,
    level: FeatureLevel,
    bodies: &[Bytes],
    out: &mut BytesMut,
) -> Result<(), Unsendable> {
    let start = out.len();
    out.put_bytes(0, HEADER_BYTES);
    let mut writer = Writer::new(out, level);
    value.write(&mut writer);
    writer.finish().inspect_err(|_| out.truncate(start))?;
    bodies.iter().for_each(|body| out.put_u32(body.len() as u32));

    let bodies_bytes: usize = bodies.iter().map(Bytes::len).sum();
    let size = out.len() - start - HEADER_BYTES + bodies_bytes;
    if size > MAX_MESSAGE_BYTES {
        out.truncate(start);
        return Err(Unsendable::TooLarge(size));
    }
    let (header, head) = out[start..].split_at_mut(HEADER_BYTES);
    let (lengths, crc) = header.split_at_mut(LENGTHS_BYTES);
    let mut cursor = &mut lengths[..];
    cursor.put_u32(head.len() as u32);
    cursor.put_u32(bodies_bytes as u32);
    crc.copy_from_slice(&checksum(lengths, head));
    Ok(())
}

/// The size of the frame that begins `buffer`, if all of it is there.
fn whole_frame(buffer: &[u8], limit: usize) -> Result<Option<usize>, BadFrame> {
    Ok(frame_size(buffer, limit)?.filter(|&size| size <= buffer.len()))
}

fn frame_size(buffer: &[u8], limit: usize) -> Result<Option<usize>, BadFrame> {
    let Some(mut lengths) = buffer.get(..LENGTHS_BYTES) else { return Ok(None) };
    let payload = lengths.get_u32() as usize + lengths.get_u32() as usize;
    if payload > limit {
        return Err(BadFrame::Length);
    }
    Ok(Some(HEADER_BYTES + payload))
}

/// Checks a whole frame, and returns its head and its bodies.
fn open_frame(mut frame: Bytes) -> Result<(Bytes, Bytes), BadFrame> {
    let header = frame.split_to(HEADER_BYTES);
    let (lengths, crc) = header.split_at(LENGTHS_BYTES);
    let head = frame.split_to((&lengths[..]).get_u32() as usize);
    if crc == checksum(lengths, &head) { Ok((head, frame)) } else { Err(BadFrame::Checksum) }
}

fn checksum(lengths: &[u8], head: &[u8]) -> [u8; 4] {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(lengths);
    digest.update(head);
    (digest.finalize() as u32).to_be_bytes()
}

hawser_format::schema! {
    struct Hello {
        0 cluster: String, 1 node: NodeId, 2 boot: Nonce, 3 to: NodeId, 4 address: Address,
        5 channel: Channel, 6 is_probe: bool, 7 tunnel_to: Option<NodeId> [since 5],
    }
}
