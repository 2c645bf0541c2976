//! The transactions whose outcome the last replica has lost with its producer state.

use super::*;

#[test]
fn a_transaction_that_is_open_when_the_producer_state_is_lost_is_left_to_the_operator() {
    let (role, discovery) = (Role::Leader, Discovery::CleanRestart);
    let case = Case { role, flips: vec![], discovery, has_state_file: true, is_sorted: true };
    let mut story = Story::new(&case, 0);
    story.write_from_many_producers();
    story.trucks[1].write(&mut story.sim, "open").unwrap();
    story.sim.run_for(seconds(5));
    story.lose_the_other_disks();
    story.stop(C, true);
    story.flip(Flip::State, &[]);
    start_all(&mut story.sim);

    story.do_as_the_status_says();
    assert_eq!(story.trucks[1].end(&mut story.sim, Commit), Err(ErrorCode::ProducerFenced));

    story.check_what_readers_see();
}

#[test]
fn so_is_one_whose_marker_is_lost_with_the_producer_state() {
    let (abort_marker, commit_marker) = (3, 4);
    let cases = [false, true].map(|it| [(0, abort_marker, it), (1, commit_marker, it)]);
    for (record, marker, is_compacted) in cases.concat() {
        let (role, discovery) = (Role::Leader, Discovery::CleanRestart);
        let case = Case { role, flips: vec![], discovery, has_state_file: true, is_sorted: true };
        let mut story = Story::new(&case, 0);
        let scans = story.scans;
        story.write_from_many_producers();
        story.write_transactions();
        let mut batches = story.sim.consume_batches(scans);
        let batches = batches.split_off(batches.len() - BATCHES);
        story.sim.run_for(seconds(5));
        story.lose_the_other_disks();
        story.stop(C, true);
        story.sim.checks.expect_loss_before(scans, batches[marker].header.end());
        story.flip(Flip::State, &[]);
        story.flip(Flip::BeyondRecognition(marker), &batches);
        start_all(&mut story.sim);
        story.sim.run_for(seconds(5));

        story.elect_unclean();
        for (name, value) in EAGER.iter().filter(|_| is_compacted) {
            configure(&mut story.sim, C, scans, name, value);
        }
        story.sim.run_for(seconds(45));

        let listed = story.sim.transactions_in_doubt();
        let unmarked =
            listed.iter().filter(|it| it.cause != hawser_protocol::peer::admin::Doubt::MayBeTorn);
        let told = Vec::from_iter(unmarked.map(|it| (it.first_offset, it.decided)));
        let truth = if marker == commit_marker { Commit } else { Abort };
        assert_eq!(told, [(batches[record].header.base, Some(truth))], "{}", story.told);
        story.show_what_is_in_doubt();
        story.sim.run_for(seconds(10));
        story.check_what_readers_see();
        story.restart_every_broker(false);
    }
}
