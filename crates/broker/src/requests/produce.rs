//! Produce: appends each partition's batch, and responds when the batch is committed.
//!
//! Every `acks` setting is served as `acks=all`. Once a batch is appended, the response is either
//! success or an error that means "in doubt". An error that clients treat as final is returned only
//! after the leader is confirmed.
//!
//! Each batch goes through these steps by itself, and its [`Stage`] says what it waits for.
//!
//! 1. [`Origin::of`] seals it for its user.
//! 2. [`Producers::admit`] checks the user's rights. For some clients the rest waits for the request's other batches, in [`wholes`].
//! 3. A transaction's batch has its partition added to the transaction, in [`transactional`].
//! 4. [`Producers::write`] appends it or finds its original, as [`decision`] says. Before this step and the last,
//!    it is held if this broker is just about to lead its partition.
//! 5. Once no batch waits, [`response`] builds the answer.

mod decision;
mod denials;
mod newcomers;
mod origin;
mod overdue;
mod overtakers;
mod ownership;
mod refusals;
mod response;
mod retriable_errors;
mod retries;
mod searches;
mod state;
mod transactional;
mod wholes;
mod writing;

use std::time::Duration;

use hawser_access::Operation::Write;
use hawser_access::{Resource, Rights, User};
use hawser_coordinator::transactions::Source;
use hawser_model::{Instant, Offset, PartitionId, ReplicaId, Timestamp};
use hawser_protocol::batch::{Kind, Submitted};
use hawser_protocol::kafka::produce::{self, Parts, Refusal, Written};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_replication::RetrySearch;
use hawser_storage::Priority;

use self::decision::is_uncommitted;
use self::origin::{Origin, Sender};
use self::refusals::Refusals;
use self::response::await_successor;
use self::searches::Turn;
use self::state::Event;
use super::context::{Context, Progress};
use super::profile::Profile;
use crate::config::ListenerId;
use crate::disks::Query;
use crate::event::ConnectionId;
use crate::late::writes::Arrival;
use crate::metrics::Counters;
use crate::waiter::Outcome;

/// Some clients send a timeout of zero with `acks=0` or `acks=1`, expecting no wait at all.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);

/// What the broker remembers about producers outside the logs.
#[derive(Default)]
pub struct Producers {
    refusals: Refusals,
    counters: Counters,
    last_serial: u64,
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
    terms: Terms,
    /// Whether it is taken [whole](wholes) or not at all.
    is_whole: bool,
    batches: Parts<(Origin, Stage)>,
    /// Its connection is closed in place of a response.
    hangs_up: bool,
}

/// What a request says about how each of its batches is to be written.
#[derive(Debug)]
struct Terms {
    transactional_id: Option<StrBytes>,
    /// Whether its user may use every transactional id.
    is_trusted: bool,
    timeout: Duration,
    /// Searches of the log are given up once `timeout` has passed since then.
    asked_at: Instant,
}

#[derive(Debug)]
enum Stage {
    /// Is admitted, and waits for what becomes of the request's other batches.
    Deferred(Submitted),
    /// Is not appended, since another batch of the request is refused.
    LeftOut,
    /// Waits for this broker to lead its partition, which it is about to.
    Held(Submitted),
    /// Waits for the partition to be added to the producer's transaction.
    Joining(Submitted),
    /// Waits for the leader to be confirmed, in order to return this final error. It comes with the
    /// partition if the client may go on to use the same sequence there again.
    Rejecting(ErrorCode, Option<PartitionId>),
    /// Waits for its producer's state to be read from the archive.
    Paging(Submitted),
    /// Waits for a batch to be read that shows whether another login is its own producer's.
    Identifying(Submitted, PartitionId),
    /// May be a retry, and waits for the disk to read batch headers, or for its turn to have that done.
    Searching(Submitted, Box<RetrySearch>, Option<Turn>),
    /// Is in the log, and waits for the high watermark to pass it.
    Committing {
        replica_id: ReplicaId,
        base: Offset,
        log_append_time: Option<Timestamp>,
        is_retry: bool,
        bytes: u32,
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
        let is_whole =
            request.partitions.len() > 1 && request.acks != 0 && profile.is_like_kafkajs(&request);
        let produce::Request { acks, timeout, partitions, transactional_id } = request;
        let (is_trusted, asked_at) = (rights.are_unlimited(), cx.view.now());
        let terms =
            Terms { transactional_id, is_trusted, timeout: timeout.max(MIN_TIMEOUT), asked_at };
        self.last_serial += 1;
        let (serial, transactional_id) = (self.last_serial, terms.transactional_id.as_ref());
        let sender = Sender {
            source,
            profile,
            listener,
            user,
            rights,
            version,
            acks,
            serial,
            transactional_id,
        };

        let mut batches = Parts::with_capacity(partitions.len());
        for (place, partition) in partitions.into_iter().enumerate() {
            let (origin, batch) = Origin::of(&cx.view.cluster, &sender, partition);
            let next = match self.admit(cx, (&sender, &origin), batch) {
                Ok(batch) if is_whole => Ok(Stage::Deferred(batch)),
                Ok(batch) => self.begin(cx, place, &origin, batch, &terms),
                Err(refusal) => Ok(self.fail(refusal)),
            };
            let mut stage = next.unwrap_or_else(|code| self.refuse(cx, &origin, code));
            await_successor(cx, place, (&origin, &terms), &mut stage);
            batches.push((origin, stage));
        }

        let arrival = transactional::arrival(cx, &sender);
        let mut request = Produce {
            source,
            profile,
            arrival,
            acks,
            version,
            terms,
            is_whole,
            batches,
            hangs_up: false,
        };
        if is_whole {
            self.take_whole(cx, &mut request);
        }
        cx.complete(request, Produce::into_response)
    }

    /// Fails if the batch may not be written, whatever its partition's state.
    fn admit(
        &mut self,
        cx: &Context,
        (sender, origin): (&Sender, &Origin),
        batch: Result<Submitted, Refusal>,
    ) -> Result<Submitted, Refusal> {
        if let Err(code) = authorize(cx, sender.rights, sender.transactional_id, origin) {
            let header = batch.map_or_else(|it| it.unread.map(|it| *it), |it| Some(it.contents));
            if let Some(header) = header {
                denials::note(cx, &mut self.refusals, origin, sender.user, &header);
            }
            return Err(code.into());
        }
        if !(-1..=1).contains(&sender.acks) {
            return Err(ErrorCode::InvalidRequiredAcks.into());
        }
        batch
    }

    /// Takes an admitted batch as far as it gets without a wait. `place` is its position in the request.
    fn begin(
        &mut self,
        cx: &mut Context,
        place: usize,
        origin: &Origin,
        batch: Submitted,
        terms: &Terms,
    ) -> Result<Stage, ErrorCode> {
        match batch.contents.kind {
            Kind::Plain => self.write(cx, place, origin, batch, None, terms.timeout),
            _ => transactional::join(cx, place, origin, batch, terms),
        }
    }

    /// Takes the batch at `place` on from a wait that is over.
    pub fn resume(
        &mut self,
        cx: &mut Context,
        mut request: Produce,
        place: usize,
        outcome: Outcome,
    ) -> Progress<Produce> {
        let unset = Stage::Rejecting(ErrorCode::UnknownServerError, None);
        let stage = std::mem::replace(&mut request.batches[place].1, unset);
        let origin = &request.batches[place].0;
        let next = match (stage, outcome) {
            (Stage::Held(batch), Outcome::Due) => {
                self.begin(cx, place, origin, batch, &request.terms)
            }
            // The coordinator's word holds only for an append at once, so it is asked again afterwards.
            (Stage::Joining(batch), Outcome::Admitted(_))
                if let Ok(named) = cx.view.find(&origin.topic, origin.index)
                    && cx.must_hold(named) =>
            {
                Ok(writing::hold(cx, place, (origin, named.id), batch))
            }
            (Stage::Joining(batch), Outcome::Admitted(admission)) => admission
                .map_err(|code| transactional::fit_for_producer(code, request.version))
                .and_then(|serial| self.write_unless_late(cx, &request, place, batch, serial)),
            (Stage::Paging(batch), Outcome::Due)
                if cx.view.now() <= request.terms.asked_at + request.terms.timeout =>
            {
                self.write(cx, place, origin, batch, None, request.terms.timeout)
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
                if cx.view.now() <= request.terms.asked_at + request.terms.timeout {
                    self.write(cx, place, origin, batch, Some(search), request.terms.timeout)
                } else {
                    if let Ok(named) = cx.view.find(&origin.topic, origin.index) {
                        self.refusals.unfinished_searches.keep(named, search);
                    }
                    Err(ErrorCode::RequestTimedOut)
                }
            }
            (Stage::Identifying(batch, partition), outcome) => {
                let read = if let Outcome::Read(it) = outcome { it.batches } else { Vec::new() };
                self.refusals.overtakers.take_read(partition, origin, &read);
                self.write(cx, place, origin, batch, None, request.terms.timeout)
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
                Stage::Committing { replica_id, base, log_append_time, is_retry, .. },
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
            (
                Stage::Committing { replica_id, base, is_retry, bytes, .. },
                Outcome::Committed(Err(doubt)),
            ) => {
                if !is_retry {
                    let writer = (replica_id, origin.connection);
                    self.refusals.overdue.note(writer, (base, bytes), |it| is_uncommitted(cx, it));
                }
                // Neither code for "in doubt" makes Java or librdkafka refresh its metadata, so it
                // would retry for minutes at a leader that has been replaced without knowing it.
                let is_old = cx.view.now() - request.source.opened_at >= super::OLD_CONNECTION_AGE;
                let leading = cx.replicas().as_leading(replica_id);
                request.hangs_up |=
                    is_retry && is_old && leading.is_some_and(|it| it.leader.is_cut_off());
                Err(doubt.code())
            }
            (refused @ Stage::Done(_), Outcome::Due) => Ok(refused),
            (_, other) => unreachable!("the batch from {origin:?} does not wait for {other:?}"),
        };
        let mut stage = next.unwrap_or_else(|code| self.refuse(cx, origin, code));
        await_successor(cx, place, (origin, &request.terms), &mut stage);
        request.batches[place].1 = stage;
        if request.is_whole {
            self.take_whole(cx, &mut request);
        }
        cx.complete(request, Produce::into_response)
    }
}

fn authorize(
    cx: &Context,
    rights: &Rights,
    transactional_id: Option<&StrBytes>,
    origin: &Origin,
) -> Result<(), ErrorCode> {
    if let Some(id) = transactional_id {
        rights.check(Write, Resource::TransactionalId(id))?;
    }
    cx.view.check_topic(rights, Write, &origin.topic)
}
