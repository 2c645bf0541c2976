//! libFuzzer's entry point, for whichever target the environment names. `hawser-fuzz` runs it.

#![no_main]

use std::sync::LazyLock;

use hawser_fuzz::{TARGET_VARIABLE, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var(TARGET_VARIABLE).expect("the variable names a target");
    Target::named(&name).expect("there is such a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET.check(input));
