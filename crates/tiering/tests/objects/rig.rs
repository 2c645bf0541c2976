//! One partition: its objects, and all its batches.

use std::ops::Range;

use hawser_model::metadata::{ManifestName, TopicFolder, Uploaded};
use hawser_model::{LeaderEpoch, MetadataLogId, Nonce, Offset, Timestamp, TopicId};
use hawser_protocol::batch::{Batch, Builder};
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const FOLDER: TopicFolder =
    TopicFolder { cluster: MetadataLogId::new(0xabc), topic: TopicId::new(7), generation: 0 };
pub const SMALL: Limits = Limits { block_bytes: 300, fanout: 3, cache_bytes: 20_000 };

pub struct Rig {
    pub tiering: Tiering,
    pub limits: Limits,
    pub store: MemoryStore,
    pub folder: TopicFolder,
    pub random: StdRng,
    pub batches: Vec<Batch>,
    pub aborted: Vec<Aborted>,
    pub uploaded: Option<Uploaded>,
    pub start: Offset,
    pub requests: usize,
}

impl Rig {
    pub fn new(seed: u64, limits: Limits) -> Self {
        Self {
            tiering: Tiering::new(limits, Nonce::new(1)),
            limits,
            store: MemoryStore::default(),
            folder: FOLDER,
            random: StdRng::seed_from_u64(seed),
            batches: Vec::new(),
            aborted: Vec::new(),
            uploaded: None,
            start: Offset::ZERO,
            requests: 0,
        }
    }

    pub fn with_objects(mut self, objects: usize, batches: usize) -> Self {
        (0..objects).for_each(|_| self.upload(batches));
        self.restart();
        self
    }

    pub fn restart(&mut self) {
        self.tiering = Tiering::new(self.limits, Nonce::new(self.random.random()));
        self.requests = 0;
    }

    pub fn manifest(&self) -> ManifestName {
        self.uploaded.as_ref().unwrap().manifest
    }

    pub fn end(&self) -> Offset {
        self.uploaded.as_ref().map_or(self.start, |it| it.end.max(self.start))
    }

    pub fn run(&mut self, command: Command) -> Result<Reply, Failure> {
        self.tiering.complete(command, |request| {
            self.requests += 1;
            self.store.apply(request)
        })
    }

    /// A write of new batches, with holes, changes of epoch and timestamps out of order.
    pub fn draft(&mut self, count: usize) -> Write {
        let mut epoch = self.batches.last().map_or(LeaderEpoch::new(1), |it| it.header.epoch);
        let (from, random) = (self.end(), &mut self.random);
        let (mut end, mut batches, mut aborted) = (from, Vec::new(), Vec::new());
        for _ in 0..count {
            epoch = LeaderEpoch::new(epoch.get() + 2 * u32::from(random.random_ratio(1, 15)));
            let mut builder = Builder::new();
            for _ in 0..random.random_range(1..4) {
                let time = Timestamp::new(end.get() as i64 + random.random_range(0..200));
                builder.push(time, None, Some(&random.random::<u64>().to_le_bytes()));
            }
            let batch = builder.finish().place(end, epoch, Timestamp::new(end.get() as i64));
            if random.random_ratio(1, 10) {
                aborted.push(Aborted { producer: Default::default(), first: end, marker: end });
            }
            end = batch.header.end() + 3 * u64::from(random.random_ratio(1, 10));
            batches.push(batch);
        }
        let chunks = vec![Chunk { range: from..end, batches }];
        Write {
            folder: self.folder,
            partition: 1,
            base: self.uploaded.as_ref().map(|it| it.manifest),
            lost_base: None,
            start: self.start,
            object: (count > 0).then_some(NewObject {
                range: from..end,
                chunks,
                aborted,
                committed: Default::default(),
            }),
            withheld: Default::default(),
            notes: Vec::new(),
            topic: TopicDescription { name: "scans".into(), partitions: 2, ..Default::default() },
        }
    }

    pub fn commit(&mut self, write: Write) {
        if let Some(object) = &write.object {
            self.batches.extend(object.chunks[0].batches.clone());
            self.aborted.extend(&object.aborted);
        }
        let Reply::Written(it) = self.run(Command::Write(write.into())).unwrap() else { panic!() };
        self.uploaded = Some(it);
    }

    pub fn upload(&mut self, batches: usize) {
        let write = self.draft(batches);
        self.commit(write);
    }

    pub fn histories(&mut self) -> Vec<ManifestName> {
        self.discover().iter().map(|it| it.manifest).collect()
    }

    pub fn discover(&mut self) -> Vec<Uploaded> {
        let reply = self.run(Command::Histories { folder: self.folder, partition: 1 });
        let Ok(Reply::Histories { histories, .. }) = reply else { panic!("{reply:?}") };
        histories.into_iter().map(|it| it.uploaded).collect()
    }

    pub fn sweep(&mut self) {
        assert_eq!(self.run(Command::Sweep { manifest: self.manifest() }), Ok(Reply::Done));
    }

    pub fn read(&mut self, range: Range<Offset>, max_bytes: u32) -> Result<Chunk, Failure> {
        let read = Command::Read { manifest: self.manifest(), range, max_bytes };
        let Reply::Read { chunk, aborted } = self.run(read)? else { panic!() };
        let expected = self.aborted.iter().filter(|it| chunk.range.contains(&it.first));
        assert_eq!(aborted, Vec::from_iter(expected.copied()));
        assert_eq!(chunk.batches, self.batches_in(chunk.range.clone()));
        Ok(chunk)
    }

    pub fn batches_in(&self, range: Range<Offset>) -> &[Batch] {
        let first = self.batches.partition_point(|it| it.header.end() <= range.start);
        &self.batches[first..self.batches.partition_point(|it| it.header.base < range.end)]
    }

    /// Reads and checks the whole history.
    pub fn replay(&mut self) -> Result<(), Failure> {
        let mut next = self.start;
        while next < self.end() {
            next = self.read(next..self.end(), 1000)?.range.end;
        }
        Ok(())
    }
}
