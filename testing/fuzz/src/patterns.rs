//! The regular expressions that clients send.

use hawser_coordinator::{Pattern, Workload};

use crate::{MIB, Target};

pub const PATTERN: Target = Target {
    name: "pattern",
    run: compile,
    seeds: || SEEDS.map(Vec::from).into(),
    max_heap_bytes: 64 * MIB,
};

const SEEDS: [&str; 4] = [
    r"scans-.*|a{2,5}",
    r"\Qa.b\E+[^]a-z&&[:digit:]--]",
    r"(?i)[\p{^Greek}\pL-\d]\b",
    r"(?P<a>\x{41}\101)$",
];

fn compile(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    if let Ok(pattern) = Pattern::new(&text, &mut Workload::default()) {
        _ = (pattern.matches("scans-1"), pattern.matches(&text));
    }
}
