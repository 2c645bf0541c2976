//! Goes on reading the journal beyond damage that no outline mends, for each log's [`Sequel`].
//!
//! # Invariant
//!
//! It reads nothing after the last intact group commit, where a torn write may lie. All that it has
//! read is first copied to `*.aside` files, since a sequel leaves some of it out. The disk is lossy
//! even so: a log that has no later batch may have lost any number at its end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_model::ReplicaId;
use hawser_model::metadata::Witness;

use super::abandon::copy_aside;
use crate::catalog::{Catalog, Log, Sequel, Uncommitted};
use crate::folder::Folder;
use crate::fs::BLOCK;
use crate::journal::group_commit::{self, Condition};
use crate::journal::replay::scan;
use crate::name::{JournalId, JournalPosition, Name};
use crate::opening::OpenError;
use crate::record::{Entry, LogEntry, Record};

struct Reader<'a> {
    folder: &'a Folder,
    catalog: &'a Catalog,
    sequels: BTreeMap<ReplicaId, Sequel>,
    breaks: u64,
    witness: Option<Witness>,
    /// The file that the last record has named as the next.
    continued: Option<JournalId>,
}

/// Moves the catalog's head, which is at the damage, to the end of the last intact group commit. It
/// changes nothing if no log would gain, or there is no space for the copies.
pub fn resume(
    folder: &Folder,
    listed: &BTreeSet<Name>,
    catalog: &mut Catalog,
) -> Result<(), OpenError> {
    let (damage, witness) = (catalog.head(), catalog.contents.witness);
    let starts = listed.iter().filter_map(|name| match *name {
        Name::Journal(id) if id >= damage.file => Some(id.at(BLOCK).max(damage)),
        _ => None,
    });
    let (sequels, continued) = (BTreeMap::new(), Some(damage.file));
    let mut reader = Reader { folder, catalog, sequels, breaks: 0, witness, continued };
    let starts = Vec::from_iter(starts);
    let ends = reader.read_files(&starts)?;
    let Reader { sequels, witness, .. } = reader;

    let finish = |(id, it): (_, Sequel)| Some((id, it.finish(catalog.logs().get(&id))?));
    let sequels = Vec::from_iter(sequels.into_iter().filter_map(finish));
    if sequels.is_empty() {
        return Ok(());
    }
    let dropped = sequels.iter().filter_map(|(id, it)| it.first_dropped(catalog.logs().get(id)?));
    let first = dropped.fold(damage, Ord::min);
    let files = catalog.contents.sealed.range(first.file..).map(|(&id, _)| id);
    for id in files.chain(ends.iter().map(|end| end.file)) {
        if !copy_aside(folder, id.at(BLOCK).max(first))? {
            return Ok(());
        }
    }
    ends.into_iter().for_each(|end| catalog.pass_over(end));
    catalog.contents.witness = witness;
    catalog.is_replaying = true;
    for (replica_id, sequel) in sequels {
        catalog.add_sequel(replica_id, sequel).expect("a sequel continues its log");
    }
    catalog.is_replaying = false;
    Ok(())
}

impl Reader<'_> {
    /// Returns where each file ends, up to the last that has an intact group commit.
    fn read_files(
        &mut self,
        starts: &[JournalPosition],
    ) -> Result<Vec<JournalPosition>, OpenError> {
        let (mut ends, mut damaged, mut kept) = (Vec::new(), Vec::new(), 0);
        for &JournalPosition { file, byte: mut position } in starts {
            let mut scanner = scan(self.folder, Name::Journal(file))?;
            let (mut end, mut is_sealed) = (position, false);
            while position < scanner.end && !is_sealed {
                let found = group_commit::read(&mut scanner, position)?;
                // Where a header gives the size, no group commit is looked for in clients' bytes.
                let size = found.as_ref().map_or(BLOCK, |it| it.bytes.len() as u64);
                let intact = found.filter(|it| it.condition == Condition::Intact);
                let intact = intact.map(|it| it.records(scanner.salt)).transpose()?.flatten();
                if let Some((records, layout)) = intact {
                    damaged.push((file, end..position));
                    for (file, range) in damaged.drain(..) {
                        self.read_damaged(file, range)?;
                    }
                    for (record, frame) in records.into_iter().zip(layout.frames) {
                        self.take(file, frame, record);
                    }
                    (end, kept, is_sealed) =
                        (layout.end, ends.len() + 1, self.continued > Some(file));
                }
                position += size.next_multiple_of(BLOCK);
            }
            let rest = end..if is_sealed { end } else { scanner.end.max(end) };
            ends.push((file.at(end), file.at(rest.end.next_multiple_of(BLOCK))));
            damaged.extend((!is_sealed).then_some((file, rest)));
        }
        let end = |(place, (intact, whole))| if place + 1 == kept { intact } else { whole };
        Ok(ends.into_iter().take(kept).enumerate().map(end).collect())
    }

    /// Takes each frame in the range whose header is intact.
    fn read_damaged(&mut self, file: JournalId, range: Range<u64>) -> Result<(), OpenError> {
        if self.continued.replace(file) != Some(file) {
            self.breaks += 1;
        }
        if range.is_empty() {
            return Ok(());
        }
        let (mut scanner, mut position) = (scan(self.folder, Name::Journal(file))?, range.start);
        while self.continued == Some(file) && position < range.end {
            let frame = scanner
                .search(position..range.end)?
                .filter(|it| it.body.end <= range.end && scanner.salt.level.admits(&it.entry));
            self.breaks += u64::from(frame.as_ref().is_none_or(|it| it.position > position));
            let Some(frame) = frame else { break };
            let body = scanner.body(&frame)?;
            position = frame.body.end;
            self.take(file, frame.position..position, Record { entry: frame.entry, body });
        }
        Ok(())
    }

    fn take(&mut self, file: JournalId, frame: Range<u64>, Record { entry, body }: Record) {
        if let Some(replica_id) = entry.replica_id()
            && !self.sequels.contains_key(&replica_id)
        {
            match (self.catalog.logs().get(&replica_id), &entry) {
                (Some(log), _) => _ = self.sequels.insert(replica_id, Sequel::of(log)),
                (None, &Entry::Replica(_, LogEntry::Create(partition))) => {
                    self.sequels.insert(replica_id, Sequel::of(&Log::new(partition)));
                    return;
                }
                (None, _) => return,
            }
        }
        let sequel = entry.replica_id().and_then(|it| self.sequels.get_mut(&it));
        match (entry, sequel) {
            (Entry::Appended(_, header, uncommitted), Some(sequel)) => {
                let mut batch = Uncommitted::new(header, file, frame, body);
                // Most of them are committed by the end, and the others are read again.
                batch.body.0 = None;
                sequel.append(batch, uncommitted, self.breaks)
            }
            (Entry::Replica(_, entry), Some(sequel)) => sequel.apply(&entry, self.breaks),
            (Entry::Writes(writes), _) => self.witness = Some(writes.witness),
            (Entry::Continue(next), _) => self.continued = Some(next),
            _ => {}
        }
    }
}
