//! Ties the keys of dynamic settings to the fields that hold them.

use std::time::Duration;

use super::{UNLIMITED, Values};

/// Settings of which some can be changed at run time. [`crate::dynamic_fields`] implements it.
pub trait Dynamic: Clone {
    fn fields(&mut self) -> Vec<(&'static str, &mut dyn Field)>;

    fn values(&self) -> Values {
        self.clone().fields().iter().map(|(key, field)| ((*key).to_owned(), field.get())).collect()
    }

    /// These settings, but for those that `values` has.
    fn with(&self, values: &Values) -> Self {
        let mut changed = self.clone();
        for (key, field) in changed.fields() {
            values.get(key).inspect(|value| field.set(value));
        }
        changed
    }
}

/// Reads and writes a field in the stored notation. Only values that fit are ever stored.
pub trait Field {
    fn get(&self) -> String;
    fn set(&mut self, stored: &str);
}

/// Names the dynamic fields of a section of the configuration. Each one's key is its path.
#[macro_export]
macro_rules! dynamic_fields {
    ($settings:ty, $section:literal: $($($part:ident).+),+ $(,)?) => {
        impl $crate::dynamic::Dynamic for $settings {
            fn fields(&mut self) -> Vec<(&'static str, &mut dyn $crate::dynamic::Field)> {
                vec![$((concat!($section $(, ".", stringify!($part))+), &mut self$(.$part)+)),+]
            }
        }
    };
}

macro_rules! plain {
    ($($kind:ty),+) => {$(
        impl Field for $kind {
            fn get(&self) -> String {
                self.to_string()
            }

            fn set(&mut self, stored: &str) {
                *self = stored.parse().unwrap_or(*self);
            }
        }
    )+};
}

plain!(bool, u16, u32, usize, tracing::Level);

impl Field for Duration {
    fn get(&self) -> String {
        self.as_millis().to_string()
    }

    fn set(&mut self, stored: &str) {
        *self = stored.parse().map_or(*self, Self::from_millis);
    }
}

impl Field for Option<u32> {
    fn get(&self) -> String {
        self.map_or(UNLIMITED, u64::from).to_string()
    }

    fn set(&mut self, stored: &str) {
        *self = stored.parse().ok().filter(|&count| u64::from(count) != UNLIMITED);
    }
}

impl Field for Option<String> {
    fn get(&self) -> String {
        self.as_deref().unwrap_or("none").to_owned()
    }

    fn set(&mut self, stored: &str) {
        *self = (stored != "none").then(|| stored.to_owned());
    }
}

impl Field for Option<u64> {
    fn get(&self) -> String {
        self.map_or("none".to_owned(), |it| it.to_string())
    }

    fn set(&mut self, stored: &str) {
        *self = stored.parse().ok();
    }
}

impl Field for Option<Duration> {
    fn get(&self) -> String {
        self.map(|it| it.as_millis() as u64).get()
    }

    fn set(&mut self, stored: &str) {
        *self = stored.parse().ok().map(Duration::from_millis);
    }
}

impl Field for Vec<String> {
    fn get(&self) -> String {
        self.join(",")
    }

    fn set(&mut self, stored: &str) {
        let words = stored.split(',').map(str::trim).filter(|it| !it.is_empty());
        *self = words.map(str::to_owned).collect();
    }
}
