//! Random ordinary use of a source, with faults at both sites, and then a promotion. From a Hawser the way back follows,
//! in the same manner. `HAWSER_MIRROR_SEEDS=100..150` runs other seeds.

mod judge;
mod permits;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_harness::Ports;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::create_partitions_request::CreatePartitionsTopic;
use hawser_protocol::kafka::messages::delete_records_request::*;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::*;
use hawser_protocol::kafka::messages::offset_commit_request::*;
use hawser_protocol::kafka::messages::offset_delete_request::*;
use hawser_protocol::kafka::messages::{
    CreatePartitionsRequest, DeleteGroupsRequest, MetadataRequest,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::permits::{administer, start_site};
use super::{COMPACTED, QUICK};

const BROKERS: u16 = 3;
const STEPS: u32 = 50;
const KAFKA: [&str; 6] = [
    "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
    "super.users=User:ANONYMOUS",
    "offsets.topic.num.partitions=6",
    "transaction.state.log.num.partitions=6",
    "log.initial.task.delay.ms=0",
    "log.flush.start.offset.checkpoint.interval.ms=300",
];
const TOPIC_RESOURCE: i8 = 2;

/// One seed's story. Its topics, groups and mirror have names of their own, so that seeds can share a Kafka.
struct Story {
    rng: StdRng,
    mirror: String,
    /// The second is compacted.
    topics: Vec<String>,
    groups: [String; 2],
}

/// A request that is repeated may find its work `done`.
fn check(code: i16, done: &[ErrorCode]) -> Result<()> {
    let error = ErrorCode::try_from_code(code).filter(|it| !done.contains(it));
    error.map_or(Ok(()), |it| Err(it.into()))
}

fn configure(site: &Subject, topic: &str, configs: &[(&str, &str)]) -> Result<()> {
    let configs = configs.iter().map(|(key, value)| {
        AlterableConfig::default().with_name(name(key)).with_value(Some(name(value)))
    });
    let topic = AlterConfigsResource::default()
        .with_resource_type(TOPIC_RESOURCE)
        .with_resource_name(name(topic))
        .with_configs(configs.collect());
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![topic]);
    retry(|| check(site.admin().connect(1)?.call(1, &request)?.responses[0].error_code, &[]))
}

fn brokers_of(site: &Subject) -> u16 {
    if let Subject::Hawser(cluster) = site { cluster.brokers().count() as u16 } else { BROKERS }
}

/// Waits until every broker lists every replica as in sync.
fn await_health(site: &Subject) -> Result<()> {
    (1..=brokers_of(site)).try_for_each(|id| {
        retry(|| {
            let request = MetadataRequest::default().with_topics(None);
            let listed = site.admin().connect(id.into())?.call(9, &request)?;
            let mut partitions = listed.topics.iter().flat_map(|it| &it.partitions);
            let lagging = partitions.find(|it| it.isr_nodes.len() < it.replica_nodes.len());
            ensure!(
                listed.brokers.len() == usize::from(brokers_of(site)) && lagging.is_none(),
                "{lagging:?}"
            );
            Ok(())
        })
    })
}

/// Kafka stores its log start offsets only now and then. If all its brokers crash sooner, deleted records come back,
/// which rightly holds up a promotion.
fn await_stored_log_starts(site: &Subject) -> Result<()> {
    let Subject::Kafka(_, folder) = site else { return Ok(()) };
    // The first checkpoint may have begun earlier.
    for _ in 0..2 {
        let since = std::time::SystemTime::now();
        for (broker, disk) in (1..=BROKERS).flat_map(|it| [(it, 0), (it, 1)]) {
            let file = folder
                .path()
                .join(format!("node-{broker}/disk-{disk}/log-start-offset-checkpoint"));
            retry(|| {
                ensure!(file.metadata()?.modified()? > since, "{file:?} is not written");
                Ok(())
            })?;
        }
    }
    Ok(())
}

impl Story {
    fn begin(seed: u64, source: &Subject, copy: &Subject) -> Result<Self> {
        let (rng, name) = (StdRng::seed_from_u64(seed), format!("seed-{seed}"));
        let groups = ["billing", "audit"].map(|it| format!("{name}-{it}"));
        let mut story = Self { rng, mirror: name, topics: Vec::new(), groups };
        story.add_topic(source).and_then(|()| story.add_topic(source))?;
        configure(source, &story.topics[1], &COMPACTED)?;
        (0..STEPS / 5).try_for_each(|_| story.act(source, None))?;
        story.connect("create", source, copy).map(|()| story)
    }

    fn connect(&self, verb: &str, source: &Subject, copy: &Subject) -> Result<()> {
        let (name, from) = (&self.mirror, source.bootstrap());
        let words =
            format!("mirror {verb} {name} --from {from} --topics {name}-.* --acls --quotas");
        administer(copy, &words).map(drop)
    }

    fn add_topic(&mut self, source: &Subject) -> Result<()> {
        let topic = format!("{}-{}", self.mirror, self.topics.len());
        source.admin().create_topic(&topic, 2).map(|()| self.topics.push(topic))
    }

    /// What an application or an administrator might do. Broker 1 is up.
    fn act(&mut self, source: &Subject, copy: Option<&Subject>) -> Result<()> {
        let Self { rng, topics, groups, .. } = self;
        let (topic, group) =
            (&topics[rng.random_range(0..topics.len())], &groups[rng.random_range(0..2)]);
        let admin = source.admin();
        let ends = admin.end_offsets(topic)?;
        let index = rng.random_range(0..ends.len());
        let offset = (rng.random::<f64>() * (ends[index] + 1) as f64) as i64;
        let coordinator = || admin.connect(admin.group_coordinator(group)?);
        let action = rng.random_range(0..18);
        eprintln!("action {action} on {topic}-{index}, {group}, offset {offset}");
        match action {
            0 => {
                let topic = CreatePartitionsTopic::default().with_name(name(topic));
                let topics = vec![topic.with_count(ends.len() as i32 + 1).with_assignments(None)];
                let request =
                    CreatePartitionsRequest::default().with_timeout_ms(60_000).with_topics(topics);
                retry(|| {
                    let code = admin.connect(1)?.call(2, &request)?.results[0].error_code;
                    check(
                        code,
                        &[ErrorCode::InvalidPartitions, ErrorCode::InvalidReplicationFactor],
                    )
                })
            }
            1 => {
                let age_ms = format!("{}000000", rng.random_range(10..99));
                configure(source, topic, &[("retention.ms", &age_ms)])
            }
            2..=4 => {
                let row = OffsetCommitRequestPartition::default()
                    .with_partition_index(index as i32)
                    .with_committed_offset(offset)
                    .with_committed_metadata(Some(name(&rng.random::<u8>().to_string())));
                let topic = OffsetCommitRequestTopic::default().with_name(name(topic));
                let request = OffsetCommitRequest::default()
                    .with_group_id(name(group))
                    .with_topics(vec![topic.with_partitions(vec![row])]);
                retry(|| {
                    check(coordinator()?.call(7, &request)?.topics[0].partitions[0].error_code, &[])
                })
            }
            5 if rng.random() => retry(|| {
                let request = DeleteGroupsRequest::default().with_groups_names(vec![name(group)]);
                let code = coordinator()?.call(2, &request)?.results[0].error_code;
                check(code, &[ErrorCode::GroupIdNotFound])
            }),
            5 => {
                let row =
                    OffsetDeleteRequestPartition::default().with_partition_index(index as i32);
                let topic = OffsetDeleteRequestTopic::default().with_name(name(topic));
                let request = OffsetDeleteRequest::default()
                    .with_group_id(name(group))
                    .with_topics(vec![topic.with_partitions(vec![row])]);
                retry(|| {
                    check(
                        coordinator()?.call(0, &request)?.error_code,
                        &[ErrorCode::GroupIdNotFound],
                    )
                })
            }
            6 if *topic != topics[1] => {
                // What is deleted before it is copied rightly halts the copy.
                copy.map(|it| administer(it, &format!("mirror status {} --wait 3m", self.mirror)))
                    .transpose()?;
                let row = DeleteRecordsPartition::default().with_partition_index(index as i32);
                let asked = DeleteRecordsTopic::default().with_name(name(topic));
                let request = DeleteRecordsRequest::default()
                    .with_timeout_ms(5000)
                    .with_topics(vec![asked.with_partitions(vec![row.with_offset(offset)])]);
                retry(|| {
                    let answer = admin.connect(admin.leader(topic, index)?)?.call(2, &request)?;
                    check(answer.topics[0].partitions[0].error_code, &[])
                })
            }
            7..=9 => {
                let mut lines = String::new();
                for _ in 0..rng.random_range(1..4) {
                    lines += "begin\n";
                    lines.extend((0..6).map(|_| format!("key-{}\n", rng.random_range(0..20))));
                    lines += if rng.random_ratio(2, 3) { "commit\n" } else { "abort\n" };
                }
                let mut producer = Client::FranzGo.producer(source, topic, &["lz4", group])?;
                producer.write(&lines).and_then(|()| producer.finish()).map(drop)
            }
            14.. => permits::change(source, rng, topic, group),
            _ => {
                let lines = String::from_iter((0..rng.random_range(1..50)).map(|number| {
                    let value = if rng.random_ratio(1, 5) { String::new() } else { scan(number) };
                    format!("key-{}={value}\n", rng.random_range(0..20))
                }));
                let mut kcat = hawser_stock::kcat()?;
                // Without -E it gives up if the first broker that it tries is down.
                kcat.args(["-P", "-E", "-b", &source.bootstrap(), "-t", topic, "-K=", "-Z"]);
                Program::run(kcat.args(["-H", &format!("by={group}")]), &lines).map(drop)
            }
        }
    }

    /// Most steps are one action. In the others a whole site crashes, or a broker is down for a few actions.
    fn step(&mut self, sites: &mut [&mut Subject; 2]) -> Result<()> {
        let (site, broker) = (self.rng.random_range(0..2), self.rng.random_range(2..=3));
        // Of 30 steps. Kafka takes far longer to start.
        let crashes = if let Subject::Hawser(_) = sites[site] { 6 } else { 1 };
        match self.rng.random_range(0..30) {
            0 | 1 if brokers_of(sites[site]) > 1 => {
                eprintln!("broker {broker} of site {site} is killed");
                sites[site].kill(broker)?;
                (0..3).try_for_each(|_| self.act(sites[0], Some(sites[1])))?;
                if let (true, Subject::Hawser(cluster)) = (self.rng.random(), &*sites[site]) {
                    cluster.wipe_disk(broker, 0)?;
                }
                sites[site].restart(broker)?
            }
            2 => return self.add_topic(sites[0]),
            roll if roll < 3 + crashes => {
                eprintln!("site {site} crashes");
                await_stored_log_starts(sites[site]).and_then(|()| sites[site].blackout())?
            }
            _ => return self.act(sites[0], Some(sites[1])),
        }
        await_health(sites[site])
    }

    fn move_over(&mut self, mut sites: [&mut Subject; 2]) -> Result<()> {
        (0..STEPS).try_for_each(|_| self.step(&mut sites))?;
        administer(sites[1], &format!("mirror promote {} --wait 3m --keep-bans", self.mirror))?;
        judge::compare([sites[0], sites[1]], &self.topics, &self.groups)
    }
}

fn for_each_seed(mut run: impl FnMut(u64) -> Result<()>) -> Result<()> {
    let seeds = std::env::var("HAWSER_MIRROR_SEEDS").unwrap_or("0..3".to_owned());
    let (first, end) = seeds.split_once("..").context("write the seeds as FIRST..END")?;
    (first.parse()?..end.parse()?).try_for_each(|seed| {
        run(seed).with_context(|| format!("seed {seed}")).map(|()| eprintln!("seed {seed} holds"))
    })
}

#[test]
fn a_client_sees_the_same_at_both_sites_after_each_promotion() -> Result<()> {
    for_each_seed(|seed| {
        let brokers = if seed % 3 == 2 { 1 } else { BROKERS };
        let ports = [Ports::reserve(BROKERS)?, Ports::reserve(BROKERS)?];
        let (mut first, mut second) =
            (start_site(brokers, &ports[0])?, start_site(brokers, &ports[1])?);
        let mut story = Story::begin(seed, &first, &second)?;
        story.move_over([&mut first, &mut second])?;
        (0..STEPS / 5).try_for_each(|_| story.act(&second, None))?;
        story.connect("reverse", &second, &first)?;
        story.move_over([&mut second, &mut first])?;
        story.connect("reverse", &first, &second)?;
        first.finish().and(second.finish())
    })
}

#[test]
fn a_client_sees_what_it_saw_in_kafka_after_the_promotion() -> Result<()> {
    let mut old = Subject::kafka_with(BROKERS, &[&QUICK, &KAFKA[..]].concat())?;
    for_each_seed(|seed| {
        let ports = Ports::reserve(BROKERS)?;
        let mut new = start_site(BROKERS, &ports)?;
        Story::begin(seed, &old, &new)?.move_over([&mut old, &mut new])?;
        new.finish()
    })
}
