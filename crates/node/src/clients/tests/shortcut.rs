//! Answers to Produce requests are written past their connection's task, and must not show it.

use hawser_protocol::kafka::produce::{self, PartitionResult};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

fn write(correlation_id: i32) -> Vec<u8> {
    let batch = Builder::new().record(Timestamp::new(1), None, Some(b"scan")).finish();
    frame(&client::produce_request("scans", [(0, &batch)]), 9, correlation_id)
}

fn written(name_bytes: usize) -> Response {
    let topic = TopicRef::Name("x".repeat(name_bytes).into());
    let result = Err(ErrorCode::UnknownTopicOrPartition.into());
    let partitions = [PartitionResult { topic, index: 0, result }].into();
    produce::Response { partitions, ..Default::default() }.into()
}

impl Rig {
    /// Its writer has answered once, and has lent the socket.
    async fn served_client(&mut self) -> TcpStream {
        let mut client = self.client_sending(&write(-1)).await;
        client.set_nodelay(true).unwrap();
        let (id, _) = self.request().await;
        self.respond(id, written(5));
        assert_eq!(next_answer(&mut client).await, Some(-1));
        client
    }
}

#[tokio::test]
async fn answers_of_any_kind_and_order_leave_in_order_while_the_connection_moves() {
    let (mut rig, mut random) = (Rig::new(|_| {}).await, StdRng::seed_from_u64(1));
    let mut client = rig.served_client().await;
    for first in (0..1000).step_by(5) {
        client.write_all(&Vec::from_iter((first..first + 5).flat_map(write))).await.unwrap();
        let (mut ids, mut expected) = (Vec::new(), Vec::new());
        for number in first..first + 5 {
            let response = match random.random_range(0..8) {
                0 => Response::Silence,
                1 => Response::Encoded("answer".into()),
                2 => written(20_000),
                _ => written(5),
            };
            expected.extend((!matches!(response, Response::Silence)).then_some(number));
            ids.push((rig.request().await.0, response));
        }
        ids.shuffle(&mut random);
        for (id, response) in ids {
            let network_threads = random.random_range(0..=2);
            rig.clients.io_threads.engage(Layout { network_threads, are_links_away: false });
            rig.respond(id, response);
        }
        for number in expected {
            assert_eq!(next_answer(&mut client).await, Some(number));
        }
    }
}

#[tokio::test]
async fn answers_that_a_full_socket_does_not_take_are_written_later() {
    let mut rig = Rig::new(|_| {}).await;
    let mut client = rig.served_client().await;
    let mut count = 0;
    // The connection is no longer read once its answers have filled the socket and the pipeline.
    loop {
        client.write_all(&write(count)).await.unwrap();
        count += 1;
        let Ok((id, _)) = timeout(A_WHILE, rig.request()).await else { break };
        rig.respond(id, written(3001));
    }
    for number in 0..count - 1 {
        assert_eq!(next_answer(&mut client).await, Some(number));
    }
    let (last, _) = rig.request().await;
    rig.respond(last, written(5));
    assert_eq!(next_answer(&mut client).await, Some(count - 1));
}

#[tokio::test]
async fn a_write_that_was_probed_is_answered_whole_and_a_closure_follows_it() {
    let mut rig = Rig::new(|_| {}).await;
    let mut client = rig.served_client().await;
    client.write_all(&[write(0), write(1)].concat()).await.unwrap();
    let [(first, _), (second, _)] = [rig.request().await, rig.request().await];
    let outbox = Outbox::new(Arc::clone(&rig.clients));
    outbox.probe(7, first, Proof::Acknowledged);
    rig.next(|it| matches!(it, Event::Probed { at: Some(_), .. }).then_some(())).await;

    rig.respond(first, written(5));
    assert_eq!(next_answer(&mut client).await, Some(0));
    outbox.close(second.connection);
    tokio::task::yield_now().await;
    rig.respond(second, written(5));

    assert_eq!(next_answer(&mut client).await, Some(1));
    assert_eq!(next_answer(&mut client).await, None);
}
