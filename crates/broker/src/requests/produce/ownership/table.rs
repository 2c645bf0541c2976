//! The table of logins: which of a producer id's states decides on a batch.
//!
//! # Invariant
//!
//! The first row that applies decides. Another user's state only ever counts in the batch's favour.
//! Only a predecessor, under which no other user can have written, may fence it or let it in at once.

use hawser_model::ProducerId;
use hawser_replication::Finding::{self, Duplicate, Judged, Unread};
use hawser_replication::Verdict::{Fenced, Next, OutOfOrder, SequenceUsed, Unverifiable};

/// What the state of one pair of id and user says about the batch.
#[derive(Clone, Copy, Debug)]
pub struct Login {
    pub id: ProducerId,
    pub finding: Finding,
    /// Whether the state has gone past the batch's sequence, in the batch's epoch.
    pub has_passed: bool,
}

#[derive(Debug)]
pub struct Evidence<'a> {
    /// The state of the batch's own user. It neither has the batch nor fences it.
    pub own: Login,
    /// Whether that user has never written here under this id.
    pub is_new: bool,
    pub others: &'a [Login],
    /// Whether the first of `others` is the producer's own, from before logins or from level 4.
    pub has_predecessor: bool,
    /// A page of the archive that may hold further logins, and their family.
    pub unread_family: Option<(u32, ProducerId)>,
}

/// A finding, and the id of the state that it rests on.
type Answer = (Finding, ProducerId);

struct Row {
    name: &'static str,
    applies: fn(&Evidence) -> bool,
    /// `None` if there is no such state, and the next row is tried.
    answer: fn(&Evidence) -> Option<Answer>,
}

#[rustfmt::skip]
static TABLE: [Row; 8] = [
    //                             the own state                            the answer
    row("retry of another login",  |_| true,                                |it| it.other(|it| matches!(it, Duplicate(_)))),
    row("login in the archive",    |it| it.is_new || it.is_unexplained(),   |it| it.unread()),
    row("goes on or is fenced",    |it| it.is_new,                          |it| it.predecessor().filter(|it| matches!(it.0, Judged(Next | Fenced)))),
    // That may be a stranger's state, so that a batch which has overtaken another seems due.
    row("due under another login", |it| !it.is_due() && !it.own.has_passed, |it| it.other(|it| it == Judged(Next)).and(it.judged(Unverifiable))),
    row("used by another login",   |it| it.is_unexplained(),                |it| it.other(|it| it == Judged(SequenceUsed))),
    row("judged by predecessor",   |it| it.is_new,                          |it| it.predecessor()),
    // A state forgets its earlier batches when its producer comes back from another login.
    row("back from another login", |it| it.has_forgotten(),                 |it| it.others.iter().find(|it| it.has_passed).and(it.judged(SequenceUsed))),
    row("own state",               |_| true,                                |it| Some((it.own.finding, it.own.id))),
];

const fn row(
    name: &'static str,
    applies: fn(&Evidence) -> bool,
    answer: fn(&Evidence) -> Option<Answer>,
) -> Row {
    Row { name, applies, answer }
}

/// Returns the name of the row that decides, and its answer.
pub fn look_up(evidence: &Evidence) -> (&'static str, Answer) {
    let mut rows = TABLE.iter().filter(|row| (row.applies)(evidence));
    rows.find_map(|row| Some((row.name, (row.answer)(evidence)?))).expect("the last row applies")
}

impl Evidence<'_> {
    fn is_due(&self) -> bool {
        self.own.finding == Judged(Next)
    }

    /// Whether the own state neither expects the batch's sequence nor remembers it.
    fn is_unexplained(&self) -> bool {
        !self.is_due() && self.own.finding != Judged(SequenceUsed)
    }

    fn has_forgotten(&self) -> bool {
        self.own.finding == Judged(OutOfOrder) && self.own.has_passed
    }

    fn judged(&self, verdict: hawser_replication::Verdict) -> Option<Answer> {
        Some((Judged(verdict), self.own.id))
    }

    fn other(&self, is_it: fn(Finding) -> bool) -> Option<Answer> {
        self.others.iter().find(|it| is_it(it.finding)).map(|it| (it.finding, it.id))
    }

    fn predecessor(&self) -> Option<Answer> {
        self.other(|_| true).filter(|_| self.has_predecessor)
    }

    fn unread(&self) -> Option<Answer> {
        let family = self.unread_family.filter(|_| !self.own.has_passed);
        self.other(|it| matches!(it, Unread(_))).or(family.map(|(page, id)| (Unread(page), id)))
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Offset;

    use super::*;

    #[test]
    fn every_row_decides_some_case_and_only_a_predecessor_fences() {
        let [own_id, other_id] = [1, 2].map(ProducerId::new);
        let own_findings = [Next, OutOfOrder, SequenceUsed, Unverifiable].map(Judged);
        let further = [Judged(Fenced), Duplicate(Offset::ZERO), Unread(0)];
        let mut met = std::collections::BTreeSet::new();
        for own in own_findings {
            for other in own_findings.into_iter().chain(further) {
                for flags in 0..16 {
                    let flag = |bit: u8| flags & 1 << bit != 0;
                    let evidence = Evidence {
                        own: Login { id: own_id, finding: own, has_passed: flag(0) },
                        is_new: flag(1),
                        others: &[Login { id: other_id, finding: other, has_passed: flag(2) }],
                        has_predecessor: flag(3),
                        unread_family: None,
                    };

                    let (name, (finding, _)) = look_up(&evidence);

                    met.insert(name);
                    assert!(finding != Judged(Fenced) || evidence.has_predecessor, "{evidence:?}");
                }
            }
        }
        assert_eq!(met, TABLE.iter().map(|it| it.name).collect());
    }
}
