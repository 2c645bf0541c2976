//! What an unclean election or a reversal gives up, in a form that can be compared with its plan.

use std::ops::Range;

use hawser_model::{NodeId, Offset, OffsetSet};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    pub gaps: Vec<Range<Offset>>,
    /// Set if a leader is elected. Records may be lost from its start on, and all are from its end on.
    pub tail: Option<Range<Offset>>,
    /// The brokers whose replicas have records that the leader lacks.
    pub conflicting: Vec<NodeId>,
}

impl Loss {
    pub fn is_within(&self, shown: &Self) -> bool {
        let mut unshown = OffsetSet::from_iter(self.gaps.iter().cloned());
        let rest = shown.tail.iter().map(|it| it.end..Offset::MAX);
        shown.gaps.iter().cloned().chain(rest).for_each(|it| unshown.remove(it));
        let keeps_as_much = |tail: &Range<Offset>| {
            shown.tail.as_ref().is_some_and(|it| tail.start >= it.start && tail.end >= it.end)
        };
        unshown.ranges().is_empty()
            && self.tail.as_ref().is_none_or(keeps_as_much)
            && self.conflicting.iter().all(|it| shown.conflicting.contains(it))
    }
}

hawser_format::schema! {
    struct Loss { 0 gaps: Vec<Range<Offset>>, 1 tail: Option<Range<Offset>>, 2 conflicting: Vec<NodeId> }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loss(gap: Range<u64>, tail: Option<Range<u64>>) -> Loss {
        let offsets = |it: Range<u64>| Offset::new(it.start)..Offset::new(it.end);
        Loss { gaps: vec![offsets(gap)], tail: tail.map(offsets), ..Loss::default() }
    }

    #[test]
    fn a_loss_is_within_its_plan_only_if_it_takes_no_other_record() {
        let shown = loss(10..20, Some(50..60));
        for less in [shown.clone(), loss(12..20, None), loss(70..80, Some(90..90))] {
            assert!(less.is_within(&shown), "{less:?}");
        }
        let conflict = Loss { conflicting: vec![NodeId::new(1)], ..Loss::default() };
        for more in
            [loss(9..20, None), loss(10..20, Some(49..60)), loss(10..20, Some(50..59)), conflict]
        {
            assert!(!more.is_within(&shown), "{more:?}");
        }
        assert!(!shown.is_within(&loss(10..20, None)));
    }
}
