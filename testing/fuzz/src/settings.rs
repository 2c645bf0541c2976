//! The settings that have a notation of their own.

use hawser_access::NameRules;
use hawser_model::dynamic::share::Reset;

use crate::{MIB, Target, join, split};

/// The rules, and then the subjects of certificates, which clients choose.
pub const NAME_RULES: Target = Target {
    name: "name-rules",
    run: map_subjects,
    seeds: || RULES.map(|(rules, subject)| join(&[rules.into(), subject.into()])).into(),
    max_heap_bytes: 256 * MIB,
};

/// `share.auto.offset.reset`, which any client that may configure a group can set.
pub const OFFSET_RESET: Target = Target {
    name: "offset-reset",
    run: parse_reset,
    seeds: || RESETS.map(Vec::from).into(),
    max_heap_bytes: MIB,
};

const RULES: [(&str, &str); 3] = [
    ("RULE:^CN=(.*?),OU=Trucks.*$/$1/L,\n DEFAULT", "CN=T-17,OU=Trucks,O=Depot"),
    (r"RULE:CN=(?<cn>a\/b{1,2})/${cn}\$$10/U", "CN=a/b"),
    ("RULE:(?i)cn=([a-z]*)|(x)/$2/", "CN=admin"),
];

const RESETS: [&str; 4] = [
    "latest",
    "earliest",
    "by_duration:P1DT12H30M0.5S",
    "by_duration:P7304484DT175307616H10518456960M631107417600.999999999S",
];

fn map_subjects(input: &[u8]) {
    let parts = Vec::from_iter(split(input).into_iter().map(String::from_utf8_lossy));
    let Ok(rules) = parts[0].parse::<NameRules>() else { return };
    for subject in &parts[1..] {
        assert_ne!(rules.name_of(subject).as_deref(), Some(""), "no user has an empty name");
    }
}

fn parse_reset(input: &[u8]) {
    if let Ok(reset) = String::from_utf8_lossy(input).parse::<Reset>() {
        // Tools set again what DescribeConfigs has shown them.
        assert_eq!(reset.to_string().parse(), Ok(reset));
    }
}
