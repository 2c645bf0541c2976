//! The server-side assignors, which decide which member should read which partition.
//!
//! # Invariant
//!
//! Each partition of a topic that anyone reads goes to exactly one of that topic's readers. Given
//! its own result, an assignor returns it unchanged, so a new coordinator moves nothing.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Map, PartitionId, Set, TopicId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assignor {
    /// As even as the subscriptions allow, moving no partition that need not move.
    Uniform,
    /// Each topic in consecutive runs, so that topics of one size line up for joins.
    Range,
}

pub struct Reader<'a> {
    /// The key that readers are sorted by. For a static member it is the instance id, which
    /// survives a restart.
    pub name: &'a str,
    pub topics: &'a BTreeSet<TopicId>,
    pub previous: &'a BTreeSet<PartitionId>,
}

/// Topics that have the same readers, so that their partitions are interchangeable.
pub struct Pool {
    /// Indexes into the list of readers, sorted by the readers' names.
    pub readers: Vec<usize>,
    pub topics: Vec<TopicId>,
}

impl Assignor {
    pub fn named(name: &str) -> Option<Self> {
        [Self::Uniform, Self::Range].into_iter().find(|assignor| assignor.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Uniform => "uniform",
            Self::Range => "range",
        }
    }

    pub fn most_wanted(preferences: impl Iterator<Item = Self>) -> Self {
        let lead: i64 =
            preferences.map(|preference| if preference == Self::Range { 1 } else { -1 }).sum();
        if lead > 0 { Self::Range } else { Self::Uniform }
    }

    /// Returns each reader's partitions, in the order of `readers`. `size` gives a topic's number
    /// of partitions.
    pub fn assign(
        self,
        readers: &[Reader],
        size: &impl Fn(TopicId) -> u32,
    ) -> Vec<BTreeSet<PartitionId>> {
        let pools = pools(readers);
        let assignments = match self {
            Self::Uniform => UniformAssignment::new(readers, &pools, size).even_out(&pools),
            Self::Range => in_ranges(readers.len(), &pools, size),
        };
        let mut given = Set::default();
        assert!(assignments.iter().flatten().all(|it| given.insert(it)), "assigned twice");
        let topics = pools.iter().flat_map(|pool| &pool.topics);
        assert_eq!(given.len(), topics.map(|it| size(*it) as usize).sum(), "left unassigned");
        assignments.into_iter().map(BTreeSet::from_iter).collect()
    }
}

pub fn pools(readers: &[Reader]) -> Vec<Pool> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for (place, reader) in readers.iter().enumerate() {
        alike.entry(reader.topics).or_default().push(place);
    }
    let mut audiences = BTreeMap::<_, Vec<_>>::new();
    for (topics, places) in &alike {
        topics.iter().for_each(|topic| audiences.entry(*topic).or_default().push(places));
    }
    let mut pools = BTreeMap::<_, Vec<_>>::new();
    for (topic, audience) in audiences {
        pools.entry(audience).or_default().push(topic);
    }
    let pools = pools.into_iter().map(|(audience, topics)| {
        let mut places: Vec<_> = audience.into_iter().flatten().copied().collect();
        places.sort_by_key(|place| readers[*place].name);
        Pool { readers: places, topics }
    });
    pools.collect()
}

fn in_ranges(
    readers: usize,
    pools: &[Pool],
    size: &impl Fn(TopicId) -> u32,
) -> Vec<Vec<PartitionId>> {
    let mut assignments = vec![Vec::new(); readers];
    for pool in pools {
        for &topic in &pool.topics {
            let (size, takers) = (size(topic), pool.readers.len() as u32);
            let mut partitions = (0..size).map(|index| PartitionId { topic, index });
            for (rank, reader) in (0..size).zip(&pool.readers) {
                let share = size / takers + u32::from(rank < size % takers);
                assignments[*reader].extend(partitions.by_ref().take(share as usize));
            }
        }
    }
    assignments
}

/// The uniform assignor's working state.
struct UniformAssignment {
    /// How many partitions each reader has in all.
    loads: Vec<usize>,
    /// What each reader has of each pool, by pool and reader.
    assignments: Map<(usize, usize), Vec<PartitionId>>,
}

impl UniformAssignment {
    /// Lets readers keep the partitions that they had, and gives each other partition to the reader
    /// that has fewest.
    fn new(readers: &[Reader], pools: &[Pool], size: &impl Fn(TopicId) -> u32) -> Self {
        let mut uniform = Self { loads: vec![0; readers.len()], assignments: Map::default() };
        let mut owners = Map::default();
        for (place, reader) in readers.iter().enumerate() {
            let kept = reader.previous.iter().filter(|kept| reader.topics.contains(&kept.topic));
            owners.extend(kept.map(|partition| (*partition, place)));
        }
        let mut orphans = Vec::new();
        for (number, pool) in pools.iter().enumerate() {
            for &topic in &pool.topics {
                for partition in (0..size(topic)).map(|index| PartitionId { topic, index }) {
                    match owners.get(&partition) {
                        Some(owner) => uniform.give(number, *owner, partition),
                        None => orphans.push((number, partition)),
                    }
                }
            }
        }
        // The partitions with the fewest possible readers are assigned first.
        orphans.sort_by_key(|(number, _)| pools[*number].readers.len());
        for orphans in orphans.chunk_by(|a, b| a.0 == b.0) {
            let (number, pool) = (orphans[0].0, &pools[orphans[0].0]);
            let mut takers = uniform.by_load(pool);
            for &(_, partition) in orphans {
                let (load, rank) = takers.pop_first().expect("a pool has a reader");
                uniform.give(number, pool.readers[rank], partition);
                takers.insert((load + 1, rank));
            }
        }
        // Partitions are moved from the end of each list, so with this order a reader gives up a
        // part of each topic rather than whole topics.
        uniform
            .assignments
            .values_mut()
            .for_each(|assignment| assignment.sort_by_key(|partition| partition.index));
        uniform
    }

    /// Moves partitions until no move makes the loads more even. This terminates, because each move
    /// lowers the sum of the squares of the loads.
    fn even_out(mut self, pools: &[Pool]) -> Vec<Vec<PartitionId>> {
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for (number, pool) in pools.iter().enumerate() {
                moved |= self.even_out_pool(number, pool);
            }
        }
        let mut assignments = vec![Vec::new(); self.loads.len()];
        self.assignments
            .into_iter()
            .for_each(|((_, reader), assignment)| assignments[reader].extend(assignment));
        assignments
    }

    /// Moves partitions from the heaviest readers to the lightest. True if any moved.
    fn even_out_pool(&mut self, number: usize, pool: &Pool) -> bool {
        let has_some = |uniform: &Self, rank: usize| {
            uniform
                .assignments
                .get(&(number, pool.readers[rank]))
                .is_some_and(|assignment| !assignment.is_empty())
        };
        let mut takers = self.by_load(pool);
        let mut givers: BTreeSet<_> =
            takers.iter().copied().filter(|&(_, rank)| has_some(self, rank)).collect();
        let mut moved = false;
        while let (Some(&(least, taker)), Some(&(most, giver))) = (takers.first(), givers.last())
            && most > least + 1
        {
            let partition =
                self.assignments.get_mut(&(number, pool.readers[giver])).and_then(Vec::pop);
            self.loads[pool.readers[giver]] -= 1;
            self.give(number, pool.readers[taker], partition.expect("a giver has some"));
            for (rank, old, new) in [(giver, most, most - 1), (taker, least, least + 1)] {
                takers.remove(&(old, rank));
                givers.remove(&(old, rank));
                takers.insert((new, rank));
                givers.extend(has_some(self, rank).then_some((new, rank)));
            }
            moved = true;
        }
        moved
    }

    /// Each of a pool's readers, as its load and its rank in the pool.
    fn by_load(&self, pool: &Pool) -> BTreeSet<(usize, usize)> {
        pool.readers.iter().map(|reader| self.loads[*reader]).zip(0..).collect()
    }

    fn give(&mut self, pool: usize, reader: usize, partition: PartitionId) {
        self.assignments.entry((pool, reader)).or_default().push(partition);
        self.loads[reader] += 1;
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    type Assignments = Vec<BTreeSet<PartitionId>>;

    fn assign(
        assignor: Assignor,
        reads: &[BTreeSet<TopicId>],
        sizes: &[u32],
        had: &Assignments,
    ) -> Assignments {
        let (nothing, names) = (BTreeSet::new(), ["a", "b", "c", "d", "e", "f", "g", "h"]);
        let readers = reads.iter().enumerate().map(|(place, topics)| Reader {
            name: names[place],
            topics,
            previous: had.get(place).unwrap_or(&nothing),
        });
        assignor.assign(&readers.collect::<Vec<_>>(), &|topic| sizes[topic.get() as usize])
    }

    fn subscriptions() -> impl Strategy<Value = Vec<BTreeSet<TopicId>>> {
        vec(btree_set((0..4u32).prop_map(TopicId::new), 0..4), 1..8)
    }

    proptest! {
        #[test]
        fn every_partition_has_one_reader_and_asking_again_moves_nothing(
            before in subscriptions(), reads in subscriptions(), sizes in vec(1..20u32, 4), range: bool,
        ) {
            let assignor = if range { Assignor::Range } else { Assignor::Uniform };
            let had = assign(assignor, &before, &sizes, &Vec::new());
            let assignments = assign(assignor, &reads, &sizes, &had);

            let mut dealt: Vec<_> = assignments.iter().flatten().copied().collect();
            dealt.sort();
            let topics: BTreeSet<_> = reads.iter().flatten().copied().collect();
            let all = topics.into_iter().flat_map(|topic| {
                (0..sizes[topic.get() as usize]).map(move |index| PartitionId { topic, index })
            });
            prop_assert_eq!(dealt, all.collect::<Vec<_>>());
            for (assignment, topics) in assignments.iter().zip(&reads) {
                prop_assert!(assignment.iter().all(|partition| topics.contains(&partition.topic)));
            }
            prop_assert_eq!(&assign(assignor, &reads, &sizes, &assignments), &assignments);
        }

        #[test]
        fn uniform_leaves_nobody_two_ahead_of_a_reader_who_could_help(
            reads in subscriptions(), sizes in vec(1..20u32, 4),
        ) {
            let assignments = assign(Assignor::Uniform, &reads, &sizes, &Vec::new());
            for assignment in &assignments {
                for (other, topics) in assignments.iter().zip(&reads) {
                    let could_help = assignment.iter().any(|partition| topics.contains(&partition.topic));
                    prop_assert!(!could_help || assignment.len() <= other.len() + 1);
                }
            }
        }

        #[test]
        fn uniform_moves_only_the_newcomers_share(count in 1..7usize, sizes in vec(1..40u32, 4)) {
            let all: BTreeSet<_> = (0..4).map(TopicId::new).collect();
            let had = assign(Assignor::Uniform, &vec![all.clone(); count], &sizes, &Vec::new());
            let assignments = assign(Assignor::Uniform, &vec![all; count + 1], &sizes, &had);
            prop_assert!(had.iter().zip(&assignments).all(|(had, assignment)| assignment.is_subset(had)));
            prop_assert_eq!(assignments[count].len(), sizes.iter().sum::<u32>() as usize / (count + 1));
        }
    }

    #[test]
    fn range_gives_a_reader_the_same_partitions_of_topics_of_one_size() {
        let both: BTreeSet<_> = (0..2).map(TopicId::new).collect();
        let assignments = assign(Assignor::Range, &[both.clone(), both], &[3, 3], &Vec::new());
        let indexes = |place: usize| assignments[place].iter().map(|p| p.index).collect::<Vec<_>>();
        assert_eq!((indexes(0), indexes(1)), (vec![0, 1, 0, 1], vec![2, 2]));
    }
}
