//! Recovery: opens a disk by loading the newer checkpoint and replaying the journal after it.
//!
//! # Invariant
//!
//! Recovery changes nothing that a second recovery would need, so a crash during it is safe. Its
//! work is bounded by the journal's size and by what each replica has logged since it last saved
//! its producer state, whatever the logs' size. It needs no free space, unless the disk is new or
//! has lost group commits.

mod report;
mod tails;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use hawser_model::{DiskId, Now};

use crate::catalog::{Catalog, Tails};
use crate::checkpoint::{CheckpointFiles, Loaded};
use crate::commit::Committer;
use crate::folder::{Folder, Label};
use crate::fs::{Access, Claim, FileSystem, if_found};
use crate::journal::{Ending, GroupCommitWriter, JournalFile, Place, Pool, Replay};
use crate::maintenance::{Maintenance, check_whole_segment};
use crate::name::{FileId, Name};
use crate::shared::Shared;
use crate::{OpenError, Options, Owner, Recovered};

/// More group commits, and more writes, than any journal holds.
const NUMBERING_GAP: u64 = 1 << 32;

pub struct Opened {
    pub shared: Shared,
    pub committer: Committer,
    pub maintenance: Maintenance,
    pub recovered: Recovered,
}

/// Whether the owner may open the disk, as far as can be told without writing to it.
pub fn check_owner(fs: &dyn FileSystem, owner: &Owner) -> Result<(), OpenError> {
    if if_found(fs.list())?.is_some() {
        let _claim = claim(fs)?;
        load(fs, owner)?;
    }
    Ok(())
}

pub fn claim(fs: &dyn FileSystem) -> Result<Claim, OpenError> {
    fs.lock().map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => OpenError::Refused(
            "it is in use; stop the node that has it, or list it only once".into(),
        ),
        _ => error.into(),
    })
}

pub fn open(
    fs: Arc<dyn FileSystem>,
    owner: &Owner,
    fresh_id: DiskId,
    options: &Options,
    now: Now,
) -> Result<Opened, OpenError> {
    let options = options.fitted_to(fs.space()?.total_bytes);
    let loaded = match load(&*fs, owner)? {
        Some(loaded) => loaded,
        None => label(&fs, owner, fresh_id, &options)?,
    };
    let folder = Folder::new(fs, loaded.label.clone());
    let (mut checkpoint_files, mut catalog, tails) = loaded.settle(&*folder.fs)?;
    tails::restore(&folder, tails, &mut catalog)?;
    let shared = Shared::new(folder, options, catalog);

    check_segments(&shared)?;
    if replay(&shared)? == Ending::Lossy {
        abandon_journal(&shared, &mut checkpoint_files)?;
    }
    check_segments(&shared)?;
    collect_garbage(&shared)?;
    tails::load_placed_tails(&shared)?;
    tails::cut_lost_tails(&shared);
    let recovered = report::report(&shared)?;
    shared.inbox.lock().corruption.clear();
    shared.inbox.lock().position = recovered.position;

    let place = shared.catalog.lock().journal();
    let mut committer = Committer::new(GroupCommitWriter::open(&shared.folder, place)?);
    // The end marker is written now, so that what is about to be reported can never be mistaken for
    // a torn tail.
    while committer.work(&shared, &mut Vec::new())? {}
    let maintenance = Maintenance::new(&shared, checkpoint_files, now);
    Ok(Opened { shared, committer, maintenance, recovered })
}

fn load(fs: &dyn FileSystem, owner: &Owner) -> Result<Option<Loaded>, OpenError> {
    let loaded = CheckpointFiles::load(fs)?;
    match loaded.as_ref().map(|loaded| &loaded.label.owner) {
        Some(other) if other != owner => Err(OpenError::Refused(format!(
            "it belongs to node {} of cluster {:?}, and this is node {} of cluster {:?}; \
             give this node a disk of its own",
            other.node, other.cluster, owner.node, owner.cluster
        ))),
        _ => Ok(loaded),
    }
}

fn label(
    fs: &Arc<dyn FileSystem>,
    owner: &Owner,
    disk: DiskId,
    options: &Options,
) -> Result<Loaded, OpenError> {
    let index_interval_bytes = options.index_interval_bytes.max(1);
    let folder =
        Folder::new(fs.clone(), Label { disk, owner: owner.clone(), index_interval_bytes });
    // An earlier attempt may have come as far as the first journal file.
    if folder.list()?.iter().any(|name| *name != Name::Journal(FileId(0))) {
        let advice = "it holds data but no checkpoint; empty it to use it as a new disk";
        return Err(OpenError::Failed(advice.into()));
    }
    let journal = JournalFile::create(&folder, options.least_journal_file_bytes())?;
    CheckpointFiles::create(&**fs, &folder.label, &Catalog::new(Place::at_start(journal, 0)))?;
    CheckpointFiles::load(&**fs)?
        .ok_or_else(|| OpenError::Failed("its new label has vanished".into()))
}

/// Turns segments that are gone or too short into gaps. Only each replica's newest few have their
/// size checked.
fn check_segments(shared: &Shared) -> io::Result<()> {
    const MEASURED_SEGMENTS: usize = 4;
    let listed = shared.folder.list()?;
    let mut to_measure = Vec::new();
    let mut catalog = shared.catalog.lock();
    let mut gone = Vec::new();
    for (&replica_id, log) in catalog.logs() {
        let segments = log.history.segments().values().rev().map(|&segment| (replica_id, segment));
        gone.extend(segments.clone().filter(|(_, it)| !listed.contains(&it.name(replica_id))));
        to_measure.extend(segments.take(MEASURED_SEGMENTS));
    }
    for (replica_id, segment) in gone {
        catalog
            .update(replica_id, |log| log.history.cut(segment.range(), |it| it.id == segment.id));
    }
    let known = files(&catalog).chain([catalog.journal().file.name()]).chain(listed);
    known.for_each(|name| shared.folder.retire_file_id(name.file()));
    drop(catalog);

    for (replica_id, segment) in to_measure {
        if let Some(file) = shared.folder.open(segment.name(replica_id), Access::Buffered)?
            && file.size()? < segment.bytes
        {
            check_whole_segment(shared, replica_id, segment)?;
        }
    }
    Ok(())
}

fn files(catalog: &Catalog) -> impl Iterator<Item = Name> {
    let shelved = catalog.shelf.files().values().map(|file| file.name());
    catalog.logs().values().flat_map(|log| log.files()).chain(shelved)
}

fn replay(shared: &Shared) -> io::Result<Ending> {
    let place = shared.catalog.lock().journal();
    let shelved = shared.catalog.lock().shelf.files().values().map(|file| file.id).collect();
    let mut replay = Replay::open(&shared.folder, place, &shelved)?;
    while let Some(records) = replay.next_group_commit()? {
        let mut catalog = shared.catalog.lock();
        if let Err(illegal) = records.into_iter().try_for_each(|record| catalog.apply(record)) {
            tracing::error!(disk = %shared.folder.label.disk, "journal abandoned: {illegal}");
            return Ok(Ending::Lossy);
        }
        catalog.advance(replay.place);
    }
    *shared.pool.lock() = Pool::new(replay.chain.clone(), replay.spare(), replay.replayed_bytes);
    Ok(replay.ending())
}

/// Starts a new journal, numbered so that no group commit of the old one can be mistaken for one of
/// its own.
fn abandon_journal(shared: &Shared, checkpoint_files: &mut CheckpointFiles) -> io::Result<()> {
    let folder = &shared.folder;
    tracing::warn!(disk = %folder.label.disk, "the journal is corrupt, and durable writes are lost");
    let file = JournalFile::create(folder, shared.options.least_journal_file_bytes())?;
    *shared.pool.lock() = Pool::new(vec![file], Vec::new(), 0);
    folder.fs.sync_folder()?;
    let mut catalog = shared.catalog.lock();
    let group_commit = catalog.journal().group_commit + NUMBERING_GAP;
    catalog.advance(Place::at_start(file, group_commit));
    catalog.position += NUMBERING_GAP;
    catalog.closed_by = None;
    catalog.lossy = true;
    let encoded =
        checkpoint_files.snapshot(&folder.label, &catalog, &Tails::all(&catalog)).encode(&[]);
    drop(catalog);
    checkpoint_files.write(&*folder.fs, &encoded)
}

/// Marks the files that nothing refers to as garbage, for maintenance to remove.
fn collect_garbage(shared: &Shared) -> io::Result<()> {
    let listed = shared.folder.list()?;
    let mut needed: BTreeSet<Name> = shared.pool.lock().files().map(|file| file.name()).collect();
    let mut catalog = shared.catalog.lock();
    needed.extend(files(&catalog));
    catalog.garbage = listed.difference(&needed).copied().collect();
    Ok(())
}
