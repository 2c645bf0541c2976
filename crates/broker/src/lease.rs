//! Decides whether this broker may serve clients, or may have missed a *revocation*: a change of users
//! or ACLs, or the deletion of a topic.
//!
//! A broker that hears no controller cannot tell by itself whether they are all down, so that
//! nothing can change, or whether it is cut off. So it tells the other brokers, and how many
//! revocations it has seen. If most brokers say the same, it takes the controllers to be down. A broker
//! that has seen more answers with that.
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
//! Clients are served only if no other broker is known to have a later revocation, and if within
//! [`LEASE`] either the metadata was up to date or most brokers were without a controller.
//! The controller counts on that. So the lease runs from a reading of this broker's clocks that the
//! answer or report names, however late that arrives, and pauses and suspensions count toward it.

use std::cmp::max_by_key;
use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use hawser_access::{Proof, User};
use hawser_model::metadata::Position;
use hawser_model::{Instant, NodeId, Now};
use hawser_protocol::kafka::RequestBody;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::{AccessClaim, AccessReport, ClockReading, LEASE};
use hawser_protocol::peer::pull::Feed;

use crate::outbox::Outbox;
use crate::view::View;

/// Longer than a failover of the controller takes, so that one of those causes no reports.
const REPORT_AFTER: Duration = Duration::from_secs(3);
/// After a leap, this is time enough for a controller or most brokers to answer.
const RENEWAL_TIME: Duration = Duration::from_millis(2500);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Lease {
    /// An index that the controller has committed, and that this broker has yet to apply. It was
    /// the latest at some moment after the given one.
    awaited: Option<(u64, Now)>,
    up_to_date_at: Now,
    /// The last report of each other broker, since this one was up to date.
    reports: BTreeMap<NodeId, AccessReport>,
    /// The brokers that have told of later revocations than this one has, and when each first told so.
    missed: BTreeMap<NodeId, (AccessClaim, Instant)>,
    /// The last claim of each broker that a controller has shown to be of a lost history.
    denied: BTreeMap<NodeId, AccessClaim>,
    reported_at: Option<Now>,
    is_cut_off: bool,
    /// When the lease ran out all at once, by a pause or a leap of the wall clock.
    leapt_at: Option<Instant>,
}

/// The revocations that this broker has seen, if that one may have missed some without knowing.
pub fn version_to_tell(view: &View, broker: NodeId) -> Option<AccessClaim> {
    (!view.cluster.is_up(broker)).then(|| own_claim(view))
}

/// The admin needs none. Without logins anybody may be the admin, and is told what the `hawser`
/// command asks to identify a broker, but nothing of any topic.
pub fn needs_lease(user: &User, request: Option<&RequestBody>) -> bool {
    const BROKER_RESOURCE: i8 = 4;
    match request {
        _ if user.proof != Proof::Nothing || !user.is_super => !user.needs_no_metadata(),
        Some(RequestBody::ApiVersions(_)) => false,
        Some(RequestBody::Metadata(it)) => {
            it.allow_auto_topic_creation || it.topics.as_ref().is_none_or(|it| !it.is_empty())
        }
        Some(RequestBody::DescribeConfigs(it)) => {
            it.resources.iter().any(|it| it.resource_type != BROKER_RESOURCE)
        }
        _ => true,
    }
}

fn own_claim(View { cluster, .. }: &View) -> AccessClaim {
    AccessClaim { revocations: cluster.revocations(), position: cluster.position }
}

impl Lease {
    pub fn up_to_date_at(up_to_date_at: Now) -> Self {
        let (awaited, reports, missed, denied, reported_at, is_cut_off) = Default::default();
        Self {
            awaited,
            up_to_date_at,
            reports,
            missed,
            denied,
            reported_at,
            is_cut_off,
            leapt_at: None,
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_cut_off || !self.missed.is_empty()
    }

    /// Whether the lease has run out before anybody could be asked to renew it. Clients are then
    /// kept waiting for a moment, since some do not survive the closure of all their connections.
    pub fn is_being_renewed(&self, now: Instant) -> bool {
        self.is_cut_off && self.leapt_at.is_some_and(|at| now - at < RENEWAL_TIME)
    }

    /// See [`View::agreed_since`].
    pub fn agreed_since(&self, view: &View) -> Option<Instant> {
        let own = view.clock.reading(view.config.boot);
        let alike = self.reports.iter().filter(|&(&broker, report)| {
            view.cluster.broker(broker).is_some()
                && view
                    .cluster
                    .descends_from(report.last_structural.unwrap_or(report.claim.position))
        });
        let heard = alike.filter_map(|(_, report)| report.heard).filter(|it| it.boot == own.boot);
        let mut times = Vec::from_iter(heard.chain([own]).map(|it| it.taken_at));
        times.sort_unstable();
        times.into_iter().nth_back(view.cluster.brokers().len() / 2)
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
        let is_later = theirs.revocations > view.cluster.revocations();
        // A repetition must not outdate the heartbeat that is under way. Nor may a late message
        // replace the claim of a later version.
        let is_news = |(known, _): &(AccessClaim, _)| {
            theirs != *known && theirs.revocations >= known.revocations
        };
        if is_later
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
            if report.is_urgent {
                self.report(view, out, from, false);
            }
        }
        if report.claim.revocations < ours.revocations {
            out.send(from, Message::AccessVersion(ours));
        }
    }

    /// While no controller answers, has the others report at once, which advances [`Self::agreed_since`].
    pub fn ask_for_reports(&self, view: &View, out: &mut Outbox) {
        if self.rights_age(view) >= REPORT_AFTER {
            let others = view.cluster.brokers().filter(|it| it.id != view.config.id);
            others.for_each(|it| self.report(view, out, it.id, true));
        }
    }

    fn report(&self, view: &View, out: &mut Outbox, to: NodeId, is_urgent: bool) {
        let report = AccessReport {
            claim: own_claim(view),
            clock: view.clock.reading(view.config.boot),
            heard: self.reports.get(&to).map(|it| it.clock),
            last_structural: view.cluster.witness().map(|it| it.last_structural),
            is_urgent,
        };
        out.send(to, Message::AccessReport(report.into()));
    }

    fn warn_once(&self) {
        if !self.is_in_doubt() {
            tracing::warn!(
                "a topic may have been deleted, or a right revoked, while no controller answered this \
                 broker; it serves only the admin until it hears a controller, or most brokers"
            );
        }
    }

    /// Call it in every step. Unless in doubt, it takes constant time but once in each [`REPORT_INTERVAL`].
    pub fn review(&mut self, view: &View, out: &mut Outbox) {
        let (cluster, age) = (&view.cluster, |moment| view.clock.most_time_since(moment));
        let ours = own_claim(view);
        self.missed.retain(|_, (theirs, _)| theirs.revocations > ours.revocations);
        let applied = self.awaited.take_if(|(index, _)| *index <= cluster.position.index);
        if let Some((_, asked_at)) = applied.filter(|&(_, at)| age(at) < LEASE) {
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
        // Metadata that comes late after a start is judged in the step that brings it.
        if silence < REPORT_AFTER || !is_due || cluster.brokers().len() == 0 {
            return;
        }
        let clock = view.clock.reading(view.config.boot);
        if self.reported_at.replace(clock.moment()).is_none() && silence >= LEASE {
            self.leapt_at = Some(view.now());
        }
        let (mut brokers, mut alike) = (1, 1);
        for other in cluster.brokers().filter(|it| it.id != view.config.id) {
            let theirs = self.reports.get(&other.id);
            self.report(view, out, other.id, false);
            let is_recent = |it: ClockReading| it.boot == clock.boot && age(it.moment()) < LEASE;
            brokers += 1;
            alike += usize::from(theirs.and_then(|it| it.heard).is_some_and(is_recent));
        }
        let is_cut_off = silence >= LEASE && alike * 2 <= brokers;
        if is_cut_off {
            self.warn_once();
        }
        self.is_cut_off = is_cut_off;
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Broker, Record};

    use super::*;
    use crate::Effect;
    use crate::clock::TICK;
    use crate::env::Shared;
    use crate::fixtures::{OWN, SECOND, shared};

    /// One of three brokers, none of which has heard a controller yet.
    struct Rig(Shared, Lease);

    fn reading(view: &View) -> ClockReading {
        view.clock.reading(view.config.boot)
    }

    fn fresh_report(view: &View, revocations: u64) -> AccessReport {
        let claim = AccessClaim { revocations, ..AccessClaim::default() };
        AccessReport {
            claim,
            clock: ClockReading::default(),
            heard: Some(reading(view)),
            last_structural: None,
            is_urgent: false,
        }
    }

    fn later_version_at(index: u64) -> Message {
        let (revocations, position) = (1, Position { term: 1, index });
        Message::AccessVersion(AccessClaim { revocations, position })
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
            let cluster = &mut shared.view.cluster;
            for id in [2, 3].map(NodeId::new) {
                let other = Broker { id, ..cluster.broker(OWN).unwrap().clone() };
                cluster.apply(&Record::Broker(other.into()));
            }
            let watch = Lease::up_to_date_at(reading(&shared.view).moment());
            Self(shared, watch)
        }

        /// Whether it was in doubt at any moment of that time.
        fn doubts_within(&mut self, time: Duration, report: Option<u64>) -> bool {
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
        assert!(!rig.doubts_within(SECOND * 600, Some(0)));
        assert!(rig.doubts_within(LEASE + SECOND * 2, None));
    }

    #[test]
    fn a_broker_that_has_missed_a_change_is_in_doubt_until_it_has_caught_up() {
        let mut rig = Rig::new();
        assert!(rig.doubts_within(REPORT_AFTER + SECOND, Some(1)));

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
        let later = 1;
        assert!(!Rig::new().doubts_within(REPORT_AFTER - SECOND, Some(later)));
    }

    /// Both other brokers keep telling a version, and a controller shows that there is none.
    fn told_a_lost_version() -> Rig {
        let mut rig = Rig::new();
        let Rig(Shared { view, out, .. }, watch) = &mut rig;
        let mut tell = |watch: &mut Lease, view: &mut View| {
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
        sleep(&mut view, LEASE);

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
        for step in 0..6 * LEASE.as_millis() / TICK.as_millis() {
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
            assert!(!rig.doubts_within(2 * LEASE, Some(0)));
            let Rig(Shared { view, out, .. }, watch) = &mut rig;
            let old = fresh_report(view, 0);
            sleep(view, 6 * LEASE);
            watch.review(view, out);
            assert!(watch.is_in_doubt());

            watch.take_report(view, out, NodeId::new(2), old);
            pause(view, REPORT_INTERVAL);
            watch.review(view, out);

            assert!(watch.is_in_doubt(), "it serves by its old rights");
        }
    }
}
