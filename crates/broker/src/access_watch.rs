//! Decides whether this broker's users and ACLs may have been changed without its knowing.
//!
//! A broker that hears no controller cannot tell by itself whether they are all down, so that
//! nothing can change, or whether it is cut off. So it tells the other brokers, with the version of
//! its users and ACLs. If most brokers say the same, it takes the controllers to be down. A broker
//! that has a later version answers with that.
//!
//! # Invariant
//!
//! Users and ACLs are relied on only if no other broker is known to have later ones, and if within
//! [`ACCESS_LEASE`] either the metadata was up to date or most brokers were without a controller.
//! The controller counts on that, so here the time for which the process was paused counts too.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{AccessVersion, Position};
use hawser_model::{FeatureLevel, Instant, NodeId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::ACCESS_LEASE;

use crate::clock::Every;
use crate::outbox::Outbox;
use crate::view::View;

/// Longer than a failover of the controller takes, so that one of those causes no reports.
const REPORT_AFTER: Duration = Duration::from_secs(3);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORTS_SINCE: FeatureLevel = FeatureLevel::new(3);

#[derive(Default)]
pub struct AccessWatch {
    /// An index that the controller has committed, and that this broker has yet to apply. It was
    /// the latest at some moment after the given one.
    awaited: Option<(u64, Instant)>,
    up_to_date_at: Instant,
    /// When each other broker last reported, since this one was up to date.
    reports: BTreeMap<NodeId, Instant>,
    latest_reported: AccessVersion,
    reporting: Every,
    is_in_doubt: bool,
}

impl AccessWatch {
    pub fn up_to_date_at(up_to_date_at: Instant) -> Self {
        Self { up_to_date_at, ..Self::default() }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// `asked_at` is when the heartbeat that the controller answers was sent.
    pub fn hear_from_controller(&mut self, committed: Position, asked_at: Instant) {
        if self.awaited.is_none_or(|(index, _)| committed.index <= index) {
            self.awaited = Some((committed.index, asked_at));
        }
    }

    pub fn take_report(
        &mut self,
        view: &View,
        out: &mut Outbox,
        from: NodeId,
        theirs: AccessVersion,
    ) {
        let ours = view.cluster.access().version();
        self.reports.insert(from, view.clock.with_pauses());
        self.latest_reported = self.latest_reported.max(theirs);
        if theirs < ours {
            out.send(from, Message::AccessVersion(ours));
        }
    }

    /// Call it in every step. It takes constant time but once in each [`REPORT_INTERVAL`].
    pub fn review(&mut self, view: &View, out: &mut Outbox) {
        let (now, cluster) = (view.clock.with_pauses(), &view.cluster);
        let applied = self.awaited.take_if(|(index, _)| *index <= cluster.position.index);
        if let Some((_, asked_at)) = applied.filter(|&(_, at)| now - at < ACCESS_LEASE) {
            *self = Self::up_to_date_at(asked_at.max(self.up_to_date_at));
        }
        let is_watching =
            view.config.security.authenticates && cluster.feature_level() >= REPORTS_SINCE;
        let silence = now - self.up_to_date_at;
        if !is_watching || silence < REPORT_AFTER || !self.reporting.is_due(REPORT_INTERVAL, now) {
            return;
        }
        let (ours, mut brokers, mut alike) = (cluster.access().version(), 1, 1);
        for other in cluster.brokers().filter(|it| it.id != view.config.id) {
            out.send(other.id, Message::AccessVersion(ours));
            let is_recent = |&at: &Instant| now - at < ACCESS_LEASE;
            brokers += 1;
            alike += usize::from(self.reports.get(&other.id).is_some_and(is_recent));
        }
        let is_cut_off = silence >= ACCESS_LEASE && alike * 2 <= brokers;
        let is_in_doubt = is_cut_off || self.latest_reported > ours;
        if is_in_doubt && !self.is_in_doubt {
            tracing::warn!(
                "users or ACLs may have changed while no controller answered this broker; only \
                 super users from its configuration are served until that is known"
            );
        }
        self.is_in_doubt = is_in_doubt;
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{Broker, Record};
    use hawser_model::{Now, Timestamp};

    use super::*;
    use crate::clock::TICK;
    use crate::env::Shared;
    use crate::fixtures::{OWN, SECOND, shared};

    /// One of three brokers, none of which has heard a controller yet.
    struct Rig(Shared, AccessWatch);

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
            Self(shared, AccessWatch::default())
        }

        /// Whether it was in doubt at any moment of that time.
        fn doubts_within(&mut self, time: Duration, report: Option<AccessVersion>) -> bool {
            let Self(Shared { view, out, .. }, watch) = self;
            let (end, mut has_doubted) = (view.now() + time, false);
            while view.now() < end {
                view.clock.advance(Now { instant: view.now() + TICK, wall: Timestamp::new(0) });
                if let Some(version) = report {
                    watch.take_report(view, out, NodeId::new(2), version);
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
        rig.1.hear_from_controller(committed, rig.0.view.now());
        assert!(rig.doubts_within(SECOND, None));
        rig.0.view.cluster.reach(committed);
        assert!(!rig.doubts_within(SECOND, None));
    }

    #[test]
    fn a_broker_that_was_paused_is_in_doubt_although_it_finds_an_old_answer_waiting() {
        let Rig(Shared { mut view, mut out, .. }, mut watch) = Rig::new();
        let asked_at = view.clock.with_pauses();
        view.clock.advance(Now { instant: asked_at + ACCESS_LEASE, wall: Timestamp::new(0) });

        watch.hear_from_controller(view.cluster.position, asked_at);
        watch.review(&view, &mut out);
        assert!(watch.is_in_doubt());

        watch.hear_from_controller(view.cluster.position, view.clock.with_pauses());
        watch.review(&view, &mut out);
        assert!(!watch.is_in_doubt());
    }

    // A known bug: journal/bugs/old-reports-renew-the-access-lease.md
    #[test]
    #[should_panic(expected = "it serves by its old rights")]
    fn it_stays_in_doubt_although_it_finds_another_brokers_old_report_waiting() {
        let mut rig = Rig::new();
        let Rig(Shared { view, out, .. }, watch) = &mut rig;
        let instant = view.clock.with_pauses() + 6 * ACCESS_LEASE;
        view.clock.advance(Now { instant, wall: Timestamp::new(0) });
        watch.review(view, out);
        assert!(watch.is_in_doubt());

        watch.take_report(view, out, NodeId::new(2), AccessVersion::default());
        view.clock.advance(Now { instant: instant + REPORT_INTERVAL, wall: Timestamp::new(0) });
        watch.review(view, out);

        assert!(watch.is_in_doubt(), "it serves by its old rights");
    }
}
