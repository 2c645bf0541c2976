//! Runs the fuzz targets under libFuzzer, one after another. It needs `cargo install cargo-fuzz`.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use hawser_fuzz::{MAX_INPUT_BYTES, TARGET_VARIABLE, TARGETS, Target};

/// An input that takes longer counts as a hang.
const TIMEOUT_SECONDS: u64 = 20;

/// Fuzzes Hawser's decoders. Each target's corpus grows from run to run, under target/fuzz. An input
/// that fails is saved under testing/fuzz/regressions, where `cargo test -p hawser-fuzz` finds it.
#[derive(Parser)]
struct Arguments {
    /// All, unless some are named.
    #[arg(value_parser = TARGETS.iter().map(|target| target.name).collect::<Vec<_>>())]
    targets: Vec<String>,
    /// For each target.
    #[arg(long, default_value_t = 180)]
    seconds: u64,
    // Its gain was not measured. It is off by default because the project's toolchain is stable.
    // Turn it on after updating a library that has unsafe code. See journal/fuzzing.md.
    /// Also finds memory errors in the libraries' unsafe code. It needs a nightly toolchain.
    #[arg(long)]
    address_sanitizer: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let names = &arguments.targets;
    let is_chosen = |it: &&Target| names.is_empty() || names.iter().any(|name| name == it.name);
    TARGETS.iter().filter(is_chosen).try_for_each(|target| fuzz(target, &arguments))
}

fn fuzz(target: &Target, arguments: &Arguments) -> Result<()> {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let scratch = package.join("../../target/fuzz");
    let corpus = scratch.join("corpus").join(target.name);
    fs::create_dir_all(&corpus)?;
    fs::create_dir_all(target.regressions())?;
    for (index, seed) in (target.seeds)().iter().enumerate() {
        fs::write(corpus.join(format!("seed-{index}")), seed)?;
    }

    let (toolchain, sanitizer) =
        if arguments.address_sanitizer { (Some("+nightly"), "address") } else { (None, "none") };
    let status = Command::new("cargo")
        .args(toolchain)
        .args(["fuzz", "run", "--features=libfuzzer", "--codegen-units=16", "-s", sanitizer])
        .args(["--fuzz-dir".as_ref(), package, "--target-dir".as_ref(), &scratch.join(sanitizer)])
        .args(["libfuzzer".as_ref(), &*corpus, "--".as_ref()])
        .arg(format!("-artifact_prefix={}/", target.regressions().display()))
        .arg(format!("-dict={}", package.join("extremes.dict").display()))
        .arg(format!("-max_total_time={}", arguments.seconds))
        .arg(format!("-max_len={MAX_INPUT_BYTES}"))
        .arg(format!("-timeout={TIMEOUT_SECONDS}"))
        .env(TARGET_VARIABLE, target.name)
        .status()
        .context("cannot run cargo")?;
    ensure!(status.success(), "{} failed, or cargo-fuzz is not installed", target.name);
    Ok(())
}
