//! Golden files: records of what each format looks like, so that a test fails when one changes.
//!
//! `HAWSER_UPDATE_GOLDEN=1` rewrites the files in place of checking them. Review the difference:
//! the file of a feature level that has been released must never change.

mod listing;
mod samples;

use std::path::Path;
use std::{env, fs};

use hawser_format::{FeatureLevel, Format};

pub use samples::samples;

/// Only a sample with a large bitmap in it is longer.
const LONGEST_LINE: usize = 2000;

/// Checks the format of `T` at each supported level against `tests/golden/NAME.LEVEL.txt`.
///
/// The file lists the schemas, and the bytes of samples that cover every field and variant. The
/// samples are made from the schemas without the encoder, so a new variant cannot lack one.
pub fn check<T: Format>(name: &str) {
    for level in (FeatureLevel::OLDEST.get()..=FeatureLevel::NEWEST.get()).map(FeatureLevel::new) {
        let mut text = listing::listing(T::SHAPE, level);
        for sample in samples(T::SHAPE, level) {
            let stamped = [minicbor::to_vec(level.get()).unwrap(), sample].concat();
            let line = hexadecimal(&stamped);
            let value: T =
                hawser_format::decode(&stamped).unwrap_or_else(|error| panic!("{line}: {error}"));
            assert_eq!(hexadecimal(&hawser_format::encode(&value, level)), line);
            text += &match line.get(..LONGEST_LINE) {
                Some(start) => format!("{start}... ({} bytes)\n", stamped.len()),
                None => format!("{line}\n"),
            };
        }
        compare(&format!("{name}.{level}"), &text);
    }
}

/// Checks the bytes of a layout that has no schema against `tests/golden/NAME.txt`.
pub fn check_bytes(name: &str, bytes: &[u8]) {
    let rows = bytes.chunks(32).enumerate().filter(|(_, row)| row.iter().any(|&byte| byte != 0));
    let rows = rows.map(|(place, row)| format!("{:06x} {}\n", 32 * place, hexadecimal(row)));
    let heading = format!("{} bytes. Rows of zeros are left out.\n", bytes.len());
    compare(name, &(heading + &String::from_iter(rows)));
}

/// Reads back every file of a folder that [`check_bytes`] has written, with its name.
pub fn read_folder(folder: &Path) -> Vec<(String, Vec<u8>)> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(paths.map(|path| {
        let name = path.file_stem().unwrap().to_string_lossy().into_owned();
        (name, parse_bytes(&fs::read_to_string(path).unwrap()))
    }));
    files.sort();
    files
}

fn parse_bytes(text: &str) -> Vec<u8> {
    let mut lines = text.lines().map(|line| line.split_once(' ').unwrap());
    let mut bytes = vec![0; lines.next().unwrap().0.parse().unwrap()];
    for (position, row) in lines {
        let position = usize::from_str_radix(position, 16).unwrap();
        for at in 0..row.len() / 2 {
            bytes[position + at] = u8::from_str_radix(&row[2 * at..][..2], 16).unwrap();
        }
    }
    bytes
}

fn hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Cargo runs a test in its package's folder.
fn compare(name: &str, actual: &str) {
    let folder = Path::new("tests/golden");
    let path = folder.join(format!("{name}.txt"));
    if env::var_os("HAWSER_UPDATE_GOLDEN").is_some() {
        return fs::create_dir_all(folder).and_then(|()| fs::write(path, actual)).unwrap();
    }
    let expected = fs::read_to_string(&path).unwrap_or_default();
    let same = expected.lines().zip(actual.lines()).take_while(|(old, new)| old == new).count();
    let [old, new] = [&expected[..], actual].map(|text| text.lines().nth(same).unwrap_or(""));
    assert!(
        expected == actual,
        "a format has changed, at {}:{}\n  was: {old}\n  now: {new}\n\
         If that is intended, read docs/internals/formats.md, and run this test with HAWSER_UPDATE_GOLDEN=1.",
        path.display(),
        same + 1
    );
}
