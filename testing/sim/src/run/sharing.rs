//! Adds two share groups to a run. They read the workload's topics, whatever those keep.
//!
//! One has dead letters, and the other may be reset. In the end each must have finished every record, and have all
//! its partitions assigned.

use std::collections::BTreeSet;
use std::rc::Rc;

use hawser_model::dynamic::share;
use hawser_protocol::kafka::messages::IncrementalAlterConfigsRequest;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_share_judge::history::{self as judged, Settings};

use super::{RECOVERY_BOUND, recover};
use crate::agenda::{Time, millis, seconds};
use crate::checks::DEAD_LETTER_TOPIC;
use crate::clients::share::{self as clients, Group, Phase, SESSION, partition_of};
use crate::clients::{Role, Script, TopicPlan};
use crate::dice::Dice;
use crate::faults::Storm;
use crate::plan::{Plan, Workload};
use crate::world::{Sim, audit};

const GROUP_RESOURCE: i8 = 32;

pub fn allow(plan: &mut Plan, dice: &mut Dice) {
    plan.workload.has_share_groups = true;
    let settings = &mut plan.setup.broker.coordinator.share;
    (settings.lock_duration.min, settings.record_locks.min) = (millis(1), 1);
    (settings.session_timeout.min, settings.session_timeout.default) = (SESSION, SESSION);
    (settings.heartbeat_interval.min, settings.heartbeat_interval.default) =
        (millis(500), millis(500));
    settings.assignment_interval = dice.one_of([millis(0), seconds(1)]);
}

/// Returns once every broker has the groups' configs.
pub fn begin(sim: &mut Sim, workload: &Workload) -> Vec<Rc<Group>> {
    let count = workload.topics.iter().map(|it| it.partitions as usize).sum::<usize>();
    sim.run_at_most(RECOVERY_BOUND, |sim| sim.lasting_partitions().len() == count);
    let partitions =
        Vec::from_iter(sim.lasting_partitions().into_iter().map(|it| (it, sim.target(it))));
    partitions.iter().for_each(|(id, it)| sim.checks.watch_shares_of(*id, partition_of(it)));
    let groups = ["lettered", "reset"].map(|name| {
        let (name, partitions) = (StrBytes::from_static_str(name), partitions.clone());
        Rc::new(Group {
            name,
            partitions,
            phase: Phase::Away.into(),
            assignments: Default::default(),
        })
    });
    let resources = vec![draw_configs(sim, &groups[0], true), draw_configs(sim, &groups[1], false)];
    let settings = vec![("errors.deadletterqueue.group.enable", true.to_string())];
    let (name, partitions) = (DEAD_LETTER_TOPIC.to_owned(), sim.dice.number(1..=2));
    let letters = TopicPlan { name, partitions, replicas: 3, brokers: Vec::new(), settings };
    let (brokers, opened) = (Vec::from_iter(sim.setup.brokers()), groups.clone());
    let founder = Script::new("founder of share groups", &mut sim.dice, async move |mut actor| {
        let broker = Role::Broker(brokers[0]);
        let creation = letters.request();
        loop {
            match actor.insist(&broker, &creation, 7, |it| it.topics[0].error_code).await {
                // A repeat finds that it exists.
                Ok(_) | Err(ErrorCode::TopicAlreadyExists) => break,
                // The third broker has yet to join.
                Err(ErrorCode::InvalidReplicationFactor) => actor.rest(millis(200)).await,
                Err(code) => panic!("the topic for dead letters was refused with {code:?}"),
            }
        }
        let request = IncrementalAlterConfigsRequest::default().with_resources(resources);
        let answer = actor.insist(&broker, &request, 1, |it| {
            it.responses.iter().map(|it| it.error_code).find(|it| *it != 0).unwrap_or(0)
        });
        answer.await.expect("the configs are valid");
        actor.sleep(seconds(1)).await;
        opened.iter().for_each(|it| it.phase.set(Phase::Working));
    });
    sim.add_client(founder);
    sim.run_at_most(RECOVERY_BOUND, |sim| {
        groups[0].phase.get() == Phase::Working && audit::is_settled(sim).is_ok()
    });

    let (dice, mut scripts) = (&mut sim.dice, Vec::new());
    for group in &groups {
        scripts.extend(
            (0..count + dice.number(0..=3)).map(|it| clients::worker(group.clone(), it, dice)),
        );
        scripts.extend((0..dice.number(1..=4)).map(|it| clients::member(group.clone(), it, dice)));
        scripts.push(clients::onlooker(group.clone(), dice));
    }
    scripts.extend(dice.chance(0.5).then(|| clients::resetter(groups[1].clone(), dice)));
    scripts.into_iter().for_each(|it| _ = sim.add_client(it));
    groups.into()
}

fn draw_configs(sim: &mut Sim, group: &Group, has_dead_letters: bool) -> AlterConfigsResource {
    let dice = &mut sim.dice;
    let settings = Settings {
        delivery_limit: dice.number(2..=6),
        is_read_committed: dice.chance(0.5),
        reach: dice.size(4..=2000) as i64,
        has_dead_letters,
    };
    let mut configs = vec![
        (share::RESET, "earliest".to_owned()),
        (share::LOCK_DURATION, dice.size(200..=4000).to_string()),
        (share::DELIVERY_LIMIT, settings.delivery_limit.to_string()),
        (share::RECORD_LOCKS, settings.reach.to_string()),
        (
            share::ISOLATION_LEVEL,
            share::ISOLATION_LEVELS[usize::from(settings.is_read_committed)].into(),
        ),
    ];
    if has_dead_letters {
        configs.push((share::DEAD_LETTER_TOPIC, DEAD_LETTER_TOPIC.to_owned()));
        configs.push((share::COPY_DEAD_LETTERS, true.to_string()));
    }
    tracing::info!("the share group {} has {configs:?}", group.name);
    let groups = &mut sim.checks.shares.recorder.history.groups;
    groups.insert(group.name.to_string(), judged::Group { settings, ..Default::default() });
    let config = |(name, value): (&'static str, String)| {
        AlterableConfig::default().with_name(name.into()).with_value(Some(value.into()))
    };
    AlterConfigsResource::default()
        .with_resource_type(GROUP_RESOURCE)
        .with_resource_name(group.name.clone())
        .with_configs(configs.into_iter().map(config).collect())
}

/// The writers must have finished.
pub fn conclude(sim: &mut Sim, storm: &mut Storm, groups: &[Rc<Group>]) {
    let drained_at = sim.now();
    recover(sim, storm, |sim| groups.iter().try_for_each(|it| is_at_rest(sim, it, drained_at)));
    groups.iter().for_each(|it| it.phase.set(Phase::Over));
    // The last dead letters may be on their way, and a member may be sitting on its records.
    sim.run_for(seconds(10));
    sim.checks.judge_shares(drained_at);
}

fn is_at_rest(sim: &mut Sim, group: &Group, since: Time) -> Result<(), String> {
    let (name, assignments) = (&group.name, group.assignments.borrow());
    if assignments.values().any(|it| it.0 < since || it.1.is_empty()) {
        return Err(format!("a member of {name} has no assignment: {assignments:?}"));
    }
    let assigned = BTreeSet::from_iter(assignments.values().flat_map(|it| &it.1));
    for (id, target) in &group.partitions {
        let partition = partition_of(target);
        let history = &mut sim.checks.shares.recorder.history;
        let last = history.events_mut(name, partition).descriptions.last();
        if !last.is_some_and(|it| it.span.from >= since && it.lag == Some(0)) {
            return Err(format!("the share group {name} lags in {id}: {last:?}"));
        } else if !assigned.contains(&partition) {
            return Err(format!("no member of {name} is assigned {id}"));
        }
    }
    Ok(())
}
