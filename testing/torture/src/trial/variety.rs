//! Kinds of run that reach what the usual settings and load never do.

use std::time::Duration;

use crate::history::Event;
use crate::record::Load;

/// Any load makes a disk busy, and most rounds strain it.
const EAGER_TO_DEFER: &[(&str, &str)] = &[
    ("storage.defer_bytes_per_second", "16 KiB"),
    ("storage.slow_commit_margin", "0s"),
    ("storage.defer_min_free_bytes", "1 MiB"),
];
const SORTING: &[(&str, &str)] =
    &[("storage.journal_bytes", "2 MiB"), ("storage.sort_delay", "2s")];
/// A larger journal bears more waste before that forces it to sort.
const DEFERRING: &[(&str, &str)] =
    &[("storage.journal_bytes", "16 MiB"), ("storage.sort_delay", "1h")];
const CROWDED: &[(&str, &str)] = &[
    ("clients.request_memory_bytes", "2 MiB"),
    ("clients.max_request_bytes", "2 MiB"),
    ("clients.response_memory_bytes", "8 MiB"),
    ("clients.max_requests_in_flight", "3"),
    ("clients.write_queue_time", "5ms"),
];
const EXPIRING: &[(&str, &str)] =
    &[("broker.producer_expiry", "3s"), ("broker.coordinator.offset_retention", "2s")];
const EXPIRIES: Event =
    Event::Expiries { producer: Duration::from_secs(3), offset: Duration::from_secs(2) };
const QUOTAS: &[&str] = &["producer_byte_rate=500000", "consumer_byte_rate=3000000"];

/// In all but the usual, seeds also stack faults, groups mix protocols, and compaction begins late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Variety {
    #[default]
    Usual,
    /// Disks leave batches in the journal, and soon sort them
    Sorting,
    /// Disks leave batches in the journal, and sort them only to win back room
    Deferring,
    /// Little memory for clients, quotas, and links that need the node secret
    Crowded,
    /// Every codec, and transactions on a compacted topic that stock clients keep reading whole
    Compacting,
    /// Topics come, grow and go, and brokers or most of the controllers are replaced, while disks
    /// defer
    Changing,
    /// TLS on every link, and clients that need a password and ACLs
    Secure,
    /// Producers and group offsets expire within seconds. No client retries
    Expiring,
    /// Default settings, and enough bytes that a slow disk defers by itself. Takes gigabytes
    Heavy,
}

impl Variety {
    pub(super) fn settings(self) -> Vec<(&'static str, &'static str)> {
        match self {
            Self::Usual | Self::Compacting | Self::Secure | Self::Heavy => Vec::new(),
            Self::Sorting | Self::Changing => [EAGER_TO_DEFER, SORTING].concat(),
            Self::Deferring => [EAGER_TO_DEFER, DEFERRING].concat(),
            Self::Crowded => CROWDED.to_vec(),
            Self::Expiring => EXPIRING.to_vec(),
        }
    }

    /// What the checks must know of those settings.
    pub(super) fn expiries(self) -> Option<Event> {
        (self == Self::Expiring).then_some(EXPIRIES)
    }

    pub(super) fn quotas(self) -> &'static [&'static str] {
        if self == Self::Crowded { QUOTAS } else { &[] }
    }

    pub(super) fn defers(self) -> bool {
        matches!(self, Self::Sorting | Self::Deferring | Self::Changing | Self::Heavy)
    }

    pub(super) fn load(self) -> Load {
        let is_varied = self != Self::Usual;
        let load = Load {
            compacts_late: is_varied,
            mixes_protocols: is_varied,
            retries_everywhere: is_varied,
            ..Load::default()
        };
        match self {
            Self::Heavy => {
                Load { producers: 300, rounds_per_second: 600, value_bytes: 12_000, ..load }
            }
            Self::Compacting => Load { compresses: true, idles: true, keeps_tables: true, ..load },
            Self::Changing => Load { compresses: true, idles: true, churns: true, ..load },
            Self::Secure => Load { compresses: true, idles: true, ..load },
            Self::Expiring => Load { never_retries: true, ..load },
            _ => load,
        }
    }
}
