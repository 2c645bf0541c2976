//! What the controller does: the real rules, given every view of the brokers that it might have.

use hawser_controller::rules::{self, Comparison, Environment, Health, Reopening, Report};
use hawser_model::metadata::{
    CommitBound, Evidence, Move, MoveReason, OffsetSkip, Partition, Replica, ReplicaState, Vouchers,
};
use hawser_model::{DiskId, LeaderEpoch, LogPosition, NodeId, ReplicaId};
use hawser_protocol::peer::control::{self, FinalCommit};

use super::log::{Log, Position, SmallOffset};
use super::replica::Reign;
use super::{Action, Broker, Condition, ModelReplica, State, brokers};
use crate::check::{BROKERS, Bounds, Check, Weakness};

const ORIGINAL: [Broker; 2] = [0, 1];
const TARGET: [Broker; 2] = [1, 2];

/// A [`Partition`], packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Metadata {
    pub epoch: u8,
    pub leader: Option<Broker>,
    pub replica_states: [Option<ReplicaState>; BROKERS],
    pub known_committed: Position,
    /// The end of the latest skip, or 0.
    pub skipped_to: SmallOffset,
    pub commit_bounds: [Option<Position>; BROKERS],
    /// Which replicas are listed, and how many are needed.
    vouchers: Option<([bool; BROKERS], u8)>,
    target: Option<[Broker; 2]>,
    min_isr: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControllerAction {
    /// Thinks these brokers away, or gone if an operator removes their lost disks. The others have reported, if the
    /// partition has no leader.
    Review {
        away: [bool; BROKERS],
    },
    /// An operator goes on without these brokers.
    Resume {
        away: [bool; BROKERS],
    },
    /// Thinks that all brokers are running, and that this one cannot reach the others.
    ReviewWithoutLinksOf(Broker),
    /// The leader proposes, and is answered. One that is void or late only makes it wait longer.
    Grant(Proposal),
    Restart(Broker, Restart),
    LoseDisk(Broker),
    FailDisk(Broker),
    /// A failed disk is opened again.
    Reopen(Broker),
    CancelMove,
    /// A broker starts under restored controllers, and shows its disk.
    Hear {
        broker: Broker,
        is_clean: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proposal {
    /// A leader that names itself resigns.
    Drop(Broker),
    Join(Broker),
    ReleaseSuspects,
    EndMove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restart {
    Clean,
    Unclean,
    /// Its disk is restored from the image, which is not behind the position last noted.
    Old,
}

/// How things look to the controller for the length of one decision.
#[derive(Default)]
struct Outlook {
    gone: [bool; BROKERS],
    away: [bool; BROKERS],
    reports: [Option<Report>; BROKERS],
    cut_off: Option<Broker>,
    logs: [Log; BROKERS],
}

impl ControllerAction {
    pub fn harms_a_disk(self) -> bool {
        matches!(self, Self::LoseDisk(_) | Self::Restart(_, Restart::Old))
    }
}

impl State {
    pub fn controller_actions(&self, bounds: Bounds, actions: &mut Vec<Action>) {
        let mut offer = |action| actions.push(Action::Controller(action));
        for mask in 0..1 << BROKERS {
            let away = std::array::from_fn(|broker| mask >> broker & 1 == 1);
            offer(ControllerAction::Review { away });
            if bounds.operator && mask > 0 && self.metadata.leader.is_none() {
                offer(ControllerAction::Resume { away });
            }
        }
        if bounds.broken_links {
            brokers().map(ControllerAction::ReviewWithoutLinksOf).for_each(&mut offer);
        }
        if self.metadata.target == Some(TARGET) {
            offer(ControllerAction::CancelMove);
        }
        for (broker, replica) in brokers().zip(&self.replicas) {
            if replica.condition == Condition::Failed {
                offer(ControllerAction::Reopen(broker));
                offer(ControllerAction::LoseDisk(broker));
            }
            if !replica.is_open() {
                continue;
            }
            if let Some(reign) = replica.reign.filter(|reign| reign.is_current) {
                let about = |other: Broker| match self.metadata.replica_states[usize::from(other)]?
                {
                    ReplicaState::InSync => Some(Proposal::Drop(other)),
                    _ => reign.is_level(other).then_some(Proposal::Join(other)),
                };
                let ends_move = self.have_followers_answered(reign).then_some(Proposal::EndMove);
                let proposals =
                    brokers().filter_map(about).chain([Proposal::ReleaseSuspects]).chain(ends_move);
                proposals.map(ControllerAction::Grant).for_each(&mut offer);
            }
            if self.left.restarts > 0 {
                offer(ControllerAction::Restart(broker, Restart::Clean));
                offer(ControllerAction::Restart(broker, Restart::Unclean));
            }
            if replica.image.is_some_and(|disk| disk != replica.disk) {
                offer(ControllerAction::Restart(broker, Restart::Old));
            }
            if self.left.lost_disks > 0 {
                offer(ControllerAction::LoseDisk(broker));
            }
            if self.left.failed_disks > 0 {
                offer(ControllerAction::FailDisk(broker));
            }
        }
    }

    fn have_followers_answered(&self, reign: Reign) -> bool {
        let partition = self.metadata.partition();
        brokers().zip(&self.replicas).zip(self.metadata.replica_states).all(|((id, it), state)| {
            let is_asked = state == Some(ReplicaState::InSync)
                || partition.unproven_holders().any(|holder| holder.id == replica_id(id));
            !is_asked || (it.is_open() && reign.is_level(id))
        })
    }

    pub fn act_as_controller(&mut self, check: &Check, action: ControllerAction) {
        let mut partition = self.metadata.partition();
        let mut outlook = Outlook {
            away: self.replicas.map(|it| it.condition == Condition::Failed),
            logs: self.replicas.map(|it| it.disk.log),
            ..Outlook::default()
        };
        match action {
            ControllerAction::Hear { broker, is_clean } => {
                self.replica_mut(broker).condition = Condition::Open;
                self.forget_memory_of(broker);
                let is_believed = is_clean && check.has(Weakness::BelieveACleanStopAfterARestart);
                let reopening = if is_believed { Reopening::Intact } else { Reopening::Unclean };
                rules::reopen(&mut partition, replica_id(broker), reopening);
            }
            ControllerAction::Review { away } | ControllerAction::Resume { away } => {
                outlook.away.iter_mut().zip(away).for_each(|(known, away)| *known |= away);
                self.take_reports(check, &mut outlook);
                if action == (ControllerAction::Resume { away }) {
                    self.resume(&mut partition, &outlook);
                }
            }
            ControllerAction::ReviewWithoutLinksOf(broker) => {
                outlook.cut_off = Some(broker);
                self.take_reports(check, &mut outlook);
            }
            ControllerAction::Grant(proposal) => {
                self.grant(check, proposal, &mut partition, &outlook)
            }
            ControllerAction::Restart(broker, how) => {
                let reopening = self.restart(check, broker, how);
                self.note_reopening(check, broker);
                let resumes = check.has(Weakness::ResumeAnEpochAfterRestart);
                if !(resumes && self.metadata.leader == Some(broker)) {
                    rules::reopen(&mut partition, replica_id(broker), reopening);
                }
            }
            ControllerAction::LoseDisk(broker) => {
                self.left.lost_disks -= u8::from(self.replica_mut(broker).is_open());
                *self.replica_mut(broker) =
                    ModelReplica { condition: Condition::Lost, ..Default::default() };
            }
            ControllerAction::FailDisk(broker) => {
                self.left.failed_disks -= 1;
                let replica = *self.replica_mut(broker);
                *self.replica_mut(broker) =
                    ModelReplica { condition: Condition::Failed, reign: None, ..replica };
                outlook.away[usize::from(broker)] = true;
                self.promises.witnessed = self.promises.witnessed.max(replica.committed.end);
                rules::take_final_commit(&mut partition, final_commit(check, broker, replica));
            }
            ControllerAction::Reopen(broker) => {
                self.replica_mut(broker).condition = Condition::Open;
                outlook.away[usize::from(broker)] = false;
                self.note_reopening(check, broker);
                self.forget_memory_of(broker);
                rules::reopen(&mut partition, replica_id(broker), Reopening::Unclean);
            }
            ControllerAction::CancelMove => {
                let original =
                    ORIGINAL.map(|it| *partition.replica(replica_id(it)).expect("it stays"));
                rules::retarget(&mut partition, &original, MoveReason::Requested);
            }
        }
        rules::review(&mut partition, &outlook);
        rules::advance_move(&mut partition, &outlook);
        if check.has(Weakness::EndAMoveUnasked) {
            rules::end_move(&mut partition, &outlook);
        }
        self.promises.has_waited_needlessly |= partition.leader.is_none()
            && partition.replicas.iter().all(|it| outlook.report(it).is_some())
            && !self.is_any_restored(&outlook);
        let metadata = Metadata::of(&partition);
        if metadata != self.metadata || matches!(action, ControllerAction::Grant(Proposal::Join(_)))
        {
            self.metadata = metadata;
            self.reigns().for_each(|reign| reign.is_current = false);
        }
    }

    fn resume(&mut self, partition: &mut Partition, outlook: &Outlook) {
        rules::review(partition, outlook);
        let Comparison::Winner(winner) = rules::compare(partition, outlook, |_| true) else {
            return;
        };
        rules::elect_winner(partition, winner, outlook);
        if self.is_any_restored(outlook) {
            let disk = self.replicas[winner.get() as usize].disk;
            rules::skip_offsets(partition, disk.position().unpack(), 0);
            self.promises.accept_loss(disk.log);
        }
    }

    /// Whether the controllers, or any of the disks that are not away, were restored.
    fn is_any_restored(&self, outlook: &Outlook) -> bool {
        self.backup.is_some_and(|it| it.metadata.is_none())
            || self.replicas.iter().zip(outlook.away).any(|(it, is_away)| it.went_back && !is_away)
    }

    /// To report, a replica must have learnt that there is no leader, and so stops following any.
    fn take_reports(&mut self, check: &Check, outlook: &mut Outlook) {
        if self.metadata.leader.is_some() {
            return;
        }
        for (slot, replica) in self.replicas.into_iter().enumerate() {
            let state = self.metadata.replica_states[slot].filter(|_| replica.is_open());
            if outlook.away[slot] {
                let is_removed = replica.condition == Condition::Lost
                    && check.bounds.operator
                    && !self.is_any_restored(outlook);
                let is_alone = outlook.away.iter().filter(|&&it| it).count() == 1;
                outlook.gone[slot] = is_removed
                    || check.has(Weakness::ElectALoneDoubtfulReplica)
                    || (is_alone && check.has(Weakness::ElectWithoutEveryHolder));
            } else if matches!(state, Some(ReplicaState::Doubtful | ReplicaState::Behind))
                || (state.is_some() && outlook.cut_off.is_some())
            {
                self.hear_of_epoch(check, slot as Broker);
                outlook.reports[slot] = Some(report(check, self.replicas[slot], &self.metadata));
            }
        }
    }

    fn grant(
        &mut self,
        check: &Check,
        proposal: Proposal,
        partition: &mut Partition,
        outlook: &Outlook,
    ) {
        let reign = self.reigns().find(|reign| reign.is_current).expect("a leader proposed it");
        let mut keep: Vec<_> = partition.in_sync().map(|replica| replica.id).collect();
        let mut join = Vec::new();
        match proposal {
            Proposal::Drop(broker) => keep.retain(|&kept| kept != replica_id(broker)),
            Proposal::Join(broker) => {
                reign.awaited[usize::from(broker)] |= !check.has(Weakness::CommitWithoutJoiners);
                let is_admitted = !reign.is_outdated[usize::from(broker)]
                    || check.has(Weakness::AdmitARestartedJoiner);
                join.extend(is_admitted.then(|| replica_id(broker)));
            }
            Proposal::ReleaseSuspects | Proposal::EndMove => {}
        }
        let proposal = control::Proposal {
            partition: Default::default(),
            version: partition.version,
            join: Vec::new(),
            keep,
            keeps_holders: matches!(proposal, Proposal::Join(_) | Proposal::EndMove),
            ends_move: proposal == Proposal::EndMove,
        };
        rules::grant(partition, &proposal, &join, outlook);
    }

    fn note_reopening(&mut self, check: &Check, broker: Broker) {
        if let Some(backup) = self.backup.as_mut().filter(|it| it.metadata.is_some()) {
            backup.has_reopened[usize::from(broker)] = check.bounds.salvage;
        }
    }

    /// It learns the latest epoch before it does anything else.
    pub fn forget_memory_of(&mut self, broker: Broker) {
        (self.replica_mut(broker).epoch, self.replica_mut(broker).reign) =
            (self.metadata.epoch, None);
        self.replica_mut(broker).committed = Position::default();
        self.replica_mut(broker).bound_from_leading = None;
        self.reigns().for_each(|reign| reign.follower_restarted(broker));
    }

    fn restart(&mut self, check: &Check, broker: Broker, how: Restart) -> Reopening {
        if how == Restart::Old {
            self.left.old_disks -= 1;
            let replica = self.replica_mut(broker);
            (replica.disk, replica.went_back) =
                (replica.image.take().expect("there is an image"), true);
        } else {
            self.left.restarts -= 1;
        }
        self.forget_memory_of(broker);
        match how == Restart::Clean || check.has(Weakness::TrustAnUncleanDisk) {
            true => Reopening::Intact,
            false => Reopening::Unclean,
        }
    }
}

/// What a running replica remembers could only bar more of the old disks, so it is left out.
fn report(check: &Check, replica: ModelReplica, metadata: &Metadata) -> Report {
    let disk = replica.disk;
    let commit_bound = match check.has(Weakness::StandInWithoutProof) {
        true => Position::default(),
        false => replica.bound_from_leading.unwrap_or(disk.log.last()),
    };
    let mut position = disk.position();
    if check.has(Weakness::CompareByLengthAlone) {
        position.epoch = 0;
    }
    let (position, committed) = (position.unpack(), LogPosition::default());
    let mut bounds = metadata.commit_bounds.into_iter().flatten();
    let reaches_commit_bound = bounds.any(|bound| disk.log.has_record_ending_at(bound));
    Report {
        position,
        committed,
        complete: true,
        is_fsynced: true,
        last_batch: Some(disk.log.last().unpack()),
        commit_bound: Some(commit_bound.unpack()),
        reaches_commit_bound,
        severed: None,
    }
}

fn final_commit(check: &Check, broker: Broker, replica: ModelReplica) -> FinalCommit {
    let committed = match check.weakness {
        Some(Weakness::IgnoreFinalCommits) => Position::default(),
        Some(Weakness::WitnessTheUncommitted) => replica.disk.position(),
        _ => replica.committed,
    };
    let bound = match replica.reign {
        Some(reign) => reign.commit_bound(),
        None if check.has(Weakness::VouchByAFollowersHighWatermark) => replica.committed,
        None => replica.disk.log.last(),
    };
    let (committed, bound) = (committed.unpack(), Some(bound.unpack()));
    FinalCommit { replica_id: replica_id(broker), committed, bound }
}

fn replica_id(broker: Broker) -> ReplicaId {
    ReplicaId::new(broker.into())
}

impl Metadata {
    pub fn new(replica_states: [Option<ReplicaState>; BROKERS], moving: bool, min_isr: u8) -> Self {
        let (known_committed, skipped_to, commit_bounds) = Default::default();
        let target = moving.then_some(TARGET);
        Self {
            epoch: 0,
            leader: Some(0),
            replica_states,
            known_committed,
            skipped_to,
            commit_bounds,
            vouchers: None,
            target,
            min_isr,
        }
    }

    pub fn of(partition: &Partition) -> Self {
        let broker = |id: ReplicaId| id.get() as Broker;
        let state = |slot| Some(partition.replica(replica_id(slot as Broker))?.state);
        let bound = |slot| {
            let mut bounds = partition.evidence.commit_bounds.iter();
            Some(Position::of(bounds.find(|it| it.holder == replica_id(slot as Broker))?.last))
        };
        Self {
            skipped_to: partition.skips.last().map(|it| SmallOffset::of(it.to)).unwrap_or_default(),
            commit_bounds: std::array::from_fn(bound),
            vouchers: partition.evidence.vouchers.as_ref().map(|it| {
                let is_listed = |slot| it.replicas.contains(&replica_id(slot as Broker));
                (std::array::from_fn(is_listed), it.needed as u8)
            }),
            epoch: partition.epoch.get() as u8,
            leader: partition.leader.map(broker),
            replica_states: std::array::from_fn(state),
            known_committed: Position::of(partition.known_committed),
            target: partition.moving.as_ref().map(|it| [it.target[0], it.target[1]].map(broker)),
            min_isr: partition.min_isr,
        }
    }

    pub fn partition(&self) -> Partition {
        let replica = |(broker, state): (Broker, Option<ReplicaState>)| {
            let (node, disk) = (NodeId::new(broker.into()), DiskId::new(broker.into()));
            Some(Replica { id: replica_id(broker), node, disk, state: state? })
        };
        let moving = |target: [Broker; 2]| Move {
            original: ORIGINAL.map(replica_id).to_vec(),
            target: target.map(replica_id).to_vec(),
            reason: MoveReason::Requested,
        };
        let bound = |(broker, last): (Broker, Option<Position>)| {
            Some(CommitBound { holder: replica_id(broker), last: last?.unpack() })
        };
        let commit_bounds = brokers().zip(self.commit_bounds).filter_map(bound).collect();
        let vouchers = self.vouchers.map(|(listed, needed)| {
            let replicas = brokers().filter(|&it| listed[usize::from(it)]).map(replica_id);
            Box::new(Vouchers { replicas: replicas.collect(), needed: needed.into() })
        });
        let (epoch, from) = Default::default();
        let skip = OffsetSkip { epoch, from, to: self.skipped_to.unpack() };
        Partition {
            leader_gaps: Default::default(),
            tiered: None,
            version: Default::default(),
            epoch: LeaderEpoch::new(self.epoch.into()),
            leader: self.leader.map(replica_id),
            replicas: brokers().zip(self.replica_states).filter_map(replica).collect(),
            min_isr: self.min_isr,
            known_committed: self.known_committed.unpack(),
            start: Default::default(),
            written_off: None,
            evidence: Evidence { commit_bounds, vouchers, ..Evidence::default() },
            skips: Vec::from_iter((self.skipped_to != SmallOffset::default()).then_some(skip)),
            moving: self.target.map(moving).map(Box::new),
        }
    }
}

impl Environment for Outlook {
    fn health(&self, replica: &Replica) -> Health {
        match replica.id.get() as usize {
            slot if self.gone[slot] => Health::Gone,
            slot if self.away[slot] => Health::Away,
            _ => Health::Healthy,
        }
    }

    fn report(&self, replica: &Replica) -> Option<Report> {
        self.reports[replica.id.get() as usize]
    }

    fn has_gone_past(&self, replica: &Replica, batch: LogPosition) -> bool {
        self.logs[replica.id.get() as usize].has_record_ending_at(Position::of(batch))
    }

    fn leader_count(&self, _: &Replica) -> u32 {
        0
    }

    fn are_linked(&self, one: NodeId, other: NodeId) -> bool {
        one == other
            || self.cut_off.is_none_or(|it| ![one, other].contains(&NodeId::new(it.into())))
    }
}
