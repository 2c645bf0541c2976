//! Makes the items of feeds while their leaders are being settled, and so are in the cache.
//!
//! # Invariant
//!
//! Each part of a step keeps to an equal share of the credit that a stream has left, and overtakes no follower
//! that waits for credit. Anything but an append for an electable follower waits in the stream's queues.

use std::collections::BTreeMap;

use hawser_model::NodeId;
use hawser_protocol::peer::pull::{Attempt, Item};
use hawser_replication::{Leader, Log, Peer, Pending};

use super::{FEED_BYTES, Feeds, Offer, Stream};

/// What the leaders of one part of a step have for their followers.
#[derive(Default)]
pub struct Fed(BTreeMap<NodeId, ForStream>);

#[derive(Default)]
struct ForStream {
    /// With the size of each, and of all, in bytes.
    items: Vec<(Item, usize)>,
    bytes: usize,
    offers: Vec<Offer>,
}

impl Feeds {
    /// A follower that lacks only the high watermark or other bounds is served only `with_bounds`.
    /// Returns true if one has been left to wait for that.
    pub fn feed_followers(
        &self,
        leader: &mut Leader,
        log: &mut Log,
        with_bounds: bool,
        (Fed(fed), parts): (&mut Fed, usize),
    ) -> bool {
        let mut owes_bounds = false;
        for place in 0..leader.peers().len() {
            while let peer = &leader.peers()[place]
                && let Some(pending) = peer.pending(log)
            {
                if pending == Pending::Bounds && !with_bounds {
                    owes_bounds = true;
                    break;
                }
                let (replica_id, out) =
                    (peer.replica.id, fed.entry(peer.replica.node).or_default());
                let Some((attempt, max_bytes)) = self.room_for(peer, log, out.bytes, parts) else {
                    out.offers.push(Offer::new(peer, pending));
                    break;
                };
                let (step, size) = leader.feed(log, replica_id, max_bytes).expect("it is pending");
                out.items.push((Item { replica_id, attempt, step }, size));
                out.bytes += size;
            }
        }
        owes_bounds
    }

    /// How many bytes one of so many parts that has `used_bytes` may send to this follower at once, if it may.
    fn room_for(
        &self,
        peer: &Peer,
        log: &Log,
        used_bytes: usize,
        parts: usize,
    ) -> Option<(Attempt, usize)> {
        let least_bytes = peer.next_append_bytes(log)?;
        let stream = self.streams.get(&peer.replica.node)?;
        let subscriber = stream.subscribers.get(&peer.replica.id)?;
        let room = stream.credit.saturating_sub(stream.in_flight_bytes) / parts - used_bytes;
        (least_bytes < room && !subscriber.is_due && stream.electable_due.is_empty())
            .then_some((subscriber.attempt, room.min(FEED_BYTES)))
    }

    pub fn take_fed(&mut self, Fed(fed): &mut Fed) {
        for (node, ForStream { items, bytes, offers }) in fed {
            if (!items.is_empty() || !offers.is_empty())
                && let Some(stream) = self.streams.get_mut(node)
            {
                stream.in_flight_bytes += std::mem::take(bytes);
                stream.make_ready(items);
                offers.iter().for_each(|&offer| stream.offer(offer));
            }
            offers.clear();
        }
    }
}

impl Stream {
    fn make_ready(&mut self, items: &mut Vec<(Item, usize)>) {
        let mut items = items.drain(..);
        while let Some((item, size)) = items.next() {
            if self.ready.back().is_none_or(|(_, bytes)| *bytes >= FEED_BYTES) {
                self.ready.push_back((Vec::with_capacity(1 + items.len()), 0));
            }
            let (feed, bytes) = self.ready.back_mut().expect("one has room");
            feed.push(item);
            *bytes += size;
        }
    }
}
