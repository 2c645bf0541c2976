//! Apache Kafka's own jars: the rival, the reference client and the `kafka-*` tools.
//!
//! # Invariant
//!
//! The folder appears under its final name only when it is complete, so concurrent and interrupted
//! downloads never leave half of one.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};

pub const KAFKA_VERSION: &str = "4.4.0";

const ARTIFACTS: [(&str, &str, &str); 3] = [
    ("org.apache.kafka", "kafka_2.13", KAFKA_VERSION),
    ("org.apache.kafka", "kafka-tools", KAFKA_VERSION),
    ("org.slf4j", "slf4j-simple", "1.7.36"),
];

#[derive(Clone, Debug)]
pub struct Jars(PathBuf);

impl Jars {
    /// Has Maven fetch them into the user's cache, unless they are there.
    pub fn fetch() -> Result<Self> {
        let cache = env::home_dir().unwrap_or_else(env::temp_dir).join(".cache/hawser");
        let dir = cache.join(format!("kafka-{KAFKA_VERSION}"));
        if !dir.exists() {
            fs::create_dir_all(&cache)?;
            let scratch = tempfile::tempdir_in(&cache)?;
            download(scratch.path())?;
            let moved = fs::rename(scratch.path().join("jars"), &dir);
            ensure!(dir.exists(), "cannot create {}: {moved:?}", dir.display());
        }
        Ok(Self(dir))
    }

    /// `java` with the jars on its class path, logging warnings to standard error. Add a class,
    /// such as `org.apache.kafka.tools.TopicCommand`, or a source file.
    pub fn java(&self) -> Command {
        let mut java = Command::new("java");
        java.arg("-cp").arg(self.0.join("*")).arg("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
        java
    }
}

fn download(scratch: &Path) -> Result<()> {
    eprintln!("fetching Kafka {KAFKA_VERSION} from Maven Central");
    let named = |(group, artifact, version)| {
        format!(
            "<groupId>{group}</groupId><artifactId>{artifact}</artifactId>\
             <version>{version}</version>"
        )
    };
    let project = named(("hawser", "jars", "1"));
    let dependencies = ARTIFACTS.map(|it| format!("<dependency>{}</dependency>", named(it)));
    let pom = format!(
        "<project><modelVersion>4.0.0</modelVersion>{project}\
         <dependencies>{}</dependencies></project>",
        dependencies.concat()
    );
    fs::write(scratch.join("pom.xml"), pom)?;
    let output = Command::new("mvn")
        .args(["--batch-mode", "--quiet", "dependency:copy-dependencies", "-DoutputDirectory=jars"])
        .current_dir(scratch)
        .stdin(Stdio::null())
        .output()
        .context("cannot run mvn; install Maven and a JDK (17 or later)")?;
    ensure!(output.status.success(), "mvn failed:\n{}", String::from_utf8_lossy(&output.stdout));
    Ok(())
}
