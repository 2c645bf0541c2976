//! One moment of the model, small enough to keep millions of.

use hawser_model::metadata::Standing;

use crate::controller::{ControllerAction, Metadata};
use crate::copy::{CopyAction, Reign};
use crate::{BROKERS, Bounds};

const LONGEST_LOG: usize = 3;

/// A broker's number, which is also that of its copy and its disk.
pub type Broker = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub metadata: Metadata,
    pub copies: [Replica; BROKERS],
    pub acknowledged: Log,
    pub has_contradicted_itself: bool,
    /// An earlier state of one disk, which it may be put back to.
    pub image: Option<(Broker, Disk)>,
    pub left: Allowance,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub disk: Disk,
    pub is_lost: bool,
    /// The latest epoch that it has heard of. It follows no earlier one.
    pub epoch: u8,
    pub reign: Option<Reign>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub log: Log,
    pub adopted: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    records: [Record; LONGEST_LOG],
    pub end: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: u8,
    pub value: u8,
}

/// What may still happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Allowance {
    pub writes: u8,
    pub restarts: u8,
    pub old_disks: u8,
    pub lost_disks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Copy(Broker, CopyAction),
    Controller(ControllerAction),
}

pub fn brokers() -> impl Iterator<Item = Broker> + Clone {
    0..BROKERS as Broker
}

impl State {
    pub fn new(bounds: Bounds) -> Self {
        let Bounds { writes, restarts, old_disks, lost_disks, moving, .. } = bounds;
        assert!(usize::from(writes) <= LONGEST_LOG);
        let third = if moving { Standing::Behind } else { Standing::InSync };
        let standings = [Some(Standing::InSync), Some(Standing::InSync), Some(third)];
        Self {
            metadata: Metadata::new(standings, moving),
            copies: Default::default(),
            acknowledged: Log::default(),
            has_contradicted_itself: false,
            image: None,
            left: Allowance { writes, restarts, old_disks, lost_disks },
        }
    }

    pub fn copy(&mut self, broker: Broker) -> &mut Replica {
        &mut self.copies[usize::from(broker)]
    }

    pub fn reigns(&mut self) -> impl Iterator<Item = &mut Reign> {
        self.copies.iter_mut().filter_map(|copy| copy.reign.as_mut())
    }

    /// Counts only members: a copy that has left is deleted.
    pub fn disks_with_everything(&self) -> usize {
        let members = self.copies.iter().zip(self.metadata.standings).filter(|it| it.1.is_some());
        members.filter(|(it, _)| !it.is_lost && it.disk.log.starts_with(self.acknowledged)).count()
    }
}

impl Log {
    pub fn records(&self) -> &[Record] {
        &self.records[..self.end.into()]
    }

    pub fn push(&mut self, record: Record) {
        self.records[usize::from(self.end)] = record;
        self.end += 1;
    }

    pub fn up_to(mut self, end: u8) -> Self {
        self.end = self.end.min(end);
        self.records[self.end.into()..].fill(Record::default());
        self
    }

    pub fn starts_with(&self, other: Self) -> bool {
        self.records().starts_with(other.records())
    }

    /// Where the two part, judged by epochs alone as a real follower must.
    pub fn common_end(&self, other: &Self) -> u8 {
        let pairs = self.records().iter().zip(other.records());
        pairs.take_while(|(ours, theirs)| ours.epoch == theirs.epoch).count() as u8
    }
}
