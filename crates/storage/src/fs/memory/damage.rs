//! What can happen to a file behind its owner's back, for tests.

use std::ops::Range;

use super::{MemoryFileSystem, Renaming};
use crate::fs::BLOCK_BYTES;

const BLOCK: u64 = BLOCK_BYTES as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    FlippedBit,
    BlankBlock,
    /// It returns `EIO` until all of it is written.
    UnreadableBlock,
    CutAtBlock,
    CutToNothing,
    Deletion,
}

impl Damage {
    pub const ALL: [Self; 6] = [
        Self::FlippedBit,
        Self::BlankBlock,
        Self::UnreadableBlock,
        Self::CutAtBlock,
        Self::CutToNothing,
        Self::Deletion,
    ];

    /// The bytes of a file that it harms, if it strikes at this position.
    pub fn reach(self, position: u64) -> Range<u64> {
        let block = position - position % BLOCK;
        match self {
            Self::FlippedBit => position..position + 1,
            Self::BlankBlock | Self::UnreadableBlock => block..block + BLOCK,
            Self::CutAtBlock => block..u64::MAX,
            Self::CutToNothing | Self::Deletion => 0..u64::MAX,
        }
    }
}

impl MemoryFileSystem {
    /// Harms a file at once and for good, in the page cache and on the device alike.
    pub fn damage(&self, name: &str, position: u64, damage: Damage) {
        let mut folder = self.folder.lock();
        let Ok(inode) = folder.find(name) else { return };
        let mut content = inode.lock();
        match damage {
            Damage::FlippedBit => content.flip_bit(position * 8 + position % 8),
            Damage::BlankBlock => content.blank_block(position as usize),
            Damage::UnreadableBlock => content.spoil_block(position as usize),
            Damage::CutAtBlock | Damage::CutToNothing => {
                content.resize(damage.reach(position).start as usize);
                content.sync();
            }
            Damage::Deletion => {
                folder.change(Renaming { from: Some(name.into()), to: None });
                folder.settle(|| true);
            }
        }
    }
}
