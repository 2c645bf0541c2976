//! Prometheus's text format 0.0.4, which the library does not write.

/// OpenMetrics names a counter without `_total` in its HELP and TYPE lines. The older format must
/// name it exactly, or it has neither.
pub fn from_open_metrics(text: &str) -> String {
    let (mut plain, mut lines) = (String::with_capacity(text.len()), text.lines().peekable());
    while let Some(line) = lines.next() {
        let counter =
            lines.peek().and_then(|it| it.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
        if let Some(name) = counter {
            let help = line.replacen(name, &format!("{name}_total"), 1);
            plain += &format!("{help}\n# TYPE {name}_total counter\n");
            lines.next();
        } else if line != "# EOF" {
            plain.extend([line, "\n"]);
        }
    }
    plain
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::Metrics;

    #[test]
    fn every_sample_has_a_help_and_a_type_under_its_own_name() {
        let plain = from_open_metrics(&Metrics::default().text(None, None, None, Vec::new(), None));
        let samples = Vec::from_iter(plain.lines().filter(|it| !it.starts_with('#')));
        assert!(samples.iter().filter(|it| it.contains("_total ")).count() > 10);
        for name in samples.iter().filter_map(|it| it.split([' ', '{']).next()) {
            let is_described = |kind| plain.contains(&format!("# {kind} {name} "));
            assert!(is_described("HELP") && is_described("TYPE"), "{name}");
        }
    }
}
