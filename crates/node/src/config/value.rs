//! How each kind of setting is written.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::path::PathBuf;
use std::time::Duration;

use hawser_access::sasl::Mechanism;
use hawser_model::NodeId;
use hawser_model::metadata::Address;
use hawser_model::text::quantity;

use super::{Role, Voter};

/// A hundred years. A clock can count several times as far, so sums of settings do not overflow.
const LONGEST_TIME: Duration = Duration::from_hours(100 * 8766);

/// A field of the configuration.
pub trait Value: Debug {
    /// The error completes "give ...".
    fn assign(&mut self, value: &toml::Value) -> Result<(), String>;
}

/// What can be written as one word, which is also how an override arrives.
trait Word: Sized + Debug {
    fn wanted() -> String;
    fn parse(word: &str) -> Option<Self>;
}

fn word<T: Word>(value: &toml::Value) -> Result<T, String> {
    let parsed = match value {
        toml::Value::String(text) => T::parse(text.trim()),
        toml::Value::Array(_) | toml::Value::Table(_) => None,
        other => T::parse(&other.to_string()),
    };
    parsed.ok_or_else(T::wanted)
}

/// An array, or one string with commas.
fn words<T: Word, C: FromIterator<T>>(value: &toml::Value) -> Result<C, String> {
    let words = match value {
        toml::Value::Array(values) => values.iter().map(word).collect(),
        toml::Value::String(text) => text.split(',').map(|part| word(&part.into())).collect(),
        _ => Err(T::wanted()),
    };
    words.map_err(|wanted| format!("a list, each item {wanted}"))
}

impl<T: Word> Value for T {
    fn assign(&mut self, value: &toml::Value) -> Result<(), String> {
        word(value).map(|parsed| *self = parsed)
    }
}

impl<T: Word> Value for Vec<T> {
    fn assign(&mut self, value: &toml::Value) -> Result<(), String> {
        words::<T, _>(value).map(|parsed| *self = parsed)
    }
}

impl<T: Word + Ord> Value for BTreeSet<T> {
    fn assign(&mut self, value: &toml::Value) -> Result<(), String> {
        words::<T, _>(value).map(|parsed| *self = parsed)
    }
}

/// One string, as in Kafka, or a list with a rule in each item.
impl Value for hawser_access::NameRules {
    fn assign(&mut self, value: &toml::Value) -> Result<(), String> {
        let mut rules = Vec::<String>::new();
        match value.as_str() {
            Some(text) => rules.push(text.to_owned()),
            None => rules.assign(value)?,
        }
        *self =
            rules.join(",").parse().map_err(|why| format!("rules in Kafka's notation: {why}"))?;
        Ok(())
    }
}

impl<T: Word> Word for Option<T> {
    fn wanted() -> String {
        format!("{}, or \"none\"", T::wanted())
    }

    fn parse(word: &str) -> Option<Self> {
        if word == "none" { Some(None) } else { T::parse(word).map(Some) }
    }
}

macro_rules! words {
    ($($kind:ty: $wanted:literal, $parse:expr;)*) => {$(
        impl Word for $kind {
            fn wanted() -> String {
                format!($wanted)
            }

            fn parse(word: &str) -> Option<Self> {
                let parse: fn(&str) -> Option<Self> = $parse;
                parse(word)
            }
        }
    )*};
}

words! {
    bool: "true or false", |word| word.parse().ok();
    u16: "a whole number below 65536", |word| word.parse().ok();
    u32: "a whole number, or a size such as \"4 MiB\", below 4 GiB", quantity;
    u64: "a whole number, or a size such as \"4 MiB\"", quantity;
    usize: "a whole number, or a size such as \"4 MiB\"", quantity;
    String: "some text", |word| (!word.is_empty()).then(|| word.to_owned());
    PathBuf: "a path", |word| (!word.is_empty()).then(|| word.into());
    Duration: "a time with its unit, such as \"200ms\" or \"5s\", of at most 100 years", |word| {
        humantime::parse_duration(word).ok().filter(|&time| time <= LONGEST_TIME)
    };
    tracing::Level: "error, warn, info, debug or trace", |word| word.parse().ok();
    NodeId: "a whole number from 0 to 2147483647", |word| NodeId::from_wire(word.parse().ok()?);
    Role: "\"broker\" or \"controller\"", role;
    Mechanism: "\"SCRAM-SHA-256\", \"SCRAM-SHA-512\", \"PLAIN\" or \"OAUTHBEARER\"", Mechanism::named;
    reqwest::Url: "a URL, such as \"https://login.example.com/keys\"", |word| word.parse().ok();
    Address: "a host and a port, such as \"10.0.0.7:9092\" or \"[::1]:9092\"", Address::parse;
    Voter: "a controller's id and peer address, such as \"1001@10.0.0.7:9093\"", voter;
}

fn role(word: &str) -> Option<Role> {
    match word {
        "broker" => Some(Role::Broker),
        "controller" => Some(Role::Controller),
        _ => None,
    }
}

fn voter(word: &str) -> Option<Voter> {
    let (id, place) = word.split_once('@')?;
    Some(Voter { id: NodeId::parse(id)?, address: Address::parse(place)? })
}
