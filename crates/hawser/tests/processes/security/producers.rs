//! A user who knows another's producer id can do nothing to that producer.

use std::time::Duration;

use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{self, Stamp};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::client::produce_request;

use super::*;

fn stamp(id: i64, epoch: u16, sequence: u32) -> Stamp {
    let (id, epoch) = (ProducerId::from_wire(id).unwrap(), ProducerEpoch::new(epoch));
    Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) }
}

fn request(batch: batch::Builder, value: &str) -> ProduceRequest {
    let batch = batch.record(Timestamp::new(1), None, Some(value.as_bytes())).finish();
    produce_request("scans", [(0, &batch)])
}

/// The error code and the offset.
fn send(connection: &mut Connection, request: &ProduceRequest) -> Result<(i16, i64)> {
    let result = connection.call(request, 9)?.responses.remove(0).partition_responses.remove(0);
    Ok((result.error_code, result.base_offset))
}

#[test]
fn a_user_can_neither_fence_anothers_producer_nor_use_up_its_sequence() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut victim, mut thief) = (locked.log_in("admin")?, locked.log_in("truck")?);
    victim.set_acls(&[on_topic(Operation::Write, "scans")], &[])?;
    let init = InitProducerIdRequest::default().with_transactional_id(None);
    let id = *victim.call(&init, 4)?.producer_id;
    let scan = |epoch, sequence, value| {
        request(batch::Builder::new().producer(stamp(id, epoch, sequence)), value)
    };
    hawser_harness::retry_for(Duration::from_secs(60), || {
        ensure!(send(&mut victim, &scan(0, 0, "first"))? == (0, 0));
        Ok(())
    })?;

    // This is what the producer itself would send under a new login.
    assert_eq!(send(&mut thief, &scan(0, 0, "first"))?, (0, 0));
    let again = (ErrorCode::NotLeaderOrFollower.code(), -1);
    assert_eq!(send(&mut thief, &scan(0, 1, "in its place"))?, again);
    assert_eq!(send(&mut thief, &scan(0, 1, "in its place"))?, (0, 1));
    send(&mut thief, &scan(32_000, 0, "in a later epoch"))?;

    // On its old connection this might be a late batch, and the thief the producer's new login.
    assert!(send(&mut victim, &scan(0, 1, "second")).is_err(), "its connection is not closed");
    let mut victim = locked.log_in("admin")?;
    let second = send(&mut victim, &scan(0, 1, "second"))?;
    assert_eq!(second, (0, 3));
    assert_eq!(send(&mut victim, &scan(0, 1, "second"))?, second);
    locked.finish()
}

/// As aiokafka does, in version 7.
#[test]
fn a_producer_that_skips_the_sequences_of_denied_batches_goes_on() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut admin, mut truck) = (locked.log_in("admin")?, locked.log_in("truck")?);
    let init = InitProducerIdRequest::default().with_transactional_id(None);
    let id = *admin.call(&init, 4)?.producer_id;
    hawser_harness::retry_for(Duration::from_secs(60), || {
        ensure!(send(&mut admin, &request(batch::Builder::new(), "it is led"))?.0 == 0);
        Ok(())
    })?;
    let mut write = |sequence| {
        let scan = request(batch::Builder::new().producer(stamp(id, 0, sequence)), "scan");
        let code = truck.call(&scan, 7)?.responses[0].partition_responses[0].error_code;
        anyhow::Ok(ErrorCode::try_from_code(code))
    };

    admin.set_acls(&[on_topic(Operation::Describe, "scans")], &[])?;
    assert_eq!([write(0)?, write(1)?], [Some(ErrorCode::TopicAuthorizationFailed); 2]);
    admin.set_acls(&[on_topic(Operation::Write, "scans")], &[])?;

    assert_eq!(write(2)?, Some(ErrorCode::NotLeaderOrFollower));
    assert_eq!([write(2)?, write(3)?], [None; 2]);
    locked.finish()
}

#[test]
fn a_user_cannot_write_into_anothers_open_transaction() -> Result<()> {
    let locked = Locked::with_truck(one_broker())?;
    let (mut victim, mut thief) = (locked.log_in("admin")?, locked.log_in("truck")?);
    let rights = [on_topic(Operation::Write, "scans"), on_transaction(Operation::Write, "own")];
    victim.set_acls(&rights, &[])?;
    let find = FindCoordinatorRequest::default().with_key_type(1).with_key(name("billing"));
    let mut begin = |connection: &mut Connection, transactional_id: &str| {
        let init = InitProducerIdRequest::default().with_transaction_timeout_ms(600_000);
        let init = init.with_transactional_id(Some(name(transactional_id)));
        hawser_harness::retry_for(Duration::from_secs(60), || {
            victim.call(&find, 3)?;
            let granted = connection.call(&init, 4)?;
            ensure!(granted.error_code == 0, "{granted:?}");
            Ok(*granted.producer_id)
        })
    };
    let (id, own) = (begin(&mut locked.log_in("admin")?, "billing")?, begin(&mut thief, "own")?);
    let write = |connection: &mut Connection, transactional_id, id, sequence| {
        let batch = batch::Builder::new().transactional(stamp(id, 0, sequence));
        let request = request(batch, transactional_id);
        let request = request.with_transactional_id(Some(name(transactional_id)));
        hawser_harness::retry_for(Duration::from_secs(60), || {
            let code =
                connection.call(&request, 12)?.responses[0].partition_responses[0].error_code;
            let error = ErrorCode::try_from_code(code);
            ensure!(!error.is_some_and(|it| it.is_retriable()), "{error:?}");
            Ok(error)
        })
    };
    assert_eq!(write(&mut victim, "billing", id, 0)?, None);

    assert_eq!(write(&mut thief, "own", id, 1)?, Some(ErrorCode::InvalidProducerIdMapping));

    assert_eq!(write(&mut victim, "billing", id, 1)?, None);
    for sequence in 0..2 {
        assert_eq!(write(&mut thief, "own", own, sequence)?, None);
    }
    locked.finish()
}
