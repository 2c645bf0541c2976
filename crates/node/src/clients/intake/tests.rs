//! The test plays the writes, and ends each interval by hand.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use super::*;

const MIB: usize = 1 << 20;
const FOR_EVER: Duration = Duration::from_secs(3600);
const NEWCOMER: Write = Write { missing_bytes: MIB, timeout: FOR_EVER, is_first: true };

type Asking<'a> = Pin<Box<dyn Future<Output = Option<Arrival<'a>>> + 'a>>;

fn turn_of<'a>(asking: &mut Asking<'a>) -> Option<Arrival<'a>> {
    match asking.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(arrival) => Some(arrival.expect("it has time left")),
        Poll::Pending => None,
    }
}

fn enter(intake: &Intake, write: Write) -> Arrival<'_> {
    turn_of(&mut (Box::pin(intake.admit(write)) as Asking)).expect("it need not wait")
}

fn queue(intake: &Intake) -> Asking<'_> {
    let mut asking: Asking = Box::pin(intake.admit(NEWCOMER));
    assert!(turn_of(&mut asking).is_none(), "it must wait");
    asking
}

/// Twenty clients give up early on, which leaves room for two writes at a time.
fn congest(intake: &Intake) {
    (0..20).for_each(|_| enter(intake, NEWCOMER).note(MIB / 10));
    intake.change(State::end_interval);
}

#[tokio::test]
async fn without_congestion_any_number_of_writes_arrive_together() {
    let intake = Intake::default();
    let _arriving = Vec::from_iter((0..50).map(|_| enter(&intake, NEWCOMER)));
    intake.change(State::end_interval);
    enter(&intake, NEWCOMER);
}

#[tokio::test]
async fn under_congestion_the_newest_write_goes_as_soon_as_another_makes_room() {
    let intake = Intake::default();
    congest(&intake);
    let (finishing, abandoned) = (enter(&intake, NEWCOMER), enter(&intake, NEWCOMER));
    let (mut oldest, leaving, mut newest) = (queue(&intake), queue(&intake), queue(&intake));

    finishing.note(MIB);
    let _newest = turn_of(&mut newest).unwrap();
    drop(leaving);
    assert!(turn_of(&mut oldest).is_none());
    drop(abandoned);
    assert!(turn_of(&mut oldest).is_some());
}

#[tokio::test]
async fn a_connection_that_has_got_through_once_waits_no_more() {
    let intake = Intake::default();
    congest(&intake);
    let _regulars = [(); 5].map(|()| enter(&intake, Write { is_first: false, ..NEWCOMER }));
    drop(queue(&intake));
}

#[tokio::test]
async fn an_enormous_claim_takes_no_more_room_than_an_ordinary_write() {
    let intake = Intake::default();
    congest(&intake);
    let _liar = enter(&intake, Write { missing_bytes: 100 * MIB, ..NEWCOMER });
    enter(&intake, NEWCOMER);
}

#[tokio::test]
async fn a_write_that_outlasts_its_timeout_is_given_up_only_under_congestion() {
    const HASTY: Write = Write { timeout: Duration::ZERO, ..NEWCOMER };
    let intake = Intake::default();
    let slow = intake.admit(HASTY).await.unwrap();
    assert!(timeout_at(slow.deadline + INTERVAL, slow.overdue()).await.is_err());

    congest(&intake);
    slow.overdue().await;
    let _rival = enter(&intake, NEWCOMER);
    assert!(intake.admit(HASTY).await.is_none());
}
