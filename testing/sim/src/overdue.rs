//! Once a run is calm, sees that tombstones, producers, offsets and transactional ids do go.
//!
//! # Invariant
//!
//! Keeping them for ever would pass every other check. Each must go within its retention and the
//! length of the run so far, since an outage of the controllers delays expiry by its own length.

use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::batch::Kind;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::{DescribeProducersRequest, ListTransactionsRequest};
use hawser_protocol::peer::admin::{ConfigChange, Edit, Request};

use crate::agenda::seconds;
use crate::clients::requests;
use crate::faults::Storm;
use crate::world::{PATIENCE, Sim};

/// A setting that is longer has its default value, which is days.
const LONGEST_AWAITED: Duration = seconds(15);
/// The segment must roll, every replica compact it, and the tombstones then wait for their second.
pub const EAGER: [(&str, &str); 5] = [
    ("cleanup.policy", "compact"),
    ("segment.ms", "500"),
    ("min.compaction.lag.ms", "0"),
    ("min.cleanable.dirty.ratio", "0"),
    ("delete.retention.ms", "1000"),
];
const PURGE_TIME: Duration = seconds(20);
/// With the smallest limits, a pass of compaction takes on only a few keys and rereads the whole log.
/// So the wait begins again with each pass that ends, for at most this long.
const LONGEST_COMPACTION: Duration = seconds(3600);

pub fn see_everything_else_expire(sim: &mut Sim, storm: &mut Storm, committers: u32) {
    let (began, settings) = (sim.now(), sim.setup.broker.clone());
    let (offsets, ids) =
        (settings.coordinator.offset_retention, settings.coordinator.transactional_id_expiry);
    let mut await_none = |sim: &mut Sim, retention, what, is_left: &dyn Fn(&mut Sim) -> bool| {
        let deadline = sim.now() + began + retention;
        // A question that is lost with its broker takes long to fail, and says nothing of that time.
        let mut asked_at = sim.now();
        while is_left(sim) {
            assert!(asked_at < deadline, "this is overdue: {what}");
            sim.run_for(seconds(1));
            storm.mend(sim);
            asked_at = sim.now();
        }
        sim.coverage().count(what);
    };
    if settings.producer_expiry <= LONGEST_AWAITED {
        await_none(sim, settings.producer_expiry, "expiry: every producer goes", &has_producers);
    }
    // Offsets are looked at once in each retention.
    if offsets <= LONGEST_AWAITED && committers > 0 {
        let is_left = |sim: &mut Sim| (0..committers).any(|number| has_offset(sim, number));
        await_none(sim, 2 * offsets, "expiry: every idle offset goes", &is_left);
    }
    if ids <= LONGEST_AWAITED {
        await_none(sim, ids, "expiry: every transactional id goes", &has_transactional_ids);
    }
    let is_compacted = |id: &PartitionId| {
        sim.cluster().topic(id.topic).is_some_and(|topic| topic.settings.cleanup.compact)
    };
    if let Some(id) = sim.lasting_partitions().into_iter().find(is_compacted) {
        hurry_compaction(sim, id);
        let (mut passes, until) = (None, sim.now() + LONGEST_COMPACTION);
        let passes_so_far = |sim: &Sim| sim.checks.coverage.times("compaction: done");
        while passes.replace(passes_so_far(sim)) < passes
            && sim.now() < until
            && has_tombstones(sim, id)
        {
            sim.run_at_most(PURGE_TIME + began, |sim| Some(passes_so_far(sim)) > passes);
            sim.run_for(seconds(1));
        }
        let is_left = |sim: &mut Sim| has_tombstones(sim, id);
        await_none(sim, PURGE_TIME, "expiry: every tombstone goes", &is_left);
    }
}

fn has_producers(sim: &mut Sim) -> bool {
    sim.lasting_partitions().into_iter().any(|id| has_producers_in(sim, id))
}

pub fn has_producers_in(sim: &mut Sim, id: PartitionId) -> bool {
    let (target, Some(leader)) = (sim.target(id), sim.leader(id)) else { return true };
    let topic = TopicRequest::default().with_name(target.topic);
    let topics = vec![topic.with_partition_indexes(vec![target.index])];
    let request = DescribeProducersRequest::default().with_topics(topics);
    !sim.request(leader, &request, 0).is_ok_and(|answer| {
        let row = &answer.topics[0].partitions[0];
        row.error_code == 0 && row.active_producers.is_empty()
    })
}

fn has_offset(sim: &mut Sim, committer: u32) -> bool {
    let group = StrBytes::from_string(format!("offsets-{committer}"));
    sim.lasting_partitions().into_iter().any(|id| {
        let request = requests::offset_fetch(&group, &sim.target(id));
        let coordinators = coordinators(sim, Topic::GROUPS);
        let says_none = |&node: &NodeId| {
            sim.request(node, &request, 7).is_ok_and(|answer| {
                requests::offset_fetch_code(&answer) == 0
                    && answer.topics[0].partitions[0].committed_offset < 0
            })
        };
        !coordinators.is_empty() && !coordinators.iter().any(says_none)
    })
}

pub fn has_transactional_ids(sim: &mut Sim) -> bool {
    coordinators(sim, Topic::TRANSACTIONS).into_iter().any(|node| {
        let answer = sim.request(node, &ListTransactionsRequest::default(), 0);
        !answer.is_ok_and(|it| it.error_code == 0 && it.transaction_states.is_empty())
    })
}

fn coordinators(sim: &Sim, topic: &str) -> Vec<NodeId> {
    let partitions = sim.cluster().topic_named(topic).into_iter().flat_map(Topic::partitions);
    partitions.filter_map(|(id, _)| sim.leader(id)).collect()
}

/// A partition's last record is never purged, so one is written after all the tombstones.
fn hurry_compaction(sim: &mut Sim, id: PartitionId) {
    let edits = EAGER.map(|(name, value)| (name.to_owned(), Edit::Set(value.to_owned()))).into();
    let topics = vec![ConfigChange { topic: id.topic, replace_all: false, edits }];
    let request = Request::AlterTopics { topics, validate_only: false };
    let is_eager = |sim: &Sim| {
        let settings = &sim.cluster().topic(id.topic).expect("the topic lasts").settings;
        EAGER
            .iter()
            .all(|&(name, value)| settings.overrides.get(name).is_some_and(|it| it == value))
    };
    let mut sender = sim.sender(id);
    sim.write(&sender.pack_keyed("doomed", None));
    sim.write(&sender.pack_keyed("last", Some("after the tombstones")));
    // A death that the storm arranged may strike just after its end, and take the request with it.
    let deadline = sim.now() + PATIENCE;
    while !is_eager(sim) {
        assert!(sim.now() < deadline, "the settings of {id} cannot be changed");
        if let Some(leader) = sim.leader(id) {
            sim.ask(leader, request.clone());
        }
        sim.run_at_most(seconds(5), is_eager);
    }
    // Retention may have moved the start just before, which would upset a reader.
    sim.run_for(seconds(1));
}

/// A delayed write or marker may still come after the last record of `hurry_compaction`, and rightly
/// keep a tombstone. Another record is then written behind it, so that every tombstone must go.
pub fn has_tombstones(sim: &mut Sim, id: PartitionId) -> bool {
    let (mut has_any, mut ends_with_a_value) = (false, false);
    for batch in sim.consume_batches(id) {
        let is_marker = matches!(batch.header.contents.kind, Kind::Marker { .. });
        for record in batch.records().expect("well-formed records").iter() {
            let is_tombstone = record.key.is_some() && record.value.is_none();
            has_any |= is_tombstone;
            ends_with_a_value = !is_tombstone && !is_marker;
        }
    }
    if has_any && !ends_with_a_value {
        let last = sim.sender(id).pack_keyed("last", Some("after the late ones"));
        sim.write(&last);
    }
    has_any
}
