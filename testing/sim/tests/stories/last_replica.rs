//! Two disks are lost, and the last replica is corrupt. An operator who does what `hawser status`
//! says loses only the corrupt batches, and no reader is shown an aborted record.

mod in_doubt;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hawser_model::Offset;
use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::batch::{Batch, Kind};
use hawser_protocol::peer::admin::{Reply, Request};
use hawser_protocol::peer::transaction::Protocol;
use hawser_sim::clients::requests::{self, NO_EPOCH, Want};
use hawser_storage::fs::FileSystem;

use crate::compaction::EAGER;
use crate::stage::*;
use crate::transactions::Truck;
use crate::write_offs::find;

/// What the last replica, which is on [`C`], was before the other two were lost.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Leader,
    InSyncFollower,
    OutOfTheIsr,
}

/// A batch is named by its place in the log.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flip {
    /// Two bits, since one would be corrected.
    Body(usize),
    FrameHeader(usize),
    /// Two bits of the frame header, so that nothing is known of the batch.
    BeyondRecognition(usize),
    /// A bit that the seed chooses, in a file whose name ends like this.
    Anywhere(&'static str),
    /// Two bits of each copy of the producer state.
    State,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Discovery {
    Scrub,
    Backfill,
    CleanRestart,
    RestartAfterCrash,
}

const ROLES: [Role; 3] = [Role::Leader, Role::InSyncFollower, Role::OutOfTheIsr];
const DISCOVERIES: [Discovery; 4] =
    [Discovery::Scrub, Discovery::Backfill, Discovery::CleanRestart, Discovery::RestartAfterCrash];
/// How many batches [`Story::write_transactions`] writes.
const BATCHES: usize = 18;

#[derive(Clone, Debug)]
struct Case {
    role: Role,
    flips: Vec<Flip>,
    discovery: Discovery,
    /// Whether the producer state is in a file, or has to be replayed from the log at a restart.
    has_state_file: bool,
    /// Whether the batches are sorted into segments, or stay in the journal.
    is_sorted: bool,
}

struct Story {
    sim: Sim,
    scans: PartitionId,
    trucks: [Truck; 2],
    /// The offsets of the records that are plain, or whose transactions were committed.
    committed: BTreeSet<u64>,
    /// The offsets that the operator has been told are lost.
    given_up: BTreeSet<u64>,
    /// The offsets of the committed records of transactions that the operator has been told are torn.
    torn: BTreeSet<u64>,
    /// All that the operator has been told.
    told: String,
}

impl Story {
    fn new(case: &Case, seed: u64) -> Self {
        let mut setup = crate::groups::setup();
        if !case.has_state_file {
            setup.broker.replay_bytes = 1 << 30;
        }
        if case.discovery != Discovery::Scrub {
            setup.storage.scrub_bytes_per_second = 0;
        }
        let setup = if case.is_sorted { setup } else { never_sorting(setup) };
        let mut sim = Sim::with_seed(setup, seed);
        let scans =
            sim.create_partition(if case.role == Role::Leader { [C, A, B] } else { [A, B, C] });
        let trucks = start_trucks(&mut sim, scans);
        let (committed, given_up, torn, told) = Default::default();
        Self { sim, scans, trucks, committed, given_up, torn, told }
    }

    /// Enough producers that their state does not fit into the checkpoint.
    fn write_from_many_producers(&mut self) {
        for number in 0..150 {
            let parcel = self.sim.sender(self.scans).pack(&format!("scanner {number:.<400}"));
            self.committed.insert(self.sim.write(&parcel));
        }
    }

    /// Each producer commits after an abort and aborts after a commit, amid the other's batches.
    fn write_transactions(&mut self) {
        let Self { sim, trucks, committed, scans, .. } = self;
        for outcomes in [[Abort, Commit], [Commit, Abort], [Abort, Commit]] {
            trucks[0].begin(sim);
            for (truck, outcome) in trucks.iter_mut().zip(outcomes) {
                let offset = truck.write(sim, &format!("{:.<300?}", sim.now())).unwrap();
                committed.extend((outcome == Commit).then_some(offset));
            }
            if outcomes[0] == Abort {
                committed.insert(sim.write(&Parcel::plain(*scans, &format!("{:?}", sim.now()))));
            }
            for (truck, outcome) in trucks.iter_mut().zip(outcomes) {
                truck.end(sim, outcome).unwrap();
                sim.run_for(millis(50));
            }
        }
        committed.insert(trucks[1].write(sim, &format!("{:?}", sim.now())).unwrap());
        committed.insert(trucks[1].write(sim, &format!("{:?} too", sim.now())).unwrap());
        trucks[1].end(sim, Commit).unwrap();
        sim.run_for(millis(50));
        committed.insert(sim.write(&Parcel::plain(*scans, &format!("{:?}", sim.now()))));
    }

    fn flip(&mut self, flip: Flip, batches: &[Batch]) {
        let disk = self.sim.disk_holding(self.scans, C);
        let (batch, bytes_before_body) = match flip {
            Flip::Anywhere(kind) => {
                return assert!(self.sim.flip_any_bit(disk, kind), "there is no {kind}");
            }
            Flip::State => {
                let files = self.sim.drive(disk).files.files().into_iter();
                let copies =
                    files.filter(|(name, _)| name.ends_with(".state") || name.ends_with(".twin"));
                let copies = Vec::from_iter(copies);
                assert!(!copies.is_empty(), "there is no state");
                return copies.iter().for_each(|(name, size)| {
                    self.sim.corrupt_byte(disk, name, *size as usize / 2)
                });
            }
            Flip::Body(place) => (&batches[place], Vec::new()),
            Flip::FrameHeader(place) => (&batches[place], vec![1 + place]),
            Flip::BeyondRecognition(place) => (&batches[place], vec![1, 2]),
        };
        let files = self.sim.drive(disk).files.clone();
        let find_in = |kind| {
            let mut named = files.files().into_iter().filter(|(name, _)| name.ends_with(kind));
            named.find_map(|(name, _)| {
                let bytes = files.read(&name).unwrap();
                Some((bytes.windows(batch.body.len()).position(|it| it == batch.body)?, name))
            })
        };
        // The journal may still hold a stale copy of a batch that has been sorted.
        let (position, name) = find_in(".segment").or_else(|| find_in(".journal")).unwrap();
        if bytes_before_body.is_empty() {
            self.sim.corrupt_byte(disk, &name, position);
        }
        bytes_before_body.iter().for_each(|back| self.sim.flip_bit(disk, &name, position - back));
    }

    fn stop(&mut self, node: NodeId, is_clean: bool) {
        if is_clean {
            self.sim.stop(node);
            self.sim.run_until(|sim| !sim.is_running(node));
        } else {
            self.sim.kill(node, PowerLoss);
        }
    }

    fn lose_the_other_disks(&mut self) {
        let disks = [A, B].map(|node| self.sim.disk_holding(self.scans, node));
        [A, B].into_iter().for_each(|node| self.sim.kill(node, PowerLoss));
        disks.into_iter().for_each(|disk| self.sim.wipe(disk));
    }

    fn ask(&mut self, request: Request) -> Option<Reply> {
        let id = self.sim.ask(C, request);
        self.sim.run_until(|sim| sim.answer_to(id).is_some());
        self.sim.answer_to(id)?.clone()
    }

    /// Runs `resume` or `elect-unclean` whenever the status says to, until all replicas are in sync.
    fn do_as_the_status_says(&mut self) {
        let name = self.sim.target(self.scans).topic.to_string();
        let command = format!("`hawser elect-unclean {name} 0`");
        let mut advice = String::new();
        for _ in 0..40 {
            self.sim.run_for(seconds(1));
            let Some(Reply::Status(status)) = self.ask(Request::Status) else { continue };
            let Some(ours) = status.under_replicated.iter().find(|it| it.topic == name) else {
                return self.show_what_is_in_doubt();
            };
            advice = ours.waiting_for.concat();
            if advice.contains(&command) {
                self.elect_unclean();
            } else if advice.contains("`hawser resume --empty-disks`") {
                let asked = Resume { empty_disks: true, ..Resume::default() };
                _ = self.sim.operate(Operation::Resume(asked));
            }
        }
        panic!("the partition is still waiting for {advice}");
    }

    /// Not even this may expose an aborted record. Where the list has no outcome, the application knows.
    fn show_what_is_in_doubt(&mut self) {
        let truth = |at: Offset| if self.committed.contains(&at.get()) { Commit } else { Abort };
        self.sim.decide_transactions(|it| it.decided.unwrap_or(truth(it.first_offset)));
    }

    fn elect_unclean(&mut self) {
        let operations = vec![Operation::ElectUnclean(self.scans)];
        self.ask(Request::Operate { operations: operations.clone(), dry_run: true });
        let reply = self.ask(Request::Operate { operations, dry_run: false });
        let Some(Reply::Plans(plans)) = reply else { panic!("no plan: {reply:?}") };
        let told = plans[0].as_ref().expect("the status advised it").remarks.concat();
        self.given_up.extend(told.split("between offsets ").skip(1).flat_map(range_at_start_of));
        self.told += &told;
    }

    /// The operator must have been told of each committed transaction that has lost a batch, and none
    /// that is whole may be hidden. It may be in doubt only if a header is lost.
    fn check_naming(&mut self, batches: &[Batch], is_header_lost: bool) {
        let by = |batch: &Batch| batch.header.contents.producer.map(|stamp| stamp.id);
        let is_marker = |batch: &&Batch| matches!(batch.header.contents.kind, Kind::Marker { .. });
        for batch in batches.iter().filter(|it| it.header.contents.kind == Kind::Transactional) {
            let base = batch.header.base.get();
            let own = || batches.iter().filter(|it| by(it) == by(batch));
            let markers = || own().filter(is_marker).map(|it| it.header.base.get());
            let begun = markers().rfind(|&it| it < base).unwrap_or(0);
            let span = begun..markers().find(|&it| it > base).unwrap();
            let records = own().filter(|it| !is_marker(it)).map(|it| it.header.base.get());
            let records = BTreeSet::from_iter(records.filter(|it| span.contains(it)));
            let name = format!("producer id {} from offset ", by(batch).unwrap());
            let names = |fate: &str| {
                let lists = self.told.split("; ").filter(|it| it.contains(fate));
                let mut named = lists.flat_map(|it| it.split(&name).skip(1)).map(range_at_start_of);
                named.any(|it| it.contains(&base))
            };
            let (is_named, is_in_doubt) = (names("only read_uncommitted"), names("are in doubt"));
            let is_torn = self.committed.contains(&base) && !records.is_disjoint(&self.given_up);
            let is_right = match is_header_lost {
                true => !is_named && (!is_torn || is_in_doubt || self.given_up.contains(&base)),
                false => is_named == is_torn && !is_in_doubt,
            };
            assert!(is_right, "offset {base}: {}", self.told);
            self.torn.extend((is_named && !self.given_up.contains(&base)).then_some(base));
        }
    }

    fn check_what_readers_see(&mut self) {
        for max_bytes in [1, 1 << 20] {
            let shown = read_committed(&mut self.sim, &self.trucks[0], max_bytes);
            let aborted: Vec<_> = shown.difference(&self.committed).collect();
            assert!(aborted.is_empty(), "the aborted records at {aborted:?} were served");
            let surviving: BTreeSet<_> = &(&self.committed - &self.given_up) - &self.torn;
            let lacking: Vec<_> = surviving.difference(&shown).collect();
            assert!(lacking.is_empty(), "{lacking:?} are gone, besides {:?}", self.given_up);
            assert!(shown.is_disjoint(&self.given_up), "the loss was overstated");
            assert!(shown.is_disjoint(&self.torn), "a torn transaction is shown");
        }
        if !self.torn.is_empty() {
            let stored = self.sim.consume_batches(self.scans);
            let stored = stored.iter().filter(|it| it.records().unwrap().iter().count() > 0);
            assert!(self.torn.is_subset(&stored.map(|it| it.header.base.get()).collect()));
        }
    }

    /// Each replica also comes to lead, and so to be read.
    fn restart_every_broker(&mut self, is_clean: bool) {
        for node in [A, B, C] {
            self.stop(node, is_clean);
            self.sim.start(node);
            self.sim.run_until_settled();
            self.check_what_readers_see();
        }
    }
}

/// The offsets that Java's consumer would hand over with `isolation.level=read_committed`.
pub fn read_committed(sim: &mut Sim, truck: &Truck, max_bytes: i32) -> BTreeSet<u64> {
    let [stable, end] = truck.bounds(sim);
    assert_eq!(stable, end, "the last stable offset hangs");
    let start = sim.start_offset(truck.scans);
    let (mut shown, mut offset) = (BTreeSet::new(), Offset::new(start));
    while offset.to_wire() < end {
        let want = Want { offset, leader_epoch: NO_EPOCH, max_bytes };
        let request = requests::fetch(&[(&sim.target(truck.scans), want)], millis(100));
        let leader = sim.leader(truck.scans).unwrap();
        let response = sim.request(leader, &request.with_isolation_level(1), 16);
        let data = response.unwrap().responses.remove(0).partitions.remove(0);
        let (mut ahead, mut aborting) = (data.aborted_transactions.unwrap(), BTreeSet::new());
        let batches = Batch::parse_all(data.records.unwrap()).unwrap();
        offset = batches.last().unwrap_or_else(|| panic!("stuck at {offset}")).header.end();
        for batch in batches {
            let (header, producer) = (batch.header, batch.header.contents.producer);
            let begun = ahead.extract_if(.., |it| it.first_offset < header.end().to_wire());
            aborting.extend(begun.map(|it| *it.producer_id));
            let producer = producer.map_or(-1, |stamp| stamp.id.to_wire());
            match header.contents.kind {
                Kind::Marker { outcome: Abort, .. } => drop(aborting.remove(&producer)),
                Kind::Marker { .. } => {}
                Kind::Transactional if aborting.contains(&producer) => {}
                _ => shown.extend(batch.records().unwrap().iter().map(|it| it.offset.get())),
            }
        }
    }
    shown
}

fn start_trucks(sim: &mut Sim, scans: PartitionId) -> [Truck; 2] {
    let kinds = [("old", Protocol::V1), ("new", Protocol::V2)];
    kinds.map(|(name, protocol)| Truck::new(sim, name, protocol, scans))
}

/// Reads "3 and 5 are lost".
fn range_at_start_of(text: &str) -> Range<u64> {
    let mut numbers = text.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse().ok());
    numbers.next().unwrap()..numbers.next().unwrap()
}

fn tell(case: &Case, seed: u64) {
    let mut story = Story::new(case, seed);
    let scans = story.scans;
    if case.has_state_file {
        story.write_from_many_producers();
    }
    story.write_transactions();
    let mut batches = story.sim.consume_batches(scans);
    let batches = batches.split_off(batches.len() - BATCHES);
    let end = batches[BATCHES - 1].header.end();
    // Recovery reads the journal only as far back as the last checkpoint.
    let is_in_journal = case.flips.contains(&Flip::Anywhere(".journal"));
    story.sim.run_for(if is_in_journal { millis(1300) } else { seconds(5) });

    if case.role == Role::OutOfTheIsr {
        let (offset, unheard) = let_go(&mut story.sim, C, &Parcel::plain(scans, "unheard"));
        story.committed.insert(offset);
        story.stop(C, case.discovery != Discovery::RestartAfterCrash);
        story.sim.clear(unheard);
    }
    story.lose_the_other_disks();
    if matches!(case.discovery, Discovery::CleanRestart | Discovery::RestartAfterCrash) {
        story.stop(C, case.discovery == Discovery::CleanRestart);
    } else {
        story.sim.start(C);
        story.sim.run_for(seconds(1));
    }
    story.sim.checks.expect_loss_before(scans, end);
    case.flips.iter().for_each(|&flip| story.flip(flip, &batches));
    story.sim.run_for(seconds(3));
    start_all(&mut story.sim);

    story.do_as_the_status_says();
    let may_cost_a_batch =
        |flip: &&Flip| matches!(flip, Flip::Body(_) | Flip::BeyondRecognition(_));
    let allowed = case.flips.iter().filter(may_cost_a_batch).count();
    assert!(story.given_up.len() <= allowed, "{:?} were given up", story.given_up);
    let is_outcome_unknown = matches!(case.flips[0], Flip::BeyondRecognition(_));
    story.check_naming(&batches, is_outcome_unknown);
    assert!(!story.told.contains("lost their markers"), "a known outcome is in doubt");
    story.sim.run_until_settled();
    story.check_what_readers_see();
    story.restart_every_broker(seed.is_multiple_of(2));
    if is_outcome_unknown {
        // A producer whose last batch has left no trace is out of sequence, and takes a new epoch.
        story.trucks = start_trucks(&mut story.sim, scans);
    }
    story.write_transactions();
    story.restart_every_broker(!seed.is_multiple_of(2));
}

/// Tells each case with every role and every way of discovery, sorted and unsorted, and lists all
/// that go wrong.
fn tell_all(flips: impl IntoIterator<Item = Vec<Flip>>, has_state_file: bool) {
    let mut failures = Vec::new();
    let mut seeds = Sim::story_seed() * 1_000_000..;
    for flips in flips {
        for (role, discovery) in ROLES.into_iter().flat_map(|it| DISCOVERIES.map(|how| (it, how))) {
            let seed = seeds.next().unwrap();
            for (is_sorted, absent_kind) in [(true, ".index"), (false, ".segment")] {
                let case =
                    Case { role, flips: flips.clone(), discovery, has_state_file, is_sorted };
                if !flips.contains(&Flip::Anywhere(absent_kind))
                    && let Err(panic) = std::panic::catch_unwind(|| tell(&case, seed))
                {
                    let message = panic.downcast_ref::<String>().map_or("", String::as_str);
                    failures.push(format!("{case:?} with seed {seed}: {message:.300}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} cases failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn a_corrupt_batch_at_any_position_costs_only_itself() {
    tell_all((0..BATCHES).map(|place| vec![Flip::Body(place)]), false);
}

#[test]
fn a_flipped_bit_in_a_frame_header_at_any_position_costs_nothing() {
    tell_all((0..BATCHES).map(|place| vec![Flip::FrameHeader(place)]), false);
}

#[test]
fn several_corrupt_batches_cost_only_themselves() {
    let three = |first| [0, 1, 6].map(|step| Flip::Body((first + step) % BATCHES)).into();
    tell_all((0..BATCHES).step_by(3).map(three), false);
}

#[test]
fn corrupt_producer_state_is_rebuilt_from_the_log_even_if_a_batch_is_corrupt_too() {
    let with_state = |place| vec![Flip::State, Flip::Body(place)];
    tell_all([0, 2, 3, 4, 7, 8, 16].map(with_state), true);
}

#[test]
fn a_flipped_bit_in_any_kind_of_file_costs_nothing() {
    let kinds = [".segment", ".index", ".state", ".checkpoint", ".journal", ".journal"];
    tell_all(kinds.map(|kind| vec![Flip::Anywhere(kind)]), true);
}

#[test]
fn a_transaction_whose_outcome_cannot_be_known_is_hidden_and_the_operator_is_told() {
    tell_all((0..BATCHES).map(|place| vec![Flip::BeyondRecognition(place)]), false);
}

/// [`C`] has lost its producer state and one batch, and has scanned its log. [`B`] lacks the last
/// record but has that batch, and the obstacle holds its answers back.
fn scanned_before_a_repair(place: usize) -> (Story, ObstacleId) {
    let (role, discovery) = (Role::Leader, Discovery::CleanRestart);
    let case = Case { role, flips: vec![], discovery, has_state_file: true, is_sorted: true };
    let mut story = Story::new(&case, 0);
    let scans = story.scans;
    story.write_from_many_producers();
    story.write_transactions();
    let batches = story.sim.consume_batches(scans);
    story.sim.run_for(seconds(5));
    lose_follower(&mut story.sim, scans, B);
    for value in ["without B", "and so is this"] {
        story.committed.insert(story.sim.write(&Parcel::plain(scans, value)));
    }
    story.sim.run_for(seconds(5));
    let lost = story.sim.disk_holding(scans, A);
    story.stop(A, false);
    story.sim.wipe(lost);
    story.stop(C, true);
    story.flip(Flip::State, &[]);
    story.flip(Flip::BeyondRecognition(place), &batches[batches.len() - BATCHES..]);
    let unanswered = story.sim.hold(|packet| packet.from == B && is_backfill(packet));
    start_all(&mut story.sim);
    story.sim.run_for(seconds(3));
    (story, unanswered)
}

#[test]
fn a_batch_that_is_repaired_behind_the_scan_counts_in_the_rebuilt_producer_state() {
    for place in 0..BATCHES {
        let (mut story, unanswered) = scanned_before_a_repair(place);
        story.sim.clear(unanswered);
        story.sim.run_for(seconds(3));

        story.do_as_the_status_says();

        story.check_what_readers_see();
        assert!(
            story.given_up.is_empty() && !story.told.contains("lost their markers"),
            "{}",
            story.told
        );
    }
}

/// A transaction's batch stays hidden once it is given up, so only a marker shows what the scan has seen.
#[test]
fn so_does_one_whose_repair_crosses_with_the_unclean_election() {
    let (aborted_batch, commit_marker) = (0, 4);
    let delays = (0..6000).step_by(250).chain([50_000, 1_000_000]);
    for (place, micros) in delays.flat_map(|it| [(aborted_batch, it), (commit_marker, it)]) {
        let (mut story, unanswered) = scanned_before_a_repair(place);
        story.sim.plan_unclean_election(A, story.scans);
        story.sim.after(Duration::from_micros(micros), move |sim| sim.clear(unanswered));

        let is_elected = story.sim.operate(Operation::ElectUnclean(story.scans)).is_ok();
        let written_off = story.sim.partition(story.scans).written_off.clone();
        let gap = written_off.and_then(|it| it.gaps.first().cloned());
        gap.iter().for_each(|gap| story.sim.checks.expect_loss_before(story.scans, gap.end));
        story.sim.run_for(seconds(3));
        if !is_elected {
            story.do_as_the_status_says();
        }

        story.sim.run_until_settled();
        story.show_what_is_in_doubt();
        story.check_what_readers_see();
    }
}

/// [`C`] has lost its producer state, and could not read an aborted batch while it scanned its log.
/// The sector works again, and the disk has yet to retry it.
fn scanned_before_a_sector_healed() -> Story {
    let (role, discovery) = (Role::Leader, Discovery::CleanRestart);
    let case = Case { role, flips: vec![], discovery, has_state_file: true, is_sorted: true };
    let mut story = Story::new(&case, 0);
    let (scans, disk) = (story.scans, story.sim.disk_holding(story.scans, C));
    story.write_from_many_producers();
    story.write_transactions();
    let aborted = story.sim.consume_batches(scans).into_iter().nth_back(BATCHES - 1).unwrap();
    story.sim.run_for(seconds(5));
    story.lose_the_other_disks();
    story.stop(C, true);
    story.flip(Flip::State, &[]);
    let (name, position) = find(&mut story.sim, disk, ".segment", &aborted.body);
    let files = story.sim.drive(disk).files.clone();
    let flip = || [1, 2].map(|back| files.flip_bit(&name, 8 * (position - back) as u64));
    story.sim.checks.expect_loss_before(scans, aborted.header.end());
    flip();
    start_all(&mut story.sim);
    story.sim.run_for(seconds(3));
    flip();
    story
}

#[test]
fn an_aborted_batch_that_is_read_again_just_after_the_unclean_election_stays_hidden() {
    let Story { mut sim, scans, .. } = scanned_before_a_sector_healed();
    let files = sim.drive(sim.disk_holding(scans, C)).files.clone();
    // The disk takes a checkpoint as soon as it has read the batch.
    let checkpoint = || hawser_storage::fs::FileSystem::read(&files, "a.checkpoint").unwrap();
    let (healed_at, before) = (sim.now(), checkpoint());
    sim.run_until(|_| checkpoint() != before);
    let until_read_again = sim.now() - healed_at;

    for earlier in [5, 10, 20, 40, 80].map(millis) {
        let mut story = scanned_before_a_sector_healed();
        story.sim.run_for(until_read_again - earlier);

        story.elect_unclean();

        story.sim.run_for(seconds(3));
        story.sim.run_until_settled();
        story.check_what_readers_see();
        configure(&mut story.sim, C, scans, "min.compaction.lag.ms", "3600000");
        configure(&mut story.sim, C, scans, "cleanup.policy", "compact");
        story.check_what_readers_see();
        configure(&mut story.sim, C, scans, "min.compaction.lag.ms", "0");
        // Nor does compaction take it for committed, and let it replace its key's earlier value.
        EAGER.iter().for_each(|(name, value)| configure(&mut story.sim, C, scans, name, value));
        story.sim.run_for(seconds(10));
        let left = story.sim.consume_batches(scans);
        assert!(!left.iter().any(|it| story.given_up.contains(&it.header.base.get())));
    }
}
