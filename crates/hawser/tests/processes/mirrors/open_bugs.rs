//! Open bugs of mirrors. Each test is expected to fail, and only by its last assertion.

use anyhow::{Context, Result};
use hawser_harness::wait_until;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::{
    DescribeProducersRequest, InitProducerIdRequest, TopicName,
};

use super::{catch_up, delete_before, mirror_of, pair, purge, write};
use crate::client::{Connection, open_a_transaction_in};
use crate::one_broker;
use crate::shell::{command, feed, numbers, say};

/// See `journal/bugs/hole-is-too-small-for-a-copys-transactions.md`.
#[test]
#[should_panic(expected = "a transaction stays open in the copy")]
fn a_hole_with_fewer_offsets_than_there_are_open_transactions_leaves_none_open() {
    const TOPIC: &str = "totals-repartition";
    let status = || -> Result<String> {
        let (source, copy) = pair()?;
        say(&source, &format!("topic create {TOPIC} --partitions 1 --set retention.ms=-1"))?;
        let (mut broker, mut ids) = (Connection::to(source.bootstrap())?, ["one", "other"]);
        for id in ids {
            open_a_transaction_in(&mut broker, (id, TOPIC), "read")?;
        }
        catch_up(&copy)?;
        say(&copy, "mirror pause old")?;

        // The copy gives the hole to its lowest producer id, so the highest is to end first.
        let asked = TopicRequest::default().with_name(TopicName(TOPIC.into()));
        let request = DescribeProducersRequest::default()
            .with_topics(vec![asked.with_partition_indexes(vec![0])]);
        let answer = Connection::to(copy.bootstrap())?.call(&request, 0)?;
        let open = &answer.topics[0].partitions[0].active_producers;
        let highest = open.iter().max_by_key(|it| *it.producer_id).context("none is open")?;
        ids.rotate_left(highest.current_txn_start_offset.try_into()?);
        // A new producer of each id aborts its transaction, at offsets 2 and 3.
        for id in ids {
            let again = InitProducerIdRequest::default()
                .with_transactional_id(Some(StrBytes::from(id).into()))
                .with_transaction_timeout_ms(60_000);
            wait_until("the abort", || broker.call(&again, 4).is_ok_and(|it| it.error_code == 0))?;
        }
        feed(&mut command(&source, &format!("produce {TOPIC}")), numbers(4..10))?;
        assert_eq!(purge(&source, TOPIC, 3)?, None);

        say(&copy, "mirror resume old")?;
        let status = say(&copy, "mirror status old --wait 60s")?;
        copy.finish().and(source.finish()).map(|()| status)
    };
    let status = status().unwrap();
    assert!(!status.contains("open transaction"), "a transaction stays open in the copy: {status}");
}

/// See `journal/bugs/empty-copy-passes-expired-records.md`.
#[test]
#[should_panic(expected = "nothing says that records were not copied")]
fn records_that_expired_before_they_were_copied_stop_a_partition_that_was_empty_too() {
    let status = || -> Result<String> {
        let source = one_broker().start()?;
        say(&source, "topic create scans --partitions 1")?;
        let copy = mirror_of(&source)?;
        say(&copy, "mirror pause old")?;
        write(&source, 0..10)?;
        assert_eq!(delete_before(&source, 5)?, None);

        say(&copy, "mirror resume old")?;
        let output = command(&copy, "mirror status old --wait 60s").output()?;
        copy.finish().and(source.finish())?;
        Ok(String::from_utf8(output.stdout)?)
    };
    let status = status().unwrap();
    assert!(
        status.contains("the source expired the records before offset 5"),
        "nothing says that records were not copied: {status}"
    );
}
