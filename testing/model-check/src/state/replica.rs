//! What a replica does, as leader or follower.

use hawser_model::Offset;
use hawser_model::metadata::ReplicaState;
use hawser_replication::commit;

use super::log::{Log, Position, Record};
use super::{Action, Broker, ModelReplica, State, brokers};
use crate::check::{BROKERS, Bounds, Check, Weakness};

/// What a leader holds in memory. It outlives its epoch for as long as the leader is not told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reign {
    epoch: u8,
    /// It has seen the partition's latest version, so that its proposals are not void.
    pub is_current: bool,
    ceiling: Option<Offset>,
    /// The replicas that commit waits for.
    pub awaited: [bool; BROKERS],
    /// Runs ahead of its disk.
    log: Log,
    epoch_start: u8,
    committed: u8,
    /// What each replica last said that it has on disk in this epoch.
    durable: [Option<u8>; BROKERS],
    /// The replica has restarted since it said so, which the leader does not know.
    pub is_outdated: [bool; BROKERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaAction {
    /// Reads the latest metadata.
    Learn,
    Append,
    Sync,
    /// Takes one step toward a leader's log, fsyncs, and says so.
    Follow(Broker),
    /// Somebody takes an image of its disk.
    Image,
}

impl State {
    pub fn replica_actions(&self, bounds: Bounds, actions: &mut Vec<Action>) {
        let images = self.replicas.iter().filter(|replica| replica.image.is_some()).count();
        let is_early = self.left.writes == bounds.writes && self.metadata.epoch == 0;
        let may_take_an_image =
            images < self.left.old_disks.into() && (is_early || !bounds.early_images);
        for (broker, replica) in
            brokers().zip(&self.replicas).filter(|(_, replica)| replica.is_open())
        {
            let mut offer = |action| actions.push(Action::Copy(broker, action));
            if replica.reign.map_or(self.metadata.leader == Some(broker), |it| !it.is_current) {
                offer(ReplicaAction::Learn);
            }
            if may_take_an_image && replica.image.is_none() {
                offer(ReplicaAction::Image);
            }
            for (leader, other) in brokers().zip(&self.replicas).filter(|it| it.0 != broker) {
                if other.reign.is_some_and(|reign| reign.epoch >= replica.epoch) {
                    offer(ReplicaAction::Follow(leader));
                }
            }
            if replica.reign.is_some_and(|reign| reign.log != replica.disk.log) {
                offer(ReplicaAction::Sync);
            }
            if replica.reign.is_some() && self.left.writes > 0 {
                offer(ReplicaAction::Append);
            }
        }
    }

    pub fn act_as_replica(&mut self, check: &Check, broker: Broker, action: ReplicaAction) {
        let replica = &mut self.replicas[usize::from(broker)];
        match (action, &mut replica.reign) {
            (ReplicaAction::Learn, _) => self.learn(check, broker),
            (ReplicaAction::Follow(leader), _) => self.follow(check, broker, leader),
            (ReplicaAction::Image, _) => replica.image = Some(replica.disk),
            (ReplicaAction::Append, Some(reign)) => {
                self.left.writes -= 1;
                reign.log.append(reign.epoch, self.left.writes);
            }
            (ReplicaAction::Sync, Some(reign)) => {
                replica.disk.log = reign.log;
                reign.durable[usize::from(broker)] = Some(reign.log.length);
            }
            (_, None) => unreachable!("only a leader is offered {action:?}"),
        }
        self.commit();
    }

    /// Clears what can no longer make a difference, so that states which differ only there meet.
    pub fn forget_the_irrelevant(&mut self) {
        let latest = self.metadata.epoch;
        for reign in self.reigns().filter(|reign| reign.epoch < latest) {
            reign.is_outdated = [false; BROKERS];
            if reign.ceiling.is_none() {
                reign.awaited = [false; BROKERS];
            }
            let unheeded = reign.durable.iter_mut().zip(reign.awaited).filter(|it| !it.1);
            unheeded.for_each(|(durable, _)| *durable = None);
        }
        let reigning = self.replicas.map(|replica| replica.reign.map(|reign| reign.epoch));
        for replica in &mut self.replicas {
            let shunned = reigning.iter().flatten().filter(|&&epoch| epoch < replica.epoch);
            replica.epoch = shunned.max().map_or(0, |epoch| epoch + 1);
            if self.left.failed_disks == 0 || !replica.is_open() {
                replica.committed = Position::default();
            }
        }
    }

    /// Every leader acknowledges all that it may, as soon as it may.
    fn commit(&mut self) {
        for replica in &mut self.replicas {
            let Some(reign) = &mut replica.reign else { continue };
            let awaited = reign.durable.iter().zip(reign.awaited).filter(|(_, awaited)| *awaited);
            let ends = awaited.map(|(end, _)| end.map(|end| Offset::new(end.into())));
            let limit = commit::limit(reign.ceiling, ends).map_or(0, |limit| limit.get() as u8);
            if limit > reign.committed {
                reign.committed = limit;
                let committed = reign.log.up_to(limit);
                replica.committed = Position { epoch: reign.epoch, ..committed.last() };
                self.promises.acknowledge(committed);
            }
        }
    }

    /// Ends the broker's reign, if the latest metadata has ended it.
    pub fn hear_of_epoch(&mut self, check: &Check, broker: Broker) {
        let metadata = self.metadata;
        let replica = self.replica_mut(broker);
        replica.epoch = metadata.epoch;
        let ended = replica.reign.take_if(|reign| reign.epoch != metadata.epoch);
        let state = metadata.replica_states[usize::from(broker)];
        if let Some(reign) = ended {
            replica.note_end_of(check, reign);
        }
        replica.bound_from_leading.take_if(|_| !state.is_some_and(ReplicaState::is_holder));
    }

    fn learn(&mut self, check: &Check, broker: Broker) {
        self.hear_of_epoch(check, broker);
        let metadata = self.metadata;
        let replica = self.replica_mut(broker);
        if metadata.leader != Some(broker) {
            return;
        }
        replica.disk.adopted = metadata.epoch;
        let (epoch, mut log) = (metadata.epoch, replica.disk.log);
        if log.last().end < metadata.skipped_to && !check.has(Weakness::ResumeWithoutASkip) {
            log.push(Record { epoch, value: None, end: metadata.skipped_to });
        }
        let fresh = Reign { epoch, log, epoch_start: log.length, ..Reign::default() };
        let reign = replica.reign.get_or_insert(fresh);
        reign.durable[usize::from(broker)] = Some(replica.disk.log.length);
        reign.is_current = true;
        reign.ceiling = match check.has(Weakness::CommitBelowTheMinimum) {
            true => Some(Offset::MAX),
            false => commit::ceiling(&metadata.partition(), Offset::new(reign.epoch_start.into())),
        };
        let is_awaited = |state: ReplicaState| match state {
            ReplicaState::Eligible | ReplicaState::Doubtful => {
                !check.has(Weakness::CommitWithoutSuspects)
                    && !check.has(Weakness::CommitBelowTheMinimum)
            }
            _ => state.is_holder(),
        };
        reign.awaited = metadata.replica_states.map(|state| state.is_some_and(is_awaited));
    }

    fn follow(&mut self, check: &Check, broker: Broker, leader: Broker) {
        let mut reign = self.replica_mut(leader).reign.expect("only a leader is followed");
        let replica = self.replica_mut(broker);
        if let Some(ended) = replica.reign {
            replica.note_end_of(check, ended);
        }
        let (common, log) = (replica.disk.log.common_length(&reign.log), &mut replica.disk.log);
        let may_adopt = replica.disk.adopted != reign.epoch && common >= reign.epoch_start;
        let is_hasty = check.has(Weakness::FollowWithoutAdopting);
        if common < log.length || (may_adopt && !is_hasty) {
            *log = log.up_to(common);
        } else if let Some(&next) = reign.log.records().get(usize::from(common)) {
            log.push(next);
        }
        (replica.epoch, replica.reign) = (reign.epoch, None);
        let has_adopted = log.length >= reign.epoch_start;
        let is_outdated = has_adopted && !check.has(Weakness::KeepABoundAfterFollowing);
        replica.bound_from_leading.take_if(|it| is_outdated || !log.has_record_ending_at(*it));
        if has_adopted && !is_hasty {
            replica.disk.adopted = reign.epoch;
        }
        reign.durable[usize::from(broker)] = (has_adopted || is_hasty).then_some(log.length);
        replica.committed = replica.committed.max(log.up_to(reign.committed).last());
        reign.is_outdated[usize::from(broker)] = false;
        self.replica_mut(leader).reign = Some(reign);
    }
}

impl ModelReplica {
    fn note_end_of(&mut self, check: &Check, reign: Reign) {
        let last_of = |length| reign.log.up_to(length).last();
        let inherited = self.bound_from_leading.unwrap_or(last_of(reign.epoch_start));
        let bound = std::cmp::max_by_key(inherited, last_of(reign.committed), |it| it.end);
        self.bound_from_leading = check.bounds.broken_links.then_some(bound);
    }
}

impl Reign {
    /// Whether a replica has, by its last word, all that this leader has committed.
    pub fn is_level(&self, broker: Broker) -> bool {
        self.durable[usize::from(broker)] >= Some(self.committed)
    }

    /// The last record that can have been committed.
    pub fn commit_bound(&self) -> Position {
        let knows_high_watermark = self.committed >= self.epoch_start;
        self.log.up_to(if knows_high_watermark { self.committed } else { self.log.length }).last()
    }

    pub fn follower_restarted(&mut self, follower: Broker) {
        let slot = usize::from(follower);
        self.is_outdated[slot] = self.durable[slot].is_some();
    }
}
