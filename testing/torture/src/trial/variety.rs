//! Kinds of run that reach what the usual settings and load never do.

use std::time::Duration;

use hawser_share_judge::driver::HAWSER_SETTINGS;

use crate::history::Event;
use crate::nemesis::FileKind;
use crate::record::Load;

const SORTING: &[(&str, &str)] = &[
    ("storage.journal_file_bytes", "512 KiB"),
    ("storage.journal_file_age", "500ms"),
    ("storage.sort_delay", "0s"),
];
const UNSORTED: &[(&str, &str)] =
    &[("storage.journal_file_age", "2s"), ("storage.sort_delay", "1h")];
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
    /// Disks seal small journal files, and sort each at once
    Sorting,
    /// Disks leave batches in the journal, and sort them only when they are full
    Unsorted,
    /// Little memory for clients, quotas, and links that need the node secret
    Crowded,
    /// Every codec, and transactions on a compacted topic that stock clients keep reading whole
    Compacting,
    /// Topics come, grow and go, and brokers or most of the controllers are replaced, while disks
    /// sort at once
    Changing,
    /// TLS on every link, and clients that need a password and ACLs
    Secure,
    /// Producers and group offsets expire within seconds
    Expiring,
    /// Requests arrive late, deliveries time out, and producers carry on after errors
    Careless,
    /// Records leave the disks within a second or two for an object store, which keeps failing
    Tiered,
    /// A second site mirrors the load of `compacting`, under faults of its own
    Mirrored,
    /// A second site mirrors the load of `tiered`, and tiers its copies to the same store
    TieredMirrored,
    /// Both sites of `tiered-mirrored` have the TLS, passwords and ACLs of `secure`
    SecureMirrored,
    /// Two share groups work through the faults, and have a judge of their own
    Sharing,
    /// Default settings, and enough bytes that journal files fill up. Takes gigabytes
    Heavy,
}

impl Variety {
    pub(super) fn settings(self) -> Vec<(&'static str, &'static str)> {
        match self {
            Self::Usual
            | Self::Compacting
            | Self::Mirrored
            | Self::Secure
            | Self::Careless
            | Self::Heavy => Vec::new(),
            Self::Sorting
            | Self::Changing
            | Self::Tiered
            | Self::TieredMirrored
            | Self::SecureMirrored => SORTING.to_vec(),
            Self::Sharing => HAWSER_SETTINGS.to_vec(),
            Self::Unsorted => UNSORTED.to_vec(),
            Self::Crowded => CROWDED.to_vec(),
            Self::Expiring => EXPIRING.to_vec(),
        }
    }

    pub(super) fn is_secure(self) -> bool {
        matches!(self, Self::Secure | Self::SecureMirrored)
    }

    pub(super) fn is_mirrored(self) -> bool {
        matches!(self, Self::Mirrored | Self::TieredMirrored | Self::SecureMirrored)
    }

    /// What the checks must know of those settings.
    pub(super) fn expiries(self) -> Option<Event> {
        (self == Self::Expiring).then_some(EXPIRIES)
    }

    pub(super) fn quotas(self) -> &'static [&'static str] {
        if self == Self::Crowded { QUOTAS } else { &[] }
    }

    /// The kind of file by which a broker shows that it does what the variety is for. Sorting
    /// writes segments, and a sealed journal file has an index until it has been sorted.
    pub(super) fn telltale(self) -> Option<FileKind> {
        match self {
            Self::Sorting | Self::Changing => Some(FileKind::Segment),
            Self::Unsorted | Self::Heavy => Some(FileKind::Index),
            _ => None,
        }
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
            Self::Compacting | Self::Mirrored => {
                Load { compresses: true, idles: true, keeps_tables: true, ..load }
            }
            Self::Changing => Load { compresses: true, idles: true, churns: true, ..load },
            Self::Secure => Load { compresses: true, idles: true, ..load },
            Self::Expiring => Load { expires_quickly: true, careless: true, ..load },
            Self::Careless => Load { careless: true, short_sessions: true, ..load },
            Self::Tiered | Self::TieredMirrored | Self::SecureMirrored => {
                Load { tiers: true, compresses: true, ..load }
            }
            _ => load,
        }
    }
}
