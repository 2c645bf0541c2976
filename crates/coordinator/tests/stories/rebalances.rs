//! What a coordinator says of each rebalance.

use hawser_coordinator::Groups;

use crate::classic::{self, GROUP};
use crate::consumer::{self, stage_with};
use crate::share::Worker;
use crate::stage::{SECOND, Stage};

impl Stage<Groups> {
    fn rebalances(&self) -> (Vec<(&'static str, u64)>, String) {
        let known = self.machine.progress(Some(GROUP), &self.cluster).next().unwrap().rebalances;
        (known.counts.into_iter().collect(), known.last.unwrap().words)
    }
}

#[test]
fn a_classic_rebalance_counts_once_and_quotes_the_client_that_set_it_off() {
    let mut stage = stage_with(2);
    let [leaver, _] = stage.form([classic::Member::new(), classic::Member::new()]);
    assert_eq!(stage.rebalances().0, [("member_joined", 1)]);

    let remark = Some("consumer poll timeout has expired.");
    stage.act(|it, context| it.leave(context, GROUP, &[(&leaver.id, None)], remark)).unwrap();
    let (counts, words) = stage.rebalances();
    assert_eq!(counts, [("member_joined", 1), ("member_left", 1)]);
    let deed = "(client billing at 127.0.0.1) left, saying: consumer poll timeout has expired.";
    assert_eq!(words, format!("member {} {deed}", leaver.id));
}

#[test]
fn a_member_that_beats_but_does_not_revoke_is_told_from_one_that_is_silent() {
    let mut stage = stage_with(2);
    let [mut slow, mut other] = ["slow", "other"].map(consumer::Member::new);
    stage.call_in(&mut slow).unwrap();
    stage.call_in(&mut other).unwrap();
    stage.call_in(&mut slow.clone()).unwrap();
    stage.pass(31 * SECOND);
    assert!(stage.rebalances().1.starts_with("member slow (client billing at 127.0.0.1) did not"));

    stage.topic("scans", 3);
    stage.call_in(&mut other).unwrap();
    stage.pass(46 * SECOND);
    let reasons = ["rebalance_timeout", "session_expired", "topics_changed"].map(|it| (it, 1));
    assert_eq!(stage.rebalances().0, [&[("member_joined", 2)], &reasons[..]].concat());
}

#[test]
fn members_that_join_a_share_group_together_make_one_rebalance() {
    let mut stage = stage_with(2);
    (0..10).for_each(|id| stage.report(&mut Worker::new(id)).unwrap());
    stage.pass(SECOND);
    assert_eq!(stage.rebalances().0, [("member_joined", 2)]);
}
