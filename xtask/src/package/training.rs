//! Records which code a cluster runs most, for a profile-guided build (`journal/lean-requests.md`).
//!
//! No load here is a row of the scorecard, so the build is not fitted to what judges it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use hawser_stock::{cargo, run};

/// A node never runs its exit handlers, so its counters must lie in a mapped file. That takes `%c`
/// in the file's name, counters that can move there, and no profile of values, which is written at exit.
pub const COUNTING_FLAGS: &str =
    "-C profile-generate -C llvm-args=-runtime-counter-relocation -C llvm-args=-disable-vp";

/// Small batches, readers as Java's and as librdkafka's, TLS, and large batches.
const LOADS: [&str; 4] = [
    "--systems hawser --rate 10000 --linger-ms 2 --groups 2",
    "--systems hawser --rate 6000 --linger-ms 1 --eager-readers",
    "--systems hawser-secure --rate 8000",
    "--systems hawser --rate 30000 --linger-ms 50 --producers 20",
];
/// So short a retention has files sorted and freed within the run.
const EACH: &str = "speed tidewater --tidewater-brokers 3 --warm-up 2 --seconds 20 --retention 8";

/// Runs the loads on a binary that was built with [`COUNTING_FLAGS`], and returns the flags for a
/// build that is guided by them.
pub fn train(binary: &Path, profdata: &Path, folder: &Path) -> Result<String> {
    fs::create_dir_all(folder)?;
    let (scratch, profile) = (tempfile::tempdir_in(folder)?, folder.join("hawser.profdata"));
    let (scratch, counts) = (scratch.path(), scratch.path().join("counts"));
    for load in LOADS {
        let mut bench = cargo(&format!("run --locked --release -p hawser-bench -- {EACH} {load}"));
        bench.arg("--data").arg(scratch).arg("--out").arg(scratch).env("HAWSER_BIN", binary);
        run(bench.env("LLVM_PROFILE_FILE", counts.join("%p%c.profraw")))?;
    }
    let files = fs::read_dir(counts)?.map(|it| Ok(it?.path()));
    let files = files.collect::<Result<Vec<PathBuf>>>()?;
    run(Command::new(profdata).args(["merge", "--output"]).arg(&profile).args(files))?;
    // What the loads never ran, such as a repair, would otherwise be optimized for size.
    let options = "-C llvm-args=-pgso=false -C llvm-args=-disable-vp";
    Ok(format!("-C profile-use={} {options}", profile.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_profiles_are_merged_by_the_compilers_own_llvm() -> Result<()> {
        let pinned = fs::read_to_string(hawser_stock::sources("llvm").join("conda.txt"))?;
        let (_, version) = pinned.trim().split_once('=').expect("it names a version");
        let compiler = run(Command::new("rustc").arg("-vV"))?;
        assert!(compiler.contains(&format!("LLVM version: {version}.")), "{compiler}");
        Ok(())
    }
}
