//! Cleans up after a cluster, however its owner ends.
//!
//! # Invariant
//!
//! A shell waits on a pipe that only we hold open. Whether we drop it or are killed, the pipe
//! closes, and the shell kills the nodes and removes the folder.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

const SCRIPT: &str = r#"
read -r wish
"$0" cluster down --kill --dir "$1"
[ -n "$wish" ] || rm -rf "$1"
"#;

#[derive(Debug)]
pub struct Sweeper(Child);

impl Sweeper {
    pub fn watch(binary: &Path, dir: &Path) -> Result<Self> {
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(SCRIPT).arg(binary).arg(dir).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self(shell.spawn().context("cannot run sh")?))
    }

    /// The nodes are still killed, but their folder stays.
    pub fn keep_folder(&mut self) {
        if let Some(pipe) = &mut self.0.stdin {
            // With no newline, the shell reads on until the pipe closes.
            let _ = pipe.write_all(b"keep");
        }
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.0.wait();
    }
}
