//! The records in the two internal topics: their bytes, and what becomes of those of another build.
//!
//! That Kafka's own code can read them is tested against a real cluster, in `testing/clients`.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_coordinator::groups::{Commit, Committed, Committer};
use hawser_coordinator::{Entry, Groups, Machine, Record, Transactions, Unreadable};
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::transaction::Protocol;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::classic::{self, GROUP};
use crate::consumer;
use crate::offsets::{CLIENT, NOBODY, producer};
use crate::share::Worker;
use crate::share_states::life_of_a_share_state;
use crate::stage::{DAY, SECOND, at};
use crate::transactions::{end, under_way};

/// The log of a group that lives under each protocol in turn, and is then deleted.
fn life_of_a_group() -> Vec<Entry> {
    let mut stage = consumer::stage_with(4);
    let scans = at(stage.topic("scans", 4), 1);
    stage.pass(SECOND);
    stage.commit(CLIENT, NOBODY, scans, 1500).unwrap();
    stage.commit(Committer::Transaction(producer(7)), NOBODY, scans, 1501).unwrap();
    let (metadata, at, retention) = ("old client".into(), stage.now.latest, Some(DAY));
    let offsets =
        vec![(scans, Committed { offset: 1502, leader_epoch: None, metadata, at, retention })];
    let commit =
        Commit { group: GROUP, member: "", instance: None, generation: -1, by: CLIENT, offsets };
    stage.act(|groups, context| groups.commit(context, commit)).unwrap();

    let members = [classic::Member::fixed("depot"), classic::Member::new(), classic::Member::new()];
    let [mut fixed, leavers @ ..] = stage.form(members);
    leavers.iter().for_each(|member| stage.leave(member));
    fixed.owned = vec![0, 1, 2, 3];
    stage.join(&mut fixed);

    let (mut first, mut second) = (consumer::Member::new("first"), consumer::Member::new("second"));
    first.instance = Some("truck");
    stage.call_in(&mut first).unwrap();
    stage.leave(&fixed);
    stage.call_in(&mut first).unwrap();
    stage.call_in(&mut second).unwrap();
    stage.call_in(&mut first).unwrap();
    first.epoch = -2;
    stage.call_in(&mut first).unwrap();
    stage.pass(60 * SECOND);
    stage.act(|groups, context| groups.delete(context, GROUP)).unwrap();
    stage.log
}

fn life_of_a_share_group() -> Vec<Entry> {
    let mut stage = consumer::stage_with(4);
    let mut workers = ["first", "second"].map(Worker::new);
    workers.iter_mut().for_each(|worker| stage.report(worker).unwrap());
    stage.pass(SECOND);
    workers.iter().for_each(|worker| stage.quit(worker).unwrap());
    stage.act(|groups, context| groups.delete(context, GROUP)).unwrap();
    stage.log
}

fn life_of_a_transactional_id() -> Vec<Entry> {
    let (mut stage, truck, _) = under_way();
    stage.pass(SECOND);
    stage.call(end(truck, Outcome::Commit, Protocol::V2)).unwrap();
    stage.deliver();
    stage.pass(8 * DAY);
    stage.log
}

fn records(log: &[Entry]) -> Vec<Record> {
    let of_entry = |entry: &Entry| match entry {
        Entry::Records(records) | Entry::Transactional(_, records) => records.clone(),
        Entry::Marker(_) => Vec::new(),
    };
    log.iter().flat_map(of_entry).collect()
}

fn key_type(record: &Record) -> i16 {
    i16::from_be_bytes([record.key[0], record.key[1]])
}

fn replay<M: Machine>(records: Vec<Record>) -> Result<(), Unreadable> {
    M::default().replay(&Entry::Records(records))
}

#[test]
fn the_bytes_of_every_type_of_record_are_as_they_were() {
    let types = BTreeSet::from_iter(records(&life_of_a_group()).iter().map(key_type));
    assert_eq!(types, [1, 2, 3, 5, 7, 8, 20_000, 20_001].into());
    for (name, log) in [
        ("consumer-offsets", life_of_a_group()),
        ("share-members", life_of_a_share_group()),
        ("share-state", life_of_a_share_state()),
        ("transaction-state", life_of_a_transactional_id()),
    ] {
        let batches = log.iter().flat_map(|entry| entry.to_batch(Default::default()).body);
        hawser_golden::check_bytes(name, &Vec::from_iter(batches));
    }
}

#[test]
fn a_transactional_ids_record_with_a_marker_history_is_still_read() {
    let extras = "04a700010182020002f60380048006a400828282010082a30082020101010200008282020082\
                  a300820201010102000001f602f403f60701";
    let byte = |at| u8::from_str_radix(&extras[at..at + 2], 16).unwrap();
    let mut record = records(&life_of_a_transactional_id()).remove(3);
    record.extras = Some((0..extras.len()).step_by(2).map(byte).collect());

    assert_eq!(replay::<Transactions>(vec![record]), Ok(()));
}

#[test]
fn a_committed_offset_has_the_bytes_of_kafkas_schema() {
    let commit = &records(&life_of_a_group())[0];
    // The type, the group, the topic and the partition.
    assert_eq!(
        commit.key,
        [&b"\0\x01"[..], b"\0\x07billing", b"\0\x05scans", b"\0\0\0\x01"].concat()
    );
    // The version, the offset, no leader epoch, no metadata, and the time in milliseconds.
    let value =
        [&[0, 3][..], &1500_i64.to_be_bytes(), &[0xff; 4], &[0, 0], &1000_i64.to_be_bytes()];
    assert_eq!(commit.value, Some(value.concat().into()));
}

#[test]
fn a_record_of_a_later_build_stops_the_load_with_a_message_that_says_what_is_unknown() {
    let commit = &records(&life_of_a_group())[0];
    let complaint = |record| replay::<Groups>(vec![record]).unwrap_err().to_string();
    let value = commit.value.clone().unwrap();
    let with_value =
        |parts: [&[u8]; 2]| Record { value: Some(parts.concat().into()), ..commit.clone() };

    assert_eq!(
        complaint(Record { key: Bytes::from_static(b"\0\x11\0\x01g"), ..commit.clone() }),
        "its key is of type 17, which this build does not know"
    );
    assert_eq!(
        complaint(with_value([&[0, 5], &value[2..]])),
        "it is version 5 of OffsetCommitValue, which this build does not know"
    );
    assert_eq!(
        complaint(with_value([&value, b"more"])),
        "its OffsetCommitValue does not have the fields that this build expects"
    );
    // CBOR: the feature level, and a map whose field 0 is the topic's id and whose field 1 is new.
    let extras = [commit.extras.as_ref().unwrap()[0], 0xa2, 0, 1, 1, 0];
    assert_eq!(
        complaint(Record { extras: Some(extras.to_vec().into()), ..commit.clone() }),
        "it has a OffsetExtras with field 1, which this build does not know"
    );
}

/// Changes one byte of one record, or cuts the record short there.
fn mangled(
    log: &[Entry],
    which: Index,
    part: usize,
    place: Index,
    byte: Option<u8>,
) -> Vec<Record> {
    let mut all = records(log);
    let Record { key, value, extras, .. } = which.get_mut(&mut all);
    if let Some(Some(field)) = [Some(key), value.as_mut(), extras.as_mut()].get_mut(part) {
        let (mut bytes, place) = (field.to_vec(), place.index(field.len()));
        match byte {
            Some(byte) => bytes[place] = byte,
            None => bytes.truncate(place),
        }
        **field = bytes.into();
    }
    all
}

proptest! {
    #[test]
    fn no_record_makes_a_replay_panic(which: Index, part in 0..3_usize, place: Index, byte: Option<u8>) {
        _ = replay::<Groups>(mangled(&life_of_a_group(), which, part, place, byte));
        _ = replay::<Groups>(mangled(&life_of_a_share_group(), which, part, place, byte));
        _ = replay::<Groups>(mangled(&life_of_a_share_state(), which, part, place, byte));
        _ = replay::<Transactions>(mangled(&life_of_a_transactional_id(), which, part, place, byte));
    }
}
