//! Recovery: opens a disk by loading the newer checkpoint and replaying the journal after it.
//!
//! # Invariant
//!
//! Recovery changes nothing that a second recovery would need, so a crash during it is safe, and
//! nothing at all on a disk that it refuses. It reads a few journal files and each replica's
//! producer state, whatever the logs' size. It needs no free space, unless the disk is new or has
//! lost group commits.

mod report;
mod verify;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use hawser_model::{DiskId, Now};

pub use self::verify::walk_past_gaps;
use crate::catalog::Catalog;
use crate::checkpoint::{CheckpointFiles, Loaded};
use crate::commits::{Commits, Request};
use crate::disk_format::DiskFormat;
use crate::files::Files;
use crate::folder::{Folder, Label};
use crate::fs::{Access, BadSectorFileSystem, Claim, FileSystem};
use crate::journal::replay::Replay;
use crate::journal::{Indexes, OpenFile, keep_standby};
use crate::machine::Machine;
use crate::maintenance::{Bookmark, Maintenance};
use crate::name::{JournalId, Name};
use crate::opening::{OpenError, Owner};
use crate::options::Options;
use crate::recovered::Recovered;
use crate::signposts::Signposts;

/// How far a disk that has lost writes advances its count of writes, so that no count is reported
/// twice. It is more than any journal holds after its checkpoint.
const POSITION_LEAP: u64 = 1 << 32;

pub struct Opened {
    pub files: Files,
    pub machine: Machine,
    pub recovered: Recovered,
}

/// Whether the owner may open the disk, as far as can be told without writing to it. Returns the
/// disk's id, unless it is new.
pub fn check_owner(fs: Arc<dyn FileSystem>, owner: &Owner) -> Result<Option<DiskId>, OpenError> {
    let _claim = claim(&*fs)?;
    Ok(load(&*BadSectorFileSystem::over(fs), owner)?.map(|loaded| loaded.label.disk))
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
    let Loaded { label, contents, mut checkpoint_files, bytes } = match load(&*fs, owner)? {
        Some(loaded) => loaded,
        None => label(&fs, Label { disk: fresh_id, owner: owner.clone() }, &options)?,
    };
    let mut catalog = Catalog::new(contents, options.clone());
    let folder = Folder::new(fs, label, catalog.contents.format);
    let (indexes, signposts) = (Indexes::new(&options), Signposts::new(&options));
    let mut files = Files { folder, indexes, signposts, options };
    let (folder, mut checkpointed) = (&files.folder, catalog.head().file);
    let listed = folder.list()?;
    let mut next_file = retire_ids(&listed, &mut catalog);

    catalog.is_replaying = true;
    let (replay, is_lossy) = replay(folder, &mut catalog)?;
    catalog.is_replaying = false;
    checkpoint_files.make_durable(&*folder.fs, &bytes)?;
    replay.make_durable()?;
    let replayed = catalog.contents.sealed.range(checkpointed..).map(|(&file, &end)| file.at(end));
    for end in replayed.chain([catalog.head()]) {
        let file = folder.open(Name::Journal(end.file), Access::Buffered)?;
        if let Some(file) = file.filter(|_| is_lossy || end != catalog.head()) {
            OpenFile::seal(&*file, end.byte)?;
        }
        files.indexes.rebuild(
            folder,
            end.file,
            end.byte.min(folder.size(Name::Journal(end.file))?),
        )?;
    }
    next_file = next_file.max(catalog.head().file.next());
    let abandoned = is_lossy.then_some(catalog.head().file);
    if is_lossy {
        abandon_journal(&files, &mut catalog, &mut checkpoint_files, next_file)?;
        (checkpointed, next_file) = (next_file, next_file.next());
    }

    files.indexes.strays = strays(&listed, &catalog);
    verify::check_files(&files, &mut catalog, &listed, abandoned)?;
    let lost_tails = verify::load_tails(&files, &mut catalog)?;
    let recovered = report::report(&files, &mut catalog, checkpointed)?;
    catalog.unreported.clear();
    collect_garbage(listed, &mut catalog);
    keep_standby(folder, &files.options)?;

    let file = folder.open_or_create(Name::Journal(catalog.head().file))?;
    let open = OpenFile { reserved_bytes: file.size()?, file };
    let mut commits = Commits::new(open, checkpointed, next_file, &catalog, now.instant);
    commits.submit(Request::internal(lost_tails, None));
    let maintenance = Maintenance::new(
        &catalog,
        &folder.label,
        checkpoint_files,
        Bookmark::load(folder)?,
        now.instant,
    );
    let machine = Machine::new(catalog, commits, maintenance, now.instant);
    Ok(Opened { files, machine, recovered })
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

fn label(fs: &Arc<dyn FileSystem>, label: Label, options: &Options) -> Result<Loaded, OpenError> {
    let folder = Folder::new(fs.clone(), label, DiskFormat::default());
    // An earlier attempt may have come as far as the first journal file.
    if folder.list()?.iter().any(|name| *name != Name::Journal(JournalId(0))) {
        let advice = "it holds data but no checkpoint; empty it to use it as a new disk";
        return Err(OpenError::Failed(advice.into()));
    }
    OpenFile::create(&folder, JournalId(0), None, options.headroom_bytes(0))?;
    CheckpointFiles::create(&**fs, &folder.label)?;
    CheckpointFiles::load(&**fs)?
        .ok_or_else(|| OpenError::Failed("its new label has vanished".into()))
}

/// Keeps new files from getting the numbers of existing ones. Returns the journal's next number.
fn retire_ids(listed: &BTreeSet<Name>, catalog: &mut Catalog) -> JournalId {
    let mut next = JournalId(0);
    for &name in listed {
        match name {
            Name::Journal(id) | Name::Index(id) => next = next.max(id.next()),
            Name::Segment(_, id) | Name::State(_, id) => catalog.retire_file_id(id),
            Name::ScrubBookmark | Name::Standby => {}
        }
    }
    next
}

/// Applies the journal after the checkpoint to the catalog. The flag that it returns is set if
/// durable writes have been lost.
fn replay<'a>(folder: &'a Folder, catalog: &mut Catalog) -> Result<(Replay<'a>, bool), OpenError> {
    let mut replay = Replay::open(folder, catalog.head().file)?;
    while let Some((records, layout)) = replay.read(catalog.head())? {
        if let Err(illegal) = catalog.apply(records, &layout) {
            tracing::error!(disk = %folder.label.disk, "journal abandoned: {illegal}");
            return Ok((replay, true));
        }
        folder.set_format(catalog.contents.format);
    }
    let is_lossy = replay.has_lost_writes();
    Ok((replay, is_lossy))
}

/// Goes on in a new file, and takes a checkpoint there, so that what lies beyond the corruption is
/// never replayed.
fn abandon_journal(
    Files { folder, indexes, options, .. }: &Files,
    catalog: &mut Catalog,
    checkpoint_files: &mut CheckpointFiles,
    next: JournalId,
) -> io::Result<()> {
    tracing::warn!(disk = %folder.label.disk, "the journal is corrupt, and durable writes are lost");
    OpenFile::create(folder, next, None, options.headroom_bytes(0))?;
    indexes.add(next, &[], &[]);
    catalog.continue_in(next);
    let contents = &mut catalog.contents;
    (contents.position, contents.closed_by, contents.lossy) =
        (contents.position + POSITION_LEAP, None, true);
    let encoded = checkpoint_files.encode(&folder.label, contents);
    checkpoint_files.write(&*folder.fs, &encoded)
}

fn strays(listed: &BTreeSet<Name>, catalog: &Catalog) -> BTreeSet<JournalId> {
    let ids = listed.iter().filter_map(|name| match *name {
        Name::Journal(id) | Name::Index(id) => Some(id),
        _ => None,
    });
    ids.filter(|id| *id != catalog.head().file && !catalog.contents.sealed.contains_key(id))
        .collect()
}

/// Marks the files that nothing refers to as garbage, for maintenance to remove.
fn collect_garbage(mut listed: BTreeSet<Name>, catalog: &mut Catalog) {
    let journal = catalog.contents.sealed.keys().copied().chain([catalog.head().file]);
    let journal = journal.flat_map(|id| [Name::Journal(id), Name::Index(id)]);
    let logs = catalog.logs().iter().flat_map(|(&replica_id, log)| log.files(replica_id));
    journal
        .chain(logs)
        .chain([Name::ScrubBookmark, Name::Standby])
        .for_each(|needed| _ = listed.remove(&needed));
    catalog.garbage = Vec::from_iter(listed);
}
