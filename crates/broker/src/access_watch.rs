//! Decides whether this broker's users and ACLs may have been changed without its knowing.
//!
//! A broker that hears no controller cannot tell by itself whether they are all down, so that
//! nothing can change, or whether it is cut off. So it tells the other brokers, with the version of
//! its users and ACLs. If most brokers say the same, it takes the controllers to be down. A broker
//! that has a later version answers with that.
//!
//! A broker whose clocks have all stood still, as in a paused virtual machine, does not know that its
//! lease has run out. But it has been fenced meanwhile, so the others tell a fenced broker their version
//! whenever it pings them, and with all records that they send it.
//!
//! A later version may be one that restored controllers have lost. Once a controller has shown that, the
//! broker that told it is not believed again until its metadata has changed.
//!
//! # Invariant
//!
//! Users and ACLs are relied on only if no other broker is known to have later ones, and if within
//! [`ACCESS_LEASE`] either the metadata was up to date or most brokers were without a controller.
//! The controller counts on that. So the lease runs from a reading of this broker's clocks that the
//! answer or report names, however late that arrives, and pauses and suspensions count toward it.

use std::cmp::max_by_key;
use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use hawser_model::metadata::Position;
use hawser_model::{FeatureLevel, Instant, NodeId, Now};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::{ACCESS_LEASE, AccessClaim, AccessReport, ClockReading};
use hawser_protocol::peer::pull::Feed;

use crate::outbox::Outbox;
use crate::view::View;

/// Longer than a failover of the controller takes, so that one of those causes no reports.
const REPORT_AFTER: Duration = Duration::from_secs(3);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORTS_SINCE: FeatureLevel = FeatureLevel::new(3);

pub struct AccessWatch {
    /// An index that the controller has committed, and that this broker has yet to apply. It was
    /// the latest at some moment after the given one.
    awaited: Option<(u64, Now)>,
    up_to_date_at: Now,
    /// The last report of each other broker, since this one was up to date.
    reports: BTreeMap<NodeId, AccessReport>,
    /// The brokers that have told of later users and ACLs than this one has, and when each first told so.
    missed: BTreeMap<NodeId, (AccessClaim, Instant)>,
    /// The last claim of each broker that a controller has shown to be of a lost history.
    denied: BTreeMap<NodeId, AccessClaim>,
    reported_at: Option<Now>,
    is_cut_off: bool,
}

/// The version of the users and ACLs, if that broker may have missed it without knowing.
pub fn version_to_tell(view: &View, broker: NodeId) -> Option<AccessClaim> {
    (is_watching(view) && !view.cluster.is_up(broker)).then(|| own_claim(view))
}

fn own_claim(view: &View) -> AccessClaim {
    AccessClaim { version: view.cluster.access().version(), position: view.cluster.position }
}

fn is_watching(view: &View) -> bool {
    view.config.security.authenticates && view.cluster.feature_level() >= REPORTS_SINCE
}

impl AccessWatch {
    pub fn up_to_date_at(up_to_date_at: Now) -> Self {
        let (awaited, reports, missed, denied, reported_at, is_cut_off) = Default::default();
        Self { awaited, up_to_date_at, reports, missed, denied, reported_at, is_cut_off }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_cut_off || !self.missed.is_empty()
    }

    pub fn rights_age(&self, view: &View) -> Duration {
        view.clock.most_time_since(self.up_to_date_at)
    }

    /// `asked` is the reading in the heartbeat that the controller answers.
    pub fn hear_from_controller(&mut self, committed: Position, asked: ClockReading) {
        if self.awaited.is_none_or(|(index, _)| committed.index <= index) {
            self.awaited = Some((committed.index, asked.moment()));
        }
    }

    /// Call it before another node's message has any other effect.
    pub fn hear(&mut self, view: &View, out: &mut Outbox, from: NodeId, message: &Message) {
        match message {
            Message::AccessReport(report) => self.take_report(view, out, from, **report),
            Message::AccessVersion(theirs) | Message::Feed(Feed::Items { access: theirs, .. }) => {
                self.learn_of(view, from, *theirs)
            }
            Message::Ping if let Some(ours) = version_to_tell(view, from) => {
                out.send(from, Message::AccessVersion(ours))
            }
            _ => {}
        }
    }

    fn learn_of(&mut self, view: &View, from: NodeId, theirs: AccessClaim) {
        let is_later = theirs.version > view.cluster.access().version();
        // A repetition must not outdate the heartbeat that is under way. Nor may a late message
        // replace the claim of a later version.
        let is_news =
            |(known, _): &(AccessClaim, _)| theirs != *known && theirs.version >= known.version;
        if is_later
            && is_watching(view)
            && self.missed.get(&from).is_none_or(is_news)
            && self.denied.get(&from) != Some(&theirs)
        {
            self.warn_once();
            let now = view.clock.reading(view.config.boot).taken_at;
            self.missed.insert(from, (theirs, now));
        }
    }

    fn take_report(&mut self, view: &View, out: &mut Outbox, from: NodeId, report: AccessReport) {
        let ours = own_claim(view);
        self.reports.insert(from, report);
        // A broker that hears no controller may have a version that restored controllers have lost.
        if self.rights_age(view) >= REPORT_AFTER {
            self.learn_of(view, from, report.claim);
        }
        if report.claim.version < ours.version {
            out.send(from, Message::AccessVersion(ours));
        }
    }

    fn warn_once(&self) {
        if !self.is_in_doubt() {
            tracing::warn!(
                "users or ACLs may have changed while no controller answered this broker; only \
                 super users from its configuration are served until that is known"
            );
        }
    }

    /// Call it in every step. Unless in doubt, it takes constant time but once in each [`REPORT_INTERVAL`].
    pub fn review(&mut self, view: &View, out: &mut Outbox) {
        let (cluster, age) = (&view.cluster, |moment| view.clock.most_time_since(moment));
        let ours = own_claim(view);
        self.missed.retain(|_, (theirs, _)| theirs.version > ours.version);
        let applied = self.awaited.take_if(|(index, _)| *index <= cluster.position.index);
        if let Some((_, asked_at)) = applied.filter(|&(_, at)| age(at) < ACCESS_LEASE) {
            // A later version may have been lost with the controllers' disks. But an answer from before
            // a freeze does not show that.
            let (mut missed, mut denied) = (take(&mut self.missed), take(&mut self.denied));
            let lost = missed.extract_if(.., |_, (_, heard_at)| *heard_at < asked_at.instant);
            denied.extend(lost.map(|(broker, (claim, _))| (broker, claim)));
            let at = max_by_key(self.up_to_date_at, asked_at, |it| it.instant);
            *self = Self { missed, denied, ..Self::up_to_date_at(at) };
        }
        let silence = self.rights_age(view);
        let is_due = self.reported_at.is_none_or(|at| age(at) >= REPORT_INTERVAL);
        if !is_watching(view) || silence < REPORT_AFTER || !is_due {
            return;
        }
        let clock = view.clock.reading(view.config.boot);
        self.reported_at = Some(clock.moment());
        let (mut brokers, mut alike) = (1, 1);
        for other in cluster.brokers().filter(|it| it.id != view.config.id) {
            let theirs = self.reports.get(&other.id);
            let report = AccessReport { claim: ours, clock, heard: theirs.map(|it| it.clock) };
            out.send(other.id, Message::AccessReport(report.into()));
            let is_recent =
                |it: ClockReading| it.boot == clock.boot && age(it.moment()) < ACCESS_LEASE;
            brokers += 1;
            alike += usize::from(theirs.and_then(|it| it.heard).is_some_and(is_recent));
        }
        let is_cut_off = silence >= ACCESS_LEASE && alike * 2 <= brokers;
        if is_cut_off {
            self.warn_once();
        }
        self.is_cut_off = is_cut_off;
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{AccessVersion, Broker, Record};

    use super::*;
    use crate::Effect;
    use crate::clock::TICK;
    use crate::env::Shared;
    use crate::fixtures::{OWN, SECOND, shared};

    /// One of three brokers, none of which has heard a controller yet.
    struct Rig(Shared, AccessWatch);

    fn reading(view: &View) -> ClockReading {
        view.clock.reading(view.config.boot)
    }

    fn fresh_report(view: &View, version: AccessVersion) -> AccessReport {
        let claim = AccessClaim { version, ..AccessClaim::default() };
        AccessReport { claim, clock: ClockReading::default(), heard: Some(reading(view)) }
    }

    fn later_version_at(index: u64) -> Message {
        let (version, position) = (AccessVersion::default().next(), Position { term: 1, index });
        Message::AccessVersion(AccessClaim { version, position })
    }

    fn pause(view: &mut View, time: Duration) {
        let now = reading(view).moment();
        view.clock.advance(Now { instant: now.instant + time, ..now });
    }

    fn suspend(view: &mut View, time: Duration) {
        let now = reading(view).moment();
        view.clock.advance(Now { wall: now.wall + time, ..now });
    }

    impl Rig {
        fn new() -> Self {
            let mut shared = shared();
            let View { config, cluster, .. } = &mut shared.view;
            config.security.authenticates = true;
            cluster.apply(&Record::FeatureLevel(REPORTS_SINCE));
            for id in [2, 3].map(NodeId::new) {
                let other = Broker { id, ..cluster.broker(OWN).unwrap().clone() };
                cluster.apply(&Record::Broker(other.into()));
            }
            let watch = AccessWatch::up_to_date_at(reading(&shared.view).moment());
            Self(shared, watch)
        }

        /// Whether it was in doubt at any moment of that time.
        fn doubts_within(&mut self, time: Duration, report: Option<AccessVersion>) -> bool {
            let Self(Shared { view, out, .. }, watch) = self;
            let (end, mut has_doubted) = (view.now() + time, false);
            while view.now() < end {
                pause(view, TICK);
                if let Some(version) = report {
                    watch.take_report(view, out, NodeId::new(2), fresh_report(view, version));
                }
                watch.review(view, out);
                has_doubted |= watch.is_in_doubt();
            }
            has_doubted
        }
    }

    #[test]
    fn rights_hold_for_as_long_as_most_brokers_are_without_a_controller_too() {
        let mut rig = Rig::new();
        assert!(!rig.doubts_within(SECOND * 600, Some(AccessVersion::default())));
        assert!(rig.doubts_within(ACCESS_LEASE + SECOND * 2, None));
    }

    #[test]
    fn a_broker_that_has_missed_a_change_is_in_doubt_until_it_has_caught_up() {
        let mut rig = Rig::new();
        assert!(rig.doubts_within(REPORT_AFTER + SECOND, Some(AccessVersion::default().next())));

        let committed = Position { term: 1, index: 2 };
        rig.1.hear_from_controller(committed, reading(&rig.0.view));
        assert!(rig.doubts_within(SECOND, None));
        rig.0.view.cluster.reach(committed);
        assert!(!rig.doubts_within(SECOND, None));
    }

    #[test]
    fn an_answer_from_before_a_freeze_does_not_end_the_doubt_that_another_broker_has_raised() {
        let Rig(Shared { mut view, mut out, .. }, mut watch) = Rig::new();
        let asked = reading(&view);
        pause(&mut view, TICK);
        watch.hear(&view, &mut out, NodeId::new(2), &later_version_at(7));

        watch.hear_from_controller(view.cluster.position, asked);
        watch.review(&view, &mut out);

        assert!(watch.is_in_doubt());
        pause(&mut view, TICK);
        watch.hear_from_controller(view.cluster.position, reading(&view));
        watch.review(&view, &mut out);
        assert!(!watch.is_in_doubt());
    }

    #[test]
    fn a_broker_that_hears_a_controller_believes_no_report_of_one_that_does_not() {
        let later = AccessVersion::default().next();
        assert!(!Rig::new().doubts_within(REPORT_AFTER - SECOND, Some(later)));
    }

    /// Both other brokers keep telling a version, and a controller shows that there is none.
    fn told_a_lost_version() -> Rig {
        let mut rig = Rig::new();
        let Rig(Shared { view, out, .. }, watch) = &mut rig;
        let mut tell = |watch: &mut AccessWatch, view: &mut View| {
            watch.hear(view, out, NodeId::new(2), &later_version_at(7));
            watch.hear(view, out, NodeId::new(3), &later_version_at(8));
            pause(view, TICK);
        };
        tell(watch, view);
        let asked = reading(view);
        pause(view, TICK);
        tell(watch, view);
        watch.hear_from_controller(view.cluster.position, asked);
        watch.review(view, out);
        assert!(!watch.is_in_doubt(), "a repetition has outdated the controller's answer");
        rig
    }

    #[test]
    fn a_version_that_restored_controllers_have_lost_raises_a_doubt_only_once() {
        let Rig(Shared { view, mut out, .. }, mut watch) = told_a_lost_version();

        watch.hear(&view, &mut out, NodeId::new(2), &later_version_at(7));
        watch.hear(&view, &mut out, NodeId::new(3), &later_version_at(8));

        assert!(!watch.is_in_doubt(), "it is in doubt again");
    }

    #[test]
    fn the_same_version_raises_a_doubt_again_once_the_restored_controllers_have_reached_it() {
        let Rig(Shared { view, mut out, .. }, mut watch) = told_a_lost_version();

        watch.hear(&view, &mut out, NodeId::new(2), &later_version_at(9));

        assert!(watch.is_in_doubt());
    }

    fn finds_an_old_answer_after(sleep: fn(&mut View, Duration)) {
        let Rig(Shared { mut view, mut out, .. }, mut watch) = Rig::new();
        let asked = reading(&view);
        sleep(&mut view, ACCESS_LEASE);

        watch.hear_from_controller(view.cluster.position, asked);
        watch.review(&view, &mut out);
        assert!(watch.is_in_doubt());

        watch.hear_from_controller(view.cluster.position, reading(&view));
        watch.review(&view, &mut out);
        assert!(!watch.is_in_doubt());
    }

    #[test]
    fn a_broker_that_was_paused_is_in_doubt_although_it_finds_an_old_answer_waiting() {
        finds_an_old_answer_after(pause);
    }

    #[test]
    fn so_is_one_whose_machine_was_suspended() {
        finds_an_old_answer_after(suspend);
    }

    #[test]
    fn brokers_without_controllers_are_in_doubt_only_briefly_after_a_leap_of_the_wall_clock() {
        for (leap_ms, longest_doubt) in [(-3_600_000, Duration::ZERO), (3_600_000, 2 * SECOND)] {
            let mut rigs = [Rig::new(), Rig::new()];
            assert_eq!(doubt_while_exchanging_reports(&mut rigs), Duration::ZERO);

            let Rig(Shared { view, .. }, _) = &mut rigs[0];
            let now = reading(view).moment();
            view.clock.advance(Now { wall: now.wall.plus_millis(leap_ms), ..now });

            assert!(doubt_while_exchanging_reports(&mut rigs) <= longest_doubt);
        }
    }

    /// For how long either is in doubt, in three leases. Each takes the other for broker 2.
    fn doubt_while_exchanging_reports(rigs: &mut [Rig; 2]) -> Duration {
        let (other, mut doubt) = (NodeId::new(2), Duration::ZERO);
        for step in 0..6 * ACCESS_LEASE.as_millis() / TICK.as_millis() {
            let [first, second] = rigs;
            let (Rig(from, watch), Rig(to, theirs)) =
                if step % 2 == 0 { (first, second) } else { (second, first) };
            pause(&mut from.view, TICK);
            suspend(&mut from.view, TICK);
            watch.review(&from.view, &mut from.out);
            doubt += TICK * u32::from(watch.is_in_doubt());
            let mut effects = Vec::new();
            from.out.flush(&mut effects);
            for effect in effects {
                if let Effect::Send { to: node, message: Message::AccessReport(report) } = effect
                    && node == other
                {
                    theirs.take_report(&to.view, &mut to.out, other, *report);
                }
            }
        }
        doubt
    }

    #[test]
    fn it_stays_in_doubt_although_it_finds_another_brokers_old_report_waiting() {
        for sleep in [pause, suspend] {
            let mut rig = Rig::new();
            assert!(!rig.doubts_within(2 * ACCESS_LEASE, Some(AccessVersion::default())));
            let Rig(Shared { view, out, .. }, watch) = &mut rig;
            let old = fresh_report(view, AccessVersion::default());
            sleep(view, 6 * ACCESS_LEASE);
            watch.review(view, out);
            assert!(watch.is_in_doubt());

            watch.take_report(view, out, NodeId::new(2), old);
            pause(view, REPORT_INTERVAL);
            watch.review(view, out);

            assert!(watch.is_in_doubt(), "it serves by its old rights");
        }
    }
}
