//! Certificates and keys as `openssl` and `keytool` make them.

use std::process::Command;

use anyhow::Result;
use hawser_harness::{Cluster, run, wait_until};
use tempfile::TempDir;

use crate::one_broker;
use crate::shell::command;

/// `root NAME` and `issue NAME ISSUER` make NAME.pem and NAME.key. Further words go to `openssl`.
const FUNCTIONS: &str = r#"
key() { openssl genpkey -out $1.key -algorithm ${KEY:-EC -pkeyopt ec_paramgen_curve:P-256}; }
root() { key $1; openssl req -x509 -subj /CN=$1 -key $1.key -out $1.pem "${@:2}"; }
issue() { key $1; openssl req -new -subj /CN=$1 -key $1.key | openssl x509 -req -CA $2.pem -CAkey $2.key -out $1.pem "${@:3}"; }
"#;

struct Workshop(TempDir);

impl Workshop {
    /// With the authority `ca`, the certificate `node`, and a password.
    fn new() -> Result<Self> {
        hawser_stock::require("openssl", "openssl")?;
        hawser_stock::require("keytool", "default-jdk-headless")?;
        let workshop = Self(tempfile::tempdir()?);
        workshop.run(
            "echo sixteen-or-more-bytes > password; echo subjectAltName=IP:127.0.0.1 > v3
             KEY=RSA root ca; KEY=RSA issue node ca -extfile v3",
        )?;
        Ok(workshop)
    }

    fn run(&self, script: &str) -> Result<String> {
        run(Command::new("bash")
            .arg("-ec")
            .arg(format!("{FUNCTIONS}{script}"))
            .current_dir(&self.0))
    }

    fn path(&self, name: &str) -> String {
        self.0.path().join(name).display().to_string()
    }
}

#[test]
fn a_key_is_taken_in_every_usual_form_and_any_other_gets_its_cause_and_a_command() -> Result<()> {
    let workshop = Workshop::new()?;
    workshop.run(
        "P=$(cat password); echo guess > wrong
         openssl pkcs8 -topk8 -in node.key -passout pass:$P -out aes.key
         openssl pkcs8 -topk8 -in node.key -passout pass:$P -v2 des3 -v2prf hmacWithSHA1 -out des3.key
         openssl pkcs8 -topk8 -in node.key -passout pass:$P -v1 PBE-SHA1-3DES -out pbes1.key
         openssl rsa -traditional -in node.key -passout pass:$P -aes256 -out dek.key
         (printf '\\xef\\xbb\\xbf'; sed 's/$/\\r/' aes.key node.pem) > windows.pem
         openssl pkey -in node.key -outform der -out key.der; openssl x509 -in node.pem -outform der -out node.der
         openssl pkcs12 -export -in node.pem -inkey node.key -certfile ca.pem -passout pass:$P -out node.p12
         openssl pkcs12 -export -in node.pem -inkey node.key -legacy -passout pass:$P -out legacy.p12
         openssl crl2pkcs7 -nocrl -certfile node.pem -out node.p7b
         for type in jks pkcs12; do
             keytool -importkeystore -srckeystore node.p12 -srcstorepass $P -destkeystore java.$type -deststoretype $type -storepass $P
         done
         keytool -importcert -noprompt -file ca.pem -keystore trust.p12 -storepass $P
         KEY='RSA -pkeyopt rsa_keygen_bits:1024' issue weak ca",
    )?;
    let shape = one_broker().set("tls.certificate", workshop.path("java.pkcs12"));
    let cluster = shape.set("tls.password_file", workshop.path("password")).start()?;
    let mut create =
        command(&cluster, "topic create scans --tls-ca trust.p12 --tls-password-file password");
    run(create.current_dir(&workshop.0))?;

    for (setting, file, complaint) in [
        ("key", "aes.key", ""),
        ("key", "des3.key", ""),
        ("key", "windows.pem", ""),
        ("key", "key.der", ""),
        ("certificate", "windows.pem", ""),
        ("certificate", "node.p12", ""),
        ("certificate", "legacy.p12", ""),
        ("certificate", "node.der", "`tls.key`"),
        ("key", "pbes1.key", "obsolete cipher; encrypt it anew with `openssl"),
        ("key", "dek.key", "obsolete encryption; encrypt it anew with `openssl"),
        ("key", "ca.key", "give the key of the first certificate"),
        ("key", "weak.key", "2,048"),
        ("certificate", "java.jks", "Java key store; convert it with `keytool"),
        ("certificate", "node.p7b", "PKCS#7 bundle; convert it with `openssl"),
        ("certificate", "trust.p12", "has no key"),
        ("password_file", "wrong", "the password in tls.password_file does not open"),
    ] {
        let [program, words @ ..] = &cluster.node(1).command[..] else { unreachable!() };
        let change = format!("--set=tls.{setting}={}", workshop.path(file));
        match run(Command::new(program).args(words).args(["--check", &change])) {
            Ok(_) => assert_eq!(complaint, "", "{file}"),
            Err(why) => assert!(
                !complaint.is_empty() && format!("{why:#}").contains(complaint),
                "{file}: {why:#}"
            ),
        }
    }

    let expiry =
        || cluster.node(1).metrics().ok()?.sum("hawser_certificate_expiry_timestamp_seconds");
    let first = expiry().expect("it has a certificate");
    workshop.run("issue next ca -extfile v3 -days 90; cat next.key next.pem > java.pkcs12")?;
    wait_until("the renewal's expiry", || expiry() >= Some(first + 60.0 * 86_400.0))?;
    cluster.finish()
}

/// Whether a client hears this, over both TLS 1.2 and 1.3, for an ApiVersions whose correlation id is "echo".
fn hears(workshop: &Workshop, cluster: &Cluster, name: &str, wanted: &str) -> bool {
    ["1_2", "1_3"].iter().all(|version| {
        // The impossible length after the request makes the broker close the connection.
        let script = format!(
            r"printf '\0\0\0\12\0\22\0\0echo\0\0\0\0\0\0' | openssl s_client -quiet -tls{version} \
              -cipher DEFAULT@SECLEVEL=0 -cert {name}.pem -key {name}.key -connect {} 2>&1 | grep -ac '{wanted}'",
            cluster.bootstrap()
        );
        workshop.run(&script).is_ok()
    })
}

#[test]
fn clients_certificates_are_taken_as_by_kafka_and_a_trusted_client_cannot_sign_others() -> Result<()>
{
    let workshop = Workshop::new()?;
    workshop.run(
        "P521='EC -pkeyopt ec_paramgen_curve:P-521'
         KEY=$P521 root ca-521; root ca-256; root unlisted; root self-signed
         issue listed unlisted -extfile v3; issue listed-expired unlisted -extfile v3 -days -1
         issue version-1 ca; KEY=RSA issue version-1-rsa ca-256
         KEY=$P521 issue p521 ca-521 -extfile v3; issue sha512 ca-256 -extfile v3 -sha512
         issue long-serial ca -extfile v3 -set_serial 0x5a$(openssl rand -hex 31)
         issue expired ca -days -1; issue sha1 ca -sha1; issue foreign unlisted; issue sibling unlisted -extfile v3
         issue child-1 listed; issue child-3 listed -extfile v3
         root impostor -subj /CN=ca; issue forged impostor
         cat ca.pem ca-521.pem ca-256.pem self-signed.pem listed.pem listed-expired.pem > trusted",
    )?;
    let files = [
        ("tls.certificate", "node.pem"),
        ("tls.key", "node.key"),
        ("tls.client_ca", "trusted"),
        ("security.node_secret_file", "password"),
    ];
    let shape = files
        .into_iter()
        .fold(one_broker(), |shape, (key, file)| shape.set(key, workshop.path(file)));
    let cluster = shape.set("security.super_users", "CN=ops").start()?;

    for name in
        ["self-signed", "listed", "version-1", "version-1-rsa", "p521", "sha512", "long-serial"]
    {
        wait_until(name, || hears(&workshop, &cluster, name, "echo"))?;
    }
    for name in [
        "listed-expired",
        "expired",
        "sha1",
        "foreign",
        "sibling",
        "child-1",
        "child-3",
        "impostor",
        "forged",
    ] {
        assert!(hears(&workshop, &cluster, name, "SSL alert number"), "{name}");
    }
    cluster.finish()
}
