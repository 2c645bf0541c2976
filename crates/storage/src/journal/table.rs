//! The recovery table: what recovery does at one position of the journal, given what the journal
//! file and its outline hold there.
//!
//! # Invariant
//!
//! Exactly one row applies to any evidence. The journal ends whole only at an end mark: a power loss
//! leaves at least one of the two, and an acknowledged group commit has written over both. No file's
//! length is evidence.
//!
//! Each row has a test in `tests/disk/table.rs`, and the model test demands that it has met them all.

use self::{Action::*, Data::*};

/// What the journal file holds at the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Data {
    /// A group commit, with at most one bit flipped.
    Intact,
    /// A group commit in which some bodies are corrupt, but no frame's header is.
    Flawed,
    EndMark,
    Nothing,
}

/// What the outline holds for the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trace {
    /// The outline of a group commit, which has therefore been durable.
    Frame,
    /// For this position, or for an intact group commit just before it.
    EndMark,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Applies the group commit as it is, and outlines it if the outline ends before it.
    Replay,
    /// Lays the outline over the journal file's bytes, and applies the result.
    Mend,
    Stop(Ending),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Nothing beyond was acknowledged.
    Whole,
    /// Group commits beyond may have been acknowledged.
    Damaged,
    /// Durable group commits are lost, and others follow them.
    Lossy,
}

#[derive(Debug)]
pub struct Row {
    pub name: &'static str,
    data: &'static [Data],
    outline: &'static [Trace],
    /// Whether a later group commit exists. `None` if that does not matter.
    has_later: Option<bool>,
    pub(super) action: Action,
}

const FRAME: &[Trace] = &[Trace::Frame];
const END_MARK: &[Trace] = &[Trace::EndMark];
const NOTHING: &[Trace] = &[Trace::Nothing];
const NO_FRAME: &[Trace] = &[Trace::EndMark, Trace::Nothing];

#[rustfmt::skip]
pub static RECOVERY_TABLE: [Row; 10] = [
    //                   journal file                 outline   later        action
    row("outlined",      &[Intact],                   FRAME,    None,        Replay),
    row("not outlined",  &[Intact],                   END_MARK, None,        Replay),
    row("bad outline",   &[Intact],                   NOTHING,  None,        Replay),
    row("mended",        &[Flawed, EndMark, Nothing], FRAME,    None,        Mend),
    row("clean end",     &[EndMark],                  END_MARK, Some(false), Stop(Ending::Whole)),
    row("marked end",    &[EndMark],                  NOTHING,  Some(false), Stop(Ending::Whole)),
    row("torn write",    &[Flawed, Nothing],          END_MARK, Some(false), Stop(Ending::Whole)),
    row("damaged end",   &[Flawed, Nothing],          NOTHING,  Some(false), Stop(Ending::Damaged)),
    row("bad bodies",    &[Flawed],                   NO_FRAME, Some(true),  Replay),
    row("lossy",         &[EndMark, Nothing],         NO_FRAME, Some(true),  Stop(Ending::Lossy)),
];

const fn row(
    name: &'static str,
    data: &'static [Data],
    outline: &'static [Trace],
    has_later: Option<bool>,
    action: Action,
) -> Row {
    Row { name, data, outline, has_later, action }
}

/// `has_later` reads the rest of the journal, so it is called only if the row depends on it.
pub fn look_up<E>(
    data: Data,
    outline: Trace,
    has_later: impl FnOnce() -> Result<bool, E>,
) -> Result<&'static Row, E> {
    let rows = RECOVERY_TABLE.iter();
    let rows = rows.filter(|it| it.data.contains(&data) && it.outline.contains(&outline));
    let has_later = rows.clone().any(|it| it.has_later.is_some()).then(has_later).transpose()?;
    let mut rows = rows.filter(|it| it.has_later.is_none() || it.has_later == has_later);
    match (rows.next(), rows.next()) {
        (Some(row), None) => Ok(row),
        rows => panic!("{data:?}, {outline:?} and {has_later:?} have the rows {rows:?}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_evidence_has_one_row_and_only_an_end_mark_ends_the_journal_whole() {
        for data in [Intact, Flawed, EndMark, Nothing] {
            for outline in [Trace::Frame, Trace::EndMark, Trace::Nothing] {
                for has_later in [false, true] {
                    let row = look_up(data, outline, || Ok::<_, ()>(has_later)).unwrap();

                    let goes_on = data == Intact || outline == Trace::Frame || has_later;
                    let is_marked = data == EndMark || outline == Trace::EndMark;
                    assert_eq!(row.action == Stop(Ending::Whole), is_marked && !goes_on);
                }
            }
        }
    }
}
