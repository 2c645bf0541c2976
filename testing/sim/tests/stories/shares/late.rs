//! A share group's requests that arrive late undo nothing.

use hawser_protocol::kafka::messages::DeleteShareGroupOffsetsRequest;
use hawser_protocol::kafka::messages::delete_share_group_offsets_request::DeleteShareGroupOffsetsRequestTopic;

use super::*;

#[test]
fn an_abandoned_reset_or_deletion_of_offsets_undoes_no_later_reset() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    (0..3).for_each(|_| _ = sim.write(&truck.pack("job")));
    let (name, [resetter, deleter]) = (sim.target(jobs).topic, [C; 2].map(|it| sim.open(it)));
    let row = AlterShareGroupOffsetsRequestPartition::default().with_start_offset(3);
    let topic = AlterShareGroupOffsetsRequestTopic::default().with_topic_name(name.clone());
    let to_end = AlterShareGroupOffsetsRequest::default().with_group_id(GROUP.into());
    sim.abandon(
        &resetter,
        &to_end.with_topics(vec![topic.with_partitions(vec![row])]),
        0,
        seconds(2),
    );
    let topic = DeleteShareGroupOffsetsRequestTopic::default().with_topic_name(name);
    let deletion = DeleteShareGroupOffsetsRequest::default().with_group_id(GROUP.into());
    sim.abandon(&deleter, &deletion.with_topics(vec![topic]), 0, seconds(2));

    reset(&mut sim, jobs, 1);
    sim.run_for(seconds(6));

    assert_eq!(progress(&mut sim, jobs).0, 1);
}

#[test]
fn a_late_first_fetch_frees_none_of_the_jobs_that_its_member_holds() {
    let (mut sim, jobs, mut truck) = depot(&[], &[EARLIEST]);
    sim.write(&truck.pack("job"));
    let [mut late, mut again, mut other] =
        ["first", "first", "second"].map(|name| Worker::at(&mut sim, A, name, jobs));
    assert_eq!(again.fetch(&mut sim, 10), Ok(vec![(0, 1)]));

    _ = late.fetch(&mut sim, 10);
    sim.close(&late.connection);

    assert_eq!(other.fetch(&mut sim, 10), Ok(vec![]));
}
