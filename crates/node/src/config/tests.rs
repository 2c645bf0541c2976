//! The settings, their complaints, and their documentation.

use std::path::Path;

use super::*;

const BROKER: &str = r#"
cluster = "billing"
id = 7
roles = ["broker"]
disks = ["/mnt/a", "b/"]
controllers = ["1001@[::1]:9093"]

[broker]
tail_bytes = "3 MiB"

[topic]
min.insync.replicas = 1
"#;

fn with(overrides: &[&str]) -> Result<Config, BadSetting> {
    let mut source: Source = BROKER.parse().unwrap();
    source.apply(&overrides.iter().map(|text| text.parse().unwrap()).collect::<Vec<_>>());
    source.to_config(Path::new("/etc/hawser"))
}

#[track_caller]
fn check_refusal(overrides: &[&str], key: &str, advice: &str) {
    let refusal = with(overrides).unwrap_err();
    assert_eq!(refusal.key, key);
    assert!(refusal.advice.contains(advice), "{refusal}");
}

#[test]
fn a_file_is_read_with_its_units_and_overridden_without_quotes() {
    let config =
        with(&["broker.stall_timeout=1s 500ms", "rack=12", "topic.retention.ms=5"]).unwrap();
    assert_eq!(config.broker.tail_bytes, 3 << 20);
    assert_eq!(config.broker.stall_timeout, Duration::from_millis(1500));
    assert_eq!(config.rack.as_deref(), Some("12"));
    assert_eq!(config.disks, [Path::new("/mnt/a"), Path::new("/etc/hawser/b")]);
    assert_eq!(config.controllers[0].address.host, "::1");
    assert_eq!(config.controller.topic_defaults["min.insync.replicas"], "1");
    assert_eq!(config.controller.topic_defaults["retention.ms"], "5");
}

#[test]
fn a_name_that_looks_like_a_number_stays_as_it_was_written() {
    for rack in ["1.10", "1_2", "0x10", "1e3", "+1", "007"] {
        assert_eq!(with(&[&format!("rack={rack}")]).unwrap().rack.as_deref(), Some(rack));
    }
    assert_eq!(with(&["broker.tail_bytes=2_000_000"]).unwrap().broker.tail_bytes, 2_000_000);
}

#[test]
fn a_file_with_a_byte_order_mark_and_crlf_reads_as_a_clean_one() {
    let saved: Source = format!("\u{feff}{}", BROKER.replace('\n', "\r\n")).parse().unwrap();
    assert_eq!(saved.to_string(), BROKER.parse::<Source>().unwrap().to_string());
}

#[test]
fn values_of_kafkas_that_would_mean_something_else_here_are_refused() {
    for (key, value, advice) in [
        ("listen.kafka", "PLAINTEXT://localhost:9092", "a host and a port"),
        ("advertise.kafka", "a:9092,b:9093", "a host and a port"),
        ("clients.idle_timeout", "600000", "with its unit"),
        ("security.sasl", "PLAIN,GSSAPI", "SCRAM-SHA-256"),
        ("security.super_users", "User:ann,User:bob", "semicolons"),
    ] {
        check_refusal(&[&format!("{key}={value}")], key, advice);
    }
}

#[test]
fn a_source_reads_back_what_it_prints() {
    let printed = BROKER.parse::<Source>().unwrap().to_string();
    assert_eq!(printed.parse::<Source>().unwrap().to_string(), printed);
}

#[test]
fn a_bad_setting_names_its_key_and_says_how_to_correct_it() {
    check_refusal(&["broker.tail_byte=1"], "broker.tail_byte", "mean `broker.tail_bytes`");
    check_refusal(&["self_heal=false"], "self_heal", "mean `controller.self_heal`");
    check_refusal(&["zookeeper.connect=x"], "zookeeper.connect", "docs/configuration.md");
    check_refusal(&["broker.stall_timeout=5"], "broker.stall_timeout", "with its unit");
    check_refusal(&["broker.stall_timeout=0s"], "broker.stall_timeout", "from a millisecond");
    check_refusal(&["broker.tail_bytes=-1"], "broker.tail_bytes", "4 MiB");
    check_refusal(&["roles=broker,witness"], "roles", "\"controller\"");
    check_refusal(&["listen.kafka=0.0.0.0:9092"], "advertise.kafka", "wildcard");
    check_refusal(&["disks=/mnt/a,/mnt/a/"], "disks", "twice");
    check_refusal(&["id=1001"], "id", "a controller's id");
    check_refusal(&["roles=broker,controller"], "controllers", "7@HOST:PORT");
}

#[test]
fn a_value_that_is_too_large_to_compute_with_is_refused() {
    for key in keys::KEYS.iter().map(|key| key.name) {
        if with(&[&format!("{key}=1s")]).is_ok() && with(&[&format!("{key}=soon")]).is_err() {
            check_refusal(&[&format!("{key}=101years")], key, "at most 100 years");
        }
    }
    with(&["storage.sort_delay=100years"]).unwrap();
    check_refusal(&["controller.snapshot_bytes=1TiB"], "controller.snapshot_bytes", "256 MiB");
}

#[test]
fn coordinators_refuse_settings_that_no_group_could_live_with() {
    for (key, value) in [
        ("partitions", "0"),
        ("offset_retention", "0s"),
        ("max_session_timeout", "1s"),
        ("consumer_session_timeout", "1s"),
    ] {
        let key = format!("broker.coordinator.{key}");
        check_refusal(&[&format!("{key}={value}")], &key, "give");
    }
}

#[test]
fn a_port_beyond_loopback_asks_who_is_calling_unless_told_not_to() {
    let (sasl, admin) = ("security.sasl=PLAIN", "security.admin_password_file=a");
    let secret = "security.node_secret_file=s";
    for key in ["listen.kafka", "listen.peer", "listen.http"] {
        let exposed = &*format!("{key}=depot.example:9000");
        check_refusal(&[exposed], key, "security.allow_unauthenticated");
        with(&[exposed, "security.allow_unauthenticated=true"]).unwrap();
        with(&[exposed, sasl, admin, secret]).unwrap();
        assert_eq!(with(&[exposed, secret]).is_ok(), key == "listen.peer");
    }
    check_refusal(&[sasl, admin], "security.node_secret_file", "anyone could join");
    check_refusal(&[sasl, secret], "security.admin_password_file", "the first right");
    check_refusal(&[admin], "security.admin_password_file", "set security.sasl");
}

#[test]
fn a_named_listener_inherits_no_login_and_its_complaints_name_its_own_keys() {
    let secured =
        ["security.sasl=PLAIN", "security.admin_password_file=a", "security.node_secret_file=s"];
    let check = |table: &str, key, advice| {
        let table = format!("listeners.edge={{ {table} }}");
        check_refusal(
            &[&secured[..], &[&table]].concat(),
            &format!("listeners.edge.{key}"),
            advice,
        );
    };
    check("listen = 'depot.example:9095'", "listen", "set listeners.edge.sasl");
    check("listen = '0.0.0.0:9095', sasl = 'PLAIN'", "advertise", "wildcard");
    check("listen = '127.0.0.1:9092'", "listen", "of its own");
    check("advertise = 'edge:30001'", "listen", "missing");
    check("listen = '127.0.0.1:9095', tls.client_ca = 'c'", "tls.certificate", "needs one");
    check("tls.peer_ca = 'c'", "tls.peer_ca", "no such setting");

    let table =
        "listeners.edge={ listen = '127.0.0.1:9095', tls.certificate = 'c', tls.key = 'k' }";
    assert_eq!(with(&[table]).unwrap().listeners["edge"].tls.key, Some("/etc/hawser/k".into()));
}

#[test]
fn a_node_secret_that_is_optional_guards_no_port() {
    let settings = [
        "listen.peer=depot.example:9000",
        "security.node_secret_file=s",
        "security.node_secret_optional=true",
    ];
    check_refusal(&settings, "listen.peer", "security.allow_unauthenticated");
}

#[test]
fn tokens_are_taken_only_with_an_issuer_an_audience_and_keys_that_cannot_be_altered() {
    let whole = [
        "oauth.jwks_url=https://login.example/keys",
        "oauth.issuer=https://login.example",
        "oauth.audience=billing",
        "security.sasl=OAUTHBEARER",
        "security.super_users=ops",
        "security.node_secret_file=s",
    ];
    with(&whole).unwrap();
    for missing in ["oauth.jwks_url", "oauth.issuer", "oauth.audience"] {
        check_refusal(
            &Vec::from_iter(whole.into_iter().filter(|it| !it.starts_with(missing))),
            missing,
            "needs it",
        );
    }
    let in_the_clear = [&whole[..], &["oauth.jwks_url=http://login.example/keys"]].concat();
    check_refusal(&in_the_clear, "oauth.jwks_url", "https://");
    check_refusal(&whole[..3], "oauth.jwks_url", "add OAUTHBEARER");
}

#[test]
fn a_missing_setting_comes_with_an_example() {
    let refusal = Source::default().to_config(Path::new("/")).unwrap_err();
    assert!(refusal.to_string().contains("cluster = \"billing\""), "{refusal}");
}

const DOCUMENT: &str = include_str!("../../../../docs/configuration.md");

#[test]
fn the_document_gives_every_setting_and_its_true_default() {
    let rows = DOCUMENT.lines().filter_map(|line| {
        let (key, rest) = line.strip_prefix("| `")?.split_once("` | ")?;
        Some((key, rest.split_once(" | ")?.0.trim_matches('`')))
    });
    let documented: std::collections::BTreeMap<_, _> = rows.collect();
    let known: BTreeSet<_> = keys::KEYS.iter().map(|key| key.name).collect();
    assert_eq!(known, documented.keys().copied().collect(), "see docs/configuration.md");

    for key in keys::KEYS.iter().filter(|key| documented[key.name] != "required") {
        let mut config = Config::default();
        let field = (key.field)(&mut config);
        let default = format!("{field:?}");
        field.assign(&documented[key.name].parse().unwrap()).unwrap();
        assert_eq!(format!("{field:?}"), default, "the default of {}", key.name);
    }
}

#[test]
fn every_setting_that_is_offered_in_place_of_one_of_kafkas_exists() {
    let page = include_str!("../../../../docs/kafka-equivalents.md");
    let section = page.split("\n## ").find(|it| it.starts_with("Settings")).unwrap();
    let hawser_cells = section.lines().filter_map(|row| row.split('|').nth(2));
    let names: Vec<_> = hawser_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();
    assert!(names.len() > 40, "the table was not understood: {names:?}");
    for name in names {
        let exists = match name.strip_prefix(keys::TOPIC_PREFIX) {
            Some(topic_setting) => hawser_model::TopicSetting::named(topic_setting).is_some(),
            None => keys::KEYS.iter().any(|key| key.name == name),
        };
        assert!(exists, "docs/kafka-equivalents.md names `{name}`, which is not a setting");
    }
}

#[test]
fn the_documents_examples_are_good() {
    for document in [DOCUMENT, include_str!("../../../../docs/deploying.md")] {
        for rest in document.split("```toml").skip(1) {
            let example = rest.split("```").next().unwrap();
            example.parse::<Source>().unwrap().to_config(Path::new("/")).unwrap();
        }
    }
}

#[test]
fn a_setting_of_kafkas_gets_no_hint_that_means_something_else() {
    let rows = include_str!("../../../../docs/kafka-equivalents.md").lines();
    let rows = Vec::from_iter(rows.filter_map(|it| it.strip_prefix("| `")?.split_once(" | ")));
    assert!(rows.len() > 30);
    for (kafkas, ours) in rows {
        for name in kafkas.split('`').step_by(2) {
            let said = with(&[&format!("{name}=1")]).err().map(|it| it.to_string());
            let hint =
                said.as_ref().and_then(|it| it.split_once("did you mean ")?.1.strip_suffix('?'));
            assert!(hint.is_none_or(|it| ours.contains(it)), "{said:?}");
        }
    }
}
