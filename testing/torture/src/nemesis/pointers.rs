//! Tells from a disk's files, by the format in `docs/storage.md`, whether it has deferred.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use super::FileKind;

/// In a frame, after its seal.
const MARKER_AT: usize = 4;
const HEADER_SIZE_AT: usize = 6;
/// Two headers of the greatest size.
const LOOKED_AT_BYTES: u64 = 512;

/// How many segments begin with a frame that has left its body in the journal.
pub fn count(disk: &Path) -> usize {
    let paths = fs::read_dir(disk).into_iter().flatten().flatten().map(|entry| entry.path());
    let segments = paths.filter(|it| it.to_string_lossy().ends_with(FileKind::Segment.suffix()));
    segments.filter(|path| begins_with_pointer(path) == Some(true)).count()
}

/// Then the next frame comes right after the first one's header.
fn begins_with_pointer(segment: &Path) -> Option<bool> {
    let mut start = Vec::new();
    File::open(segment).ok()?.take(LOOKED_AT_BYTES).read_to_end(&mut start).ok()?;
    let after_header = start.get(usize::from(*start.get(HEADER_SIZE_AT)?)..)?;
    Some(after_header.get(MARKER_AT..HEADER_SIZE_AT)? == &start[MARKER_AT..HEADER_SIZE_AT])
}
