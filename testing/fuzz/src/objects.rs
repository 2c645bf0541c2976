//! What an object store returns to tiered storage.

use hawser_model::metadata::{ManifestName, TopicFolder};
use hawser_model::{LeaderEpoch, Nonce, Offset, Timestamp};
use hawser_protocol::batch::Compression;
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::TimeQuery;
use hawser_tiering::{Command, Limits, MemoryStore, NewObject, Reply, Tiering, Write, object_key};

use crate::batches::sample;
use crate::{MIB, Target, join, split};

/// A partition's objects, oldest first, and the keys of other objects.
pub const TIERED_OBJECTS: Target =
    Target { name: "tiered-objects", run, seeds, max_heap_bytes: 256 * MIB };

const LIMITS: Limits = Limits { block_bytes: 1, fanout: 2, cache_bytes: 1 << 16 };

fn run(input: &[u8]) {
    let (mut store, mut names) = (MemoryStore::default(), Vec::new());
    for object in split(input) {
        if let Some((name, bytes)) = hawser_tiering::reseal(object, &names) {
            store.objects.insert(object_key(name), bytes);
            names.push(name);
        } else if let Ok(key) = str::from_utf8(object) {
            store.objects.entry(key.into()).or_default();
        }
    }
    let Some(&manifest) = names.last() else { return };
    let ManifestName { folder, partition, start, end, .. } = manifest;
    let mut tiering = Tiering::new(LIMITS, Nonce::new(1));
    let mut run = |command| tiering.complete(command, |it| store.apply(it));

    let mut next = start;
    while next < end
        && let Ok(Reply::Read { chunk, .. }) =
            run(Command::Read { manifest, range: next..end, max_bytes: 200 })
    {
        assert!(chunk.range.contains(&next));
        assert!(chunk.batches.is_sorted_by(|a, b| a.header.end() <= b.header.base));
        assert!(chunk.batches.iter().all(|it| it.header.end() <= chunk.range.end));
        next = chunk.range.end;
    }
    let find = |query| Command::FindTime { manifest, range: start..end, query };
    let histories = [(partition, Some(manifest)), (partition ^ 1, None)].into();
    let plan = hawser_model::metadata::Source { histories, ..Default::default() };
    for command in [
        find(TimeQuery::Greatest),
        find(TimeQuery::AtOrAfter(Timestamp::new(2))),
        Command::FindEpoch { manifest, epoch: LeaderEpoch::new(7) },
        Command::List { manifest, from: Offset::ZERO, most: 100 },
        Command::Verify { manifest, at: start },
        Command::Loss { manifest, at: start },
        Command::Swept { manifest, start },
        Command::Histories { folder, partition },
        Command::Topics,
        Command::Doubts { folder, plan: plan.into(), is_forked: false, given_up: Vec::new() },
        write(folder, Some(manifest), Offset::new(end.get() / 2), None),
        Command::Sweep { manifest },
    ] {
        _ = run(command);
    }
}

fn write(
    folder: TopicFolder,
    base: Option<ManifestName>,
    start: Offset,
    object: Option<NewObject>,
) -> Command {
    let (partition, topic) = (base.map_or(0, |it| it.partition), Default::default());
    Command::Write(
        Write {
            folder,
            partition,
            base,
            lost_base: None,
            start,
            object,
            topic,
            withheld: Default::default(),
            notes: Vec::new(),
        }
        .into(),
    )
}

fn seeds() -> Vec<Vec<u8>> {
    let folder =
        TopicFolder { cluster: Default::default(), topic: Default::default(), generation: 0 };
    let (mut tiering, mut store) = (Tiering::new(LIMITS, Nonce::new(1)), MemoryStore::default());
    let (mut base, mut end) = (None, Offset::ZERO);
    let seeds = [2, 1, 1, 1, 1].map(|count| {
        let (start, mut batches) = (end, Vec::new());
        for _ in 0..count {
            let epoch = LeaderEpoch::new(end.get() as u32);
            let batch = sample(Compression::None).finish().place(end, epoch, Timestamp::new(1));
            end = batch.header.end();
            batches.push(batch);
        }
        let chunks = vec![Chunk { range: start..end, batches }];
        let object = NewObject {
            range: start..end,
            chunks,
            aborted: Vec::new(),
            committed: Default::default(),
        };
        let written =
            tiering.complete(write(folder, base, Offset::ZERO, Some(object)), |it| store.apply(it));
        let Ok(Reply::Written(uploaded)) = written else { panic!("{written:?}") };
        base = Some(uploaded.manifest);
        let key = object_key(uploaded.manifest).into_bytes();
        join(&Vec::from_iter(store.objects.values().map(|it| it.to_vec()).chain([key])))
    });
    seeds.into()
}
