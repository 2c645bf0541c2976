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
mod unmended;
mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use hawser_model::{DiskId, Now};

use self::abandon::{
    abandon_journal, mend_abandoned, set_later_files_aside, set_unknown_segments_aside,
};
use self::unmended::Unmended;
pub use self::verify::walk_past_gaps;
use crate::catalog::{Catalog, Log};
use crate::checkpoint::{CheckpointFiles, Loaded};
use crate::commits::{Commits, Request};
use crate::disk_format::DiskFormat;
use crate::files::Files;
use crate::folder::{Folder, Label};
use crate::fs::{Access, BLOCK_BYTES, BadSectorFileSystem, Claim, FileSystem, if_found};
use crate::journal::mending::mend;
use crate::journal::replay::{Ending, Replay};
use crate::journal::{Indexes, OpenFile, durable_end, keep_standby};
use crate::machine::Machine;
use crate::maintenance::{Bookmark, Maintenance};
use crate::name::{JournalId, Name};
use crate::opening::{OpenError, Owner};
use crate::options::Options;
use crate::recovered::Recovered;
use crate::signposts::Signposts;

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
    let (replay, unmended) = replay(folder, &listed, &mut catalog)?;
    catalog.is_replaying = false;
    checkpoint_files.make_durable(&*folder.fs, &bytes)?;
    let (ending, outline) = (replay.ending, replay.make_durable(catalog.head())?);
    if ending == Ending::Lossy {
        resume::resume(folder, &listed, &mut catalog)?;
    }
    let replayed = catalog.contents.sealed.range(checkpointed..).map(|(&file, &end)| file.at(end));
    for end in replayed.chain([catalog.head()]) {
        let file = folder.open(Name::Journal(end.file), Access::Buffered)?;
        if let Some(file) = file.filter(|_| end != catalog.head()) {
            OpenFile::seal(&*file, end.byte)?;
        }
        files.indexes.rebuild(
            folder,
            end.file,
            end.byte.min(folder.size(Name::Journal(end.file))?),
        )?;
    }
    next_file = next_file.max(catalog.head().max(durable_end::load(folder)?).file.next());
    let abandoned = (ending != Ending::Whole).then_some(catalog.head().file);
    let open = if abandoned.is_some() {
        (checkpointed, next_file) = (next_file, next_file.next());
        abandon_journal(&files, &mut catalog, &mut checkpoint_files, ending, checkpointed)?
    } else {
        let file = folder.open_or_create(Name::Journal(catalog.head().file))?;
        OpenFile { reserved_bytes: file.size()?, file, outline }
    };
    if let Some(unmended) = &unmended {
        mend_abandoned(&files, &catalog, unmended.from.file)?;
    }
    if catalog.contents.lossy {
        set_later_files_aside(folder, &listed, &catalog)?;
    }

    files.indexes.ends = ends(&listed, &catalog);
    verify::check_files(&files, &mut catalog, &listed, abandoned)?;
    let lost_tails = verify::load_tails(&files, &mut catalog)?;
    let cut = unmended
        .filter(|_| !catalog.contents.lossy)
        .and_then(|it| it.cut(&lost_tails.places, &catalog));
    let recovered = Recovered { cut, ..report::report(&files, &mut catalog, checkpointed)? };
    catalog.unreported.clear();
    collect_garbage(listed, &mut catalog);
    if catalog.contents.lossy || catalog.contents.damaged_end {
        set_unknown_segments_aside(folder, &mut catalog)?;
    }
    durable_end::keep(folder, catalog.head())?;
    keep_standby(folder, &files.options)?;

    let mut commits = Commits::new(open, checkpointed, next_file, &catalog, now.instant);
    commits.submit(Request::internal(lost_tails.records, None));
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
    let first = [Name::Journal(JournalId(0)), Name::Outline(JournalId(0))];
    let journal = if_found(fs.read(&first[0].to_string()))?.unwrap_or_default();
    let is_written = journal.iter().skip(BLOCK_BYTES).any(|&byte| byte != 0);
    if is_written || folder.list()?.iter().any(|name| !first.contains(name)) {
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
            Name::Journal(id) | Name::Index(id) | Name::Outline(id) => next = next.max(id.next()),
            Name::Segment(_, id) | Name::State(_, id) | Name::Twin(_, id) => {
                catalog.retire_file_id(id)
            }
            Name::ScrubBookmark | Name::DurableEnd | Name::Standby | Name::Emergency => {}
        }
    }
    next
}

/// The journal files that recovery will read, each with its end if that is before the checkpoint.
fn files_to_read<'a>(
    listed: &'a BTreeSet<Name>,
    catalog: &'a Catalog,
) -> impl Iterator<Item = (JournalId, Option<u64>)> + 'a {
    let head = catalog.head().file;
    let oldest = catalog.logs().values().filter_map(Log::oldest_unsaved_file).fold(head, Ord::min);
    listed.iter().filter_map(move |name| match *name {
        Name::Outline(id) if id >= head => Some((id, None)),
        Name::Outline(id) if id >= oldest => Some((id, Some(*catalog.contents.sealed.get(&id)?))),
        _ => None,
    })
}

/// Mends the journal, and applies what follows the checkpoint to the catalog.
fn replay<'a>(
    folder: &'a Folder,
    listed: &BTreeSet<Name>,
    catalog: &mut Catalog,
) -> Result<(Replay<'a>, Option<Unmended>), OpenError> {
    let outlines = mend(folder, files_to_read(listed, catalog))?;
    let mut replay = Replay::open(folder, catalog.head().file, outlines)?;
    let mut unmended = None;
    while let Some((records, layout)) = replay.read(catalog.head())? {
        if replay.ending != Ending::Whole {
            unmended.get_or_insert_with(|| Unmended::at_head(catalog)).note(&records);
        }
        let key = catalog.contents.format.key;
        if let Err(illegal) = catalog.apply(records, &layout) {
            tracing::error!(disk = %folder.label.disk, "journal abandoned: {illegal}");
            replay.ending = Ending::Illegal;
            break;
        }
        folder.set_format(catalog.contents.format);
        // The outlines of later files could not be read without the key.
        let (head, has_new_key) = (catalog.head().file, key != catalog.contents.format.key);
        if has_new_key && listed.iter().any(|it| matches!(it, Name::Outline(id) if *id > head)) {
            replay.note_mended(mend(folder, files_to_read(listed, catalog))?)?;
        }
    }
    Ok((replay, unmended))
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
        .chain([Name::ScrubBookmark, Name::DurableEnd, Name::Standby, Name::Emergency])
        .for_each(|needed| _ = listed.remove(&needed));
    catalog.garbage = Vec::from_iter(listed);
}
