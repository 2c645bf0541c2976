//! A file system that lets other work queues run in the middle of one queue's work.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hawser_storage::fs::{Access, Claim, File, FileSystem, Space};

type Hook = Arc<dyn Fn() + Send + Sync>;

#[derive(Clone, Default)]
pub struct Interlude(Arc<Mutex<Option<Hook>>>);

impl Interlude {
    pub fn set(&self, hook: Option<Hook>) {
        *self.0.lock().unwrap() = hook;
    }

    fn around<T>(&self, operation: impl FnOnce() -> T) -> T {
        let hook = self.0.lock().unwrap().clone();
        hook.iter().for_each(|hook| hook());
        let result = operation();
        hook.iter().for_each(|hook| hook());
        result
    }
}

pub struct Interleaved<T>(pub T, pub Interlude);

impl<T> Interleaved<T> {
    fn wrap(&self, file: io::Result<Arc<dyn File>>) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Interleaved(file?, self.1.clone())))
    }
}

impl<T: FileSystem> FileSystem for Interleaved<T> {
    fn lock(&self) -> io::Result<Claim> {
        self.0.lock()
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.wrap(self.1.around(|| self.0.create(name, access)))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.wrap(self.1.around(|| self.0.open(name, access)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.1.around(|| self.0.remove(name))
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.1.around(|| self.0.sync_folder())
    }

    fn stopwatch(&self) -> Duration {
        self.0.stopwatch()
    }

    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}

impl File for Interleaved<Arc<dyn File>> {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.around(|| self.0.read_at(position, buffer))
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.around(|| self.0.write_at(position, bytes))
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.resize(size)
    }

    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        self.0.punch_hole(bytes)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.0.used_bytes()
    }

    fn sync(&self) -> io::Result<()> {
        self.1.around(|| self.0.sync())
    }
}
