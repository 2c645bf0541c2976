//! What one request says of one partition's records.

use std::ops::Range;

use hawser_model::Offset;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The offset has no record.
    Gap,
    Accept,
    Release,
    Reject,
    Renew,
}

/// Why acknowledgements have changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Kafka's INVALID_REQUEST, with the reason.
    Malformed(&'static str),
    /// Kafka's INVALID_RECORD_STATE.
    NotHeld,
}

/// Ranges that ascend, and do not overlap.
#[derive(Clone, Debug, Default)]
pub struct Acknowledgements(Vec<(Range<Offset>, Kind)>);

impl Acknowledgements {
    /// Takes each batch's first and last offset, with one type for all of it or one for each offset.
    pub fn parse<'a>(batches: impl Iterator<Item = (i64, i64, &'a [i8])>) -> Result<Self, Refusal> {
        use Kind::*;
        let (mut all, mut next) = (Vec::new(), Offset::ZERO);
        for (first, last, types) in batches {
            let bounds = Offset::from_wire(first).zip(Offset::from_wire(last));
            let (first, last) = (bounds.filter(|&(first, last)| next <= first && first <= last))
                .ok_or(Refusal::Malformed("the ranges of acknowledgements must ascend"))?;
            let length = last - first + 1;
            if types.len() != 1 && types.len() as u64 != length {
                return Err(Refusal::Malformed("give a range one type, or one for each offset"));
            }
            next = first;
            for run in types.chunk_by(i8::eq) {
                let kind = [Gap, Accept, Release, Reject, Renew].get(run[0] as usize).copied();
                let kind =
                    kind.ok_or(Refusal::Malformed("there is no such acknowledgement type"))?;
                let end = next + if types.len() == 1 { length } else { run.len() as u64 };
                all.push((next..end, kind));
                next = end;
            }
        }
        Ok(Self(all))
    }

    pub fn renews(&self) -> bool {
        self.0.iter().any(|it| it.1 == Kind::Renew)
    }

    /// Whether any offset here has the same type in `earlier`. A renewal is never a repetition.
    pub fn repeats(&self, earlier: &Self) -> bool {
        self.iter().any(|(range, kind)| {
            let overlapping = earlier.from(range.start).take_while(|it| it.0.start < range.end);
            kind != Kind::Renew && overlapping.map(|it| it.1).any(|it| it == kind)
        })
    }

    /// The end of the range that has `offset`, if that range is of this type and is no renewal.
    pub(crate) fn said_until(&self, offset: Offset, kind: Kind) -> Option<Offset> {
        let (range, said) = self.from(offset).next()?;
        (range.start <= offset && *said == kind && kind != Kind::Renew).then_some(range.end)
    }

    fn from(&self, offset: Offset) -> impl Iterator<Item = &(Range<Offset>, Kind)> {
        self.0[self.0.partition_point(|it| it.0.end <= offset)..].iter()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Range<Offset>, Kind)> {
        self.0.iter().cloned()
    }
}
