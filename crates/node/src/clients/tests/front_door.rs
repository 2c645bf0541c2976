//! Rights come before work, what is held is counted, and one client cannot take a whole budget.

use hawser_access::{Secret, User};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    DeleteTopicsRequest, DescribeGroupsRequest, ListGroupsRequest, MetadataRequest,
};
use hawser_protocol::kafka::produce::{self, Refusal};
use tokio::io::DuplexStream;

use super::*;
use crate::clients::budget::Incomplete;
use crate::clients::shares::Share;

impl Rig {
    async fn secure(adjust: impl FnOnce(&mut ClientLimits)) -> Self {
        Self::with(Some(Authenticator::with_admin(&Secret::new("secret"))), adjust).await
    }

    /// A connection of a user without rights, who has logged in. Unlike a socket, it holds no more
    /// than a kilobyte that has not been read.
    fn logged_in(&self, name: &str) -> DuplexStream {
        let (theirs, ours) = tokio::io::duplex(1 << 10);
        let (clients, pipeline) = (Arc::clone(&self.clients), Arc::new(Pipeline::default()));
        let id = ConnectionId(clients.pipelines.read().len() as u64);
        clients.pipelines.write().insert(id, Arc::clone(&pipeline));
        let mut user = User::anonymous();
        (user.name, user.is_super) = (name.into(), false);
        tokio::spawn(async move {
            let (client, (input, output)) = ([127, 0, 0, 1].into(), tokio::io::split(ours));
            let (pipeline, clients, pool_entry) = (&pipeline, &*clients, None.into());
            Connection {
                id,
                client,
                listener: &Listener::with_scram(),
                pipeline,
                clients,
                pool_entry,
            }
            .converse((user, None), input, output)
            .await;
        });
        theirs
    }

    /// A user whose name is not hashed to the share of "mallory".
    fn honest_user(&self) -> &'static str {
        let share = |name: &str| self.clients.shares.of(name);
        let mut names = ["truck", "billing", "depot"].into_iter();
        names.find(|name| !Arc::ptr_eq(&share(name), &share("mallory"))).unwrap()
    }

    async fn write(&mut self) -> (RequestId, produce::Request) {
        let (id, request) = self.request().await;
        let RequestBody::Produce(write) = request.body else { panic!("{request:?}") };
        (id, write)
    }
}

/// A large write whose client waits for this long.
fn write_within(timeout_ms: i32, value_bytes: usize) -> Vec<u8> {
    let batch =
        Builder::new().record(Timestamp::new(1), None, Some(&vec![7; value_bytes])).finish();
    frame(&client::produce_request("scans", [(0, &batch)]).with_timeout_ms(timeout_ms), 9, 0)
}

#[tokio::test]
async fn a_stranger_gets_only_a_few_answers() {
    let rig = Rig::secure(|_| {}).await;
    let mut stranger = rig.client_sending(&[]).await;
    for expected in [Some(0), Some(0), Some(0), Some(0), None] {
        stranger.write_all(&pings(1)).await.unwrap();
        assert_eq!(next_answer(&mut stranger).await, expected);
    }
}

#[tokio::test]
async fn a_batch_that_its_user_may_not_write_is_not_decompressed() {
    let authenticator = Authenticator::with_admin(&Secret::new("secret"));
    let mut rig = Rig::with(Some(authenticator.clone()), |_| {}).await;
    // As a broker does that has its lease.
    tokio::spawn(async move {
        loop {
            authenticator.vouch(crate::clock::now(), true);
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    });
    let mut nobody = rig.logged_in("nobody");
    nobody.write_all(&produce(Compression::Zstd, &[8 * MIB])).await.unwrap();
    let refusal = rig.write().await.1.partitions.remove(0).batch.map(drop).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::TopicAuthorizationFailed);
    assert_eq!(rig.metrics.client_requests_offloaded.get(), 0);
}

#[tokio::test]
async fn empty_batches_take_room_in_the_window_for_the_work_that_they_cause() {
    let mut rig = Rig::cramped().await;
    rig.send_meanwhile(produce(Compression::None, &[0; 12_000]).repeat(2));
    let (first, _) = rig.request().await;
    while rig.metrics.client_requests_delayed.get() == 0 {
        rig.expect_no_request().await;
    }
    rig.answer(first);
    rig.request().await;
}

#[tokio::test]
async fn a_request_that_waits_is_charged_for_its_size_in_memory_and_not_on_the_wire() {
    let mut rig = Rig::cramped().await;
    let names = DescribeGroupsRequest::default().with_groups(vec![Default::default(); 100_000]);
    let request = frame(&names, 5, 0);
    rig.send_meanwhile(request.clone());
    let (first, _) = rig.request().await;
    rig.send_meanwhile(request);
    rig.expect_no_request().await;
    rig.answer(first);
    rig.request().await;
}

#[tokio::test]
async fn small_answers_that_wait_are_counted_and_stop_their_connection_from_being_read() {
    let mut rig = Rig::new(|_| {}).await;
    let listings = frame(&ListGroupsRequest::default(), 0, 1).repeat(10);
    let _hoarder = rig.client_sending(&[pings(1), listings].concat()).await;
    let _unanswered = rig.request().await;
    for _ in 0..2 {
        let (id, _) = rig.request().await;
        rig.respond(id, Response::Encoded(vec![0; 60_000].into()));
    }
    rig.expect_no_request().await;
    assert_eq!(rig.clients.unread.held_bytes(), 120_000);
}

#[tokio::test]
async fn a_small_answer_does_not_wait_until_many_large_listings_are_written() {
    const LISTERS: usize = 80;
    let mut rig = Rig::new(|_| {}).await;
    let (mut listers, mut ids) = (Vec::new(), Vec::new());
    for _ in 0..LISTERS {
        listers.push(rig.client_sending(&frame(&MetadataRequest::default(), 4, 1)).await);
        ids.push(rig.request().await.0);
    }
    let mut other = rig.client_sending(&pings(1)).await;
    let (last, _) = rig.request().await;
    ids.into_iter().for_each(|id| rig.respond(id, Response::Encoded(vec![0; 100_000].into())));
    rig.respond(last, Response::Encoded("answer".into()));

    other.read_u32().await.unwrap();
    let (mut context, mut begun) = (std::task::Context::from_waker(std::task::Waker::noop()), 0);
    for lister in &mut listers {
        begun += usize::from(std::pin::pin!(lister.read_u8()).poll(&mut context).is_ready());
    }
    assert!(begun < LISTERS, "every listing went first");
    for mut lister in listers {
        lister.read_exact(&mut vec![0; 100_000]).await.unwrap();
    }
}

#[tokio::test]
async fn a_user_who_reads_nothing_leaves_room_for_the_large_answers_of_others() {
    let mut rig = Rig::secure(|limits| limits.response_memory_bytes = 4 * MIB as u32).await;
    let mut connections = Vec::new();
    for name in ["mallory"; 20].into_iter().chain([rig.honest_user()]) {
        let mut connection = rig.logged_in(name);
        connection.write_all(&pings(1)).await.unwrap();
        let (id, _) = rig.request().await;
        rig.respond(id, Response::Encoded(vec![0; MIB].into()));
        connections.push(connection);
    }
    assert!(connections.pop().unwrap().read_u32().await.unwrap() as usize > MIB);
}

#[tokio::test]
async fn a_frame_is_granted_memory_for_what_has_come_and_not_for_what_it_announces() {
    let rig = Rig::new(|_| {}).await;
    let (big, mut connections) = (write_within(0, MIB), Vec::new());
    for (sent, most) in [(33_000, 0), (70_000, 70_000), (400_000, 600_000)] {
        let before = rig.clients.budget.incomplete_bytes();
        let mut stalled = rig.logged_in("mallory");
        stalled.write_all(&big[..sent]).await.unwrap();
        tokio::task::yield_now().await;
        let granted = rig.clients.budget.incomplete_bytes() - before;
        assert!(granted <= most, "{granted} for {sent}");
        connections.push(stalled);
    }
}

#[tokio::test]
async fn one_users_stalled_requests_do_not_hold_up_those_of_another() {
    let mut rig = Rig::secure(|limits| limits.request_memory_bytes = MIB as u32).await;
    let big = write_within(0, 600_000);
    for _ in 0..200 {
        let (mut stalled, most) = (rig.logged_in("mallory"), big[..big.len() - 1].to_vec());
        tokio::spawn(async move {
            let _ = stalled.write_all(&most).await;
            std::future::pending::<()>().await;
        });
    }
    rig.expect_no_request().await;
    let mut truck = rig.logged_in(rig.honest_user());
    truck.write_all(&big).await.unwrap();
    rig.write().await;
    let evicted = rig.metrics.client_connections_evicted.get();
    assert!(evicted < 100, "it waited until {evicted} of them had been dropped");
}

#[tokio::test]
async fn a_slow_request_is_not_dropped_for_memory_that_complete_ones_hold() {
    let rig = Rig::cramped().await;
    let (budget, share) = (&rig.clients.budget, &Default::default());
    let mut slow = budget.begin(share, 2 * MIB);
    slow.extend(MIB / 4).await;
    let mut complete = Vec::new();
    let other = &Default::default();
    for (share, bytes) in [(other, 2 * MIB), (share, 3 * MIB / 2), (share, MIB)] {
        let mut frame = budget.begin(share, 2 * MIB);
        frame.extend(bytes).await;
        complete.push(frame.complete());
    }
    let mut next = budget.begin(share, 2 * MIB);
    tokio::select! {
        () = next.extend(MIB) => panic!("there is no memory for it"),
        () = slow.in_the_way() => panic!("it would be dropped"),
        () = tokio::time::sleep(A_WHILE) => {}
    }
}

#[tokio::test]
async fn a_connection_that_has_got_through_once_waits_no_more() {
    let mut rig = Rig::cramped().await;
    let hasty = write_within(100, 100_000);
    let mut regular = rig.client_sending(&write_within(60_000, 100_000)).await;
    rig.request().await;
    rig.send_meanwhile(produce(Compression::None, &[3 * MIB / 2]).repeat(8));
    regular.write_all(&hasty[..50_000]).await.unwrap();

    let mut newcomer = rig.client_sending(&hasty[..50_000]).await;
    assert_eq!(next_answer(&mut newcomer).await, None);
    assert!(timeout(A_WHILE, regular.read_u8()).await.is_err(), "it was given up");
}

#[tokio::test]
async fn a_batch_that_is_larger_than_a_request_may_be_is_refused_and_the_next_is_served() {
    let mut rig = Rig::cramped().await;
    let batch = Builder::new().record(Timestamp::new(1), None, Some(&vec![7; 3 * MIB])).finish();
    for version in [3, 9, 13] {
        let large = frame(&client::produce_request("scans", [(4, &batch)]), version, 0);
        rig.send_meanwhile([large, produce(Compression::None, &[10])].concat());
        let refused = rig.write().await.1.partitions.remove(0);
        assert_eq!(refused.index, 4);
        assert!(matches!(refused.batch, Err(Refusal { code: ErrorCode::MessageTooLarge, .. })));
        assert!(rig.write().await.1.partitions[0].batch.is_ok());
    }
}

#[tokio::test]
async fn one_users_requests_leave_memory_for_many_of_another_users_at_once() {
    let rig = Rig::cramped().await;
    let (budget, mallory, trucks) = (&rig.clients.budget, Default::default(), Default::default());
    // None of these counts as stalled: one trickles on the overdraft, and the others wait for it.
    let _hoard = hoard(budget, &mallory, MIB).await;

    let mut arriving = [(); 8].map(|()| budget.begin(&trucks, MIB));
    for (number, frame) in arriving.iter_mut().enumerate() {
        let granted = timeout(A_WHILE, frame.extend(MIB / 8)).await;
        assert!(granted.is_ok(), "only {number} can arrive at once");
    }
}

#[tokio::test]
async fn a_frame_that_is_too_short_is_not_taken_for_one_that_is_too_large() {
    let mut rig = Rig::new(|_| {}).await;
    let mut write = produce(Compression::None, &[2000]);
    write[..4].copy_from_slice(&5u32.to_be_bytes());
    let mut client = rig.client_sending(&write).await;
    assert_eq!(next_answer(&mut client).await, None);
    rig.expect_no_request().await;
}

#[tokio::test]
async fn one_users_frames_all_arrive_although_together_they_are_many_times_the_budget() {
    const CONNECTIONS: usize = 60;
    let mut rig = Rig::cramped().await;
    for connection in 0..CONNECTIONS {
        let sizes = [32_700 + connection, 65_400 + connection, 30_000 * connection, 10];
        let writes = sizes.map(|size| write_within(0, size)).concat();
        // Each read brings a kilobyte at most, so all the frames are incomplete together.
        let mut truck = rig.logged_in("truck");
        tokio::spawn(async move {
            truck.write_all(&writes).await.unwrap();
            tokio::io::copy(&mut truck, &mut tokio::io::sink()).await
        });
    }
    for _ in 0..4 * CONNECTIONS {
        let (id, write) = rig.write().await;
        assert!(write.partitions[0].batch.is_ok());
        rig.answer(id);
    }
}

#[test]
fn one_users_small_answers_on_many_connections_leave_room_for_the_large_answers_of_others() {
    let (unread, mallory, billing) = (Unread::new(MIB), Arc::default(), Arc::default());
    let hold =
        |bytes, client| unread.hold(&mut Response::Encoded(vec![0; bytes].into()), 0, client);
    let _small = [(); 100].map(|()| hold(60_000, &mallory).unwrap());

    assert!(hold(MIB, &mallory).is_err());
    assert!(hold(MIB, &billing).is_ok());
}

#[test]
fn a_listing_that_a_thousand_connections_share_is_charged_once_until_the_last_has_read_it() {
    let (unread, client) = (Unread::new(MIB), Arc::default());
    let listing = bytes::Bytes::from(vec![0; 4 * MIB]);
    let hold = |body| unread.hold(&mut Response::Encoded(body), 0, &client);
    let mut held = Vec::from_iter((0..1000).map(|_| hold(listing.clone()).unwrap()));
    assert!(hold(listing.to_vec().into()).is_err());

    held.drain(..999);
    assert_eq!(unread.held_bytes(), 4 * MIB);
    held.clear();
    assert_eq!(unread.held_bytes(), 0);
}

/// Begins frames of this size until the client gets no more memory, and leaves them incomplete.
async fn hoard<'a>(
    budget: &'a Budget,
    share: &'a Share,
    frame_bytes: usize,
) -> Vec<Incomplete<'a>> {
    let mut hoard = Vec::new();
    loop {
        let mut frame = budget.begin(share, frame_bytes);
        if timeout(A_WHILE, frame.extend(MIB / 8)).await.is_err() {
            return hoard;
        }
        hoard.push(frame);
    }
}

#[tokio::test]
async fn four_users_requests_leave_memory_for_a_fifth_user() {
    let rig = Rig::cramped().await;
    let (budget, [truck, hostile @ ..]) = (&rig.clients.budget, <[_; 5]>::default());
    let mut hoards = Vec::new();
    for share in &hostile {
        hoards.extend([hoard(budget, share, 2 * MIB).await, hoard(budget, share, MIB).await]);
    }

    let granted = timeout(A_WHILE, budget.begin(&truck, MIB).extend(MIB / 8)).await;

    assert!(granted.is_ok(), "there is no memory for the fifth user");
}

#[tokio::test]
async fn frames_on_the_last_overdrafts_must_keep_up_with_their_whole_size_or_make_way() {
    let (budget, [truck, hostile @ ..]) = (Budget::new(64 * MIB as u32), <[Share; 5]>::default());
    let (mut on_overdrafts, filler) = (Vec::new(), <[Share; 2]>::default());
    let mut full = filler.each_ref().map(|share| budget.begin(share, 32 * MIB));
    for frame in &mut full {
        frame.extend(32 * MIB).await;
    }
    for share in &hostile {
        on_overdrafts.extend(hoard(&budget, share, 2 * MIB).await);
    }
    drop(full);
    assert_eq!(on_overdrafts[0].bytes(), 2 * MIB);

    let mut larger_than_a_share = budget.begin(&truck, 60 * MIB);
    tokio::select! {
        () = larger_than_a_share.extend(60 * MIB) => panic!("it needs an overdraft"),
        () = on_overdrafts[0].in_the_way() => {}
        () = tokio::time::sleep(TEST_TIMEOUT) => panic!("they may stall for ever"),
    }
}

#[tokio::test]
async fn a_user_does_not_get_a_turn_for_each_of_its_connections() {
    let mut rig = Rig::secure(|_| {}).await;
    let change = frame(&DeleteTopicsRequest::default(), 1, 0);
    let mut connections = Vec::new();
    for user in [["mallory"; 40].as_slice(), &[rig.honest_user()]].concat() {
        connections.push(rig.logged_in(user));
        connections.last_mut().unwrap().write_all(&change).await.unwrap();
        while rig.metrics.client_requests.get() < connections.len() as u64 {
            tokio::task::yield_now().await;
        }
    }

    let mut served = 0;
    loop {
        let (id, _) = rig.request().await;
        if id.connection == ConnectionId(40) {
            break;
        }
        rig.answer(id);
        served += 1;
    }

    assert!(served < 20, "it waited behind the other user's connections");
}

#[tokio::test]
async fn several_batches_that_are_larger_than_a_request_may_be_close_their_connection_unanswered() {
    let mut rig = Rig::cramped().await;
    let large = produce(Compression::None, &[3 * MIB / 2; 2]);
    let mut client = rig.client_sending(&large[..10_000]).await;

    assert_eq!(next_answer(&mut client).await, None);
    rig.expect_no_request().await;
}
