//! What a broker's disks remember of the signs that it has left in the object store.
//!
//! # Invariant
//!
//! A disk has a sign's serial before the store does. So a sign with a higher serial shows that the disks have gone
//! back, or are copies. A disk that hangs takes one thread, and holds nothing up for long.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt, fs};

use futures::future::join_all;
use hawser_model::{MetadataLogId, Nonce};
use tokio::sync::Mutex;
use tokio::time::timeout;

/// The file on each disk that says in which store its broker has left its first sign.
pub const RECEIPT: &str = "object-store";
/// The file with the broker's [`LastSign`]. It counts only beside a receipt.
const LAST_SIGN: &str = "object-store-sign";
const READ_PATIENCE: Duration = Duration::from_secs(30);
const WRITE_PATIENCE: Duration = Duration::from_secs(3);

/// What a broker knows of the process that signed under its id before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// There was none, or the operator has said that none runs.
    #[default]
    New,
    /// Its disks are empty, and that process may still run elsewhere.
    Blank,
    /// It goes on from that process, or its cluster does.
    Heir,
    /// Its disks are copies, or older than the store's sign. The originals may be in use elsewhere.
    Copy,
}

impl Standing {
    pub fn is_original(self) -> bool {
        matches!(self, Self::New | Self::Heir)
    }

    pub fn parse(word: &str) -> Option<Self> {
        [Self::New, Self::Blank, Self::Heir, Self::Copy]
            .into_iter()
            .find(|it| it.to_string() == word)
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::New => "new",
            Self::Blank => "blank",
            Self::Heir => "heir",
            Self::Copy => "copy",
        })
    }
}

#[derive(Clone, Copy, Default)]
pub struct LastSign {
    pub serial: u64,
    pub boot: Nonce,
    pub standing: Standing,
}

pub struct Remembered {
    /// Whether the first sign has been left at this `tiering.url`.
    pub has_signed: bool,
    /// `None` if the disks know of no store.
    pub last: Option<LastSign>,
    /// Whether they have neither file. An operator deletes only the receipt.
    pub is_blank: bool,
}

pub struct Receipts {
    /// Each is locked while a thread works on it.
    disks: Vec<Arc<Mutex<PathBuf>>>,
    cluster: MetadataLogId,
    receipt: String,
}

impl Receipts {
    pub fn new(disks: Vec<PathBuf>, cluster: MetadataLogId, url: &str) -> Self {
        let disks = disks.into_iter().map(|it| Arc::new(Mutex::new(it))).collect();
        Self { disks, cluster, receipt: format!("{cluster} {url}\n") }
    }

    /// `None` if no disk can be read.
    pub async fn read(&self) -> Option<Remembered> {
        let read = |disk: &Path| Ok((text_of(&disk.join(RECEIPT))?, read_last(disk)?));
        let mut found =
            Some(self.on_each(READ_PATIENCE, read).await).filter(|it| !it.is_empty())?;
        let is_blank = found.iter().all(|(receipt, last)| receipt.is_empty() && last.is_none());
        found.retain(|(receipt, _)| receipt.starts_with(&self.cluster.to_string()));
        let signs = || found.iter().filter_map(|&(_, last)| last);
        let mut last = signs().map(|(it, _)| it).max_by_key(|it| it.serial);
        if let Some(last) = last.as_mut().filter(|_| signs().all(|(_, is_copy)| is_copy)) {
            last.standing = Standing::Copy;
        }
        Some(Remembered {
            is_blank,
            has_signed: found.iter().any(|(receipt, _)| *receipt == self.receipt),
            last: (!found.is_empty()).then(|| last.unwrap_or_default()),
        })
    }

    /// Any one disk's will do.
    pub async fn create(&self, last: LastSign) {
        let receipt = self.receipt.clone();
        let create = move |disk: &Path| {
            let mut options = fs::OpenOptions::new();
            options.write(true).create(true).truncate(false);
            write_last(options.open(disk.join(LAST_SIGN))?, last)?;
            overwrite(options.open(disk.join(RECEIPT))?, &receipt)
        };
        self.on_each(WRITE_PATIENCE, create).await;
    }

    /// Returns whether any disk has taken it. One that has been unmounted meanwhile gets no file.
    pub async fn note(&self, last: LastSign) -> bool {
        let note = move |disk: &Path| {
            write_last(fs::OpenOptions::new().write(true).open(disk.join(LAST_SIGN))?, last)
        };
        !self.on_each(WRITE_PATIENCE, note).await.is_empty()
    }

    /// The results of the disks on which it succeeds in time.
    async fn on_each<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl Fn(&Path) -> io::Result<T> + Clone + Send + 'static,
    ) -> Vec<T> {
        let idle = self.disks.iter().filter_map(|it| it.clone().try_lock_owned().ok());
        let tasks = Vec::from_iter(idle.map(|disk| {
            let work = work.clone();
            timeout(patience, tokio::task::spawn_blocking(move || work(&disk)))
        }));
        join_all(tasks).await.into_iter().flatten().flatten().flatten().collect()
    }
}

/// Empty if there is no such file.
fn text_of(path: &Path) -> io::Result<String> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

/// With whether its file is a copy of the one that it was written to.
fn read_last(disk: &Path) -> io::Result<Option<(LastSign, bool)>> {
    let (path, number) = (disk.join(LAST_SIGN), |it| u64::from_str_radix(it, 16).ok());
    let text = text_of(&path)?;
    if let [serial, boot, standing, file] = Vec::from_iter(text.split_whitespace())[..]
        && let (Some(serial), Some(boot)) = (number(serial), number(boot).map(Nonce::new))
        && let Some(standing) = Standing::parse(standing)
    {
        let is_copy = file != identity(&fs::metadata(&path)?);
        return Ok(Some((LastSign { serial, boot, standing }, is_copy)));
    }
    // An earlier release has left only a receipt. A copy of that is born after it was written.
    let Ok(receipt) = fs::metadata(disk.join(RECEIPT)) else { return Ok(None) };
    let is_copy = receipt.created().ok() > Some(receipt.modified()?);
    Ok(Some((LastSign::default(), is_copy)))
}

/// Its size never changes, so a crash leaves it whole.
fn write_last(file: fs::File, LastSign { serial, boot, standing }: LastSign) -> io::Result<()> {
    let line = format!("{serial:x} {boot} {standing} {}", identity(&file.metadata()?));
    overwrite(file, &format!("{line:99}\n"))
}

/// In place, which a full disk allows too.
fn overwrite(mut file: fs::File, text: &str) -> io::Result<()> {
    file.write_all(text.as_bytes())?;
    file.set_len(text.len() as u64)?;
    file.sync_all()
}

/// No program that copies files keeps this. An image of the whole device does.
fn identity(file: &fs::Metadata) -> String {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    format!("{}-{}", file.ino(), born.unwrap_or_default().as_nanos())
}
