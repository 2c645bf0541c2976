//! What brokers say about single copies: proposals, candidacies and figures.

use hawser_model::NodeId;
use hawser_model::metadata::{DiskState, Member, Partition};
use hawser_protocol::peer::control::{Candidate, CopyReport, Joiner, Proposal};

use super::Decider;
use super::index::{Size, place};
use crate::rules::{self, Fitness, Surroundings};

impl Decider {
    pub(super) fn consider_proposal(&mut self, from: NodeId, proposal: &Proposal) {
        let Some(partition) = self.draft.cluster().partition(proposal.partition) else { return };
        if partition.version != proposal.version
            || partition.leading_member().is_none_or(|leader| leader.node != from)
        {
            return;
        }
        let is_unchanged = |joiner: &&Joiner| {
            partition.member(joiner.copy).is_some_and(|member| self.is_same_run(member, joiner))
        };
        let join: Vec<_> = proposal.join.iter().filter(is_unchanged).map(|it| it.copy).collect();
        self.draft.revise(proposal.partition, |partition, view| {
            // Even if nothing is granted, the leader must learn that the matter is settled.
            partition.version = partition.version.next();
            rules::grant(partition, &proposal.keep, &join, view);
        });
    }

    fn is_same_run(&self, member: &Member, joiner: &Joiner) -> bool {
        let broker = self.draft.cluster().broker(member.node);
        broker.is_some_and(|broker| broker.incarnation == joiner.incarnation)
            && self.draft.opening(member) == Some(joiner.opening)
    }

    /// Brokers repeat their candidacies, so this is also where patience is found to have run out.
    pub(super) fn consider_candidate(&mut self, from: NodeId, candidate: &Candidate) {
        let id = candidate.partition;
        let Some(member) =
            self.draft.cluster().partition(id).and_then(|it| it.member(candidate.copy))
        else {
            return;
        };
        let is_usable = member.node == from && self.draft.fitness(place(member)) >= Fitness::Ailing;
        let Some(opening) = self.draft.opening(member).filter(|_| is_usable) else { return };
        let Some(vacancy) =
            self.draft.vacancies.get_mut(&id).filter(|it| it.epoch == candidate.epoch)
        else {
            return;
        };
        let earlier = vacancy.reports.insert(candidate.copy, (opening, candidate.clone()));
        let is_news = earlier.is_none_or(|it| (it.0, &it.1) != (opening, candidate));
        let has_failed =
            |it: &Member| self.draft.cluster().disk_state(it) == Some(DiskState::Failed);
        let any_failed = self.draft.partition(id).members.iter().any(has_failed);
        if is_news || any_failed || self.draft.view(id).is_out_of_patience() {
            self.draft.review([id]);
        }
    }

    /// Every busy copy reports every second, so the usual case must cost next to nothing. Its
    /// known sizes are fetched in a loop of their own, where the cache's misses overlap.
    pub(super) fn take_figures(&mut self, reports: &[CopyReport]) {
        let known: Vec<_> = reports.iter().map(|it| self.draft.index.size(it.partition)).collect();
        reports.iter().zip(known).for_each(|(report, known)| self.take_report(report, known));
    }

    fn take_report(&mut self, report: &CopyReport, known: Size) {
        if report.backfill.is_some() || report.in_conflict {
            self.progress.insert(report.copy, report.clone());
        } else {
            self.progress.remove(&report.copy);
        }
        let id = report.partition;
        let size = Size { bytes: report.bytes, bytes_per_second: report.bytes_per_second };
        let speaks_for = |partition: &Partition| match partition.leader {
            Some(leader) if known != Size::default() => leader == report.copy,
            _ => partition.member(report.copy).is_some_and(|it| it.standing.is_holder()),
        };
        if !known.is_near(size) && self.draft.cluster().partition(id).is_some_and(speaks_for) {
            self.draft.resize(id, size);
        }
    }

    /// A copy that is dropped while it backfills never reports that it has finished.
    pub(super) fn forget_dropped_copies(&mut self) {
        let cluster = self.draft.cluster();
        self.progress.retain(|&copy, report| {
            cluster.partition(report.partition).is_some_and(|it| it.member(copy).is_some())
        });
    }
}
