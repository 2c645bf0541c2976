//! One file in memory: what readers see, and what would survive a power loss.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;

use crate::fs::{Access, BLOCK_BYTES};

const SECTOR_BYTES: usize = 512;

#[derive(Default)]
pub struct Content {
    pub cached: Vec<u8>,
    pub durable: Arc<Vec<u8>>,
    unsynced: Vec<Unsynced>,
    /// The blocks, by number, that cannot be read until they are written.
    unreadable: BTreeSet<usize>,
    /// The blocks that take no space.
    holes: BTreeSet<usize>,
}

enum Unsynced {
    Write { position: usize, bytes: Vec<u8>, access: Access },
    Resize(usize),
}

impl Content {
    pub fn of(durable: Arc<Vec<u8>>) -> Self {
        Self { cached: durable.to_vec(), durable, ..Self::default() }
    }

    pub fn write(&mut self, position: usize, bytes: &[u8], access: Access) {
        let written = blocks(position..position + bytes.len());
        self.unreadable.retain(|block| !written.contains(block));
        self.holes.retain(|block| !written.contains(block));
        write(&mut self.cached, position, bytes);
        self.unsynced.push(Unsynced::Write { position, bytes: bytes.to_vec(), access });
    }

    pub fn resize(&mut self, size: usize) {
        self.unreadable.retain(|block| block * BLOCK_BYTES < size);
        self.holes.retain(|block| (block + 1) * BLOCK_BYTES <= size);
        self.cached.resize(size, 0);
        self.unsynced.push(Unsynced::Resize(size));
    }

    pub fn sync(&mut self) {
        self.settle(usize::MAX, || true);
    }

    pub fn mark_clean(&mut self) {
        self.unsynced.retain(|it| !matches!(it, Unsynced::Write { access: Access::Buffered, .. }));
    }

    /// Keeps all, none or some of the unsynced sectors, whatever their order.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        if self.unsynced.is_empty() && self.cached == *self.durable {
            return;
        }
        let share = [0.0, 0.0, 0.5, 0.9, 1.0][random.random_range(0..5)];
        self.settle(SECTOR_BYTES, || random.random_bool(share));
        self.cached = self.durable.to_vec();
    }

    pub fn flip_bit(&mut self, bit: u64) {
        for bytes in [&mut self.cached, Arc::make_mut(&mut self.durable)] {
            if let Some(byte) = bytes.get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// Zeroes the block that holds this position.
    pub fn blank_block(&mut self, position: usize) {
        let start = position - position % BLOCK_BYTES;
        for bytes in [&mut self.cached, Arc::make_mut(&mut self.durable)] {
            bytes.iter_mut().skip(start).take(BLOCK_BYTES).for_each(|byte| *byte = 0);
        }
    }

    pub fn punch_block(&mut self, position: usize) {
        self.blank_block(position);
        self.holes.extend(
            (position + BLOCK_BYTES <= self.cached.len()).then_some(position / BLOCK_BYTES),
        );
    }

    pub fn used_bytes(&self) -> usize {
        self.cached.len().saturating_sub(self.holes.len() * BLOCK_BYTES)
    }

    pub fn spoil_block(&mut self, position: usize) {
        self.blank_block(position);
        self.unreadable.extend((position < self.cached.len()).then_some(position / BLOCK_BYTES));
    }

    pub fn is_readable(&self, bytes: Range<usize>) -> bool {
        self.unreadable.range(blocks(bytes)).next().is_none()
    }

    /// Whether a change may begin or end at this position. To change a part of a block, the kernel
    /// first reads it, unless it lies beyond the file's end, as it may after a power loss.
    pub fn can_divide_at(&self, position: usize) -> bool {
        let start = position - position % BLOCK_BYTES;
        start == position || start >= self.cached.len() || self.is_readable(position..position + 1)
    }

    /// Each aligned piece of a write, of at most `piece_bytes`, survives or is lost as a whole.
    fn settle(&mut self, piece_bytes: usize, mut survives: impl FnMut() -> bool) {
        for change in self.unsynced.drain(..) {
            let durable = Arc::make_mut(&mut self.durable);
            match change {
                Unsynced::Resize(size) if survives() => durable.resize(size, 0),
                Unsynced::Resize(_) => {}
                Unsynced::Write { mut position, bytes, .. } => {
                    let mut rest = &bytes[..];
                    while !rest.is_empty() {
                        let size = rest.len().min(piece_bytes - position % piece_bytes);
                        if survives() {
                            write(durable, position, &rest[..size]);
                        }
                        position += size;
                        rest = &rest[size..];
                    }
                }
            }
        }
    }
}

/// The numbers of the blocks that hold these bytes.
fn blocks(bytes: Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES) }
}

fn write(file: &mut Vec<u8>, position: usize, bytes: &[u8]) {
    if bytes.is_empty() {
        return;
    }
    file.resize(file.len().max(position), 0);
    let (within, beyond) = bytes.split_at(bytes.len().min(file.len() - position));
    file[position..][..within.len()].copy_from_slice(within);
    file.extend_from_slice(beyond);
}
