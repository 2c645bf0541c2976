//! Installs the software that we did not write: Apache Kafka, its tools, and stock clients.
//!
//! Each function installs its part on first use and returns where it is. The versions are pinned
//! by the manifests in `testing/clients`. All goes under `target/clients`, but for the Debian
//! packages that root installs.

mod command;
mod debian;
mod once;
pub mod tools;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

pub use command::{cargo, cargo_like, run};
pub use debian::{Environment, require};
use once::install_once;

/// The Java programs that lie beside their tests.
const TEST_PROGRAMS: [&str; 4] = [
    "crates/hawser/tests/processes/oauth",
    "testing/bench/java",
    "testing/clients/tests/clients/internal_topics",
    "testing/torture/clients",
];
const FRANZ_PACKAGE: &str = "github.com/twmb/franz-go/pkg/kgo";

/// The repository's root.
pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is two deep")
}

/// The manifests and our small programs for one language.
pub fn sources(language: &str) -> PathBuf {
    root().join("testing/clients").join(language)
}

pub fn kcat() -> Result<Command> {
    let mut kcat = Command::new("kcat");
    kcat.envs(kcat_environment()?);
    Ok(kcat)
}

pub fn kcat_environment() -> Result<Environment> {
    debian::portable("kcat", "usr/bin")
}

pub fn chromium_environment() -> Result<Environment> {
    debian::portable("chromium", "usr/lib/chromium")
}

/// A class path with all of Apache Kafka: broker, clients, tools and Streams.
pub fn kafka_class_path() -> Result<PathBuf> {
    require("javac", "default-jdk-headless")?;
    Ok(jars("java")?.join("*"))
}

/// A folder with Debezium's connector for PostgreSQL.
pub fn debezium() -> Result<PathBuf> {
    jars("debezium")
}

/// The folder of PostgreSQL's programs, which Debian keeps off the path.
pub fn postgres() -> Result<PathBuf> {
    let find = || {
        let releases = fs::read_dir("/usr/lib/postgresql").ok()?.flatten();
        releases.map(|it| it.path().join("bin")).filter(|it| it.join("postgres").is_file()).max()
    };
    debian::require_unless(|| find().is_some(), "postgres", "postgresql")?;
    find().context("Debian's postgresql has no server")
}

fn jars(name: &str) -> Result<PathBuf> {
    let pom = sources(name).join("pom.xml");
    install_once(name, &[&pom], |folder| {
        require("mvn", "maven")?;
        let mut maven = Command::new("mvn");
        maven.args(["--batch-mode", "--quiet", "dependency:copy-dependencies", "--file"]).arg(&pom);
        run(maven.arg(format!("-DoutputDirectory={}", folder.display())))
    })
}

/// `java` with all of Kafka and our own programs on its class path, logging warnings to standard
/// error. Add a class, such as `org.apache.kafka.tools.TopicCommand`.
pub fn java() -> Result<Command> {
    java_with(&java_class_path()?)
}

/// All of Kafka, and our own programs.
pub fn java_class_path() -> Result<[PathBuf; 2]> {
    Ok([java_programs()?, kafka_class_path()?])
}

fn java_with(class_path: &[PathBuf]) -> Result<Command> {
    let class_path = std::env::join_paths(class_path)?;
    let mut java = Command::new("java");
    java.arg("-cp").arg(class_path).arg("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
    Ok(java)
}

/// A folder with our Java programs, compiled.
fn java_programs() -> Result<PathBuf> {
    compile("java", &TEST_PROGRAMS, &kafka_class_path()?)
}

fn compile(name: &str, other_folders: &[&str], class_path: &Path) -> Result<PathBuf> {
    require("javac", "default-jdk-headless")?;
    let mut files = files_under(&sources(name))?;
    for folder in other_folders {
        files.extend(files_under(&root().join(folder))?.into_iter().filter(is_java));
    }
    install_once(&format!("{name}-programs"), &files, |folder| {
        let programs = files.iter().filter(is_java);
        let mut javac = Command::new("javac");
        run(javac.arg("-proc:none").arg("-cp").arg(class_path).arg("-d").arg(folder).args(programs))
    })
}

fn is_java(file: &impl AsRef<Path>) -> bool {
    file.as_ref().extension() == Some("java".as_ref())
}

/// `java` with Flink and our job on its class path. Add a class.
pub fn flink() -> Result<Command> {
    java_with(&[flink_job()?, jars("flink")?.join("*")])
}

fn flink_job() -> Result<PathBuf> {
    compile("flink", &[], &jars("flink")?.join("*"))
}

/// `java` with our members of share groups, Kafka's client and Spring on its class path. Add a class.
pub fn java_worker() -> Result<Command> {
    java_with(&[java_worker_program()?, jars("share/java")?.join("*")])
}

fn java_worker_program() -> Result<PathBuf> {
    compile("share/java", &[], &jars("share/java")?.join("*"))
}

/// Our member of a share group with franz-go, of a release that has its fixes to share groups.
pub fn go_worker() -> Result<PathBuf> {
    let folder = install_once("share/go", &files_under(&sources("share/go"))?, |folder| {
        let mut go = go()?;
        go.current_dir(sources("share/go")).args(["build", "-buildvcs=false", "-o"]);
        run(go.arg(folder.join("worker")))
    })?;
    Ok(folder.join("worker"))
}

/// Kafka's `connect-mirror-maker.sh`.
pub fn mirror_maker() -> Result<Command> {
    let mut java = java_with(&[kafka_class_path()?, mirror_maker_jars()?.join("*")])?;
    java.arg("org.apache.kafka.connect.mirror.MirrorMaker");
    Ok(java)
}

fn mirror_maker_jars() -> Result<PathBuf> {
    jars("mirror-maker")
}

/// A `PYTHONPATH` with confluent-kafka and kafka-python.
pub fn python_path() -> Result<PathBuf> {
    python_packages("python")
}

/// A `PYTHONPATH` with aiokafka.
pub fn aiokafka_path() -> Result<PathBuf> {
    python_packages("aiokafka")
}

fn python_packages(name: &str) -> Result<PathBuf> {
    require("pip3", "python3-pip")?;
    let requirements = sources(name).join("requirements.txt");
    install_once(name, &[&requirements], |folder| {
        let mut pip = Command::new("python3");
        pip.args(["-m", "pip", "install", "--quiet", "--target"]).arg(folder);
        run(pip.arg("--requirement").arg(&requirements))
    })
}

/// A `NODE_PATH` with KafkaJS.
pub fn node_path() -> Result<PathBuf> {
    Ok(npm_packages("node", &[sources("node").join("package.json")])?.join("node_modules"))
}

/// A script for `node` that serves OAuth tokens.
pub fn token_issuer() -> Result<PathBuf> {
    let files = ["package.json", "issuer.mjs"].map(|it| sources("oauth").join(it));
    Ok(npm_packages("oauth", &files)?.join("issuer.mjs"))
}

/// A folder with these files, and what the manifest among them asks for.
fn npm_packages(name: &str, files: &[PathBuf]) -> Result<PathBuf> {
    require("npm", "npm")?;
    install_once(name, files, |folder| {
        run(Command::new("cp").args(files).arg(folder))?;
        run(Command::new("npm").args(["install", "--no-audit", "--no-fund"]).current_dir(folder))
    })
}

/// `go`, in a module that requires franz-go and sarama.
fn go() -> Result<Command> {
    require("go", "golang-go")?;
    let mut go = Command::new("go");
    go.current_dir(sources("go"));
    Ok(go)
}

/// A folder with our programs `franz` and `sarama`.
pub fn go_programs() -> Result<PathBuf> {
    install_once("go", &files_under(&sources("go"))?, |folder| {
        let folder = format!("{}/", folder.display());
        run(go()?.args(["build", "-buildvcs=false", "-o", &folder, "./..."]))
            .context("if Go is older than go.mod asks, as Debian 12's is, see https://go.dev/dl")
    })
}

/// franz-go's own tests, compiled. Add the flags of a Go test program.
pub fn franz_suite() -> Result<Command> {
    let folder = install_once("franz-suite", &[sources("go").join("go.sum")], |folder| {
        run(go()?.args(["test", "-c", "-o"]).arg(folder.join("kgo.test")).arg(FRANZ_PACKAGE))
    })?;
    let mut suite = Command::new(folder.join("kgo.test"));
    // As under `go test`, it runs in its package's folder.
    suite.current_dir(run(go()?.args(["list", "-f", "{{.Dir}}", FRANZ_PACKAGE]))?.trim_end());
    suite.arg("-test.paniconexit0");
    Ok(suite)
}

/// MinIO comes from conda-forge, and Debian has no package of its client.
pub fn can_install_minio() -> bool {
    debian::is_on_path("micromamba")
}

/// MinIO's server, which speaks S3's protocol.
pub fn minio() -> Result<PathBuf> {
    conda_program("s3", "minio")
}

/// Merges the profiles that guide a build. It must be of the compiler's own LLVM, and comes from
/// conda-forge. `None` without `micromamba`.
pub fn llvm_profdata() -> Result<Option<PathBuf>> {
    debian::is_on_path("micromamba").then(|| conda_program("llvm", "llvm-profdata")).transpose()
}

/// A folder with `helm`, `kubectl`, `etcd` and Kubernetes' servers. `None` without `micromamba`.
pub fn kubernetes() -> Result<Option<PathBuf>> {
    let install = || Ok(conda_program("kubernetes", "kubectl")?.with_file_name(""));
    debian::is_on_path("micromamba").then(install).transpose()
}

fn conda_program(name: &str, program: &str) -> Result<PathBuf> {
    let packages = sources(name).join("conda.txt");
    let folder = install_once(name, &[&packages], |folder| {
        let mut create = Command::new("micromamba");
        create.args(["create", "--yes", "--quiet", "--channel", "conda-forge", "--file"]);
        run(create.arg(&packages).arg("--prefix").arg(folder.join(program)))
            .with_context(|| format!("{program} comes from conda-forge, through `micromamba`"))
    })?;
    Ok(folder.join(program).join("bin").join(program))
}

/// Installs everything.
pub fn install() -> Result<()> {
    kcat()?;
    chromium_environment()?;
    require("openssl", "openssl")?;
    require("promtool", "prometheus")?;
    can_install_minio().then(minio).transpose()?;
    require("curl", "curl")?;
    kubernetes()?;
    let parts = [
        java_programs,
        python_path,
        aiokafka_path,
        node_path,
        token_issuer,
        go_programs,
        go_worker,
        debezium,
        postgres,
    ];
    std::thread::scope(|scope| {
        let threads = parts.map(|part| scope.spawn(part));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no panic").map(drop))
    })?;
    franz_suite()?;
    // Maven's own cache is not safe for several at once.
    flink_job().and_then(|_| java_worker_program()).and_then(|_| mirror_maker_jars()).map(drop)
}

fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    files.sort();
    Ok(files)
}
