//! A third of Tidewater, or what this machine takes, under every trouble with moves going on.
//! Only correctness is asked for: the run fails if an event is lost, doubled or wrongly rejected.

use std::process::Command;

#[test]
fn fifty_brokers_lose_nothing_through_faults_and_moves() {
    let cores = std::thread::available_parallelism().unwrap().get();
    let brokers = (2 * cores).clamp(10, 50).to_string();
    let out = tempfile::tempdir().unwrap();
    let mut scale = Command::new(env!("CARGO_BIN_EXE_hawser-bench"));
    scale.args(["scale", "--brokers", &brokers, "--rate-per-broker", "100", "--seconds", "5"]);
    scale.current_dir(env!("CARGO_TARGET_TMPDIR"));
    assert!(scale.arg("--out").arg(out.path()).status().unwrap().success());
}
