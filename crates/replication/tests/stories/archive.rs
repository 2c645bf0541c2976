//! Replicas archive their producers at their own pace, and each still knows all of them.

use bytes::Bytes;

use super::*;

/// [`A`] has archived producer 7 after `before`, and [`C`] has not. Then `C` jumps over `missed`.
fn after_a_jump(before: Vec<Submitted>, missed: Submitted) -> Trio {
    let mut trio = Trio::led_by_a();
    before.into_iter().for_each(|it| trio.commit(it));
    trio.commit(batch(8, 0, 0));
    trio.replicas[A].log.archive_idle_producers();
    assert_eq!(trio.log(A).producer(ProducerId::new(7)), None);
    trio.commit(batch(8, 0, 1));

    trio.set_replica_state(C, ReplicaState::Behind);
    let (leader, log) = trio.replicas[A].as_leader().unwrap();
    leader.append(log, missed, trio.wall);
    trio.sync(&[A, B]);
    trio.leave_c_behind([]);
    let page = first_page(&trio);
    trio.feed(C);
    let (leader, log) = trio.replicas[A].as_leader().unwrap();
    leader.take_page(log, 0, &page);
    trio.feed(C);
    assert_eq!(trio.log(C).committed(), trio.committed());
    trio
}

fn first_page(trio: &Trio) -> Bytes {
    let page = trio.written[A].iter().find_map(|change| match change {
        Change::SavePage { page, .. } => Some(page.clone()),
        _ => None,
    });
    page.unwrap()
}

fn led_by_c(mut trio: Trio) -> Trio {
    let page = first_page(&trio);
    trio.elect(C);
    trio.replicas[C].log.want_archived(0, ProducerId::new(7));
    trio.replicas[C].log.take_page(0, &page);
    trio
}

#[test]
fn a_follower_that_jumps_still_knows_the_batches_that_only_its_leader_had_archived() {
    let trio = led_by_c(after_a_jump(vec![scan(0)], scan(1)));
    assert_eq!(trio.judge(&scan(0)), Finding::Duplicate(at(0)));
}

#[test]
fn a_follower_that_jumps_still_knows_the_marker_that_only_its_leader_had_archived() {
    let serial = TransactionSerial::default().next();
    let stamp = |sequence| scan(sequence).contents.producer.unwrap();
    let write = |sequence| {
        let builder = Builder::new().transactional(stamp(sequence));
        builder.record(Timestamp::new(0), None, Some(b"scan")).finish()
    };
    let marker =
        Submitted::marker(stamp(0).id, stamp(0).epoch, Outcome::Commit, serial, Timestamp::new(0));
    let trio = led_by_c(after_a_jump(vec![write(0), marker], write(1)));

    let ends_the_next = trio.log(C).awaits_marker(stamp(0).id, serial);
    assert!(!ends_the_next, "a late copy of the marker would end the next transaction");
}

/// Saving an archive may take so long that the follower must jump again, and that must be quicker.
#[test]
fn a_follower_that_jumps_again_is_sent_the_archive_only_if_it_has_grown() {
    let mut trio = after_a_jump(vec![scan(0)], scan(1));

    trio.leave_c_behind([scan(2)]);
    trio.feed(C);
    assert_eq!(trio.log(C).committed(), trio.committed(), "the jump waits for a page");

    trio.replicas[A].log.archive_idle_producers();
    trio.commit(batch(9, 0, 0));
    trio.leave_c_behind([batch(9, 0, 1)]);
    trio.feed(C);
    let (leader, log) = trio.replicas[A].as_leader().unwrap();
    assert_eq!(leader.awaited_page(log), Some(0));
}

#[test]
fn a_follower_that_jumps_twice_still_knows_the_archived_batches() {
    let mut trio = after_a_jump(vec![scan(0)], scan(1));
    trio.leave_c_behind([scan(2)]);
    trio.feed(C);

    let trio = led_by_c(trio);
    let verdicts = [0, 1, 2].map(|sequence| trio.judge(&scan(sequence)));
    assert_eq!(verdicts, [0, 3, 4].map(at).map(Finding::Duplicate));
}

#[test]
fn a_producers_earlier_login_is_found_in_the_table_and_in_the_archive() {
    let secret = hawser_model::metadata::ClusterSecret::new([7; 16]);
    let [blue, green] = ["blue", "green"].map(|it| ProducerId::new(7).of_user(it, &secret));
    let logins = |trio: &Trio| Vec::from_iter(trio.log(A).members_of(green.family()));
    let mut trio = Trio::led_by_a();
    trio.commit(batch(blue.get(), 0, 0));
    trio.commit(batch(1 << 62, 0, 0));
    assert_eq!(logins(&trio), [blue]);

    trio.replicas[A].log.archive_idle_producers();
    trio.commit(batch(1 << 62, 0, 1));
    assert_eq!((logins(&trio), trio.log(A).unread_page(green)), (vec![], Some(0)));
    let page = first_page(&trio);
    trio.replicas[A].log.want_archived(0, green);
    trio.replicas[A].log.take_page(0, &page);

    assert_eq!((logins(&trio), trio.log(A).last_state(green)), (vec![blue], None));
    assert_eq!(trio.judge(&batch(blue.get(), 0, 0)), Finding::Duplicate(at(0)));
}
