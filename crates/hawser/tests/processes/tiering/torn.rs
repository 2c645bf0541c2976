//! A restore of objects whose cluster has had an unclean election.

use hawser_model::metadata::{TopicFolder, TornTransaction};
use hawser_model::{
    LeaderEpoch, LogPosition, MetadataLogId, Offset, ProducerEpoch, ProducerId, ProducerRange,
    Sequence, Timestamp,
};
use hawser_protocol::batch::{Batch, Builder, Outcome, Stamp, Submitted};
use hawser_protocol::kafka::messages::FetchRequest;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::{MemoryStore, NewObject, Reply, Tiering, TopicDescription, Withheld, Write};

use super::*;

pub const TIME: Timestamp = Timestamp::new(1);

pub fn record(producer: u64) -> Option<Submitted> {
    let (id, epoch) = (ProducerId::new(producer), ProducerEpoch::new(0));
    let batch = Builder::new().transactional(Stamp { id, epoch, sequence: Some(Sequence::ZERO) });
    Some(batch.record(TIME, None, Some(b"scan")).finish())
}

pub fn commit(producer: u64) -> Option<Submitted> {
    let (id, epoch) = (ProducerId::new(producer), ProducerEpoch::new(0));
    Some(Submitted::marker(id, epoch, Outcome::Commit, Default::default(), TIME))
}

/// An object for each of these offsets, of a log that has `more` after them.
pub fn upload(
    folder: &Path,
    log: &[Option<Submitted>],
    more: u64,
    withheld: &Withheld,
) -> Result<()> {
    upload_partition(folder, 0, log, more, withheld)
}

fn upload_partition(
    folder: &Path,
    partition: u32,
    log: &[Option<Submitted>],
    more: u64,
    withheld: &Withheld,
) -> Result<()> {
    let committed =
        LogPosition { epoch: LeaderEpoch::new(0), end: Offset::new(log.len() as u64 + more) };
    let mut tiering = Tiering::new(Default::default(), Default::default());
    let (mut store, mut base) = (MemoryStore::default(), None);
    for (at, batch) in (0..).map(Offset::new).zip(log.to_vec()) {
        let batches = Vec::from_iter(batch.map(|it| it.place(at, LeaderEpoch::new(0), TIME)));
        let chunks = vec![Chunk { range: at..at + 1, batches }];
        let (aborted, cluster, topic, configs) = Default::default();
        let write = Write {
            folder: TopicFolder { cluster, topic, generation: 0 },
            partition,
            base,
            lost_base: None,
            start: Offset::ZERO,
            object: Some(NewObject { range: at..at + 1, chunks, aborted, committed }),
            topic: TopicDescription { name: "scans".into(), partitions: partition + 1, configs },
            withheld: withheld.clone(),
            notes: Vec::new(),
        };
        let reply =
            tiering.complete(hawser_tiering::Command::Write(write.into()), |it| store.apply(it))?;
        let Reply::Written(uploaded) = reply else { panic!("{reply:?}") };
        base = Some(uploaded.manifest);
    }
    for (key, bytes) in store.objects {
        let path = folder.join(key);
        fs::create_dir_all(path.parent().expect("it is in a folder"))
            .and_then(|()| fs::write(path, bytes))?;
    }
    Ok(())
}

#[test]
fn a_restore_leaves_out_torn_transactions_and_keeps_those_around_them_whole() -> Result<()> {
    let store = tempfile::tempdir()?;
    let at = |it| {
        vec![TornTransaction {
            producer: ProducerId::new(it),
            offsets: Offset::new(it)..Offset::new(it + 1),
        }]
    };
    let withheld = Withheld { hidden: at(1), in_doubt: at(2), ..Withheld::default() };
    upload(
        store.path(),
        &[[7, 1, 2, 7].map(record), [7, 1, 2, 7].map(commit)].concat(),
        0,
        &withheld,
    )?;
    let cluster = start(store.path())?;
    say(&cluster, "restore scans --accept-loss")?;
    assert_eq!(say(&cluster, "consume scans --until end --format %o")?, "0\n3\n");
    cluster.finish()
}

#[test]
fn a_transaction_that_may_go_on_beyond_a_gap_and_the_last_upload_is_not_restored_in_part()
-> Result<()> {
    let withheld = Withheld { marked_from: Offset::new(3), ..Withheld::default() };
    // If all has been uploaded, the first producer's marker was in the gap.
    for (more, offsets) in [(0, "0\n1\n3\n"), (2, "1\n3\n")] {
        let store = tempfile::tempdir()?;
        upload(store.path(), &[record(1), record(2), None, record(2), commit(2)], more, &withheld)?;
        let cluster = start(store.path())?;
        say(&cluster, "restore scans --accept-loss")?;
        assert_eq!(say(&cluster, "consume scans --until end --format %o")?, offsets);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_restore_is_judged_by_the_policy_with_all_its_partitions() -> Result<()> {
    let store = tempfile::tempdir()?;
    upload_partition(store.path(), 2, &[None], 0, &Withheld::default())?;
    let builder =
        crate::one_broker().set("tiering.url", format!("file://{}", store.path().display()));
    let cluster = builder.set("controller.policy.partitions.min", 3).start()?;

    say(&cluster, "restore scans")?;

    cluster.finish()
}

fn producer_at(cluster: &Cluster, offset: i64) -> Result<ProducerId> {
    let row = FetchPartition::default().with_fetch_offset(offset).with_partition_max_bytes(1 << 20);
    let topic = FetchTopic::default().with_topic(TopicName("scans".into()));
    let request = FetchRequest::default().with_topics(vec![topic.with_partitions(vec![row])]);
    at_leader(cluster, |broker| {
        let row = broker.call(&request, 4)?.responses.remove(0).partitions.remove(0);
        let batches = Batch::parse_all(row.records.unwrap_or_default()).expect("they are intact");
        let stamp = batches.first().and_then(|it| it.header.contents.producer);
        Ok(stamp.context("no batch of a producer")?.id)
    })
}

#[test]
fn a_second_restore_gives_a_producer_another_id_than_the_first_did() -> Result<()> {
    let store = tempfile::tempdir()?;
    let live = ProducerId::issued_by(ProducerRange::new(1), 0, 7);
    // As f8a60b92 leaves a topic that it has restored amid a transaction, to which the producer has written on.
    let restored = live.copied_from(&MetadataLogId::default().to_string());
    let (epoch, serial) = Default::default();
    let promotion = Submitted::marker(ProducerId::ALL_COPIED, epoch, Outcome::Abort, serial, TIME);
    let log = [record(restored.get()), Some(promotion), record(live.get()), commit(live.get())];
    upload(store.path(), &log, 0, &Withheld::default())?;

    let cluster = start(store.path())?;
    say(&cluster, "restore scans")?;
    assert_eq!(say(&cluster, "consume scans --until end --format %o")?, "2\n");
    assert_ne!(producer_at(&cluster, 0)?, producer_at(&cluster, 2)?);
    cluster.finish()
}

#[test]
fn a_transaction_whose_object_is_put_back_amid_the_restore_is_in_doubt_too() -> Result<()> {
    let store = tempfile::tempdir()?;
    let log = [record(1), commit(1), record(2), commit(2)];
    upload_partition(store.path(), 0, &log, 0, &Withheld::default())?;
    upload_partition(store.path(), 1, &[commit(3)], 0, &Withheld::default())?;
    let first = main_keys(store.path()).remove(0);
    let intact = fs::read(&first)?;
    fs::remove_file(&first)?;
    let cluster = start(store.path())?;
    assert!(crate::complaint_of(&mut command(&cluster, "restore scans")).contains("--accept-loss"));

    fs::write(first, intact)?;

    assert_eq!(ask(&cluster, "restore scans")?["in_doubt"], 2);
    cluster.finish()
}

#[test]
fn a_restore_shows_a_transaction_in_all_its_partitions_or_in_none() -> Result<()> {
    for (decision, shown) in [("abort", ""), ("commit", "scan\nscan\n")] {
        let store = tempfile::tempdir()?;
        upload_partition(store.path(), 0, &[record(1), commit(1)], 0, &Withheld::default())?;
        upload_partition(store.path(), 1, &[record(1)], 1, &Withheld::default())?;
        let mut cluster = start(store.path())?;

        assert_eq!(ask(&cluster, "restore scans")?["in_doubt"], 2);

        cluster.kill(1).and_then(|()| cluster.restart(1))?;
        let row = FetchPartition::default().with_partition_max_bytes(1 << 20);
        let topic = FetchTopic::default().with_topic(TopicName("scans".into()));
        let topic = topic.with_partitions(vec![row.clone(), row.with_partition(1)]);
        let request = FetchRequest::default().with_topics(vec![topic]).with_isolation_level(1);
        let rows = at_leader(&cluster, |broker| {
            let rows = broker.call(&request, 4)?.responses.remove(0).partitions;
            ensure!(
                rows.iter().all(|it| it.error_code == 0 && it.last_stable_offset == 2),
                "{rows:?}"
            );
            Ok(rows)
        })?;
        assert!(rows.iter().flat_map(|it| &it.records).all(|it| it.is_empty()), "a part shows");
        assert!(say(&cluster, "transaction abort --in-doubt").is_err());
        say(&cluster, &format!("transaction {decision} --restored"))?;
        assert_eq!(say(&cluster, "consume scans --until end")?, shown);
        cluster.finish()?;
    }
    Ok(())
}
