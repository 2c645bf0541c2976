//! Makes an installation happen once, however many tests ask for it at the same time.
//!
//! # Invariant
//!
//! A folder's stamp is written last and names its inputs' contents, so an interrupted or outdated
//! installation is made again from nothing.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

pub fn install_once<T>(
    name: &str,
    inputs: &[impl AsRef<Path>],
    install: impl FnOnce(&Path) -> Result<T>,
) -> Result<PathBuf> {
    let name = &name.replace('/', "-");
    let _lock = lock(name)?;
    let folder = home().join(name);
    let mut hasher = DefaultHasher::new();
    for input in inputs {
        hasher.write(&fs::read(input)?);
    }
    let (stamp_path, stamp) = (folder.join(".installed"), hasher.finish().to_string());
    if fs::read_to_string(&stamp_path).is_ok_and(|found| found == stamp) {
        return Ok(folder);
    }

    eprintln!("installing {}", folder.display());
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir(&folder)?;
    install(&folder).with_context(|| format!("cannot install {}", folder.display()))?;
    fs::write(stamp_path, stamp)?;
    Ok(folder)
}

/// Held until dropped, against other threads and processes alike.
pub fn lock(name: &str) -> Result<File> {
    fs::create_dir_all(home())?;
    let file = File::create(home().join(format!("{name}.lock")))?;
    file.lock()?;
    Ok(file)
}

fn home() -> PathBuf {
    crate::root().join("target/clients")
}
