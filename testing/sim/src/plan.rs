//! Draws a whole run from its seed: the cluster, its settings, the workload and the faults.
//!
//! Each run turns most features off and shrinks some limits to almost nothing. A bug that hides
//! behind one feature, or needs a limit to be reached, then shows in the runs that suit it.

use std::time::Duration;

use hawser_storage::Options;

use crate::agenda::{micros, millis, seconds};
use crate::clients::{CONFIG_BYTES, TOPIC_SETTINGS, TopicPlan};
use crate::dice::Dice;
use crate::faults::{Fault, Forecast};
use crate::setup::{ClientLimits, Setup, Stalls};
use crate::world::Weather;

#[derive(Clone, Debug)]
pub struct Plan {
    pub setup: Setup,
    pub workload: Workload,
    pub forecast: Forecast,
    pub storm: Duration,
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub topics: Vec<TopicPlan>,
    pub churns_topics: bool,
    pub recreates_a_topic: bool,
    /// Whether what the topics keep changes during the run.
    pub reconfigures_topics: bool,
    /// How many different keys records have.
    pub keys: u64,
    pub idempotent_producers: u32,
    pub plain_producers: u32,
    /// The mean time between one producer's bursts.
    pub producer_pause: Duration,
    pub consumers: u32,
    pub transactional_ids: u32,
    /// Of each of two groups, one for each protocol.
    pub group_members: [u32; 2],
    /// Consumers that commit offsets without joining a group.
    pub committers: u32,
    pub deletes_records: bool,
    /// The mean time between an operator's commands, if there is one.
    pub operator_pause: Option<Duration>,
    pub resizes: bool,
    /// The mean time between changes of the voters, in a run that has spare controllers.
    pub voter_change_pause: Duration,
    pub removes_founders: bool,
    pub sends_oversized_input: bool,
    pub has_share_groups: bool,
}

impl Plan {
    pub fn draw(dice: &mut Dice, is_reckless: bool) -> Self {
        let setup = setup(dice);
        let mut forecast = forecast(dice, is_reckless);
        let workload = workload(dice, &setup, &forecast);
        forecast.wipes_overlap &= workload.topics.iter().all(|topic| topic.replicas >= 3);
        Self { setup, workload, forecast, storm: millis(dice.number(5_000..=25_000)) }
    }
}

fn setup(dice: &mut Dice) -> Setup {
    let wire_time = dice.time(micros(50)..millis(4));
    let disk_time = dice.time(micros(200)..millis(10));
    let (brokers, controllers) =
        (dice.one_of([3, 3, 3, 4, 4, 5]), dice.one_of([1, 1, 3, 3, 3, 3, 3, 5]));
    Setup {
        brokers,
        disks_per_broker: dice.one_of([1, 2, 2, 3]),
        controllers,
        spare_controllers: dice.one_of([0, 0, 0, 0, 2, 4]),
        relisted: None,
        combined: controllers <= brokers && dice.chance(0.25),
        racks: dice.one_of([0, 0, 2, 3]),
        clients: client_limits(dice),
        broker: broker_settings(dice),
        controller: controller_settings(dice),
        storage: storage_options(dice),
        tiering: Default::default(),
        wire_time: wire_time..wire_time * 4,
        disk_time: disk_time / 4..disk_time * 4,
        stalls: dice.chance(0.4).then(|| stalls(dice)),
    }
}

/// In a third of the runs, the limits are so low that a few requests fill the admission queue.
fn client_limits(dice: &mut Dice) -> ClientLimits {
    let cramped = ClientLimits {
        memory_bytes: dice.number(2_000..=20_000),
        write_queue_time: dice.time(millis(2)..millis(100)),
        large_write_bytes: 300,
    };
    dice.one_of([cramped, ClientLimits::default(), ClientLimits::default()])
}

fn stalls(dice: &mut Dice) -> Stalls {
    Stalls { chance: dice.one_of([0.03, 0.1, 0.3, 0.6]), longest: dice.time(millis(8)..millis(40)) }
}

fn broker_settings(dice: &mut Dice) -> hawser_broker::Settings {
    let mut settings = Setup::default().broker;
    settings.tail_bytes = dice.size(1..=1 << 20) as usize;
    settings.replay_bytes = dice.size(1..=1 << 17);
    settings.backfill_chunk_bytes = dice.size(256..=1 << 16) as u32;
    settings.piece_entries = dice.one_of([1, 2, 4, settings.piece_entries]);
    let slices = [1, 2, settings.slice_replicas];
    settings.slice_replicas = slices[settings.backfill_chunk_bytes as usize % slices.len()];
    settings.page_producers = dice.one_of([1, 2, 8]);
    if settings.page_producers == 2 {
        settings.table_producers = 4;
    } else if settings.page_producers == 1 && settings.piece_entries == 2 {
        // Producers are archived as soon as they have written, and their hashes soon follow.
        settings.producer_memory_bytes = 1;
    }
    settings.coordinator.partitions = dice.number(1..=2);
    settings.coordinator.tombstone_batch_bytes = dice.size(1..=1 << 16) as usize;
    if dice.chance(0.3) {
        settings.stall_timeout = dice.time(millis(300)..seconds(2));
    }
    let coordinator = &mut settings.coordinator;
    let expiries = [
        &mut settings.producer_expiry,
        &mut coordinator.offset_retention,
        &mut coordinator.transactional_id_expiry,
    ];
    for expiry in expiries {
        if dice.chance(0.3) {
            *expiry = dice.time(millis(500)..seconds(15));
        }
    }
    settings
}

fn controller_settings(dice: &mut Dice) -> hawser_controller::Settings {
    let usual = hawser_controller::Settings::default();
    let is_hasty = dice.chance(0.25);
    // The draw of a setting that is gone, so that each seed keeps its other settings.
    dice.time(millis(200)..seconds(30));
    let settings = hawser_controller::Settings {
        broker_session_timeout: if is_hasty { millis(450) } else { usual.broker_session_timeout },
        election_timeout: if is_hasty { millis(200) } else { usual.election_timeout },
        repair_grace: dice.time(millis(500)..seconds(300)),
        auto_balance: dice.chance(0.3),
        balance_delay: dice.time(millis(500)..seconds(60)),
        auto_leader_rebalance: dice.chance(0.7),
        leader_rebalance_delay: dice.time(millis(200)..seconds(10)),
        max_config_bytes: dice.number(0..=3) * CONFIG_BYTES + CONFIG_BYTES / 2,
        moves_per_disk: dice.number(1..=3),
        snapshot_bytes: dice.size(100..=1 << 16),
        ..usual
    };
    let slices = [1, 2, settings.slice_partitions];
    let slice_partitions = slices[settings.snapshot_bytes as usize % slices.len()];
    hawser_controller::Settings { slice_partitions, ..settings }
}

fn storage_options(dice: &mut Dice) -> Options {
    let options = Options {
        journal_file_bytes: dice.size(32 << 10..=512 << 10),
        journal_file_age: dice.time(millis(200)..seconds(30)),
        // A third of the runs have the default.
        sort_delay: Some(dice.time(millis(10)..seconds(100))).filter(|it| it.as_micros() % 3 > 0),
        segment_bytes: dice.size(1 << 10..=1 << 17),
        scrub_bytes_per_second: 256 << 10,
        scrub_pause: dice.time(seconds(2)..seconds(10)),
        ..Options::tiny()
    };
    Options { large_run_bytes: options.segment_bytes / 16, ..options }
}

fn forecast(dice: &mut Dice, is_reckless: bool) -> Forecast {
    let mut faults = Vec::new();
    for family in [&Fault::OF_MACHINES[..], &Fault::OF_DISKS, &Fault::DESTRUCTIVE] {
        let share = dice.one_of([0.0, 0.3, 0.5, 0.8]);
        faults.extend(family.iter().filter(|_| dice.chance(share)));
    }
    if is_reckless {
        use Fault::{CommonClockJump, ControllersSetBack, RestoreImage, Wipe};
        faults.extend([ControllersSetBack, Wipe, RestoreImage, CommonClockJump]);
        faults
            .extend([Fault::LateMounts, Fault::StrayRecovery].iter().filter(|_| dice.chance(0.3)));
    }
    if faults.is_empty() {
        faults.push(dice.one_of(Fault::OF_MACHINES));
    }
    let mut odds = || dice.one_of([0.0, 0.0, 0.001, 0.01]);
    Forecast {
        faults,
        weather: Weather { breaks: odds(), stalls: odds(), straggles: odds() },
        pause: dice.time(millis(300)..seconds(3)),
        longest: dice.time(seconds(2)..seconds(12)),
        wipes_overlap: dice.chance(0.5),
        is_reckless,
    }
}

fn workload(dice: &mut Dice, setup: &Setup, forecast: &Forecast) -> Workload {
    let loses_disks = forecast.faults.iter().any(|fault| Fault::DESTRUCTIVE.contains(fault));
    let topics = (0..dice.number(1..=2)).map(|number| topic(dice, number, setup, loses_disks));
    Workload {
        topics: topics.collect(),
        churns_topics: dice.chance(0.25),
        reconfigures_topics: dice.chance(0.25),
        committers: dice.one_of([0, 0, 1, 2]),
        keys: dice.size(4..=1000),
        idempotent_producers: dice.number(1..=4),
        plain_producers: dice.number(0..=1),
        producer_pause: dice.time(millis(40)..millis(500)),
        deletes_records: dice.chance(0.2),
        consumers: dice.number(1..=2),
        transactional_ids: dice.one_of([0, 0, 1, 2]),
        group_members: [(); 2].map(|()| dice.one_of([0, 0, 0, 1, 3])),
        operator_pause: dice.chance(0.6).then(|| dice.time(millis(300)..seconds(3))),
        voter_change_pause: dice.time(millis(100)..seconds(2)),
        removes_founders: !loses_disks || setup.controllers < 3,
        resizes: !forecast.wipes_overlap,
        sends_oversized_input: dice.chance(0.2),
        has_share_groups: false,
        recreates_a_topic: dice.chance(0.3),
    }
}

fn topic(dice: &mut Dice, number: u32, setup: &Setup, loses_disks: bool) -> TopicPlan {
    // An unprotected topic has no promise to keep when a disk is lost.
    let (replicas, min_isr) = if !loses_disks && dice.chance(0.15) {
        (dice.number(1..=3), 1)
    } else {
        dice.one_of([(3, 2), (3, 2), (3, 2), (3, 2), (3, 2), (2, 2), (3, 3), (setup.brokers, 2)])
    };
    let mut settings = vec![("min.insync.replicas", min_isr.to_string())];
    let share = dice.one_of([0.0, 0.3, 0.6, 0.9]);
    for (name, draw) in TOPIC_SETTINGS {
        let is_set = name == "cleanup.policy" || dice.chance(share);
        settings.extend(is_set.then(|| (name, draw(dice))));
    }
    let (name, partitions) = (format!("lasting-{number}"), dice.number(1..=3));
    TopicPlan { name, partitions, replicas: replicas as i16, brokers: Vec::new(), settings }
}
