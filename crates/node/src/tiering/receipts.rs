//! What a broker's disks remember of the signs that it has left in the object store.
//!
//! # Invariant
//!
//! A disk has a sign's serial before the store does. So a sign with a higher serial shows that the disks have gone
//! back, or are copies. A disk that hangs takes one thread, and holds nothing up for long.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fmt, fs};

use futures::future::join_all;
use hawser_model::{MetadataLogId, Nonce};
use hawser_storage::checksum::long_checksum;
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
    /// Its cluster is new to the store, or the operator has said that it is alone.
    #[default]
    New,
    /// Its disks are empty, or its machine has rebooted and may be a clone. So it cannot tell whether its cluster
    /// is a copy.
    Blank,
    /// It goes on from that process, or its cluster does.
    Heir,
    /// Its disks are copies, or have been moved. The originals may be in use elsewhere.
    Copy,
    /// Its disks look like the originals, but another process has gone on from them. Either ran on an image.
    Behind,
    /// It is behind, and its cluster does not vouch for it. The other process then loses its vote too.
    Rival,
}

impl Standing {
    pub fn is_original(self) -> bool {
        matches!(self, Self::New | Self::Heir)
    }

    pub fn parse(word: &str) -> Option<Self> {
        [Self::New, Self::Blank, Self::Heir, Self::Copy, Self::Behind, Self::Rival]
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
            Self::Behind => "behind",
            Self::Rival => "rival",
        })
    }
}

#[derive(Clone, Copy, Default)]
pub struct LastSign {
    pub serial: u64,
    pub boot: Nonce,
    pub standing: Standing,
    /// The first of the processes that have had these disks since they were last an heir's.
    pub line: Nonce,
}

pub struct Remembered {
    /// Whether the first sign has been left at this `tiering.url`.
    pub has_signed: bool,
    /// `None` if the disks know of no store.
    pub last: Option<LastSign>,
    /// Whether they have neither file. An operator deletes only the receipt.
    pub is_blank: bool,
    /// Whether no disk was last written to since this machine booted, on the device that it is on now.
    pub has_rebooted: bool,
    /// The [`LastSign::line`] that this process continues, if any.
    pub line: Option<Nonce>,
    /// When the oldest receipt was born, if an earlier release has left them.
    pub born: Option<SystemTime>,
}

/// One disk's files.
struct Found {
    receipt: String,
    /// With whether its file is a copy of the one that it was written to.
    last: Option<(LastSign, bool)>,
    has_rebooted: bool,
    /// The receipt's birth. `None` if that is unknown, or after its last change, as it is in a copy.
    born: Option<SystemTime>,
}

pub struct Receipts {
    /// Each is locked while a thread works on it.
    disks: BTreeMap<PathBuf, Arc<Mutex<Disk>>>,
    cluster: MetadataLogId,
    receipt: String,
    host: String,
}

struct Disk {
    path: PathBuf,
    /// The checksum of that path and of the broker's host. An image of a device keeps all else.
    place: String,
}

impl Receipts {
    pub fn new(disks: &[PathBuf], host: String, cluster: MetadataLogId, url: &str) -> Self {
        let receipt = format!("{cluster} {url}\n");
        let mut receipts = Self { disks: BTreeMap::new(), cluster, receipt, host };
        receipts.add(disks);
        receipts
    }

    fn add(&mut self, disks: &[PathBuf]) {
        for path in disks {
            let plain = PathBuf::from_iter(path.components());
            let place = long_checksum(format!("{} {}", self.host, plain.display()).as_bytes());
            let disk = Disk { path: path.clone(), place: format!("{place:x}") };
            self.disks.entry(plain).or_insert_with(|| Arc::new(disk.into()));
        }
    }

    /// `None` if no disk can be read.
    pub async fn read(&self) -> Option<Remembered> {
        let mut found =
            Some(self.on_each(READ_PATIENCE, Disk::read).await).filter(|it| !it.is_empty())?;
        let is_blank = found.iter().all(|it| it.receipt.is_empty() && it.last.is_none());
        let newest = found.iter().filter_map(|it| Some(it.last?.0)).max_by_key(|it| it.serial);
        let line = newest.filter(|it| it.standing != Standing::Heir).map(|it| it.line);
        found.retain(|it| it.receipt.starts_with(&self.cluster.to_string()));
        let signs = || found.iter().filter_map(|it| it.last);
        let mut last = signs().map(|(it, _)| it).max_by_key(|it| it.serial).unwrap_or_default();
        if signs().all(|(_, is_copy)| is_copy) {
            last.standing = Standing::Copy;
        }
        Some(Remembered {
            is_blank,
            has_rebooted: signs().count() > 0 && found.iter().all(|it| it.has_rebooted),
            line,
            has_signed: found.iter().any(|it| it.receipt == self.receipt),
            last: (!found.is_empty()).then_some(last),
            born: found.iter().filter(|it| it.last.is_none()).filter_map(|it| it.born).min(),
        })
    }

    /// Leaves no receipt yet. After a crash amid the first sign, the disks then do not pass for emptied ones.
    pub async fn prepare(&self) {
        self.on_each(WRITE_PATIENCE, |disk| disk.note(LastSign::default(), true)).await;
    }

    /// Any one disk's will do.
    pub async fn create(&self, last: LastSign) {
        let receipt = self.receipt.clone();
        self.on_each(WRITE_PATIENCE, move |disk| disk.create(last, &receipt)).await;
    }

    /// Returns whether any disk has taken it. One that has come into use gets both files. The empty mount point of one
    /// that has been unmounted meanwhile gets none.
    pub async fn note(&mut self, last: LastSign, in_use: &[PathBuf]) -> bool {
        self.add(in_use);
        let (receipt, in_use) = (self.receipt.clone(), in_use.to_vec());
        let note = move |disk: &Disk| {
            let is_new = in_use.contains(&disk.path)
                && !fs::exists(disk.path.join(LAST_SIGN))?
                && fs::read_dir(&disk.path)?.next().is_some();
            if is_new { disk.create(last, &receipt) } else { disk.note(last, false) }
        };
        !self.on_each(WRITE_PATIENCE, note).await.is_empty()
    }

    /// The results of the disks on which it succeeds in time.
    async fn on_each<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl Fn(&Disk) -> io::Result<T> + Clone + Send + 'static,
    ) -> Vec<T> {
        let idle = self.disks.values().filter_map(|it| it.clone().try_lock_owned().ok());
        let tasks = Vec::from_iter(idle.map(|disk| {
            let work = work.clone();
            timeout(patience, tokio::task::spawn_blocking(move || work(&disk)))
        }));
        join_all(tasks).await.into_iter().flatten().flatten().flatten().collect()
    }
}

impl Disk {
    fn read(&self) -> io::Result<Found> {
        let path = self.path.join(RECEIPT);
        let born = fs::metadata(&path).and_then(|it| Ok((it.created()?, it.modified()?)));
        let born = born.ok().and_then(|(born, changed)| (born <= changed).then_some(born));
        let (last, has_rebooted) = (self.read_last()?, self.has_rebooted()?);
        Ok(Found { receipt: text_of(&path)?, last, has_rebooted, born })
    }

    fn has_rebooted(&self) -> io::Result<bool> {
        let path = self.path.join(LAST_SIGN);
        Ok(match text_of(&path)?.split_whitespace().nth(6) {
            Some(boot) => boot != boot_and_device(&fs::metadata(&path)?)?,
            // A file of feature level 5 has only its age to tell.
            None => {
                let age = fs::metadata(path).and_then(|it| it.modified()).map(|it| it.elapsed());
                let uptime = fs::read_to_string("/proc/uptime")?;
                let uptime = uptime.split('.').next().and_then(|it| it.parse().ok());
                !matches!(age, Ok(Ok(age)) if Some(age.as_secs()) <= uptime)
            }
        })
    }

    fn read_last(&self) -> io::Result<Option<(LastSign, bool)>> {
        let (path, number) = (self.path.join(LAST_SIGN), |it| u64::from_str_radix(it, 16).ok());
        let text = text_of(&path)?;
        if let [serial, boot, standing, file, ref rest @ ..] =
            Vec::from_iter(text.split_whitespace())[..]
            && let (Some(serial), Some(boot)) = (number(serial), number(boot).map(Nonce::new))
            && let Some(standing) = Standing::parse(standing)
        {
            let is_copy = file != identity(&fs::metadata(&path)?)
                || rest.first().is_some_and(|&it| it != self.place);
            let line = rest.get(1).and_then(|&it| number(it)).map_or(boot, Nonce::new);
            return Ok(Some((LastSign { serial, boot, standing, line }, is_copy)));
        }
        Ok(None)
    }

    fn create(&self, last: LastSign, receipt: &str) -> io::Result<()> {
        self.note(last, true)?;
        overwrite(self.open(RECEIPT, true)?, receipt)
    }

    /// The file's size never changes, so a crash leaves it whole.
    fn note(&self, last: LastSign, may_create: bool) -> io::Result<()> {
        let LastSign { serial, boot, standing, line } = last;
        let (file, place) = (self.open(LAST_SIGN, may_create)?, &self.place);
        let metadata = file.metadata()?;
        let (identity, machine) = (identity(&metadata), boot_and_device(&metadata)?);
        let text = format!("{serial:x} {boot} {standing} {identity} {place} {line} {machine}");
        overwrite(file, &format!("{text:127}\n"))
    }

    fn open(&self, name: &str, may_create: bool) -> io::Result<fs::File> {
        let path = self.path.join(name);
        fs::OpenOptions::new().write(true).create(may_create).truncate(false).open(path)
    }
}

/// The checksum of an id that the kernel draws at each boot, which a clone of the machine therefore lacks, and of
/// the file's device, which an image that is mounted on the same machine lacks.
fn boot_and_device(file: &fs::Metadata) -> io::Result<String> {
    let mut bytes = fs::read("/proc/sys/kernel/random/boot_id")?;
    bytes.extend(file.dev().to_le_bytes());
    Ok(format!("{:x}", long_checksum(&bytes)))
}

/// Empty if there is no such file.
fn text_of(path: &Path) -> io::Result<String> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_on_another_device_of_the_same_machine_counts_as_rebooted() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let (disk, path) = (
            Disk { path: folder.path().into(), place: "here".into() },
            folder.path().join(LAST_SIGN),
        );
        disk.note(LastSign::default(), true)?;
        assert!(!disk.has_rebooted()?);

        let [here, elsewhere] = [fs::metadata(&path)?, fs::metadata("/proc/uptime")?];
        let text = text_of(&path)?.replace(&boot_and_device(&here)?, &boot_and_device(&elsewhere)?);
        fs::write(&path, text)?;

        assert!(disk.has_rebooted()?);
        Ok(())
    }
}
