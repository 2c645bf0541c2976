//! Limits slow a share consumer down, and cost its records no attempt.

use hawser_model::metadata::QuotaKind;
use hawser_model::{LeaderEpoch, Offset};
use hawser_protocol::kafka::messages::ShareFetchRequest;
use hawser_protocol::kafka::messages::share_fetch_request::{
    AcknowledgementBatch, FetchPartition, FetchTopic,
};
use hawser_protocol::kafka::{TopicRef, share_fetch};

use super::*;

fn fetch(accepts: bool) -> Vec<u8> {
    let acceptance =
        accepts.then(|| AcknowledgementBatch::default().with_acknowledge_types(vec![1]));
    let row = FetchPartition::default().with_acknowledgement_batches(Vec::from_iter(acceptance));
    let request = ShareFetchRequest::default().with_max_records(500).with_max_wait_ms(500);
    frame(&request.with_topics(vec![FetchTopic::default().with_partitions(vec![row])]), 2, 0)
}

fn one_record(bytes: usize) -> Response {
    let time = Timestamp::new(1);
    let batch = Builder::new().record(time, None, Some(&vec![7; bytes])).finish();
    let mut row = share_fetch::PartitionResult::new(TopicRef::Id(Default::default()), 0);
    row.batches.push(batch.place(Offset::ZERO, LeaderEpoch::new(1), time));
    row.acquired.push(share_fetch::Acquired { offsets: Offset::ZERO..Offset::new(1), count: 1 });
    share_fetch::Response { partitions: vec![row], ..Default::default() }.into()
}

impl Rig {
    /// The next request, and how many records it may get.
    async fn share_fetch(&mut self) -> (RequestId, i32) {
        let (id, request) = self.request().await;
        let RequestBody::ShareFetch(fetch) = request.body else { panic!("{request:?}") };
        (id, fetch.max_records)
    }

    async fn withheld(&mut self) -> usize {
        self.next(
            |it| if let Event::Withheld { records, .. } = it { Some(records.len()) } else { None },
        )
        .await
    }
}

#[tokio::test]
async fn a_member_in_debt_for_bytes_may_acknowledge_at_once_and_gets_no_records() {
    let mut rig = Rig::new(|_| {}).await;
    rig.limit(QuotaKind::FetchedBytes, 10);
    let mut member = rig.client_sending(&fetch(false)).await;
    let (id, most) = rig.share_fetch().await;
    assert_eq!(most, 500);
    rig.respond(id, one_record(32 << 10));
    assert_eq!(read_answer::<ShareFetchRequest>(&mut member, 2).await.throttle_time_ms, 100);

    member.write_all(&fetch(true)).await.unwrap();
    assert_eq!(rig.share_fetch().await.1, 0);
}

#[tokio::test]
async fn a_member_in_debt_for_requests_is_heard_only_until_it_has_acknowledged() {
    let mut rig = Rig::new(|_| {}).await;
    rig.limit(QuotaKind::Requests, 1);
    // All of these are taken up before any is charged, so together they run up a debt of minutes.
    let (mut members, asked) = (Vec::new(), fetch(false));
    let (beginning, end) = asked.split_at(asked.len() - 1);
    for _ in 0..200 {
        members.push(rig.client_sending(beginning).await);
    }
    while rig.metrics.client_connections.get() < 200 {
        rig.expect_no_request().await;
    }
    rig.expect_no_request().await;
    let mut last = None;
    for member in &mut members {
        member.write_all(end).await.unwrap();
        last = Some((member, rig.share_fetch().await.0));
    }
    let (member, id) = last.unwrap();
    rig.respond(id, one_record(10));
    read_answer::<ShareFetchRequest>(member, 2).await;

    member.write_all(&[fetch(true), fetch(false)].concat()).await.unwrap();
    let (id, most) = rig.share_fetch().await;
    assert_eq!(most, 0);
    rig.respond(id, share_fetch::Response::default().into());
    rig.expect_no_request().await;
}

#[tokio::test]
async fn records_that_others_have_left_no_memory_for_go_back_to_the_broker() {
    let mut rig = Rig::new(|limits| limits.response_memory_bytes = 2 * MIB as u32).await;
    // Its answer is more than the kernel takes.
    let _hoarder = rig.client_sending(&fetch(false)).await;
    let (unread, _) = rig.share_fetch().await;
    let mut member = rig.client_sending(&fetch(false)).await;
    let (id, _) = rig.share_fetch().await;
    rig.respond(unread, one_record(32 * MIB));
    while rig.clients.unread.held_bytes() == 0 {
        tokio::task::yield_now().await;
    }

    rig.respond(id, one_record(100_000));
    assert_eq!(rig.withheld().await, 1);
    let answer = read_answer::<ShareFetchRequest>(&mut member, 2).await;
    assert!(answer.responses[0].partitions[0].acquired_records.is_empty());
}
