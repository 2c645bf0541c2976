//! Kubernetes' real API server and controllers, and a stand-in for its scheduler and kubelets.
//!
//! The stand-in runs a pod's container as a plain process. It fills in the pod's variables, puts its
//! volumes in a folder, and gives it an address of its own in place of `0.0.0.0`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hawser_harness::{Sandbox, retry_for, run};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::shell::feed;

/// The API server takes a core for many seconds to start.
pub const LONG_PATIENCE: Duration = Duration::from_secs(300);
const SERVER: &str = "--server=https://127.0.0.1:6443";
const API_SERVER: &str = "--etcd-servers=http://127.0.0.1:2379 --cert-dir=. --token-auth-file=tokens \
    --service-account-issuer=test --service-account-key-file=key --service-account-signing-key-file=key \
    --advertise-address=10.9.0.254 --service-cluster-ip-range=10.8.0.0/24 \
    --feature-gates=PodTopologyLabelsAdmission=true";
const CONTROLLERS: &str = "--kubeconfig=config --controllers=statefulset,disruption,serviceaccount \
    --leader-elect=false --secure-port=0";

pub struct Kubernetes {
    programs: PathBuf,
    processes: Vec<Child>,
    dir: TempDir,
}

pub struct Pod {
    pub address: String,
    pub spec: Value,
    root: PathBuf,
    variables: BTreeMap<String, String>,
}

impl Kubernetes {
    pub fn start(_: &Sandbox, programs: PathBuf) -> Result<Self> {
        let mut it = Self { programs, processes: Vec::new(), dir: tempfile::tempdir()? };
        fs::write(it.path("hosts"), "127.0.0.1 localhost\n")?;
        run(Command::new("mount").arg("--bind").arg(it.path("hosts")).arg("/etc/hosts"))?;
        run(Command::new("ip").args("address add 10.9.0.254/24 dev lo".split(' ')))?;
        fs::write(it.path("tokens"), "token,admin,1,system:masters\n")?;
        fs::write(it.path("key"), run(Command::new("openssl").arg("genrsa"))?)?;
        it.kubectl(&format!("config set-cluster it {SERVER} --insecure-skip-tls-verify"))?;
        it.kubectl("config set-credentials it --token=token")?;
        it.kubectl("config set-context it --cluster=it --user=it")?;
        it.kubectl("config use-context it")?;
        it.spawn("etcd", &it.tool("etcd", "--unsafe-no-fsync"))?;
        it.spawn("api", &it.tool("kube-apiserver", API_SERVER))?;
        retry_for(LONG_PATIENCE, || it.kubectl("get --raw /readyz"))?;
        it.spawn("controllers", &it.tool("kube-controller-manager", CONTROLLERS))?;
        it.get("serviceaccount default")?;
        Ok(it)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn tool(&self, name: &str, words: &str) -> Command {
        let mut command = Command::new(self.programs.join(name));
        command.args(words.split_whitespace()).current_dir(&self.dir);
        command.env("KUBECONFIG", self.path("config")).env("HOME", self.dir.path());
        command
    }

    pub fn kubectl(&self, words: &str) -> Result<String> {
        run(&mut self.tool("kubectl", words))
    }

    /// Waits until it exists.
    pub fn get(&self, what: &str) -> Result<Value> {
        let text = retry_for(LONG_PATIENCE, || self.kubectl(&format!("get {what} -o json")))?;
        Ok(serde_json::from_str(&text)?)
    }

    pub fn create(&self, object: &Value) -> Result<String> {
        feed(&mut self.tool("kubectl", "create --filename -"), object.to_string())
    }

    /// Puts a pod on a new machine with these labels, and starts it.
    pub fn run_pod(&mut self, name: &str, machine_labels: &Value) -> Result<Pod> {
        let machine = json!({ "name": name, "labels": machine_labels });
        self.create(&json!({ "apiVersion": "v1", "kind": "Node", "metadata": machine }))?;
        // The server hears of a new machine a moment after it has stored it.
        let overrides = json!({ "spec": { "nodeName": name } });
        let trial =
            format!("run trial --image it --dry-run=server --overrides {overrides} -o json");
        retry_for(LONG_PATIENCE, || {
            let pod: Value = serde_json::from_str(&self.kubectl(&trial)?)?;
            let mut labels = machine_labels.as_object().into_iter().flatten();
            ensure!(labels.all(|(key, it)| pod["metadata"]["labels"][key] == *it), "{pod}");
            Ok(())
        })?;
        self.get(&format!("pod {name}"))?;
        let binding = json!({
            "apiVersion": "v1", "kind": "Binding", "metadata": { "name": name }, "target": { "kind": "Node", "name": name },
        });
        let path = format!("create --raw /api/v1/namespaces/default/pods/{name}/binding -f -");
        feed(&mut self.tool("kubectl", &path), binding.to_string())?;

        let object = self.get(&format!("pod {name}"))?;
        let address = format!("10.9.0.{}", self.processes.len());
        let host = format!("{name}.{}.default.svc", text(&object["spec"]["subdomain"]));
        let hosts = fs::read_to_string(self.path("hosts"))?;
        fs::write(self.path("hosts"), format!("{hosts}{address} {host}\n"))?;
        let (spec, root) = (object["spec"].clone(), self.path(name));
        let mut pod = Pod { address, spec, root, variables: BTreeMap::new() };
        for variable in list(&pod.container()["env"].clone()) {
            let value = match variable["valueFrom"]["fieldRef"]["fieldPath"].as_str() {
                Some("metadata.name") => name.to_owned(),
                Some(path) => {
                    let label = path.split('\'').nth(1).context("only labels are known here")?;
                    text(&object["metadata"]["labels"][label]).to_owned()
                }
                None => pod.localise(text(&variable["value"])),
            };
            pod.variables.insert(text(&variable["name"]).to_owned(), value);
        }
        list(&pod.container()["volumeMounts"]).try_for_each(|it| self.mount(&pod, it))?;
        self.spawn(name, &pod.hawser(list(&pod.container()["args"]).map(text)))?;
        Ok(pod)
    }

    fn mount(&self, pod: &Pod, mount: &Value) -> Result<()> {
        let folder = pod.localise(text(&mount["mountPath"]));
        fs::create_dir_all(&folder)?;
        let volume = list(&pod.spec["volumes"]).find(|it| it["name"] == mount["name"]);
        let volume = volume.with_context(|| format!("no volume for {mount}"))?;
        let (secret, config) = (&volume["secret"]["secretName"], &volume["configMap"]["name"]);
        let source = match (secret.as_str(), config.as_str()) {
            (Some(name), _) => self.get(&format!("secret {name}"))?,
            (_, Some(name)) => self.get(&format!("configmap {name}"))?,
            _ => return Ok(()),
        };
        for (file, value) in source["data"].as_object().context("it is empty")? {
            let bytes = match secret.is_null() {
                true => pod.localise(text(value)).into_bytes(),
                false => BASE64_STANDARD.decode(text(value))?,
            };
            fs::write(Path::new(&folder).join(file), bytes)?;
        }
        Ok(())
    }

    fn spawn(&mut self, name: &str, command: &Command) -> Result<()> {
        let log = File::create(self.path(&format!("{name}.log")))?;
        let mut dying = Command::new("setpriv");
        dying.arg("--pdeathsig=KILL").arg(command.get_program()).args(command.get_args());
        dying.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        self.processes
            .push(dying.current_dir(&self.dir).stdout(log.try_clone()?).stderr(log).spawn()?);
        Ok(())
    }

    /// The ends of all the logs.
    pub fn logs(&self) -> String {
        let mut tail = Command::new("sh");
        run(tail.args(["-c", "tail *.log"]).current_dir(&self.dir)).unwrap_or_default()
    }
}

impl Drop for Kubernetes {
    fn drop(&mut self) {
        for child in &mut self.processes {
            // These fail only if it has gone already.
            let _ = (child.kill(), child.wait());
        }
    }
}

impl Pod {
    pub fn container(&self) -> &Value {
        &self.spec["containers"][0]
    }

    /// As `kubectl exec` would run it.
    pub fn hawser<'a>(&self, arguments: impl Iterator<Item = &'a str>) -> Command {
        let mut command = crate::hawser();
        command.env("HAWSER_BOOTSTRAP", format!("{}:9092", self.address)).envs(&self.variables);
        command.args(arguments.map(|it| self.localise(it)));
        command
    }

    pub fn localise(&self, text: &str) -> String {
        let mut text = format!("={text}").replace("0.0.0.0", &self.address);
        for (name, value) in &self.variables {
            text = text.replace(&format!("$({name})"), value);
        }
        for start in ['=', '"'] {
            text = text.replace(&format!("{start}/"), &format!("{start}{}/", self.root.display()));
        }
        text.split_off(1)
    }
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

pub fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}
