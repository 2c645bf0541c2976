//! A folder that only seems to change, so that a disk can be recovered without being touched.
//!
//! # Invariant
//!
//! The files beneath are only read. What is written stays in memory, and is laid over them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Access, Claim, File, FileSystem, Space};

pub struct OverlayFileSystem {
    beneath: Arc<dyn FileSystem>,
    /// The changes to each file that has been opened or created.
    edits: Mutex<BTreeMap<String, Arc<Mutex<Edits>>>>,
}

#[derive(Default)]
struct Edits {
    size: u64,
    /// How much of the real file shows through.
    real_bytes: u64,
    /// Each with its position, oldest first.
    writes: Vec<(u64, Vec<u8>)>,
}

struct OverlayFile {
    real: Option<Arc<dyn File>>,
    edits: Arc<Mutex<Edits>>,
}

impl OverlayFileSystem {
    pub fn new(beneath: Arc<dyn FileSystem>) -> Self {
        Self { beneath, edits: Mutex::default() }
    }
}

impl FileSystem for OverlayFileSystem {
    fn lock(&self) -> io::Result<Claim> {
        self.beneath.lock()
    }

    fn create(&self, name: &str, _: Access) -> io::Result<Arc<dyn File>> {
        let edits = Arc::default();
        self.edits.lock().insert(name.to_owned(), Arc::clone(&edits));
        Ok(Arc::new(OverlayFile { real: None, edits }))
    }

    fn open(&self, name: &str, _: Access) -> io::Result<Arc<dyn File>> {
        let (open, mut all) = (|| self.beneath.open(name, Access::Buffered), self.edits.lock());
        if !all.contains_key(name) {
            let size = open()?.size()?;
            let edits = Edits { size, real_bytes: size, writes: Vec::new() };
            all.insert(name.to_owned(), Arc::new(Mutex::new(edits)));
        }
        let edits = Arc::clone(&all[name]);
        let real = (edits.lock().real_bytes > 0).then(open).transpose()?;
        Ok(Arc::new(OverlayFile { real, edits }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.beneath.list()?;
        names.extend(self.edits.lock().keys().cloned());
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// Only the labelling of a new disk renames.
    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    /// What recovery removes, it never looks at again.
    fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        const PLENTY_BYTES: u64 = 1 << 40;
        Ok(Space { total_bytes: PLENTY_BYTES, free_bytes: PLENTY_BYTES })
    }
}

impl File for OverlayFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let (edits, capacity) = (self.edits.lock(), buffer.len() as u64);
        let up_to = |end: u64| end.saturating_sub(position).min(capacity) as usize;
        buffer.fill(0);
        if let Some(real) = &self.real {
            real.read_at(position, &mut buffer[..up_to(edits.real_bytes)])?;
        }
        for (at, bytes) in &edits.writes {
            let covered = &mut buffer[up_to(*at)..up_to(at + bytes.len() as u64)];
            if !covered.is_empty() {
                let skipped = position.saturating_sub(*at) as usize;
                covered.copy_from_slice(&bytes[skipped..][..covered.len()]);
            }
        }
        Ok(up_to(edits.size))
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let mut edits = self.edits.lock();
        edits.size = edits.size.max(position + bytes.len() as u64);
        edits.writes.push((position, bytes.to_vec()));
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.edits.lock().size)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let mut edits = self.edits.lock();
        (edits.size, edits.real_bytes) = (size, edits.real_bytes.min(size));
        for (at, bytes) in &mut edits.writes {
            bytes.truncate(size.saturating_sub(*at) as usize);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::RealFileSystem;

    #[test]
    fn writes_and_cuts_show_through_the_overlay_and_not_on_the_disk() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        std::fs::write(folder.path().join("file"), "abcdef")?;
        let overlay = OverlayFileSystem::new(Arc::new(RealFileSystem::read_only(folder.path())));
        let file = overlay.open("file", Access::Buffered)?;
        file.write_at(1, b"XYZ")?;
        file.resize(3)?;
        file.write_at(5, b"!")?;

        let mut tail = [7; 8];
        assert_eq!(file.read_at(2, &mut tail)?, 4);
        assert_eq!(&tail[..4], b"Y\0\0!");
        assert_eq!(overlay.read("file")?, b"aXY\0\0!");
        assert_eq!(std::fs::read(folder.path().join("file"))?, b"abcdef");
        Ok(())
    }
}
