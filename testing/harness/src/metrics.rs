//! One reading of a node's `/metrics`.

use anyhow::Result;

/// Prometheus text.
#[derive(Clone, Debug)]
pub struct Metrics(pub String);

impl Metrics {
    /// From any node, given its HTTP address.
    pub fn read(http: &str) -> Result<Self> {
        crate::http::get(http, "/metrics").map(Self)
    }

    /// The sum of the series of this name, or `None` if there is none.
    pub fn sum(&self, name: &str) -> Option<f64> {
        self.series(name).map(|(_, value)| value).reduce(|sum, value| sum + value)
    }

    /// Each series of this name: its labels as written between the braces, and its value.
    pub fn series<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (&'a str, f64)> {
        self.0.lines().filter_map(move |line| {
            let (labels, value) = line.strip_prefix(name)?.rsplit_once(' ')?;
            let labels = match labels {
                "" => "",
                _ => labels.strip_prefix('{')?.strip_suffix('}')?,
            };
            Some((labels, value.parse().ok()?))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_matches_whole_and_sums_over_labels() {
        let metrics = Metrics("up{disk=\"a b\"} 1\nup{disk=\"c\"} 2\nuptime 40\n".into());
        assert_eq!(metrics.sum("up"), Some(3.0));
        assert_eq!(metrics.sum("uptime"), Some(40.0));
        assert_eq!(metrics.sum("down"), None);
    }
}
