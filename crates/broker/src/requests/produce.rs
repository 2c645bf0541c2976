//! Produce: appends each partition's batch, and responds when the batch is committed.
//!
//! Every `acks` setting is served as `acks=all`. Once a batch is appended, the response is either
//! success or an error that means "in doubt". An error that clients treat as final is returned only
//! after the leader is confirmed.

mod decision;
mod namesake;
mod newcomers;
mod ownership;
mod refusals;
mod retriable_errors;
mod retries;
mod searches;
mod state;

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use hawser_access::Operation::Write;
use hawser_access::{Resource, Rights, User};
use hawser_coordinator::Granted;
use hawser_coordinator::transactions::{MAY_BE_LATE, Source};
use hawser_model::{
    Instant, Offset, PartitionId, ProducerIdentity, ReplicaId, Timestamp, TimestampKind,
    TransactionSerial,
};
use hawser_protocol::batch::{Kind, Stamp, Submitted};
use hawser_protocol::kafka::produce::{self, PartitionData, PartitionResult, Refusal, Written};
use hawser_protocol::kafka::{ErrorCode, Response, StrBytes};
use hawser_protocol::peer::transaction::Protocol;
use hawser_replication::RetrySearch;
use hawser_storage::Priority;

use self::decision::decide;
use self::refusals::{Origin, Refusals};
use self::retries::Found;
use self::searches::Turn;
use self::state::{Attempt, Decision, Event, Records};
use super::context::{Context, Progress};
use super::profile::Profile;
use crate::config::ListenerId;
use crate::coordinators::{Arrival, Writer};
use crate::disks::Query;
use crate::event::{ConnectionId, Effect};
use crate::metrics::Counters;
use crate::replica_manager::LONGEST_HAND_OVER;
use crate::waiter::Outcome;

/// Some clients send a timeout of zero with `acks=0` or `acks=1`, expecting no wait at all.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a batch that waits for a page of the archive is judged again.
const PAGE_PAUSE: Duration = Duration::from_millis(10);

/// How often a retry looks whether another request's search for it has ended.
const SEARCH_PAUSE: Duration = Duration::from_millis(50);

/// How often a refusal that waits for the new leader is judged again.
const SUCCESSOR_PAUSE: Duration = Duration::from_millis(3);

/// How long the refusal of a write that may be late is held back, if it is answered at all. A lookup
/// that the same election has set off then waits behind it, and does not cross the closure.
const CLOSING_PAUSE: Duration = Duration::from_millis(500);

/// The first version that knows TRANSACTION_ABORTABLE, and the first that leaves it to the leader
/// to add its partition to the transaction.
const ABORTABLE_VERSION: i16 = 11;
const TRANSACTIONS_V2_VERSION: i16 = 12;

/// What the broker remembers about producers outside the logs.
#[derive(Default)]
pub struct Producers {
    refusals: Refusals,
    counters: Counters,
}

/// A Produce request that has not been answered yet.
#[derive(Debug)]
pub struct Produce {
    source: Source,
    profile: Profile,
    /// Only in transactions v1.
    arrival: Option<Box<Arrival>>,
    acks: i16,
    version: i16,
    is_transactional: bool,
    timeout: Duration,
    /// When searches of the log are given up.
    deadline: Instant,
    batches: Vec<(Origin, Stage)>,
    /// Its connection is closed in place of a response.
    hangs_up: bool,
}

#[derive(Debug)]
enum Stage {
    /// May be meant for a deleted topic of the same name, or be fenced, and waits for proof that its client still waits.
    /// It comes with its writer if it is of a transaction.
    Probing(Submitted, Option<Box<Writer>>),
    /// Waits for the partition to be added to the producer's transaction.
    Joining(Submitted),
    /// Waits for the leader to be confirmed, in order to return this final error. It comes with the
    /// partition if the client may go on to use the same sequence there again.
    Rejecting(ErrorCode, Option<PartitionId>),
    /// Waits for its producer's state to be read from the archive.
    Paging(Submitted),
    /// May be a retry, and waits for the disk to read batch headers, or for its turn to have that done.
    Searching(Submitted, Box<RetrySearch>, Option<Turn>),
    /// Is in the log, and waits for the high watermark to pass it.
    Committing {
        replica_id: ReplicaId,
        base: Offset,
        log_append_time: Option<Timestamp>,
        is_retry: bool,
    },
    /// Is a retry of a committed batch, and waits for the disk to tell whether that has an append time.
    Dating(Written),
    Done(Result<Written, Refusal>),
}

impl Producers {
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    pub fn connect(&mut self, connection: ConnectionId) {
        self.refusals.connect(connection);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.refusals.disconnect(connection);
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        (source, profile, listener): (Source, Profile, ListenerId),
        (user, rights): (&User, &Rights),
        version: i16,
        request: produce::Request,
    ) -> Progress<Produce> {
        let produce::Request { acks, timeout, partitions, transactional_id } = request;
        let (connection, timeout) = (ConnectionId(source.connection), timeout.max(MIN_TIMEOUT));
        let writes_one_at_a_time = profile.writes_one_at_a_time;
        let begin = |(place, PartitionData { topic, index, mut batch })| {
            let sealed = batch.as_mut().map(|it| ownership::seal(&cx.view.cluster, it, user));
            let aliases = sealed.ok().flatten();
            let stamp = batch.as_ref().ok().and_then(|it| it.contents.producer);
            let keyless = batch.as_ref().map(|it| it.keyless.clone()).unwrap_or_default();
            let attempt = batch.as_ref().ok().and_then(|it| attempt(it, connection, version));
            let origin = Origin {
                connection,
                listener,
                topic,
                index,
                stamp,
                aliases,
                attempt,
                version,
                writes_one_at_a_time,
                keyless,
                can_be_probed: acks != 0,
            };
            let permitted = (transactional_id.iter())
                .try_for_each(|it| rights.check(Write, Resource::TransactionalId(it)))
                .and_then(|()| cx.view.check_topic(rights, Write, &origin.topic));
            let stage = match batch {
                _ if let Err(code) = permitted => Ok(self.fail(code.into())),
                _ if !(-1..=1).contains(&acks) => Err(ErrorCode::InvalidRequiredAcks),
                Ok(batch) if acks != 0 && namesake::may_be_meant(cx, source, &origin) => {
                    // The batches behind it inherit this.
                    let (again, now) = (ErrorCode::NotLeaderOrFollower, cx.view.now());
                    self.refusals.record(&origin, None, again, now);
                    let writer = (batch.contents.kind != Kind::Plain)
                        .then(|| writer(&origin, transactional_id.as_ref(), rights).map(Box::new));
                    writer
                        .transpose()
                        .map(|it| Stage::Probing(batch, it))
                        .inspect(|_| cx.probe(place))
                }
                Ok(batch) if batch.contents.kind == Kind::Plain => {
                    self.write(cx, place, &origin, batch, None, timeout)
                }
                Ok(batch) => writer(&origin, transactional_id.as_ref(), rights)
                    .and_then(|writer| join_transaction(cx, place, &origin, batch, writer)),
                Err(refusal) => Ok(self.fail(refusal)),
            };
            let mut stage = stage.unwrap_or_else(|code| self.refuse(cx, &origin, code));
            await_successor(cx, place, &origin, &mut stage);
            (origin, stage)
        };
        let batches = partitions.into_iter().enumerate().map(begin).collect();
        let deadline = cx.view.now() + timeout;
        let (is_transactional, hangs_up) = (transactional_id.is_some(), false);
        let arrival = (is_transactional && version < TRANSACTIONS_V2_VERSION)
            .then(|| cx.late_writes().arrive(source, profile.closes_at_abort).into());
        cx.complete(
            Produce {
                source,
                profile,
                arrival,
                acks,
                version,
                is_transactional,
                timeout,
                deadline,
                batches,
                hangs_up,
            },
            Produce::into_response,
        )
    }

    pub fn resume(
        &mut self,
        cx: &mut Context,
        mut request: Produce,
        place: usize,
        outcome: Outcome,
    ) -> Progress<Produce> {
        let unset = Stage::Rejecting(ErrorCode::UnknownServerError, None);
        let stage = std::mem::replace(&mut request.batches[place].1, unset);
        request.batches[place].0.can_be_probed &= !matches!(stage, Stage::Probing(..));
        let origin = &request.batches[place].0;
        let next = match (stage, outcome) {
            (Stage::Probing(batch, writer), Outcome::Probed(true)) => match writer {
                Some(writer) => join_transaction(cx, place, origin, batch, *writer),
                None => self.write(cx, place, origin, batch, None, request.timeout),
            },
            (Stage::Probing(..), Outcome::Probed(false)) => {
                // Nobody will repeat it, so its producer's later batches must not wait for that.
                Ok(self.fail(ErrorCode::NotLeaderOrFollower.into()))
            }
            (Stage::Joining(batch), Outcome::Admitted(admission)) => admission
                .map_err(|code| fit_for_producer(code, request.version))
                .and_then(|serial| self.write_unless_late(cx, &request, place, batch, serial)),
            (Stage::Paging(batch), Outcome::Due) if cx.view.now() <= request.deadline => {
                self.write(cx, place, origin, batch, None, request.timeout)
            }
            (Stage::Paging(_), Outcome::Due) => Err(ErrorCode::NotLeaderOrFollower),
            (
                Stage::Searching(batch, mut search, turn),
                outcome @ (Outcome::ReadHeaders(_) | Outcome::Due),
            ) => {
                drop(turn);
                if let Outcome::ReadHeaders(read) = outcome {
                    search.take(read.headers.iter(), read.end);
                }
                if cx.view.now() <= request.deadline {
                    self.write(cx, place, origin, batch, Some(search), request.timeout)
                } else {
                    if let Ok(named) = cx.view.find(&origin.topic, origin.index) {
                        self.refusals.unfinished_searches.keep(named, search);
                    }
                    Err(ErrorCode::RequestTimedOut)
                }
            }
            (Stage::Searching(..), Outcome::ReadFailed(_)) => Err(ErrorCode::RequestTimedOut),
            (Stage::Rejecting(code, freed_in), Outcome::Confirmed(true)) => {
                if let Some((partition, batch)) =
                    freed_in.zip(origin.stamp.zip(origin.attempt.as_ref()))
                {
                    self.refusals.step(partition, batch, &Event::Rejected(code));
                }
                Err(code)
            }
            (Stage::Rejecting(..), Outcome::Confirmed(false)) => {
                Err(ErrorCode::NotLeaderOrFollower)
            }
            (
                Stage::Committing { replica_id, base, log_append_time, is_retry },
                Outcome::Committed(Ok(())),
            ) => {
                // A former leader may know of a log start offset that the current leader does not
                // know yet, so it reports none.
                let log_start = cx.replicas().as_leading(replica_id).map(|it| it.log.earliest());
                let written = Written { base, log_start, log_append_time };
                if is_retry && retries::must_read_time(cx, origin, replica_id, base) {
                    let query = Query::Batches { max_bytes: 1, priority: Priority::Client };
                    cx.read(place, replica_id, base..base + 1, query);
                    Ok(Stage::Dating(written))
                } else {
                    Ok(Stage::Done(Ok(written)))
                }
            }
            (Stage::Dating(mut written), Outcome::Read(chunk)) => {
                if let Some(original) =
                    chunk.batches.iter().find(|it| it.header.base == written.base)
                {
                    written.log_append_time = original.log_append_time();
                }
                Ok(Stage::Done(Ok(written)))
            }
            (Stage::Dating(written), Outcome::ReadFailed(_)) => Ok(Stage::Done(Ok(written))),
            (Stage::Committing { replica_id, is_retry, .. }, Outcome::Committed(Err(doubt))) => {
                // Neither code for "in doubt" makes Java or librdkafka refresh its metadata, so it
                // would retry for minutes at a leader that has been replaced without knowing it.
                let is_old = cx.view.now() - request.source.opened_at >= super::OLD_CONNECTION_AGE;
                let leading = cx.replicas().as_leading(replica_id);
                request.hangs_up |=
                    is_retry && is_old && leading.is_some_and(|it| it.leader.is_cut_off());
                Err(doubt.code())
            }
            (mut refused @ Stage::Done(_), Outcome::Due) => {
                if cx.view.now() + request.timeout < request.deadline + LONGEST_HAND_OVER {
                    await_successor(cx, place, origin, &mut refused);
                }
                Ok(refused)
            }
            (_, other) => unreachable!("the batch from {origin:?} does not wait for {other:?}"),
        };
        request.batches[place].1 = next.unwrap_or_else(|code| self.refuse(cx, origin, code));
        cx.complete(request, Produce::into_response)
    }

    /// `serial` names the batch's transaction, if its coordinator was asked.
    fn write_unless_late(
        &mut self,
        cx: &mut Context,
        request: &Produce,
        place: usize,
        batch: Submitted,
        serial: Option<TransactionSerial>,
    ) -> Result<Stage, ErrorCode> {
        let origin = &request.batches[place].0;
        let Some((arrival, stamp)) = request.arrival.as_deref().zip(origin.stamp) else {
            return self.write(cx, place, origin, batch, None, request.timeout);
        };
        let partition = cx.view.find(&origin.topic, origin.index)?.id;
        // A retry sends records that have keys to the same partitions, so a closure does them no harm.
        let fails = request.profile.fails_doubtful_writes
            && request.batches.iter().any(|it| !it.0.keyless.is_empty());
        let mut admission = cx.refuse_if_late(partition, *arrival, (stamp, serial));
        // After an error its client takes back the sequences of all the batches, so all must fail or none.
        let has_passed = |it: &Stage| {
            matches!(it, Stage::Committing { .. } | Stage::Dating(_) | Stage::Done(Ok(_)))
        };
        for (other, stage) in request.batches.iter().take_while(|it| fails && !has_passed(&it.1)) {
            if let (Ok(named), Some(stamp)) = (cx.view.find(&other.topic, other.index), other.stamp)
                && matches!(stage, Stage::Joining(_) | Stage::Done(Err(_)))
                && cx.refuse_if_late(named.id, *arrival, (stamp, serial)) == Err(MAY_BE_LATE)
            {
                admission = Err(MAY_BE_LATE);
                break;
            }
        }
        match admission {
            Err(MAY_BE_LATE) if request.profile.answers_before_closing => {
                cx.sleep(place, CLOSING_PAUSE);
                cx.out().push(Effect::Close(origin.connection));
                return Err(ErrorCode::NotEnoughReplicas);
            }
            Err(MAY_BE_LATE) if fails => {
                return Err(ErrorCode::InvalidTxnState);
            }
            admission => admission?,
        }
        let stage = self.write(cx, place, origin, batch, None, request.timeout)?;
        if let (Stage::Committing { is_retry: false, .. }, Some(serial)) = (&stage, serial) {
            let producer = ProducerIdentity { id: stamp.id, epoch: stamp.epoch };
            cx.late_writes().note_transaction(request.source, Granted { producer, serial });
        }
        Ok(stage)
    }

    /// Appends a batch or finds its original, and begins the wait for its commit. `place` is the
    /// batch's position in the request.
    fn write(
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
                (cx.append(replica_id, batch, now.latest), time)
            }
            Break(Found::Original { base, log_append_time }) => {
                self.counters.batches_duplicate += 1;
                (base, log_append_time)
            }
            Break(Found::MaybeOvertaken) => {
                // The batches behind it inherit this.
                self.refusals.record(origin, None, ErrorCode::NotLeaderOrFollower, now);
                cx.probe(place);
                return Ok(Stage::Probing(batch, None));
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
                self.refusals.record(origin, None, ErrorCode::NotLeaderOrFollower, now);
                cx.sleep(place, PAGE_PAUSE);
                return Ok(Stage::Paging(batch));
            }
            Break(Found::UnreadHeaders { range, search, may_be_new }) => {
                // The batches behind it inherit this. A final error would cost the client an epoch.
                if may_be_new {
                    self.refusals.record(origin, None, ErrorCode::NotLeaderOrFollower, now);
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
        Ok(Stage::Committing { replica_id, base, log_append_time, is_retry })
    }

    fn refuse(&mut self, cx: &Context, origin: &Origin, code: ErrorCode) -> Stage {
        let named = cx.view.find(&origin.topic, origin.index).ok();
        let leader = named.and_then(|named| cx.view.hint(named.partition, code, origin.listener));
        self.refusals.record(origin, named.map(|named| named.id), code, cx.view.now());
        let needs_keys = named.is_some_and(|it| it.topic.settings.cleanup.compact);
        let lacks_keys =
            code == ErrorCode::InvalidRecord && needs_keys && !origin.keyless.is_empty();
        let records = lacks_keys.then(|| origin.keyless.clone().into());
        let message = match code {
            ErrorCode::PolicyViolation => Some("a mirror's copy is read-only until it is promoted"),
            ErrorCode::ProducerFenced => {
                Some("every replica has lost this producer's state: create a new producer")
            }
            _ => lacks_keys.then_some("a compacted topic takes no record without a key"),
        };
        self.fail(Refusal { code, message, leader, records })
    }

    fn fail(&mut self, refusal: Refusal) -> Stage {
        self.counters.batches_refused += 1;
        Stage::Done(Err(refusal))
    }
}

/// Holds back a refusal during a hand-over, until it can name a new leader that will take the batch.
fn await_successor(cx: &mut Context, place: usize, origin: &Origin, stage: &mut Stage) {
    if let Stage::Done(Err(refusal)) = stage
        && refusal.code == ErrorCode::NotLeaderOrFollower
        && let Ok(named) = cx.view.find(&origin.topic, origin.index)
    {
        refusal.leader = cx.view.hint(named.partition, refusal.code, origin.listener);
        if cx.awaits_successor(named.partition) {
            cx.sleep(place, SUCCESSOR_PAUSE);
        }
    }
}

fn attempt(batch: &Submitted, connection: ConnectionId, version: i16) -> Option<Attempt> {
    let Submitted { contents, fingerprints, .. } = batch;
    Some(Attempt {
        connection,
        sequence: contents.producer?.sequence.unwrap_or_default(),
        span: contents.span,
        records: Records {
            fingerprint: fingerprints.stored(),
            max_timestamp: contents.max_timestamp,
            first: fingerprints.first_record(),
        },
        may_reuse: version < produce::UNCHANGED_RETRIES_VERSION,
    })
}

fn writer(
    origin: &Origin,
    transactional_id: Option<&StrBytes>,
    rights: &Rights,
) -> Result<Writer, ErrorCode> {
    let (transactional_id, Stamp { id, epoch, .. }) =
        transactional_id.zip(origin.stamp).ok_or(ErrorCode::TransactionalIdAuthorizationFailed)?;
    Ok(Writer {
        transactional_id: transactional_id.as_str().into(),
        producer: ProducerIdentity { id, epoch },
        protocol: Protocol::at(origin.version, TRANSACTIONS_V2_VERSION),
        is_trusted: rights.are_unlimited(),
    })
}

fn join_transaction(
    cx: &mut Context,
    place: usize,
    origin: &Origin,
    batch: Submitted,
    writer: Writer,
) -> Result<Stage, ErrorCode> {
    let named = cx.view.find(&origin.topic, origin.index)?;
    named.check_open_to_clients()?;
    cx.add_to_transaction(place, writer, named.id);
    Ok(Stage::Joining(batch))
}

/// Turns a transaction coordinator's error into one that a producer expects from Produce.
fn fit_for_producer(code: ErrorCode, version: i16) -> ErrorCode {
    use ErrorCode::*;
    match code {
        ProducerFenced => InvalidProducerEpoch,
        InvalidTxnState if version >= ABORTABLE_VERSION => TransactionAbortable,
        // Producers retry this one.
        CoordinatorNotAvailable | CoordinatorLoadInProgress => NotEnoughReplicas,
        code => code,
    }
}

/// A client may meet these three errors by taking a new epoch. That aborts its transaction, yet a
/// commit that waits for the write then returns as if it had succeeded. It is given errors that
/// stop it instead.
fn make_fatal(refusal: Refusal) -> Refusal {
    use ErrorCode::*;
    match refusal.code {
        InvalidProducerEpoch => ProducerFenced.into(),
        OutOfOrderSequenceNumber | UnknownProducerId => Refusal {
            message: Some("this write does not follow the producer's last: create a new producer"),
            ..InvalidTxnState.into()
        },
        _ => refusal,
    }
}

impl Produce {
    fn into_response(self) -> Response {
        let may_feign_commit = self.is_transactional && self.profile.makes_transaction_errors_fatal;
        let results = self.batches.into_iter().map(|(Origin { topic, index, .. }, stage)| {
            let Stage::Done(result) = stage else { unreachable!("no batch waits any more") };
            let result = if may_feign_commit { result.map_err(make_fatal) } else { result };
            PartitionResult { topic, index, result }
        });
        let partitions: Vec<_> = results.collect();
        let may_be_late = |it: &PartitionResult| {
            it.result.as_ref().is_err_and(|refusal| refusal.code == MAY_BE_LATE)
        };
        match self.acks {
            _ if self.hangs_up || partitions.iter().any(may_be_late) => Response::HangUp,
            0 if partitions.iter().all(|partition| partition.result.is_ok()) => Response::Silence,
            // With `acks=0` the client reads no response. Closing the connection is the only way to
            // make it refresh its metadata.
            0 => Response::HangUp,
            _ => produce::Response { partitions, ..Default::default() }.into(),
        }
    }
}
