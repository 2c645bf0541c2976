use super::*;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const DAY_MS: i64 = 86_400_000;

/// One controller after another, each of whose notes commits at once.
struct Cluster {
    now: Now,
    keeper: Timekeeper,
    committed: SteadyTime,
    /// How far all wall clocks are ahead.
    error_ms: i64,
}

impl Cluster {
    fn new() -> Self {
        let now = Now { instant: Instant::default(), wall: Timestamp::new(20_000 * DAY_MS) };
        let (keeper, committed) = (Timekeeper::new(SteadyTime::default(), now), Default::default());
        let mut cluster = Self { now, keeper, committed, error_ms: 0 };
        cluster.run_for(SECOND);
        cluster
    }

    fn pass(&mut self, time: Duration) {
        self.now = Now { instant: self.now.instant + time, wall: self.now.wall + time };
    }

    /// Returns how far the committed cluster time has moved.
    fn run_for(&mut self, time: Duration) -> Duration {
        let before = self.committed.time;
        for _ in 0..2 * time.as_secs() {
            self.pass(SECOND / 2);
            self.keeper.advance(self.now);
            self.keeper.date(self.now.wall.plus_millis(self.error_ms));
            let next = self.keeper.next_note(self.committed);
            self.committed = next.unwrap_or(self.committed);
        }
        self.committed.time - before
    }

    fn restart_after(&mut self, outage: Duration) {
        self.pass(outage);
        let wall = self.now.wall.plus_millis(self.error_ms);
        self.keeper = Timekeeper::new(self.committed, Now { wall, ..self.now });
    }

    fn outage_hours(&self) -> Option<u64> {
        self.keeper.outage().map(|it| it.length.as_secs() / 3600)
    }
}

#[test]
fn no_leap_moves_the_cluster_time_however_soon_after_an_outage() {
    for outage in [Duration::ZERO, 200 * SECOND, 24 * HOUR] {
        let mut cluster = Cluster::new();
        cluster.restart_after(outage);
        let calm = 10 * HOUR + 1500 * SECOND;
        assert_eq!(cluster.run_for(calm), calm);

        for error_ms in [10 * DAY_MS, 240_000, -10 * DAY_MS] {
            cluster.error_ms = error_ms;
            assert_eq!(cluster.run_for(HOUR / 2), HOUR / 2);
            cluster.restart_after(SECOND);
            assert_eq!(cluster.run_for(HOUR), HOUR);
        }
    }
}

#[test]
fn a_long_pause_is_not_counted_and_no_time_is_told_until_a_later_note_commits() {
    let mut cluster = Cluster::new();
    cluster.pass(HOUR);
    cluster.keeper.advance(cluster.now);
    assert_eq!(cluster.keeper.uptime(cluster.committed), None);

    assert!(cluster.run_for(SECOND) <= 2 * SECOND);
    assert!(cluster.keeper.uptime(cluster.committed).is_some());
    assert_eq!(cluster.outage_hours(), Some(1));
}

#[test]
fn nor_is_any_told_after_a_suspension_which_only_the_wall_clock_shows() {
    let mut cluster = Cluster::new();
    cluster.now.wall = cluster.now.wall + HOUR;
    cluster.keeper.advance(cluster.now);
    assert_eq!(cluster.keeper.uptime(cluster.committed), None);

    cluster.run_for(SECOND);
    assert!(cluster.keeper.uptime(cluster.committed).is_some());
}

#[test]
fn an_outage_is_remembered_through_changes_of_controller_for_a_day() {
    let mut cluster = Cluster::new();
    let stopped_at = cluster.committed.time;
    cluster.restart_after(5 * HOUR);
    cluster.run_for(HOUR);
    cluster.restart_after(2 * HOUR);
    cluster.run_for(HOUR);

    assert_eq!(cluster.outage_hours(), Some(7));
    assert_eq!(cluster.keeper.outage().unwrap().stamps_before, stopped_at);
    cluster.run_for(23 * HOUR);
    assert_eq!(cluster.outage_hours(), None);
}

#[test]
fn a_leap_under_a_running_controller_is_no_outage() {
    let mut cluster = Cluster::new();
    cluster.error_ms = DAY_MS;
    cluster.run_for(2 * SECOND);
    cluster.restart_after(SECOND);
    cluster.run_for(2 * SECOND);

    assert_eq!(cluster.outage_hours(), None);
}

#[test]
fn no_stamp_of_the_next_controller_is_older_than_the_ages_that_the_last_one_allowed() {
    let mut cluster = Cluster::new();
    let committed = cluster.committed;
    cluster.run_for(60 * SECOND);
    let before = cluster.keeper.uptime(committed).unwrap();

    let after = Timekeeper::new(committed, cluster.now).uptime(committed).unwrap();
    assert!(after.current < before.earliest && before.earliest <= after.least_stamp);
}

#[test]
fn starts_from_one_backup_give_different_stamps() {
    let Cluster { committed, now, .. } = Cluster::new();

    let stamps = [0, 1, 7, 86_400_500].map(|later| {
        let keeper = Timekeeper::new(committed, Now { wall: now.wall.plus_millis(later), ..now });
        keeper.uptime(committed).unwrap().least_stamp
    });

    assert_eq!(std::collections::BTreeSet::from(stamps).len(), stamps.len());
}
