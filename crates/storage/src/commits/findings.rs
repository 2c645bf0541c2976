//! Journals the damage that readers have found, and then reports it.
//!
//! # Invariant
//!
//! A gap that has been reported outlasts a crash, unless the journal had no space. The report does not
//! wait for space, since a replica that passes for complete is the greater risk.

use std::mem::take;

use super::{Commits, Request};
use crate::allocator::Allocator;
use crate::catalog::Catalog;
use crate::command::Completion;
use crate::journal::Size;
use crate::record::{LogEntry, Record};

impl Commits {
    /// The findings join the next group commit. No job of the journal's may be out.
    pub fn take_findings(
        &mut self,
        catalog: &mut Catalog,
        allocator: &Allocator,
        out: &mut Vec<Completion>,
    ) {
        let findings = take(&mut catalog.unreported);
        let are_recorded = self.record_suspects(&findings, catalog, allocator);
        let is_stuck = self.is_read_only(catalog, allocator);
        match self.waiting.front_mut() {
            Some(next) if is_stuck => out.extend(next.findings.drain(..).chain(findings)),
            Some(next) if are_recorded || !next.findings.is_empty() => {
                next.findings.extend(findings)
            }
            _ => out.extend(findings),
        }
    }

    /// False if there are none, or no space for them.
    pub fn record_suspects(
        &mut self,
        findings: &[Completion],
        catalog: &Catalog,
        allocator: &Allocator,
    ) -> bool {
        let records = Vec::from_iter(findings.iter().filter_map(|finding| match finding {
            Completion::Corrupt { replica_id, range } => {
                Some(Record::of_replica(*replica_id, LogEntry::Suspect(range.start, range.end)))
            }
            _ => None,
        }));
        let size = Size::of(&records);
        let room_bytes = || allocator.live_room_bytes() + Self::kept_room(catalog).total();
        if records.is_empty() || size.total() > room_bytes() {
            return false;
        }
        let empty = || Request::after(self.applied);
        let mut next = self.waiting.pop_front().unwrap_or_else(empty);
        next.records.extend(records);
        next.size = next.size + size;
        self.waiting.push_front(next);
        true
    }
}
