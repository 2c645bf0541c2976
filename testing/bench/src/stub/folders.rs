//! A stub's disks. Each folder has one file, which is written round and round and never read.
//!
//! # Invariant
//!
//! A folder's group commit counts as done only once its fsync has returned.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::Waker;

use super::queue::Queue;

/// Written beforehand, so that an fsync has no metadata to save.
const FILE_BYTES: usize = 4 << 20;
/// An fsync that is quicker than this costs less than handing it to another thread.
const HAND_OFF: Duration = Duration::from_micros(20);

pub struct Folders {
    writers: Vec<Writer>,
    /// A folder's number, and how many of its queue's loads are durable now.
    completions: Receiver<(usize, io::Result<u64>)>,
}

enum Writer {
    InPlace(Ring),
    Thread(Sender<Vec<u8>>),
}

struct Ring {
    file: File,
    position: u64,
}

impl Folders {
    pub fn open(paths: &[PathBuf], waker: Waker) -> Result<Self> {
        let ((completed, completions), waker) = (channel(), Arc::new(waker));
        let mut writers = Vec::new();
        for (number, path) in paths.iter().enumerate() {
            let mut ring = Ring::create(path).with_context(|| path.display().to_string())?;
            if ring.quickest_fsync()? < HAND_OFF {
                writers.push(Writer::InPlace(ring));
                continue;
            }
            let (sender, loads) = channel::<Vec<u8>>();
            let (completed, waker) = (completed.clone(), Arc::clone(&waker));
            thread::Builder::new().name(format!("folder-{number}")).spawn(move || {
                while let Ok(first) = loads.recv() {
                    let all = Vec::from_iter([first].into_iter().chain(loads.try_iter()));
                    let result = ring.commit(&all.concat()).map(|()| all.len() as u64);
                    let _ = completed.send((number, result));
                    waker.wake().expect("the poll lasts as long as the process");
                }
            })?;
            writers.push(Writer::Thread(sender));
        }
        Ok(Self { writers, completions })
    }

    /// Begins to write what each folder's queue holds, and notes there what has become durable.
    pub fn commit(&mut self, queues: &mut [Queue]) -> Result<()> {
        for (writer, queue) in self.writers.iter_mut().zip(&mut *queues) {
            match (queue.take(), writer) {
                (None, _) => {}
                (Some(load), Writer::Thread(sender)) => sender.send(load)?,
                (Some(load), Writer::InPlace(ring)) => {
                    ring.commit(&load)?;
                    queue.note_done(1);
                }
            }
        }
        for (number, loads) in self.completions.try_iter() {
            queues[number].note_done(loads?);
        }
        Ok(())
    }
}

impl Ring {
    fn create(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let mut ring = Self { file: File::create(folder.join("stub.ring"))?, position: 0 };
        // Page by page. One write would make large folios, each of which is dirtied as a whole.
        for at in (0..FILE_BYTES as u64).step_by(4096) {
            ring.file.write_all_at(&[0; 4096], at)?;
        }
        ring.commit(&[]).map(|()| ring)
    }

    fn quickest_fsync(&mut self) -> io::Result<Duration> {
        (0..5).try_fold(Duration::MAX, |least, _| {
            let began = Instant::now();
            self.commit(&[0]).map(|()| began.elapsed().min(least))
        })
    }

    fn commit(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.position)?;
        let end = self.position + bytes.len() as u64;
        self.position = if end < FILE_BYTES as u64 { end } else { 0 };
        self.file.sync_data()
    }
}
