//! The Helm chart, installed at a real API server, and its pods run as real processes.

mod kubernetes;

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use hawser_harness::{Refused, Sandbox, retry_for, run, skip};
use serde_json::{Value, json};

use self::kubernetes::{Kubernetes, LONG_PATIENCE, Pod, list, text};

const NO_TOOLS: &str = "Kubernetes comes from conda-forge, and `micromamba` is not installed";
const PODS: [&str; 4] = ["hawser-0", "hawser-1", "hawser-2", "hawser-broker-3"];
const PASSWORD: &str = "0123456789abcdef";

fn with_kubernetes(trial: impl FnOnce(&mut Kubernetes) -> Result<()>) -> Result<()> {
    Sandbox::install_tools()?;
    let Some(programs) = hawser_stock::kubernetes()? else { return skip(NO_TOOLS) };
    let sandbox = match Sandbox::enter() {
        Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
        entered => entered?,
    };
    let mut kubernetes = Kubernetes::start(&sandbox, programs)?;
    trial(&mut kubernetes).with_context(|| kubernetes.logs())
}

fn helm(kubernetes: &Kubernetes, verb: &str, values: &Value) -> Result<String> {
    fs::write(kubernetes.path("values"), values.to_string())?;
    let mut helm = kubernetes.tool("helm", &format!("{verb} --values values hawser"));
    run(helm.arg(hawser_stock::root().join("deploy/helm")))
}

fn say(pod: &Pod, words: &str) -> Result<String> {
    run(&mut pod.hawser(words.split(' ')))
}

/// Follows containers.md, with a machine for each of these zones. An empty one has no label.
fn deploy(kubernetes: &mut Kubernetes, values: &Value, zones: &[&str]) -> Result<Vec<Pod>> {
    kubernetes.kubectl(&format!(
        "create secret generic hawser --from-literal=admin.password={PASSWORD} --from-literal=node.secret={}",
        PASSWORD.repeat(4)
    ))?;
    helm(kubernetes, "install", values)?;
    let pods = PODS.iter().zip(zones).map(|(name, &zone)| match zone {
        "" => kubernetes.run_pod(name, &json!({})),
        _ => kubernetes.run_pod(name, &json!({ "topology.kubernetes.io/zone": zone })),
    });
    let pods: Vec<_> = pods.collect::<Result<_>>()?;
    say(&pods[0], "init --config /etc/hawser/node-0.toml --set roles=controller")?;
    for pod in &pods {
        let path = text(&pod.container()["readinessProbe"]["httpGet"]["path"]);
        retry_for(LONG_PATIENCE, || run(&mut curl(&format!("http://{}:9094{path}", pod.address))))?;
    }
    say(&pods[0], "status --wait 2m")?;
    Ok(pods)
}

fn curl(url: &str) -> Command {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--show-error", "--fail", "--noproxy", "*", url]);
    curl
}

/// As the chart's PodMonitor would.
fn scrape(pod: &Pod, login: &str, path: &str) -> Result<String> {
    let mut curl = curl(&format!("https://hawser.default.svc:9094{path}"));
    curl.args(["--resolve", &format!("hawser.default.svc:9094:{}", pod.address), "--user", login]);
    run(curl.args(["--cacert", &pod.localise("/tls/ca.crt")]))
}

fn brokers(pod: &Pod) -> Result<Vec<Value>> {
    let status: Value = serde_json::from_str(&say(pod, "status --json")?)?;
    Ok(list(&status["brokers"]).cloned().collect())
}

#[test]
fn the_charts_nodes_take_their_zones_serve_prometheus_and_are_counted_by_the_budget() -> Result<()>
{
    with_kubernetes(|kubernetes| {
        let toleration = json!({ "key": "dedicated", "operator": "Exists" });
        let values = json!({
            "nodes": 4, "storage": { "disks": 2 }, "serviceAccountName": "uploader",
            "tolerations": [toleration], "nodeSelector": { "disk": "fast" },
            "imagePullSecrets": [{ "name": "registry" }], "env": [{ "name": "AWS_REGION", "value": "north" }],
        });
        kubernetes.kubectl("create serviceaccount uploader")?;
        let zones = ["east", "west", "7", "east"];
        let pods = deploy(kubernetes, &values, &zones)?;

        let brokers = brokers(&pods[0])?;
        assert_eq!(Vec::from_iter(brokers.iter().map(|it| text(&it["rack"]))), zones);
        assert!(brokers.iter().all(|it| list(&it["disks"]).count() == 2), "{brokers:?}");
        let spec = &pods[3].spec;
        for key in ["serviceAccountName", "nodeSelector", "imagePullSecrets"] {
            assert_eq!(spec[key], values[key]);
        }
        assert!(list(&spec["tolerations"]).any(|it| *it == toleration));
        assert!(list(&pods[3].container()["env"]).any(|it| *it == values["env"][0]));

        crate::shell::feed(
            &mut pods[0].hawser("user set prometheus".split(' ')),
            "scrapes-them-all",
        )?;
        say(&pods[0], "acl add prometheus describe --cluster")?;
        for pod in &pods {
            let metrics = || scrape(pod, "prometheus:scrapes-them-all", "/metrics");
            assert!(retry_for(LONG_PATIENCE, metrics)?.contains("hawser_ready 1"));
            assert!(scrape(pod, &format!("admin:{PASSWORD}"), "/")?.contains("<html"));
        }
        let in_the_clear =
            curl(&format!("http://admin:{PASSWORD}@{}:9094/", pods[0].address)).output()?;
        assert!(String::from_utf8(in_the_clear.stderr)?.contains("401"));
        say(
            &pods[0],
            "topic create scans --tls-ca /tls/ca.crt -b hawser-0.hawser-nodes.default.svc:9096",
        )?;

        let ready =
            r#"{"status":{"phase":"Running","conditions":[{"type":"Ready","status":"True"}]}}"#;
        for name in PODS {
            kubernetes
                .kubectl(&format!("patch pod {name} --subresource status --patch {ready}"))?;
        }
        retry_for(LONG_PATIENCE, || {
            let budget = &kubernetes.get("poddisruptionbudget hawser")?["status"];
            ensure!(budget["expectedPods"] == 4 && budget["disruptionsAllowed"] == 1, "{budget}");
            Ok(())
        })?;
        // Only a fixed number holds while a StatefulSet has no pod left.
        assert_eq!(kubernetes.get("poddisruptionbudget hawser")?["spec"]["minAvailable"], 3);

        let certificate = kubernetes.get("secret hawser-tls")?["data"].clone();
        helm(kubernetes, "upgrade", &values)?;
        assert_eq!(kubernetes.get("secret hawser-tls")?["data"], certificate);
        Ok(())
    })
}

#[test]
fn the_chart_refuses_wrong_values_and_runs_with_tls_everywhere_and_without_zones() -> Result<()> {
    with_kubernetes(|kubernetes| {
        for (values, culprit) in [
            (json!({ "toleration": [] }), "toleration"),
            (json!({ "storage": { "class": "fast" } }), "class"),
            (json!({ "nodes": 2 }), "nodes"),
            (json!({ "racks": ["east"] }), "racks must list"),
        ] {
            let refusal = format!("{:#}", helm(kubernetes, "install", &values).unwrap_err());
            assert!(refusal.lines().skip(1).any(|it| it.contains(culprit)), "{refusal}");
        }
        let listed = helm(kubernetes, "template", &json!({ "racks": ["a", "b", "c"] }))?;
        assert!(listed.contains("rack = \"c\"") && !listed.contains("--set=rack"), "{listed}");

        let pods = deploy(kubernetes, &json!({ "tls": { "everywhere": true } }), &[""; 3])?;

        assert!(brokers(&pods[0])?.iter().all(|it| it["rack"].is_null()));
        assert!(
            scrape(&pods[1], &format!("admin:{PASSWORD}"), "/metrics")?.contains("hawser_ready 1")
        );
        assert!(run(pods[0].hawser(["status"].into_iter()).env_remove("HAWSER_TLS_CA")).is_err());
        Ok(())
    })
}
