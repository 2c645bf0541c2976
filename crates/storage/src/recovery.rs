//! Recovery: opens a disk by loading the newer checkpoint and replaying the journal after it.
//!
//! # Invariant
//!
//! Recovery changes nothing that a second recovery would need, so a crash during it is safe, and
//! nothing but damage on a disk that it refuses. It reads a few journal files and each replica's
//! producer state, whatever the logs' size. It needs no free space, unless the disk is new.

mod abandon;
mod report;
mod resume;
mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use hawser_format::FeatureLevel;
use hawser_model::{DiskId, Now};

use self::abandon::{abandon_journal, set_later_files_aside, set_unknown_segments_aside};
pub use self::verify::walk_past_gaps;
use crate::catalog::{Catalog, Log};
use crate::checkpoint::{CheckpointFiles, Loaded};
use crate::commits::{Commits, Request};
use crate::files::Files;
use crate::folder::{Folder, Label};
use crate::frame::{self, Key};
use crate::fs::{BLOCK_BYTES, BadSectorFileSystem, Claim, FileSystem, if_found, unless_full};
use crate::journal::replay::{Replay, Step};
use crate::journal::table::Ending;
use crate::journal::{Indexes, OpenFile, Size};
use crate::machine::Machine;
use crate::maintenance::{Bookmark, Maintenance};
use crate::name::{JournalId, Name};
use crate::opening::{OpenError, Owner};
use crate::options::Options;
use crate::record::Entry;
use crate::recovered::Recovered;
use crate::reserve::Grant;

pub struct Opened {
    pub files: Files,
    pub machine: Machine,
    pub recovered: Recovered,
}

/// Whether the owner may open the disk, as far as can be told without writing to it. Returns the
/// disk's id, unless it is new.
pub fn check_owner(fs: Arc<dyn FileSystem>, owner: &Owner) -> Result<Option<DiskId>, OpenError> {
    let _claim = claim(&*fs)?;
    peek_at_owner(&*BadSectorFileSystem::over(fs), owner)
}

/// Like [`check_owner`], but the disk may be in use. A failure means nothing then.
pub fn peek_at_owner(fs: &dyn FileSystem, owner: &Owner) -> Result<Option<DiskId>, OpenError> {
    Ok(load(fs, owner)?.map(|loaded| loaded.label.disk))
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
        None => {
            let key = Key { secret: options.fixed_secret.unwrap_or_else(rand::random) };
            label(&fs, Label { disk: fresh_id, owner: owner.clone(), key }, &options)?
        }
    };
    let options = options.staggered_for(label.disk);
    let mut catalog = Catalog::new(contents, options.clone());
    let folder = Folder::new(fs, label, catalog.contents.level);
    let mut files = Files { folder, indexes: Indexes::new(&options), options };
    let (folder, mut checkpointed) = (&files.folder, catalog.head().file);
    let listed = folder.list()?;
    let mut next_file = retire_ids(&listed, &mut catalog);

    let (mut open, mut rows) = (OpenFile::of_size(Size::least(&files.options)), BTreeSet::new());
    catalog.is_replaying = true;
    let ending = replay(folder, &listed, &mut catalog, &mut open, &mut rows)?;
    catalog.is_replaying = false;
    checkpoint_files.make_durable(&*folder.fs, &bytes)?;
    let replayed = catalog.contents.sealed.range(checkpointed..).map(|(&file, &end)| file.at(end));
    for end in replayed.chain([catalog.head()]) {
        if end != catalog.head() {
            OpenFile::seal(folder, end)?;
        }
        let readable_bytes = end.byte.min(folder.size(Name::Journal(end.file))?);
        files.indexes.rebuild(folder, end.file, readable_bytes)?;
    }
    next_file = next_file.max(catalog.head().file.next());
    let abandoned = (ending != Ending::Whole).then_some(catalog.head().file);
    if abandoned.is_some() {
        (checkpointed, next_file) = (next_file, next_file.next());
        abandon_journal(&files, &mut catalog, &mut checkpoint_files, ending, checkpointed, &open);
    }
    if catalog.contents.lossy {
        set_later_files_aside(&open, &listed, &catalog);
    }

    files.indexes.ends = ends(&listed, &catalog);
    verify::check_files(&files, &mut catalog, &listed, abandoned)?;
    let lost_tails = verify::load_tails(&files, &mut catalog)?;
    let recovered = Recovered { rows, ..report::report(&files, &mut catalog, checkpointed)? };
    collect_garbage(listed, &mut catalog);
    if catalog.contents.lossy || catalog.contents.damaged_end {
        set_unknown_segments_aside(&open, &mut catalog);
    }
    let head = catalog.head().file;
    unless_full(folder.reserve.spend(Grant::RECOVERY, 0, || open.prepare(folder, head)))?;

    let has_writes = open.has_repairs() || !lost_tails.is_empty();
    let mut commits = Commits::new(open, checkpointed, next_file, &catalog, now.instant);
    if has_writes {
        commits.submit(Request::internal(lost_tails, None));
    }
    let maintenance = Maintenance::new(
        &catalog,
        &folder.label,
        checkpoint_files,
        Bookmark::load(folder)?,
        now.instant,
    );
    let machine = Machine::new(catalog, commits, maintenance);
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
    let folder = Folder::new(fs.clone(), label, FeatureLevel::OLDEST);
    // An earlier attempt may have come as far as the first journal file.
    let first = [Name::Journal(JournalId(0)), Name::Outline(JournalId(0))];
    let journal = if_found(fs.read(&first[0].to_string()))?.unwrap_or_default();
    let is_written = journal.chunks(BLOCK_BYTES).skip(1).any(|block| {
        let is_end_mark = matches!(frame::decode_untagged(block), Some((Entry::End(_), ..)));
        !is_end_mark && block.iter().any(|&byte| byte != 0)
    });
    if is_written || folder.list()?.iter().any(|name| !first.contains(name)) {
        let advice = "it holds data but no checkpoint; empty it to use it as a new disk";
        return Err(OpenError::Failed(advice.into()));
    }
    OpenFile::create(&folder, JournalId(0), Size::least(options), &[])?;
    CheckpointFiles::create(&**fs, &folder.label)?;
    CheckpointFiles::load(&**fs)?
        .ok_or_else(|| OpenError::Failed("its new label has vanished".into()))
}

/// Keeps new files from getting the numbers of existing ones. Returns the journal's next number.
fn retire_ids(listed: &BTreeSet<Name>, catalog: &mut Catalog) -> JournalId {
    let mut next = JournalId(0);
    for &name in listed {
        match name {
            Name::Journal(id) | Name::Index(id) | Name::Outline(id) => next = next.max(id.next()),
            Name::DraftJournal(id) | Name::DraftOutline(id) => next = next.max(id.next()),
            Name::Segment(_, id) | Name::State(_, id) | Name::Twin(_, id) => {
                catalog.retire_file_id(id)
            }
            Name::Metadata | Name::NewMetadata | Name::ScrubBookmark | Name::Reserve => {}
        }
    }
    next
}

/// Mends the journal files that recovery will read, and applies what follows the checkpoint to the
/// catalog. If the journal is whole, `open` becomes its last file.
fn replay(
    folder: &Folder,
    listed: &BTreeSet<Name>,
    catalog: &mut Catalog,
    open: &mut OpenFile,
    rows: &mut BTreeSet<&'static str>,
) -> Result<Ending, OpenError> {
    let head = catalog.head();
    let unsaved = catalog.logs().values().filter_map(Log::oldest_unsaved_file);
    for (&file, &end) in catalog.contents.sealed.range(unsaved.fold(head.file, Ord::min)..) {
        if listed.contains(&Name::Outline(file)) {
            Replay::open(folder, file)?.mend_before(end)?;
        }
    }
    let mut replay = Replay::open(folder, head.file)?;
    replay.mend_before(head.byte)?;
    loop {
        let at = catalog.head();
        let (records, layout) = match replay.step(at.byte, rows)? {
            Step::GroupCommit(records, layout) => (records, layout),
            Step::Stop(ending) => {
                match ending {
                    Ending::Whole => replay.finish(at.byte, false, open)?,
                    Ending::Damaged => {}
                    Ending::Lossy => resume::resume(folder, listed, catalog)?,
                }
                return Ok(ending);
            }
        };
        if records.iter().any(|it| matches!(it.entry, Entry::Continue(next) if next <= at.file)) {
            return Err(OpenError::Failed(format!("its journal leads back from {at:?}")));
        } else if let Err(illegal) = catalog.apply(records, &layout) {
            tracing::error!(disk = %folder.label.disk, "journal abandoned: {illegal}");
            return Ok(Ending::Lossy);
        }
        folder.set_level(catalog.contents.level);
        if catalog.head().file != at.file {
            replay.finish(layout.end, true, open)?;
            replay = Replay::open(folder, catalog.head().file)?;
        }
    }
}

/// Where each journal file but the head's ends. One that is not in the journal's chain ends at 0.
fn ends(listed: &BTreeSet<Name>, catalog: &Catalog) -> BTreeMap<JournalId, u64> {
    let ids = listed.iter().filter_map(|name| match *name {
        Name::Journal(id) | Name::Index(id) => Some(id),
        _ => None,
    });
    let end = |id| (id, catalog.contents.sealed.get(&id).copied().unwrap_or(0));
    ids.filter(|id| *id != catalog.head().file).map(end).collect()
}

/// Marks the files that nothing refers to as garbage, for maintenance to remove.
fn collect_garbage(mut listed: BTreeSet<Name>, catalog: &mut Catalog) {
    let sealed = catalog.contents.sealed.keys();
    catalog.outlined.extend(sealed.filter(|&&id| listed.contains(&Name::Outline(id))));
    let journal = catalog.contents.sealed.keys().copied().chain([catalog.head().file]);
    let journal = journal.flat_map(|id| [Name::Journal(id), Name::Index(id), Name::Outline(id)]);
    let logs = catalog.logs().iter().flat_map(|(&replica_id, log)| log.files(replica_id));
    journal
        .chain(logs)
        .chain([Name::Metadata, Name::NewMetadata, Name::ScrubBookmark, Name::Reserve])
        .for_each(|needed| _ = listed.remove(&needed));
    catalog.garbage = Vec::from_iter(listed);
}
