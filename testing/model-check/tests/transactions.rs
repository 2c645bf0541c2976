//! Tries every order of the transactions of one transactional id in two partitions, while any of the
//! three logs may lose any tail. The rules are modelled, and each can be left out to show that the
//! check notices.
//!
//! The producer keeps its epoch, as in transactions v1, so a batch does not name its transaction.
//! Markers and their receipts may be late, lost or repeated. The operator's decisions are not judged.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

const PARTITIONS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A partition takes no marker and no write of a producer that is open across its loss.
    HoldWhatSpansALoss,
    /// A coordinator that has lost records gives the transactional id a new producer id.
    RetireAfterALoss,
    /// Nor does it send an old decision to a partition that has had a loss.
    ResendOnlyToWholePartitions,
    RefuseACommitAcrossALoss,
    IgnoreMarkersFromBeforeALoss,
    IgnoreReceiptsFromBeforeALoss,
    IgnoreGrantsFromBeforeALoss,
    /// The operator's marker shuts the producer id out of the partition.
    FenceWithTheDecision,
}

#[derive(Clone, Copy)]
struct Check {
    transactions: u8,
    losses: u8,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Marker {
    producer: u8,
    serial: u8,
    /// The transaction that it was made for. No rule may look at this.
    transaction: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Entry {
    Batch { producer: u8, transaction: u8 },
    Marker(Marker),
    Decision { producer: u8 },
    Skip,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Partition {
    log: Vec<Entry>,
    losses: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Coordinator {
    producer: u8,
    serial: u8,
    /// The partitions that await a marker, each with its losses when it was added.
    added: [Option<u8>; 2],
    ending: Option<Marker>,
}

/// The coordinator's word that a write may be appended.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Grant {
    partition: usize,
    of: Marker,
    losses: [u8; 2],
}

/// A marker or its receipt, with the partition and the losses that its sender knew it to have had.
type Message = (usize, Marker, u8);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    partitions: [Partition; 2],
    coordinator: Coordinator,
    /// What the coordinator's log goes back to in a loss.
    surviving: Coordinator,
    coordinator_losses: u8,
    /// The client's producer id, its transaction, and the partitions that have acknowledged that.
    producer: u8,
    transaction: u8,
    written: [bool; 2],
    grant: Option<Grant>,
    markers: BTreeSet<Message>,
    receipts: BTreeSet<Message>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Init,
    Add(usize),
    Append,
    Commit,
    Abort,
    Send(usize),
    Mark(Message),
    Acknowledge(Message),
    LoseTail { partition: usize, from: usize },
    ReplicateCoordinator,
    LoseCoordinatorsTail,
    ReportDoubt { partition: usize, producer: u8 },
    Decide { partition: usize, producer: u8 },
}

impl Partition {
    /// The places and the transactions of the producer's batches that nothing has ended.
    fn open(&self, id: u8) -> Vec<(usize, u8)> {
        let mut open = Vec::new();
        for (place, entry) in self.log.iter().enumerate() {
            match *entry {
                Entry::Batch { producer, transaction } if producer == id => {
                    open.push((place, transaction));
                }
                Entry::Marker(Marker { producer, .. }) | Entry::Decision { producer }
                    if producer == id =>
                {
                    open.clear();
                }
                _ => {}
            }
        }
        open
    }

    fn spans_loss(&self, producer: u8) -> bool {
        self.open(producer).first().is_some_and(|it| self.log[it.0..].contains(&Entry::Skip))
    }

    fn awaits(&self, producer: u8, serial: u8) -> bool {
        !self.log.iter().any(
            |it| matches!(it, Entry::Marker(it) if it.producer == producer && it.serial >= serial),
        )
    }
}

impl Coordinator {
    fn will_mark(&self, partition: usize, producer: u8) -> bool {
        self.added[partition].is_some()
            && self.ending.map_or(self.producer, |it| it.producer) == producer
    }

    fn claims(&self, partition: usize, producer: u8) -> bool {
        self.producer == producer || self.will_mark(partition, producer)
    }

    fn is_open(&self) -> bool {
        self.ending.is_none() && self.added != [None; 2]
    }

    fn unmark(&mut self, partition: usize) {
        self.added[partition] = None;
        self.ending.take_if(|_| self.added == [None; 2]);
    }
}

impl State {
    fn losses(&self) -> u8 {
        self.coordinator_losses + self.partitions.iter().map(|it| it.losses).sum::<u8>()
    }

    fn open(&self) -> impl Iterator<Item = (usize, u8)> {
        let ids = (0..=self.coordinator.producer).flat_map(|id| PARTITIONS.map(|it| (it, id)));
        ids.filter(|&(partition, id)| !self.partitions[partition].open(id).is_empty())
    }

    fn own_marker(&self) -> Marker {
        let Coordinator { producer, serial, .. } = self.coordinator;
        Marker { producer, serial, transaction: self.transaction }
    }

    fn end(&mut self) {
        self.coordinator.ending = Some(self.own_marker());
        (self.transaction, self.written) = (self.transaction + 1, [false; 2]);
    }

    fn has_lost_since_added(&self, partition: usize) -> bool {
        self.coordinator.added[partition].is_some_and(|it| it != self.partitions[partition].losses)
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(otherwise));
    }
}

impl Check {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn holds(&self, partition: &Partition, producer: u8) -> bool {
        self.has(Rule::HoldWhatSpansALoss) && partition.spans_loss(producer)
    }

    fn append(&self, state: &mut State) -> Option<()> {
        let Grant { partition: index, of, losses } = state.grant.take()?;
        let (Marker { producer, serial, transaction }, partition) = (of, &state.partitions[index]);
        let is_old = losses != [partition.losses, state.coordinator_losses];
        let is_fenced = partition.log.contains(&Entry::Decision { producer });
        let is_refused = self.holds(partition, producer)
            || is_old && self.has(Rule::IgnoreGrantsFromBeforeALoss)
            || is_fenced && self.has(Rule::FenceWithTheDecision);
        if !is_refused && partition.awaits(producer, serial) {
            state.partitions[index].log.push(Entry::Batch { producer, transaction });
            state.written[index] |= transaction == state.transaction;
            let is_claimed = state.coordinator.claims(index, producer);
            state.require(is_claimed, "a transaction came into doubt after its leader's search");
        }
        Some(())
    }

    fn commit(&self, state: &mut State) {
        let is_refused = self.has(Rule::RefuseACommitAcrossALoss)
            && PARTITIONS.iter().any(|&it| state.has_lost_since_added(it));
        let is_whole = PARTITIONS.iter().filter(|&&it| state.written[it]).all(|&it| {
            let open = state.partitions[it].open(state.producer);
            state.coordinator.added[it].is_some() && open.iter().any(|it| it.1 == state.transaction)
        });
        state.require(is_refused || is_whole, "a commit was granted for a part of a transaction");
        state.end();
    }

    fn mark(&self, state: &mut State, (index, marker, losses): Message) {
        let partition = &state.partitions[index];
        let is_old = losses != partition.losses && self.has(Rule::IgnoreMarkersFromBeforeALoss);
        if is_old || self.holds(partition, marker.producer) {
            return;
        }
        if partition.awaits(marker.producer, marker.serial) {
            let is_own =
                partition.open(marker.producer).iter().all(|it| it.1 == marker.transaction);
            state.require(is_own, "a marker ended another transaction than its own");
            state.partitions[index].log.push(Entry::Marker(marker));
        }
        state.receipts.insert((index, marker, losses));
    }

    fn lose_coordinators_tail(&self, state: &mut State) {
        let unused = state.coordinator.producer + 1;
        state.coordinator = state.surviving;
        state.coordinator_losses += 1;
        if self.has(Rule::RetireAfterALoss) {
            let is_undecided = state.coordinator.is_open();
            for partition in PARTITIONS {
                let has_lost = state.has_lost_since_added(partition);
                if is_undecided || has_lost && self.has(Rule::ResendOnlyToWholePartitions) {
                    state.coordinator.unmark(partition);
                }
            }
            state.coordinator.producer = unused;
        }
    }

    /// Returns the broken promise, if there is one.
    fn run(self) -> Option<String> {
        let checker = self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        println!("{} states without {:?}", checker.unique_state_count(), self.without);
        let (promise, path) = checker.discoveries().into_iter().next()?;
        let broken = path.last_state().broken.unwrap_or(promise);
        Some(format!("{broken}: {:?}", path.into_actions()))
    }
}

impl Model for Check {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let coordinator = state.coordinator;
        if coordinator.ending.is_some() {
            let unmarked = PARTITIONS.into_iter().filter(|&it| coordinator.added[it].is_some());
            actions.extend(unmarked.map(Action::Send));
        } else if state.producer != coordinator.producer {
            actions.push(Action::Init);
        } else if state.transaction < self.transactions {
            let unwritten = PARTITIONS.into_iter().filter(|&it| !state.written[it]);
            actions.extend(unwritten.filter(|_| state.grant.is_none()).map(Action::Add));
            if coordinator.is_open() {
                actions.extend([Action::Commit, Action::Abort]);
            }
        }
        actions.push(Action::Append);
        actions.extend(state.markers.iter().copied().map(Action::Mark));
        actions.extend(state.receipts.iter().copied().map(Action::Acknowledge));
        if state.losses() < self.losses {
            actions.extend([Action::ReplicateCoordinator, Action::LoseCoordinatorsTail]);
            for partition in PARTITIONS {
                let places = 0..=state.partitions[partition].log.len();
                actions.extend(places.map(|from| Action::LoseTail { partition, from }));
            }
        }
        for (partition, producer) in state.open() {
            if !coordinator.claims(partition, producer) {
                actions.push(Action::Decide { partition, producer });
            } else if state.partitions[partition].spans_loss(producer) {
                actions.push(Action::ReportDoubt { partition, producer });
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Init => {
                state.producer = state.coordinator.producer;
                state.transaction += u8::from(std::mem::take(&mut state.written) != [false; 2]);
            }
            Action::Add(partition) => {
                let losses = [state.partitions[partition].losses, state.coordinator_losses];
                state.coordinator.serial += u8::from(!state.coordinator.is_open());
                state.coordinator.added[partition].get_or_insert(losses[0]);
                state.grant = Some(Grant { partition, of: state.own_marker(), losses });
            }
            Action::Append => self.append(&mut state)?,
            Action::Commit => self.commit(&mut state),
            Action::Abort => state.end(),
            Action::Send(partition) => {
                let losses = state.partitions[partition].losses;
                state.markers.insert((partition, state.coordinator.ending?, losses));
            }
            Action::Mark(message) => self.mark(&mut state, message),
            Action::Acknowledge((partition, marker, losses)) => {
                let is_old = losses != state.partitions[partition].losses
                    && self.has(Rule::IgnoreReceiptsFromBeforeALoss);
                if !is_old && state.coordinator.ending == Some(marker) {
                    state.coordinator.unmark(partition);
                }
            }
            Action::LoseTail { partition, from } => {
                let Partition { log, losses } = &mut state.partitions[partition];
                log.truncate(from);
                log.push(Entry::Skip);
                *losses += 1;
            }
            Action::ReplicateCoordinator => state.surviving = state.coordinator,
            Action::LoseCoordinatorsTail => self.lose_coordinators_tail(&mut state),
            Action::ReportDoubt { partition, producer } => {
                if state.coordinator.producer == producer {
                    if state.coordinator.is_open() {
                        state.end();
                    }
                    state.coordinator.producer += 1;
                }
                if state.coordinator.will_mark(partition, producer) {
                    state.coordinator.unmark(partition);
                }
            }
            Action::Decide { partition, producer } => {
                state.partitions[partition].log.push(Entry::Decision { producer });
            }
        }
        if state.losses() == self.losses {
            // Nothing can go back any more, so these would only tell equal states apart.
            state.surviving = Coordinator::default();
            state.receipts.retain(|it| Some(it.1) == state.coordinator.ending);
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a step broke a promise", |_, state: &State| state.broken.is_none()),
            Property::always("an operator is needed without a loss", |_, state: &State| {
                state.losses() > 0 || state.open().all(|it| state.coordinator.will_mark(it.0, it.1))
            }),
            Property::always("a transaction hangs, and is not in doubt", |_, state: &State| {
                state.open().all(|(index, producer)| {
                    let (coordinator, partition) = (state.coordinator, &state.partitions[index]);
                    // A leader asks again about a retired id whose marker is still on its way.
                    coordinator.producer != producer
                        || partition.spans_loss(producer)
                        || coordinator.will_mark(index, producer)
                            && partition.awaits(producer, coordinator.serial)
                })
            }),
        ]
    }
}

#[test]
fn only_its_own_marker_or_an_operator_ends_a_transaction() {
    for (transactions, losses) in [(3, 0), (2, 2)] {
        assert_eq!(Check { transactions, losses, without: None }.run(), None);
    }
}

#[test]
fn each_rule_for_transactions_in_doubt_is_needed() {
    for rule in [
        Rule::HoldWhatSpansALoss,
        Rule::RetireAfterALoss,
        Rule::ResendOnlyToWholePartitions,
        Rule::RefuseACommitAcrossALoss,
        Rule::IgnoreMarkersFromBeforeALoss,
        Rule::IgnoreReceiptsFromBeforeALoss,
        Rule::IgnoreGrantsFromBeforeALoss,
        Rule::FenceWithTheDecision,
    ] {
        let broken = Check { transactions: 2, losses: 2, without: Some(rule) }.run();
        println!("{}", broken.unwrap_or_else(|| panic!("nothing breaks without {rule:?}")));
    }
}
