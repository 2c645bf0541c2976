//! Puts TLS on every link of a cluster, and lets clients in only by password and ACL.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use hawser_harness::{Authority, Builder, Cluster, run};

use crate::wire::Login;

const ADMIN: &str = "admin";
/// Not a super user, so its password and rights must outlast whatever befalls the controllers.
const CLIENT: &str = "fleet";

pub struct Locks {
    authority: Authority,
    admin: Login,
    dir: PathBuf,
}

impl Locks {
    /// Its files go into `dir`.
    pub fn forge(dir: &Path) -> Result<Self> {
        let authority = Authority::new()?;
        fs::copy(authority.issue("node")?, dir.join("node.pem"))?;
        fs::write(dir.join("admin.password"), Login::PASSWORD)?;
        let admin = Login::new(ADMIN, authority.root().as_ref())?;
        Ok(Self { authority, admin, dir: dir.to_owned() })
    }

    pub fn fit(&self, shape: Builder) -> Builder {
        shape
            .set("tls.certificate", self.file("node.pem"))
            .set("tls.key", self.file("node.pem"))
            .set("tls.peer_ca", self.authority.root())
            .set("security.sasl", r#"["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"]"#)
            .set("security.admin_password_file", self.file("admin.password"))
    }

    /// What a `hawser` command needs.
    pub fn arguments(&self) -> Vec<String> {
        vec![
            format!("--user={ADMIN}"),
            format!("--password-file={}", self.file("admin.password")),
            format!("--tls-ca={}", self.authority.root()),
        ]
    }

    /// What `hawser mirror create` needs to log in at its source.
    pub fn mirror_arguments(&self) -> Vec<String> {
        self.arguments().iter().map(|it| it.replacen("--", "--from-", 1)).collect()
    }

    pub fn kcat_arguments(&self) -> Vec<String> {
        self.admin.rdkafka_settings().iter().map(|it| format!("-X{it}")).collect()
    }

    /// An HTTP address with the password in it.
    pub fn unlock(&self, http: &str) -> String {
        format!("{ADMIN}:{}@{http}", Login::PASSWORD)
    }

    /// Makes the users with Kafka's own tools.
    pub fn admit_clients(&self, cluster: &Cluster) -> Result<Login> {
        fs::write(self.file("admin.properties"), self.admin.java_settings().join("\n"))?;
        let tool = |line: String| {
            let mut java = hawser_stock::java()?;
            java.args(format!("-XX:TieredStopAtLevel=1 org.apache.kafka.tools.{line}").split(' '));
            java.args(["--bootstrap-server", cluster.bootstrap()]);
            run(java.args(["--command-config", &self.file("admin.properties")]))
        };
        let passwords =
            format!("SCRAM-SHA-256=[password={0}],SCRAM-SHA-512=[password={0}]", Login::PASSWORD);
        for user in [Login::STRANGER, CLIENT] {
            tool(format!("ConfigCommand --alter --user {user} --add-config {passwords}"))?;
        }
        let everything = "--operation All --cluster --topic * --group * --transactional-id *";
        tool(format!("AclCommand --add --allow-principal User:{CLIENT} {everything}"))?;
        Ok(self.admin.as_user(CLIENT))
    }

    fn file(&self, name: &str) -> String {
        self.dir.join(name).display().to_string()
    }
}
