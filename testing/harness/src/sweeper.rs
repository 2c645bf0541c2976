//! Cleans up after a cluster, however its owner ends.
//!
//! # Invariant
//!
//! A shell waits on a pipe that only we hold open. Whether we drop it or are killed, the pipe
//! closes, and the shell kills the nodes and removes the folder. Under `cargo xtask test` it first
//! saves the logs of a cluster that did not finish, so those of a test that hung are saved too.

use std::env;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

const SCRIPT: &str = r#"
read -r wishes
"$0" cluster down --kill --dir "$1"
case $wishes in *finished*) ;; *)
    [ -z "$2" ] || (mkdir -p "$2" && cd "$1" && cp --parents */node.log "$(mktemp -d "$2/XXXX")")
esac
case $wishes in *keep*) ;; *) rm -rf "$1"; esac
"#;

/// Names the folder in which each test's logs are saved.
pub const LOGS_VARIABLE: &str = "HAWSER_TEST_LOGS";

/// Where one test's logs are in that folder. `binary` and `test` are nextest's names.
pub fn logs_of(folder: &Path, binary: &str, test: &str) -> PathBuf {
    folder.join(binary.replace('/', "-")).join(test)
}

fn own_logs() -> Option<PathBuf> {
    let [folder, binary, test] =
        [LOGS_VARIABLE, "NEXTEST_BINARY_ID", "NEXTEST_TEST_NAME"].map(|it| env::var(it).ok());
    Some(logs_of(folder?.as_ref(), &binary?, &test?))
}

#[derive(Debug)]
pub struct Sweeper(Child);

impl Sweeper {
    pub fn watch(binary: &Path, dir: &Path) -> Result<Self> {
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(SCRIPT).arg(binary).arg(dir).arg(own_logs().unwrap_or_default());
        shell.process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self(shell.spawn().context("cannot run sh")?))
    }

    /// The nodes are still killed, but their folder stays.
    pub fn keep_folder(&mut self) {
        self.wish("keep ");
    }

    pub fn save_no_logs(&mut self) {
        self.wish("finished ");
    }

    fn wish(&mut self, word: &str) {
        if let Some(pipe) = &mut self.0.stdin {
            // With no newline, the shell reads on until the pipe closes.
            let _ = pipe.write_all(word.as_bytes());
        }
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.0.wait();
    }
}
