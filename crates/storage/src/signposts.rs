//! Remembers where some of the frames are in the segment files that are not keyed.
//!
//! Such a file cannot be bisected, since a search in it could find frames that a client has forged.
//! A reader goes from frame to frame instead, and these signposts spare the next reader most of that.
//!
//! # Invariant
//!
//! Every signpost was reached from the start of its file. They are only in memory, and any may be
//! forgotten.

use std::collections::BTreeMap;

use hawser_model::{Offset, Timestamp};
use parking_lot::Mutex;

use crate::name::FileId;
use crate::options::Options;

/// They take 24 bytes each. All are forgotten when there are more.
const MOST_SIGNPOSTS: usize = 1 << 18;

/// A batch's frame in a segment's file.
#[derive(Clone, Copy)]
pub struct Signpost {
    pub position: u64,
    pub base: Offset,
    /// The greatest timestamp in the file up to and including this batch.
    pub greatest_time: Timestamp,
}

pub struct Signposts {
    /// Each file's, by position, and the count of all.
    known: Mutex<(BTreeMap<FileId, Vec<Signpost>>, usize)>,
    spacing_bytes: u64,
}

impl Signposts {
    pub fn new(options: &Options) -> Self {
        Self { known: Mutex::default(), spacing_bytes: options.piece_bytes() }
    }

    /// Keeps the signpost if it is far enough beyond the file's last.
    pub fn offer(&self, file: FileId, signpost: Signpost) {
        let (by_file, count) = &mut *self.known.lock();
        let last = by_file.get(&file).and_then(|it| it.last()).map_or(0, |last| last.position);
        if signpost.position < last + self.spacing_bytes {
            return;
        } else if *count >= MOST_SIGNPOSTS {
            (*by_file, *count) = Default::default();
        }
        by_file.entry(file).or_default().push(signpost);
        *count += 1;
    }

    /// The last signpost that `is_behind` accepts. It must accept all those before that one too.
    pub fn last(&self, file: FileId, is_behind: impl Fn(&Signpost) -> bool) -> Option<Signpost> {
        let known = self.known.lock();
        let signposts = known.0.get(&file)?;
        signposts[..signposts.partition_point(is_behind)].last().copied()
    }
}
