//! A source whose producers write across partitions, and a mirror that is cut off from it at random.

use std::collections::BTreeSet;

use hawser_model::metadata::SourceTopicId;
use hawser_model::{LeaderEpoch, ProducerRange, TransactionSerial};
use hawser_protocol::batch::{Builder, Submitted};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::rounds::{Round, Rounds};
use crate::survey::{End, SurveyedTopic};

const PARTITIONS: usize = 4;
const TOPIC: SourceTopicId = SourceTopicId((1, 1));

#[derive(Default)]
struct Transaction {
    producer: usize,
    number: u32,
    is_aborted: bool,
    /// Each partition's first batch, and its marker once there is one.
    parts: BTreeMap<usize, (usize, Option<usize>)>,
    batches_left: u32,
}

struct Source {
    order: Order,
    logs: [Vec<BatchHeader>; PARTITIONS],
    transactions: Vec<Transaction>,
    /// Each producer's place in those.
    current: [Option<usize>; 3],
    now: i64,
}

impl Source {
    fn id(&self, producer: usize) -> ProducerId {
        match self.order {
            Order::Serial => {
                ProducerId::issued_by(ProducerRange::new(1), 0, producer as u32).copied_from("old")
            }
            _ => ProducerId::new(producer as u64),
        }
    }

    /// One producer writes one batch or marker.
    fn step(&mut self, random: &mut StdRng) {
        self.now += 1;
        let producer = random.random_range(0..self.current.len());
        let (id, time) = (self.id(producer), Timestamp::new(self.now));
        let place = *self.current[producer].get_or_insert_with(|| {
            let number =
                self.transactions.iter().filter(|it| it.producer == producer).count() as u32 + 1;
            let longest = if random.random_ratio(1, 10) { 40 } else { 4 };
            let (is_aborted, batches_left) =
                (random.random_ratio(1, 7), random.random_range(1..longest));
            self.transactions.push(Transaction {
                producer,
                number,
                is_aborted,
                batches_left,
                ..Default::default()
            });
            self.transactions.len() - 1
        });
        let it = &mut self.transactions[place];
        let epoch = |bump| {
            ProducerEpoch::new(if self.order == Order::Epoch { (it.number + bump) as _ } else { 0 })
        };
        let (index, batch) = if it.batches_left > 0 {
            let (index, stamp) =
                (random.random_range(0..PARTITIONS), Stamp { id, epoch: epoch(0), sequence: None });
            it.batches_left -= 1;
            it.parts.entry(index).or_insert((self.logs[index].len(), None));
            (index, Builder::new().transactional(stamp).record(time, None, None).finish())
        } else {
            let outcome = if it.is_aborted { Outcome::Abort } else { Outcome::Commit };
            let serial =
                TransactionSerial::new(if self.order == Order::Serial { it.number } else { 0 });
            // Kafka's markers of one transaction are close in time.
            let time = Timestamp::new(2000 * i64::from(it.number) + random.random_range(0..50));
            let marker = Submitted::marker(id, epoch(1), outcome, serial, time);
            let (&index, part) = it.parts.iter_mut().find(|it| it.1.1.is_none()).unwrap();
            part.1 = Some(self.logs[index].len());
            self.current[producer].take_if(|_| it.parts.values().all(|it| it.1.is_some()));
            (index, marker)
        };
        let at = Offset::new(self.logs[index].len() as u64);
        self.logs[index].push(batch.place(at, LeaderEpoch::new(0), time).header);
    }

    /// The producers go on while it is asked.
    fn round(&mut self, random: &mut StdRng, most_steps: usize) -> Round {
        let (began, mut ends) = (Timestamp::new(self.now), Vec::new());
        for index in 0..PARTITIONS {
            (0..random.random_range(0..=most_steps)).for_each(|_| self.step(random));
            let open = self
                .transactions
                .iter()
                .filter_map(|it| it.parts.get(&index))
                .filter(|it| it.1.is_none());
            let end = self.logs[index].len();
            let [high_watermark, last_stable] =
                [end, open.map(|it| it.0).fold(end, usize::min)].map(|it| Offset::new(it as u64));
            let has_open_transaction = last_stable < high_watermark;
            ends.push(Some(End {
                high_watermark,
                has_open_transaction,
                uncommitted: 0,
                last_stable,
            }));
        }
        let topic = SurveyedTopic { id: TOPIC, ends, starts: Vec::new() };
        Round::new(began..Timestamp::new(self.now), [&topic].into_iter()).unwrap()
    }

    /// For each transaction, whether it is in doubt in each partition whose copy has its commit.
    fn verdicts(&self, cuts: &[Cut], copied: [usize; PARTITIONS]) -> Vec<Vec<bool>> {
        let endings = Vec::from_iter((0..PARTITIONS).map(|index| {
            let mut search = Search::new(cuts[index]);
            self.logs[index][cuts[index].from.get() as usize..copied[index]]
                .iter()
                .for_each(|it| search.take(it));
            search.finish()
        }));
        let listed = in_doubt(&endings);
        let verdicts = |it: &Transaction| {
            let committed = it.parts.iter().filter(|(index, part)| {
                !it.is_aborted && part.1.is_some_and(|marker| marker < copied[**index])
            });
            let covers = |(&index, part): (&usize, &(usize, _))| {
                let mut own =
                    listed[index].iter().filter(|listed| listed.0 == self.id(it.producer));
                own.any(|it| it.1.contains(&Offset::new(part.0 as u64)))
            };
            committed.map(covers).collect()
        };
        self.transactions.iter().map(verdicts).collect()
    }
}

fn new_source(order: Order) -> Source {
    Source { order, logs: Default::default(), transactions: Vec::new(), current: [None; 3], now: 0 }
}

fn advance(cuts: &mut [Cut; PARTITIONS], rounds: &mut Rounds, copied: [usize; PARTITIONS]) {
    let new = rounds.cuts(|_, index| Some(Offset::new(copied[index] as u64)));
    cuts.iter_mut()
        .zip(new.iter().flat_map(|it| &it[&TOPIC]))
        .for_each(|(old, new)| *old = old.and(*new));
}

#[test]
fn a_transaction_is_in_doubt_in_all_its_copied_parts_or_is_whole_and_in_none() {
    let (mut torn, mut shown, mut all) = (0, 0, 0);
    for seed in 0..900 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut source = new_source([Order::Serial, Order::Epoch, Order::Time][seed as usize % 3]);
        let (mut rounds, mut cuts, mut copied) =
            (Rounds::default(), [Cut::default(); PARTITIONS], [0; PARTITIONS]);
        for _ in 0..random.random_range(1..40) {
            (0..random.random_range(20..40)).for_each(|_| source.step(&mut random));
            rounds.add(source.round(&mut random, 4));
            for (index, end) in copied.iter_mut().enumerate() {
                *end =
                    source.logs[index].len().saturating_sub(random.random_range(0..12)).max(*end);
            }
            advance(&mut cuts, &mut rounds, copied);
            if random.random_ratio(1, 30) {
                rounds = Rounds::default();
            }
        }

        for (it, verdicts) in source.transactions.iter().zip(source.verdicts(&cuts, copied)) {
            let is_whole = it.batches_left == 0 && verdicts.len() == it.parts.len();
            let verdicts = BTreeSet::from_iter(verdicts);
            assert!(
                is_whole || !verdicts.contains(&false),
                "seed {seed} shows a part of {:?}",
                it.parts
            );
            assert!(verdicts.len() < 2, "seed {seed} has two verdicts on {:?}", it.parts);
            torn += usize::from(!is_whole && !verdicts.is_empty());
            shown += usize::from(verdicts.contains(&false));
            all += verdicts.len();
        }
    }
    assert!(torn > 300 && 4 * shown > 3 * all, "{torn} were torn, and {shown} of {all} shown");
}

#[test]
fn nothing_is_in_doubt_once_a_quiet_source_has_been_copied() {
    for order in [Order::Serial, Order::Epoch, Order::Time] {
        let (mut random, mut source) = (StdRng::seed_from_u64(1), new_source(order));
        while source.transactions.len() < 5 || source.current != [None; 3] {
            source.step(&mut random);
        }
        let (mut rounds, mut cuts) = (Rounds::default(), [Cut::default(); PARTITIONS]);
        let copied = source.logs.each_ref().map(Vec::len);
        let mut doubts = || {
            rounds.add(source.round(&mut random, 0));
            advance(&mut cuts, &mut rounds, copied);
            source.verdicts(&cuts, copied).concat().contains(&true)
        };

        assert_eq!([doubts(), doubts()], [true, false]);
    }
}
