//! Topic settings under Kafka's names.
//!
//! # Invariant
//!
//! No setting is accepted and quietly ignored. Each is honoured, or refused with the reason, or
//! marked here as needless, with the reason.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::{Cleanup, Codec, TimestampKind, TopicSettings};

pub(crate) const DEAD_LETTERS: &str = "errors.deadletterqueue.group.enable";
const NEVER_MS: &str = "9223372036854775807";
const ALWAYS_SYNCED: &str = "every write is fsynced before it is acknowledged";
const OWN_LAYOUT: &str = "Hawser manages its segment files and their indexes itself";
const PACED: &str = "moves pace themselves, and never hold back live replication";
const ONE_FORMAT: &str = "only the current record format is stored and served";
const COPY_LAG: &str = "a whole number, or -1 for the local retention";
const CODECS: [&str; 5] = ["uncompressed", "gzip", "snappy", "lz4", "zstd"];
/// The largest array that Java can allocate, which stands for no limit.
const ANY_RECORD_BYTES: i64 = 2_147_483_639;

pub struct TopicSetting {
    pub name: &'static str,
    pub value: SettingValue,
}

pub enum SettingValue {
    Honoured {
        get: fn(&TopicSettings) -> String,
        /// Fails with a description of the values that it takes.
        set: fn(&mut TopicSettings, &str) -> Result<(), &'static str>,
    },
    /// Any value of the default's type is accepted, since none could make a difference.
    Needless { default: &'static str, because: &'static str },
    /// Any other value is refused.
    Fixed { value: &'static str, because: &'static str },
}

/// In order of name.
pub const TOPIC_SETTINGS: &[TopicSetting] = &[
    honoured("cleanup.policy", |s| show_cleanup(s.cleanup), |s, v| put(&mut s.cleanup, cleanup(v))),
    honoured(
        "compression.gzip.level",
        |s| show_limit(s.intake.gzip_level),
        |s, v| {
            let level = within(v, -1..=9).filter(|it| *it != 0).ok_or("from 1 to 9, or -1");
            put(&mut s.intake.gzip_level, level.map(|it| it.try_into().ok()))
        },
    ),
    needless("compression.lz4.level", "9", "LZ4 is written at its fast level"),
    honoured(
        "compression.type",
        |s| s.intake.compression.map_or("producer", |it| CODECS[it as usize]).to_owned(),
        |s, v| put(&mut s.intake.compression, codec(v)),
    ),
    honoured(
        "compression.zstd.level",
        |s| s.intake.zstd_level.unwrap_or(3).to_string(),
        |s, v| {
            let level = within(v, -131_072..=22).ok_or("from -131072 to 22");
            put(&mut s.intake.zstd_level, level.map(|it| (it != 3).then_some(it)))
        },
    ),
    honoured(
        "delete.retention.ms",
        |s| s.compaction.tombstone_age.as_millis().to_string(),
        |s, v| put(&mut s.compaction.tombstone_age, millis(v)),
    ),
    honoured(DEAD_LETTERS, |s| s.takes_dead_letters().to_string(), |_, v| boolean(v).map(drop)),
    needless("file.delete.delay.ms", "60000", OWN_LAYOUT),
    needless("flush.messages", "1", ALWAYS_SYNCED),
    needless("flush.ms", "0", ALWAYS_SYNCED),
    needless("follower.replication.throttled.replicas", "", PACED),
    needless("index.interval.bytes", "4096", OWN_LAYOUT),
    needless("leader.replication.throttled.replicas", "", PACED),
    honoured(
        "local.retention.bytes",
        |s| s.tiering.local_bytes.unwrap_or(-2).to_string(),
        |s, v| put(&mut s.tiering.local_bytes, local_limit(v)),
    ),
    honoured(
        "local.retention.ms",
        |s| s.tiering.local_ms.unwrap_or(-2).to_string(),
        |s, v| put(&mut s.tiering.local_ms, local_limit(v)),
    ),
    honoured(
        "max.compaction.lag.ms",
        |s| s.compaction.max_age.as_millis().to_string(),
        |s, v| put(&mut s.compaction.max_age, positive::<i64>(v).and(millis(v))),
    ),
    honoured(
        "max.decompressed.message.bytes",
        |s| s.intake.most_record_bytes.map_or(ANY_RECORD_BYTES, i64::from).to_string(),
        |s, v| {
            let bytes = within(v, 1..=ANY_RECORD_BYTES).ok_or("from 1 to 2147483639");
            let bytes = bytes.map(|it| (it < ANY_RECORD_BYTES).then_some(it as u32));
            put(&mut s.intake.most_record_bytes, bytes)
        },
    ),
    honoured(
        "max.message.bytes",
        |s| s.max_batch_bytes.to_string(),
        |s, v| put(&mut s.max_batch_bytes, positive::<i32>(v).map(i32::unsigned_abs)),
    ),
    needless("message.downconversion.enable", "false", ONE_FORMAT),
    needless("message.format.version", "3.0-IV1", ONE_FORMAT),
    honoured(
        "message.timestamp.after.max.ms",
        |s| show_distance(s.intake.most_after),
        |s, v| put(&mut s.intake.most_after, distance(v)),
    ),
    honoured(
        "message.timestamp.before.max.ms",
        |s| show_distance(s.intake.most_before),
        |s, v| put(&mut s.intake.most_before, distance(v)),
    ),
    honoured(
        "message.timestamp.type",
        |s| format!("{:?}", s.timestamps),
        |s, v| put(&mut s.timestamps, timestamp_kind(v)),
    ),
    honoured(
        "min.cleanable.dirty.ratio",
        |s| format!("{:?}", f64::from(s.compaction.dirty_thousandths) / 1000.0),
        |s, v| put(&mut s.compaction.dirty_thousandths, thousandths(v)),
    ),
    honoured(
        "min.compaction.lag.ms",
        |s| s.compaction.min_age.as_millis().to_string(),
        |s, v| put(&mut s.compaction.min_age, millis(v)),
    ),
    honoured(
        "min.insync.replicas",
        |s| s.min_isr.to_string(),
        |s, v| put(&mut s.min_isr, positive(v).map_err(|_| "a number from 1 to 255")),
    ),
    needless("preallocate", "false", OWN_LAYOUT),
    honoured(
        "remote.copy.lag.bytes",
        |s| show_limit(s.tiering.copy_lag_bytes),
        |s, v| put(&mut s.tiering.copy_lag_bytes, limit(v).map_err(|_| COPY_LAG)),
    ),
    honoured(
        "remote.copy.lag.ms",
        |s| s.tiering.copy_lag_ms.unwrap_or(0).to_string(),
        |s, v| {
            let lag = within(v, -1..=i64::MAX).ok_or(COPY_LAG);
            put(&mut s.tiering.copy_lag_ms, lag.map(|it| (it != 0).then_some(it)))
        },
    ),
    honoured(
        "remote.log.copy.disable",
        |s| s.tiering.is_copy_disabled.to_string(),
        |s, v| put(&mut s.tiering.is_copy_disabled, boolean(v)),
    ),
    honoured(
        "remote.log.delete.on.disable",
        |s| s.tiering.deletes_on_disable.to_string(),
        |s, v| put(&mut s.tiering.deletes_on_disable, boolean(v)),
    ),
    honoured(
        "remote.storage.enable",
        |s| s.tiering.is_enabled.to_string(),
        |s, v| put(&mut s.tiering.is_enabled, boolean(v)),
    ),
    honoured(
        "retention.bytes",
        |s| show_limit(s.retention.bytes),
        |s, v| put(&mut s.retention.bytes, limit(v)),
    ),
    honoured(
        "retention.ms",
        |s| show_limit(s.retention.age.map(|age| age.as_millis())),
        |s, v| put(&mut s.retention.age, limit(v).map(|ms| ms.map(Duration::from_millis))),
    ),
    honoured(
        "segment.bytes",
        |s| s.retention.segment_bytes.to_string(),
        |s, v| put(&mut s.retention.segment_bytes, positive::<i32>(v).map(|bytes| bytes as u64)),
    ),
    needless("segment.index.bytes", "10485760", OWN_LAYOUT),
    needless("segment.jitter.ms", "0", OWN_LAYOUT),
    honoured(
        "segment.ms",
        |s| s.retention.segment_age.as_millis().to_string(),
        |s, v| put(&mut s.retention.segment_age, positive::<i64>(v).and(millis(v))),
    ),
    fixed(
        "unclean.leader.election.enable",
        "false",
        "acknowledged records are given up only by an operator's explicit unclean election",
    ),
];

impl TopicSetting {
    pub fn named(name: &str) -> Option<&'static Self> {
        TOPIC_SETTINGS.iter().find(|setting| setting.name == name)
    }

    /// This setting's value on a topic: as it was written if the topic sets it, and otherwise
    /// formatted as Kafka would.
    pub fn value_in(&self, settings: &TopicSettings) -> String {
        if let Some(written) = settings.overrides.get(self.name) {
            return written.clone();
        }
        match self.value {
            SettingValue::Honoured { get, .. } => get(settings),
            SettingValue::Fixed { value, .. } | SettingValue::Needless { default: value, .. } => {
                value.to_owned()
            }
        }
    }
}

impl TopicSettings {
    /// Whether share groups may write their dead letters here. It is no field, because earlier
    /// releases have stored this config among the overrides alone.
    pub fn takes_dead_letters(&self) -> bool {
        self.overrides.get(DEAD_LETTERS).is_some_and(|it| boolean(it.trim()) == Ok(true))
    }

    /// These settings as defaults, with `overrides` on top. The error says what to correct.
    pub fn overridden(&self, overrides: BTreeMap<String, String>) -> Result<Self, String> {
        let mut settings = self.clone();
        for (name, value) in &overrides {
            settings.set(name, value.trim())?;
        }
        Ok(Self { overrides, ..settings })
    }

    /// A topic's settings once its overrides are replaced. Only a config that it ceases to override
    /// is taken from `defaults`, which need not be those that it was created with.
    pub fn altered(
        &self,
        overrides: BTreeMap<String, String>,
        defaults: &Self,
    ) -> Result<Self, String> {
        let dropped = self.overrides.keys().filter(|name| !overrides.contains_key(*name));
        let mut settings = self.clone();
        for restored in dropped.filter_map(|name| TopicSetting::named(name)) {
            settings.set(restored.name, restored.value_in(defaults).trim())?;
        }
        settings.overridden(overrides)
    }

    fn set(&mut self, name: &str, given: &str) -> Result<(), String> {
        let setting =
            TopicSetting::named(name).ok_or_else(|| format!("unknown topic setting {name}"))?;
        let refusal = |wanted| format!("{name} must be {wanted}, not '{given}'");
        let is_unchanged = self.overrides.get(name).is_some_and(|it| it.trim() == given);
        match setting.value {
            SettingValue::Honoured { set, .. } => set(self, given).map_err(refusal),
            // An earlier release took any text.
            SettingValue::Needless { .. } if is_unchanged => Ok(()),
            SettingValue::Needless { default, .. } => same_type(default, given).map_err(refusal),
            SettingValue::Fixed { value, because } if !given.eq_ignore_ascii_case(value) => {
                Err(format!("{name} can only be {value}: {because}"))
            }
            SettingValue::Fixed { .. } => Ok(()),
        }
    }
}

type Parsed<T> = Result<T, &'static str>;

const fn honoured(
    name: &'static str,
    get: fn(&TopicSettings) -> String,
    set: fn(&mut TopicSettings, &str) -> Parsed<()>,
) -> TopicSetting {
    TopicSetting { name, value: SettingValue::Honoured { get, set } }
}

const fn needless(
    name: &'static str,
    default: &'static str,
    because: &'static str,
) -> TopicSetting {
    TopicSetting { name, value: SettingValue::Needless { default, because } }
}

const fn fixed(name: &'static str, value: &'static str, because: &'static str) -> TopicSetting {
    TopicSetting { name, value: SettingValue::Fixed { value, because } }
}

fn same_type(default: &str, given: &str) -> Parsed<()> {
    if let Ok(default) = default.parse::<i64>()
        && within(given, default.min(0)..=i64::MAX).is_none()
    {
        return Err("a whole number that is not negative, or its default");
    }
    if boolean(default).is_ok() {
        boolean(given)?;
    }
    Ok(())
}

fn boolean(text: &str) -> Parsed<bool> {
    text.to_ascii_lowercase().parse().map_err(|_| "true or false")
}

fn local_limit(text: &str) -> Parsed<Option<i64>> {
    let limit = within(text, -2..=i64::MAX).map(|it| (it != -2).then_some(it));
    limit.ok_or("a whole number, -1 for no limit, or -2 for the topic's retention")
}

fn within(text: &str, range: RangeInclusive<i64>) -> Option<i64> {
    text.parse().ok().filter(|number| range.contains(number))
}

fn codec(text: &str) -> Parsed<Option<Codec>> {
    match CODECS.iter().position(|name| *name == text) {
        None if text != "producer" => Err("producer, uncompressed, gzip, snappy, lz4 or zstd"),
        found => Ok(found.map(|place| Codec::ALL[place])),
    }
}

fn distance(text: &str) -> Parsed<Option<Duration>> {
    millis(text).map(|time| (text != NEVER_MS).then_some(time))
}

fn show_distance(most: Option<Duration>) -> String {
    most.map_or(NEVER_MS.to_owned(), |most| most.as_millis().to_string())
}

fn put<T>(field: &mut T, value: Parsed<T>) -> Parsed<()> {
    value.map(|value| *field = value)
}

fn positive<T: std::str::FromStr + Default + PartialOrd>(text: &str) -> Parsed<T> {
    text.parse().ok().filter(|number| *number > T::default()).ok_or("a positive whole number")
}

fn millis(text: &str) -> Parsed<Duration> {
    limit(text).ok().flatten().map(Duration::from_millis).ok_or("a whole number of milliseconds")
}

fn limit(text: &str) -> Parsed<Option<u64>> {
    match text.parse::<i64>() {
        Ok(number @ -1..) => Ok(number.try_into().ok()),
        _ => Err("a whole number, or -1 for no limit"),
    }
}

fn show_limit(limit: Option<impl ToString>) -> String {
    limit.map_or("-1".to_owned(), |limit| limit.to_string())
}

fn timestamp_kind(text: &str) -> Parsed<TimestampKind> {
    match text {
        "CreateTime" => Ok(TimestampKind::CreateTime),
        "LogAppendTime" => Ok(TimestampKind::LogAppendTime),
        _ => Err("CreateTime or LogAppendTime"),
    }
}

fn thousandths(text: &str) -> Parsed<u16> {
    let share = text.parse::<f64>().ok().filter(|share| (0.0..=1.0).contains(share));
    share.map(|share| (share * 1000.0).round() as u16).ok_or("a number from 0 to 1")
}

fn cleanup(text: &str) -> Parsed<Cleanup> {
    let mut cleanup = Cleanup { delete: false, compact: false };
    for policy in text.split(',').map(str::trim).filter(|policy| !policy.is_empty()) {
        match policy {
            "delete" => cleanup.delete = true,
            "compact" => cleanup.compact = true,
            _ => return Err("delete, compact or both"),
        }
    }
    Ok(cleanup)
}

fn show_cleanup(cleanup: Cleanup) -> String {
    let policies = [cleanup.compact.then_some("compact"), cleanup.delete.then_some("delete")];
    policies.into_iter().flatten().collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(name: &str, value: &str) -> Result<TopicSettings, String> {
        TopicSettings::default().overridden([(name.to_owned(), value.to_owned())].into())
    }

    #[test]
    fn every_described_value_can_be_set_again() {
        for setting in TOPIC_SETTINGS {
            let value = setting.value_in(&TopicSettings::default());
            let parsed =
                TopicSettings { overrides: BTreeMap::new(), ..with(setting.name, &value).unwrap() };
            assert_eq!(setting.value_in(&parsed), value);
        }
    }

    #[test]
    fn a_value_reads_back_as_it_was_written() {
        for (name, value) in
            [("cleanup.policy", "delete,compact"), ("min.cleanable.dirty.ratio", "0")]
        {
            let setting = TopicSetting::named(name).unwrap();
            assert_eq!(setting.value_in(&with(name, value).unwrap()), value);
        }
    }

    #[test]
    fn a_setting_that_has_no_effect_still_takes_only_values_of_its_type() {
        assert!(with("flush.ms", "banana").unwrap_err().contains("whole number"));
        assert!(with("preallocate", "7").unwrap_err().contains("true or false"));
        assert!(with("flush.ms", NEVER_MS).is_ok() && with("preallocate", "TRUE").is_ok());
    }

    #[test]
    fn such_a_value_from_an_earlier_release_holds_up_no_other_change() {
        let defaults = TopicSettings::default();
        let flush = |value: &str| ("flush.ms".to_owned(), value.to_owned());
        let old = TopicSettings { overrides: [flush("-1")].into(), ..defaults.clone() };

        let retention = ("retention.ms".to_owned(), "-1".to_owned());
        let new = old.altered([flush("-1"), retention].into(), &defaults).unwrap();
        assert_eq!(new.retention.age, None);
        assert!(old.altered([flush("-2")].into(), &defaults).is_err());
    }

    #[test]
    fn minus_one_keeps_records_for_ever() {
        assert_eq!(with("retention.ms", "-1").unwrap().retention.age, None);
        assert!(with("retention.ms", "-2").is_err());
    }

    #[test]
    fn what_cannot_be_honoured_is_refused_with_the_reason() {
        let refusal = with("unclean.leader.election.enable", "true").unwrap_err();
        assert!(refusal.contains("explicit unclean election"), "{refusal}");
        assert!(with("retention.hours", "1").unwrap_err().contains("unknown"));
    }
}
