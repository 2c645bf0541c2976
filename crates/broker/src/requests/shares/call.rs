//! A ShareFetch or a ShareAcknowledge, in the one form in which both are served.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_coordinator::Name;
use hawser_protocol::kafka::messages::{ShareAcknowledgeRequest, ShareFetchRequest};
use hawser_protocol::kafka::share_fetch::Failure;
use hawser_protocol::kafka::{self, ErrorCode, Header};
use hawser_share::{Acknowledgements, Refusal};
use uuid::Uuid;

use crate::config::ListenerId;
use crate::event::RequestId;
use crate::requests::connections::{Connection, Payer};
use crate::requests::fetch::{LONGEST_WAIT, MOST_BYTES, bytes};

pub const OPENING_EPOCH: i32 = 0;
pub const CLOSING_EPOCH: i32 = -1;
const MOST_MEMBER_ID_BYTES: usize = 36;
/// The acquire modes are 0, for whole batches, and this one (KIP-1206).
const RECORD_LIMIT: i8 = 1;

/// A partition as a client names it.
pub type Key = (Uuid, i32);

pub struct Call {
    pub id: RequestId,
    pub listener: ListenerId,
    pub client: Client,
    pub is_fetch: bool,
    pub group: Name,
    pub member: Name,
    pub epoch: i32,
    /// With what the request acknowledges there, if anything.
    pub partitions: Vec<(Key, Option<Result<Acknowledgements, Failure>>)>,
    pub forgotten: Vec<Key>,
    /// `None` unless it asks for records.
    pub wish: Option<Wish>,
    flaw: Option<&'static str>,
}

/// Who is charged for a member's session, its reads and its dead letters.
#[derive(Clone)]
pub struct Client {
    pub payer: Payer,
    pub user: Arc<str>,
    pub id: Arc<str>,
}

#[derive(Clone, Copy, Debug)]
pub struct Wish {
    pub wait: Duration,
    pub min_bytes: usize,
    pub max_bytes: usize,
    pub max_records: u64,
    pub is_exact: bool,
}

/// The two requests have these fields in common, in types of their own.
macro_rules! call_of {
    ($request:ident, $id:ident, $sender:ident, $header:ident) => {{
        let mut batches = BTreeMap::<Key, Vec<_>>::new();
        for topic in &$request.topics {
            for row in &topic.partitions {
                let each = row.acknowledgement_batches.iter();
                (batches.entry((topic.topic_id, row.partition_index)).or_default()).extend(
                    each.map(|it| (it.first_offset, it.last_offset, &it.acknowledge_types[..])),
                );
            }
        }
        let parse = |(key, all): (Key, Vec<_>)| {
            (key, (!all.is_empty()).then(|| acknowledgements(all, $request.is_renew_ack)))
        };
        Call {
            id: $id,
            listener: $sender.listener,
            client: Client {
                payer: $sender.payer(),
                user: $sender.user.name.clone(),
                id: $header.client_id.as_deref().unwrap_or("").into(),
            },
            is_fetch: false,
            group: $request.group_id.as_ref().map_or("", |it| it.as_str()).into(),
            member: $request.member_id.as_deref().unwrap_or("").into(),
            epoch: $request.share_session_epoch,
            partitions: batches.into_iter().map(parse).collect(),
            forgotten: Vec::new(),
            wish: None,
            flaw: None,
        }
    }};
}

impl Call {
    pub fn acknowledge(
        id: RequestId,
        (sender, header): (&Connection, &Header),
        request: &ShareAcknowledgeRequest,
    ) -> Self {
        call_of!(request, id, sender, header)
    }

    pub fn fetch(
        id: RequestId,
        (sender, header): (&Connection, &Header),
        request: &ShareFetchRequest,
    ) -> Self {
        let call = call_of!(request, id, sender, header);
        let &ShareFetchRequest { max_wait_ms, min_bytes, max_bytes, max_records, .. } = request;
        let flaw = if call.epoch == OPENING_EPOCH && call.partitions.iter().any(|it| it.1.is_some())
        {
            Some("a request that opens a session cannot acknowledge")
        } else if request.is_renew_ack && [max_wait_ms, min_bytes, max_bytes, max_records] != [0; 4]
        {
            Some("a fetch that renews locks must have all its limits and its wait at 0")
        } else if !(0..=RECORD_LIMIT).contains(&request.share_acquire_mode) {
            Some("there is no such acquire mode")
        } else {
            None
        };
        let max_bytes = bytes(max_bytes).min(MOST_BYTES);
        let wish = Wish {
            wait: kafka::timeout(max_wait_ms).min(LONGEST_WAIT),
            min_bytes: bytes(min_bytes).min(max_bytes),
            max_bytes,
            max_records: max_records.try_into().unwrap_or(0),
            is_exact: request.share_acquire_mode == RECORD_LIMIT,
        };
        let forgotten = request.forgotten_topics_data.iter();
        let forgotten =
            forgotten.flat_map(|it| it.partitions.iter().map(|&index| (it.topic_id, index)));
        let wish = Some(wish).filter(|_| !request.is_renew_ack);
        Self { is_fetch: true, forgotten: forgotten.collect(), wish, flaw, ..call }
    }

    pub fn check(&self) -> Result<(), Failure> {
        let flaw = if self.group.is_empty() {
            Some("the request has no group id")
        } else if !(1..=MOST_MEMBER_ID_BYTES).contains(&self.member.len()) {
            Some("a member id has from 1 to 36 characters")
        } else {
            self.flaw
        };
        flaw.map_or(Ok(()), |it| Err((ErrorCode::InvalidRequest, Some(it))))
    }
}

fn acknowledgements(
    batches: Vec<(i64, i64, &[i8])>,
    may_renew: bool,
) -> Result<Acknowledgements, Failure> {
    let parsed = Acknowledgements::parse(batches.into_iter()).map_err(failure)?;
    match parsed.renews() && !may_renew {
        true => Err(failure(Refusal::Malformed("a request that renews locks must set IsRenewAck"))),
        false => Ok(parsed),
    }
}

pub fn failure(refusal: Refusal) -> Failure {
    match refusal {
        Refusal::Malformed(why) => (ErrorCode::InvalidRequest, Some(why)),
        Refusal::NotHeld => {
            let why = "the member does not hold the record: its lock has ended, or the leader has changed";
            (ErrorCode::InvalidRecordState, Some(why))
        }
    }
}
