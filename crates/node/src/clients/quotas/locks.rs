//! Keeps count of the records that a share consumer has been sent on one connection, and has yet to acknowledge.
//!
//! Their locks run, so no quota may keep their acknowledgements in the socket.

use hawser_protocol::kafka::{RequestBody, share_fetch};

/// Besides one for each record: a member may also poll and renew while it works.
const SPARE_REQUESTS: u64 = 128;

#[derive(Clone, Copy, Default)]
pub struct Locks {
    records: u64,
    /// How many more requests may be read ahead of their turn, which bounds what a client gains by holding on.
    early_requests: u64,
}

/// The two requests have these fields in common, in types of their own.
macro_rules! settled_by {
    ($request:ident) => {{
        const RENEW: i8 = 4;
        let rows = $request.topics.iter().flat_map(|it| &it.partitions);
        let each = rows.flat_map(|it| &it.acknowledgement_batches).map(|it| {
            match &it.acknowledge_types[..] {
                [RENEW] => 0,
                [_] => it.last_offset.abs_diff(it.first_offset).saturating_add(1),
                types => types.iter().filter(|it| **it != RENEW).count() as u64,
            }
        });
        each.fold(0, u64::saturating_add)
    }};
}

impl Locks {
    pub fn may_be_early(&self) -> bool {
        self.records > 0 && self.early_requests > 0
    }

    pub fn note_answer(&mut self, answer: &share_fetch::Response) {
        let acquired = answer.partitions.iter().flat_map(|it| &it.acquired);
        if let records @ 1.. = acquired.map(|it| it.offsets.end - it.offsets.start).sum::<u64>() {
            self.records += records;
            self.early_requests = self.early_requests.max(records + SPARE_REQUESTS);
        }
    }

    pub fn note_request(&mut self, request: &RequestBody, is_early: bool) {
        self.records = self.records.saturating_sub(match request {
            RequestBody::ShareFetch(it) => settled_by!(it),
            RequestBody::ShareAcknowledge(it) => settled_by!(it),
            _ => 0,
        });
        self.early_requests = self.early_requests.saturating_sub(is_early.into());
    }
}
