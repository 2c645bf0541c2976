//! Seeds from the golden files, whose samples have every field and variant of a format.

use std::fs;
use std::path::Path;

/// The samples in a crate's golden files of this name, at every feature level. Each begins with its
/// level, as `hawser_format::decode` expects.
pub fn samples(in_crate: &str, name: &str) -> Vec<Vec<u8>> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let files = fs::read_dir(crates.join(in_crate).join("tests/golden")).expect("it has some");
    let paths = files.map(|file| file.expect("the folder is readable").path());
    let named = paths.filter(|path| path.file_prefix() == Some(name.as_ref()));
    let text: String = named.map(|path| fs::read_to_string(path).expect("it is text")).collect();
    let samples: Vec<_> = text.lines().filter_map(from_hexadecimal).collect();
    assert!(!samples.is_empty(), "{in_crate} has no golden samples of {name}");
    samples
}

fn from_hexadecimal(line: &str) -> Option<Vec<u8>> {
    let byte = |at| u8::from_str_radix(line.get(at..at + 2)?, 16).ok();
    (0..line.len().max(1)).step_by(2).map(byte).collect()
}
