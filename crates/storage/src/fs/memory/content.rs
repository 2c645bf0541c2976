//! One file in memory: what readers see, and what would survive a power loss.

use std::sync::Arc;

use rand::Rng;

use crate::fs::Access;

const SECTOR_BYTES: usize = 512;

#[derive(Default)]
pub struct Content {
    pub cached: Vec<u8>,
    pub durable: Arc<Vec<u8>>,
    unsynced: Vec<Unsynced>,
}

enum Unsynced {
    Write { position: usize, bytes: Vec<u8>, access: Access },
    Resize(usize),
}

impl Content {
    pub fn of(durable: Arc<Vec<u8>>) -> Self {
        Self { cached: durable.to_vec(), durable, unsynced: Vec::new() }
    }

    pub fn write(&mut self, position: usize, bytes: &[u8], access: Access) {
        write(&mut self.cached, position, bytes);
        self.unsynced.push(Unsynced::Write { position, bytes: bytes.to_vec(), access });
    }

    pub fn resize(&mut self, size: usize) {
        self.cached.resize(size, 0);
        self.unsynced.push(Unsynced::Resize(size));
    }

    pub fn sync(&mut self) {
        self.settle(|| true);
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
        self.settle(|| random.random_bool(share));
        self.cached = self.durable.to_vec();
    }

    pub fn flip_bit(&mut self, bit: u64) {
        for bytes in [&mut self.cached, Arc::make_mut(&mut self.durable)] {
            if let Some(byte) = bytes.get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    fn settle(&mut self, mut survives: impl FnMut() -> bool) {
        for change in self.unsynced.drain(..) {
            let durable = Arc::make_mut(&mut self.durable);
            match change {
                Unsynced::Resize(size) if survives() => durable.resize(size, 0),
                Unsynced::Resize(_) => {}
                Unsynced::Write { mut position, bytes, .. } => {
                    let mut rest = &bytes[..];
                    while !rest.is_empty() {
                        let size = rest.len().min(SECTOR_BYTES - position % SECTOR_BYTES);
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

fn write(file: &mut Vec<u8>, position: usize, bytes: &[u8]) {
    if bytes.is_empty() {
        return;
    }
    let end = position + bytes.len();
    if file.len() < end {
        file.resize(end, 0);
    }
    file[position..end].copy_from_slice(bytes);
}
