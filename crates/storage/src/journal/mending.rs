//! Mends the journal from its outlines, before recovery replays it.
//!
//! # Invariant
//!
//! Mending writes only bytes that were once durable at the same place. It leaves damage alone that
//! reaches the journal's end, since more may have followed there than any outline knows. So that
//! damage is still to be seen if recovery is interrupted.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Bytes, BytesMut};

use super::outline::{Outline, Outlined, Reach};
use super::replay::goes_on_from;
use super::{BLOCK, group_commit};
use crate::folder::Folder;
use crate::frame::{self, Scanner, bare_header_bytes};
use crate::fs::{Access, BLOCK_BYTES, unless_full};
use crate::name::{JournalId, Name};
use crate::opening::OpenError;

const READ_AHEAD_BYTES: u64 = 4 << 20;
static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// The bytes that belong at a position, where the file has others.
type Patch = (JournalId, u64, Bytes);

/// `files` are ascending, each with the position at which it ends if that is known.
pub fn mend(
    folder: &Folder,
    files: impl Iterator<Item = (JournalId, Option<u64>)>,
) -> Result<BTreeMap<JournalId, Reach>, OpenError> {
    let (mut reaches, mut patches) = (BTreeMap::new(), Vec::new());
    // The first so many patches lie before something that has survived.
    let mut certain = 0;
    for (id, end) in files {
        let (outline, name) = (Outline::read(folder, id)?, Name::Journal(id));
        let Some(last) = outline.last() else { continue };
        let mut scanner = Scanner::open(folder, name, Access::Buffered, last.bytes.end)?;
        scanner.read_ahead_bytes = READ_AHEAD_BYTES;
        let mut first = BytesMut::new();
        group_commit::encode(scanner.salt, 0, &[], &mut first);
        if !group_commit::begins_at(&mut scanner, 0)? {
            patches.push((id, 0, first.freeze()));
        }
        for outlined in outline.iter().take_while(|it| end.is_none_or(|end| it.bytes.end <= end)) {
            let Some(survivors) = compare(&mut scanner, id, outlined, &mut patches)? else { break };
            certain = certain.max(survivors);
            let (journal_bytes, frame) = (outlined.bytes.end, outlined.frame.clone());
            reaches.insert(id, Reach { journal_bytes, frame });
        }
        if end.is_some() {
            certain = patches.len();
        }
    }
    if let Some((id, reach)) = reaches.last_key_value().filter(|_| certain < patches.len())
        && goes_on_from(folder, id.at(reach.journal_bytes))?
    {
        certain = patches.len();
    }
    for patches in patches[..certain].chunk_by(|a, b| a.0 == b.0) {
        unless_full(apply(folder, patches))?;
    }
    Ok(reaches)
}

/// Adds the patches that one group commit needs, and returns how many of all the patches lie before
/// its start or its end, if that has survived. `None` if the journal has another group commit there,
/// as when a release that keeps no outlines has written over a damaged one.
fn compare(
    scanner: &mut Scanner,
    id: JournalId,
    Outlined { bytes, pieces, .. }: &Outlined,
    patches: &mut Vec<Patch>,
) -> io::Result<Option<usize>> {
    let found = scanner.bytes(bytes.clone())?;
    let is_at = |position: u64, piece: &[u8]| {
        found.get((position - bytes.start) as usize..).is_some_and(|it| it.starts_with(piece))
    };
    let (first, (padding_at, padding_header)) = (&pieces[0].1, &pieces[pieces.len() - 1]);
    let header = &first[..first.len().min(bare_header_bytes(scanner.salt, bytes.start))];
    let has_start = is_at(bytes.start, header);
    if !has_start && frame::decode(scanner.salt, bytes.start, &found).is_some() {
        return Ok(None);
    }
    let earlier = patches.len();
    let padding: Range<u64> = padding_at + padding_header.len() as u64..bytes.end;
    let zeros =
        (padding.start, Bytes::from_static(&ZEROS[..(padding.end - padding.start) as usize]));
    let damaged = pieces.iter().chain([&zeros]).filter(|(position, it)| !is_at(*position, it));
    patches.extend(damaged.map(|(position, piece)| (id, *position, piece.clone())));
    let has_end =
        is_at(*padding_at, padding_header) && found.len() as u64 == bytes.end - bytes.start;
    Ok(Some(if has_end {
        patches.len()
    } else if has_start {
        earlier
    } else {
        0
    }))
}

/// The patches are all for one file, which is made again if it is gone.
fn apply(folder: &Folder, patches: &[Patch]) -> io::Result<()> {
    let (disk, name, block) =
        (folder.label.disk, Name::Journal(patches[0].0), patches[0].1 / BLOCK);
    tracing::warn!(%disk, file = %name, block, "the journal is corrupt; mending it from its outline");
    let file = folder.open_or_create(name)?;
    patches.iter().try_for_each(|(_, position, piece)| file.write_at(*position, piece))?;
    file.sync()?;
    folder.fs.sync_folder()
}
