//! A user who knows another's producer id can do nothing to that producer.

use std::time::Duration;

use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{self, Stamp};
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

    assert_ne!(send(&mut thief, &scan(0, 1, "in its place"))?.0, 0);
    send(&mut thief, &scan(32_000, 0, "in a later epoch"))?;

    let second = send(&mut victim, &scan(0, 1, "second"))?;
    assert_eq!(second.0, 0);
    assert_eq!(send(&mut victim, &scan(0, 1, "second"))?, second);
    locked.finish()
}
