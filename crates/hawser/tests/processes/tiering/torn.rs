//! A restore of objects whose cluster has had an unclean election.

use hawser_model::metadata::{TopicFolder, TornTransaction};
use hawser_model::{LeaderEpoch, Offset, ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Outcome, Stamp, Submitted};
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::{MemoryStore, NewObject, Reply, Tiering, TopicDescription, Withheld, Write};

use super::*;

/// An object for each record of these producers, and then for each one's commit marker.
fn upload(folder: &Path, producers: &[u64], withheld: &Withheld) -> Result<()> {
    let (epoch, time) = (ProducerEpoch::new(0), Timestamp::new(1));
    let ids = producers.iter().map(|&it| ProducerId::new(it));
    let records = ids.clone().map(|id| {
        let stamp = Stamp { id, epoch, sequence: Some(Sequence::ZERO) };
        Builder::new().transactional(stamp).record(time, None, Some(b"scan")).finish()
    });
    let markers =
        ids.map(|id| Submitted::marker(id, epoch, Outcome::Commit, Default::default(), time));
    let mut tiering = Tiering::new(Default::default(), Default::default());
    let (mut store, mut base) = (MemoryStore::default(), None);
    for (at, batch) in (0..).map(Offset::new).zip(records.chain(markers)) {
        let batches = vec![batch.place(at, LeaderEpoch::new(0), time)];
        let chunks = vec![Chunk { range: at..at + 1, batches }];
        let (aborted, committed, cluster, topic, configs) = Default::default();
        let write = Write {
            folder: TopicFolder { cluster, topic, generation: 0 },
            partition: 0,
            base,
            start: Offset::ZERO,
            object: Some(NewObject { range: at..at + 1, chunks, aborted, committed }),
            topic: TopicDescription { name: "scans".into(), partitions: 1, configs },
            withheld: withheld.clone(),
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
    upload(store.path(), &[7, 1, 2, 7], &withheld)?;
    let cluster = start(store.path())?;
    say(&cluster, "restore scans --accept-loss")?;
    assert_eq!(say(&cluster, "consume scans --until end --format %o")?, "0\n3\n");
    cluster.finish()
}
