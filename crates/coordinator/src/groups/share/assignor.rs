//! Decides which members of a share group read which partitions.
//!
//! # Invariant
//!
//! Among topics that have the same readers, every partition has equally many members, and as few as
//! leave no member idle. The members' numbers of those partitions differ by at most one. Within that,
//! members keep what they had. Given its own result, the assignor returns it unchanged, so a new
//! coordinator moves nothing.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{PartitionId, TopicId};

use crate::groups::consumer::assignor::{Pool, Reader, pools};

/// Kafka's name for its only one.
pub const NAME: &str = "simple";

/// Returns each reader's partitions, in the order of `readers`. `size` gives a topic's number of
/// partitions.
pub fn assign(readers: &[Reader], size: &impl Fn(TopicId) -> u32) -> Vec<BTreeSet<PartitionId>> {
    let pools = pools(readers);
    let numbered = pools.iter().enumerate();
    let pool_of = BTreeMap::from_iter(
        numbered.flat_map(|(number, pool)| pool.topics.iter().map(move |topic| (*topic, number))),
    );
    let mut previous = BTreeMap::<_, Vec<_>>::new();
    for (place, reader) in readers.iter().enumerate() {
        for partition in reader.previous.iter().filter(|it| reader.topics.contains(&it.topic)) {
            previous.entry((pool_of[&partition.topic], place)).or_default().push(*partition);
        }
    }
    let mut all = vec![BTreeSet::new(); readers.len()];
    for (number, pool) in pools.iter().enumerate() {
        let seats = pool.readers.iter().map(|&place| Seat {
            place,
            previous: previous.remove(&(number, place)).unwrap_or_default(),
            taken: BTreeSet::new(),
        });
        let mut seats = Vec::from_iter(seats);
        // Those with the least to fall back on choose first, and then those with the least elsewhere.
        seats.sort_by_key(|seat| (seat.previous.len(), all[seat.place].len()));
        deal(pool, &mut seats, size);
        seats.into_iter().for_each(|seat| all[seat.place].extend(seat.taken));
    }
    all
}

/// One reader of one pool.
struct Seat {
    place: usize,
    previous: Vec<PartitionId>,
    taken: BTreeSet<PartitionId>,
}

/// How many more members each partition takes. A full one is left out.
struct Vacancies(BTreeMap<PartitionId, usize>);

impl Vacancies {
    /// Returns whether the seat has got one more of these partitions.
    fn give(&mut self, seat: &mut BTreeSet<PartitionId>, partition: PartitionId) -> bool {
        let Some(room) = self.0.get_mut(&partition) else { return false };
        let is_new = seat.insert(partition);
        *room -= usize::from(is_new);
        if *room == 0 {
            self.0.remove(&partition);
        }
        is_new
    }

    fn keep_one(&mut self, seat: &mut Seat) -> bool {
        std::iter::from_fn(|| seat.previous.pop()).any(|it| self.give(&mut seat.taken, it))
    }

    fn take_one(&mut self, seat: &mut Seat) -> bool {
        let open = self.0.keys().find(|it| !seat.taken.contains(it)).copied();
        open.is_some_and(|it| self.give(&mut seat.taken, it))
    }
}

fn deal(pool: &Pool, seats: &mut [Seat], size: &impl Fn(TopicId) -> u32) {
    let partitions = pool
        .topics
        .iter()
        .flat_map(|&topic| (0..size(topic)).map(move |index| PartitionId { topic, index }));
    let count = partitions.clone().count();
    if count == 0 {
        return;
    }
    let sharing = seats.len().div_ceil(count);
    let mut vacancies = Vacancies(partitions.map(|it| (it, sharing)).collect());
    let (least, mut spare) = (count * sharing / seats.len(), count * sharing % seats.len());
    for seat in seats.iter_mut() {
        while seat.taken.len() < least && vacancies.keep_one(seat) {}
    }
    for seat in seats.iter_mut() {
        spare -= usize::from(spare > 0 && seat.taken.len() == least && vacancies.keep_one(seat));
    }
    for seat in seats.iter_mut() {
        while seat.taken.len() < least && vacancies.take_one(seat) {}
    }
    // Partitions are shared only if `least` is 1. Then more members have just one than any partition
    // has members, so each vacancy finds a member that lacks its partition.
    for seat in seats.iter_mut().filter(|seat| seat.taken.len() == least) {
        vacancies.take_one(seat);
    }
    assert!(vacancies.0.is_empty(), "a partition has too few members");
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type Member = (BTreeSet<TopicId>, BTreeSet<PartitionId>);

    fn assigned(members: &[Member], sizes: &[u32]) -> Vec<Member> {
        let names = Vec::from_iter((0..members.len()).map(|place| format!("{place:04}")));
        let readers = members.iter().zip(&names);
        let readers = readers.map(|((topics, previous), name)| Reader { name, topics, previous });
        let all = assign(&Vec::from_iter(readers), &|topic| sizes[topic.get() as usize]);
        members.iter().map(|it| it.0.clone()).zip(all).collect()
    }

    fn of_one_topic(count: usize) -> Vec<Member> {
        vec![([TopicId::new(0)].into(), BTreeSet::new()); count]
    }

    fn members_of_each(members: &[Member]) -> BTreeMap<PartitionId, usize> {
        let mut counts = BTreeMap::new();
        members.iter().flat_map(|it| &it.1).for_each(|it| *counts.entry(*it).or_default() += 1);
        counts
    }

    #[test]
    fn three_hundred_members_share_six_partitions_evenly() {
        let members = assigned(&of_one_topic(300), &[6]);
        assert_eq!(Vec::from_iter(members_of_each(&members).into_values()), [50; 6]);
        assert!(members.iter().all(|it| it.1.len() == 1));
    }

    proptest! {
        #[test]
        fn a_newcomer_takes_little_from_the_others(count in 1..40_usize, size in 1..30_u32) {
            let before = assigned(&of_one_topic(count), &[size]);
            let after = assigned(&[before.clone(), of_one_topic(1)].concat(), &[size]);
            let lost = before.iter().zip(&after).map(|(old, new)| old.1.difference(&new.1).count());
            prop_assert!(lost.sum::<usize>() <= after[count].1.len());
            let loads = BTreeSet::from_iter(after.iter().map(|it| it.1.len()));
            prop_assert!(loads.last().unwrap() - loads.first().unwrap() <= 1);
        }

        #[test]
        fn nobody_is_idle_and_no_partition_unread_whatever_came_before(
            sizes in prop::collection::vec(1..9_u32, 3),
            members in prop::collection::vec(
                (
                    prop::collection::btree_set(0..3_u32, 1..=3),
                    prop::collection::btree_set((0..3_u32, 0..10_u32), 0..12),
                ),
                1..30,
            ),
        ) {
            let members = Vec::from_iter(members.into_iter().map(|(topics, previous)| {
                let at = |(topic, index)| PartitionId { topic: TopicId::new(topic), index };
                (topics.into_iter().map(TopicId::new).collect(), previous.into_iter().map(at).collect())
            }));
            let members = assigned(&members, &sizes);
            let counts = members_of_each(&members);
            for (topics, partitions) in &members {
                prop_assert!(!partitions.is_empty());
                prop_assert!(partitions.iter().all(|it| topics.contains(&it.topic)));
                for &topic in topics {
                    let of_topic = counts.iter().filter(|(id, _)| id.topic == topic);
                    let (indexes, sharing): (Vec<_>, BTreeSet<_>) =
                        of_topic.map(|(id, count)| (id.index, *count)).unzip();
                    prop_assert!(indexes.into_iter().eq(0..sizes[topic.get() as usize]));
                    prop_assert_eq!(sharing.len(), 1);
                }
            }
            prop_assert_eq!(&assigned(&members, &sizes), &members);
        }
    }
}
