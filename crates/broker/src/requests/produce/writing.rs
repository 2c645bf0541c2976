//! Carries out the [decision](super::decision) on a batch: appends it, or begins the wait that it needs.

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use hawser_model::{PartitionId, TimestampKind};
use hawser_protocol::batch::{Kind, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::RetrySearch;
use hawser_storage::Priority;

use super::decision::decide;
use super::origin::Origin;
use super::retries::Found;
use super::state::Decision;
use super::{Producers, Stage, newcomers};
use crate::disks::Query;
use crate::requests::context::Context;

/// How often a batch that waits for a page of the archive is judged again.
const PAGE_PAUSE: Duration = Duration::from_millis(10);

/// How often a retry looks whether another request's search for it has ended.
const SEARCH_PAUSE: Duration = Duration::from_millis(50);

impl Producers {
    /// Appends a batch or finds its original, and begins the wait for its commit. `place` is the
    /// batch's position in the request.
    pub(super) fn write(
        &mut self,
        cx: &mut Context,
        place: usize,
        origin: &Origin,
        batch: Submitted,
        search: Option<Box<RetrySearch>>,
        timeout: Duration,
    ) -> Result<Stage, ErrorCode> {
        let span = u64::from(batch.contents.span);
        let (named, now) = (cx.view.find(&origin.topic, origin.index)?, cx.view.now());
        if cx.must_hold(named) {
            return Ok(hold(cx, place, (origin, named.id), batch));
        }
        let bytes = batch.size() as u32;
        let (replica_id, decision) =
            decide(cx, &mut self.refusals, named, (&batch, origin), search)?;
        let is_retry = decision.is_break();
        let (base, log_append_time) = match decision {
            Continue(Decision::Append) => {
                let timestamps = named.topic.settings.timestamps;
                let now = cx.view.clock.cluster_now();
                let time = (timestamps == TimestampKind::LogAppendTime).then_some(now.wall);
                let batch =
                    if time.is_some() { batch.with_log_append_time(now.wall) } else { batch };
                self.counters.records_appended += span;
                self.counters.bytes_appended += batch.size() as u64;
                let base = cx.append(replica_id, batch, now.latest);
                origin.as_writer().into_iter().for_each(|it| cx.note_writer(replica_id, it, base));
                (base, time)
            }
            Break(Found::Original { base, log_append_time }) => {
                self.counters.batches_duplicate += 1;
                (base, log_append_time)
            }
            // A wait would let the producer's later batches overtake this one, and be refused. So only
            // a client that has one in flight waits, and never a batch that is behind another.
            Break(Found::UnreadPage(page, id)) => {
                cx.want_archived(replica_id, page, id);
                // They are all looked up at once, so that the producer has to retry only once.
                for alias in origin.aliases.iter().flat_map(|it| it.ids()).filter(|it| *it != id) {
                    let page = cx.leading(named.partition)?.log.unread_page(alias);
                    page.into_iter().for_each(|page| cx.want_archived(replica_id, page, alias));
                }
                let is_first = self.refusals.inherited(origin, now).is_none();
                if !(origin.writes_one_at_a_time && is_first && batch.contents.kind == Kind::Plain)
                {
                    return Err(ErrorCode::NotLeaderOrFollower);
                }
                self.refusals.hold_back_later_batches(origin, now);
                cx.sleep(place, PAGE_PAUSE);
                return Ok(Stage::Paging(batch));
            }
            Break(Found::UnreadBatch(base)) => {
                self.refusals.hold_back_later_batches(origin, now);
                let query = Query::Batches { max_bytes: 1, priority: Priority::Client };
                cx.read(place, replica_id, base..base + 1, query);
                return Ok(Stage::Identifying(batch, named.id));
            }
            Break(Found::UnreadHeaders { range, search, may_be_new }) => {
                // A final error for the batches behind it would cost the client an epoch.
                if may_be_new {
                    self.refusals.hold_back_later_batches(origin, now);
                }
                let turn = self.refusals.unfinished_searches.take_turn(named, search.stamp());
                match turn {
                    Some(_) => cx.read(place, replica_id, range, Query::Headers(Priority::Client)),
                    None => cx.sleep(place, SEARCH_PAUSE),
                }
                return Ok(Stage::Searching(batch, search, turn));
            }
            Continue(Decision::Refuse(code)) => return Err(code),
            Continue(Decision::Reject { code, frees_sequence }) => {
                self.counters.batches_fenced += u64::from(code == ErrorCode::InvalidProducerEpoch);
                cx.confirm_leader(place, replica_id);
                return Ok(Stage::Rejecting(code, frees_sequence.then_some(named.id)));
            }
            Continue(Decision::SlowDown) => {
                cx.sleep(place, newcomers::REFUSAL_PAUSE);
                return Err(ErrorCode::NotEnoughReplicas);
            }
            Continue(Decision::Inherit(code)) => {
                self.refusals.record_inherited(origin);
                return Ok(self.fail(code.into()));
            }
        };
        // A batch commits whole, so the wait rests on nothing that a retry says about itself.
        cx.await_commit(place, replica_id, base, timeout);
        Ok(Stage::Committing { replica_id, base, log_append_time, is_retry, bytes })
    }
}

/// Has a batch wait until this broker leads its partition.
pub(super) fn hold(
    cx: &mut Context,
    place: usize,
    (origin, partition): (&Origin, PartitionId),
    batch: Submitted,
) -> Stage {
    cx.hold(partition, (origin.serial, place));
    Stage::Held(batch)
}
