//! Builds what a release ships: a static binary, a Debian package and a container image.

mod training;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use hawser_stock::{cargo, require, root, run};

const VERSION: &str = env!("CARGO_PKG_VERSION");

#[derive(clap::Args)]
pub struct Options {
    /// Builds once, without a profile of a running cluster. That takes a third of the time.
    #[arg(long)]
    unguided: bool,
}

pub fn build(options: &Options) -> Result<()> {
    let out = root().join("target/package");
    fs::create_dir_all(&out)?;
    let profdata = if options.unguided { None } else { hawser_stock::llvm_profdata()? };
    let guidance = match profdata {
        Some(profdata) => {
            let counting = compile(training::COUNTING_FLAGS)?;
            training::train(&counting, &profdata, &root().join("target/training"))?
        }
        None => {
            eprintln!("this build is not profile-guided; one that is needs `micromamba`");
            String::new()
        }
    };
    let binary = out.join("hawser");
    install(&compile(&guidance)?, &binary, "755")?;
    debian_package(&binary, &out)?;
    image(&binary, &out)?;
    for entry in fs::read_dir(out)? {
        println!("{}", entry?.path().display());
    }
    Ok(())
}

fn compile(flags: &str) -> Result<PathBuf> {
    // With a target named, the flags spare the procedural macros, which cannot be static.
    let triple = format!("{}-unknown-linux-gnu", std::env::consts::ARCH);
    let target = root().join("target");
    let mut compile = cargo(&format!("build --locked --profile ship --target {triple}"));
    compile.arg("--target-dir").arg(&target);
    run(compile.env("RUSTFLAGS", format!("-C target-feature=+crt-static {flags}")))?;
    Ok(target.join(triple).join("ship/hawser"))
}

fn debian_package(binary: &Path, out: &Path) -> Result<()> {
    let (scratch, deploy) = (tempfile::tempdir()?, root().join("deploy"));
    let tree = scratch.path().join("tree");
    for (from, to, mode) in [
        (binary.to_owned(), "usr/bin/hawser", "755"),
        (deploy.join("hawser.service"), "usr/lib/systemd/system/hawser.service", "644"),
        (deploy.join("alerts.yml"), "usr/share/hawser/alerts.yml", "644"),
        (deploy.join("dashboard.json"), "usr/share/hawser/dashboard.json", "644"),
        (root().join("LICENSE"), "usr/share/doc/hawser/copyright", "644"),
        (deploy.join("debian/postinst"), "DEBIAN/postinst", "755"),
        (deploy.join("debian/prerm"), "DEBIAN/prerm", "755"),
    ] {
        install(&from, &tree.join(to), mode)?;
    }
    let architecture = run(Command::new("dpkg").arg("--print-architecture"))?;
    let control = format!(
        "Package: hawser\nVersion: {VERSION}\nArchitecture: {}\nSection: net\nPriority: optional\n\
         Maintainer: The Hawser authors\nDepends: ca-certificates, passwd\n\
         Description: message broker that speaks Kafka's protocol and keeps what it acknowledges\n",
        architecture.trim()
    );
    fs::write(tree.join("DEBIAN/control"), control)?;
    run(Command::new("dpkg-deb").args(["--root-owner-group", "--build"]).arg(tree).arg(out))
        .map(drop)
}

/// An archive for `docker load` or `podman load`. Building it takes no container engine.
fn image(binary: &Path, out: &Path) -> Result<()> {
    require("buildah", "buildah")?;
    let scratch = tempfile::tempdir()?;
    let [context, store, state, archive] =
        ["context", "store", "state", "archive"].map(|it| scratch.path().join(it));
    install(binary, &context.join("hawser"), "755")?;
    fs::create_dir(context.join("data"))?;
    fs::write(context.join("ca-certificates.crt"), public_authorities()?)?;
    let mut buildah = Command::new("buildah");
    buildah.args(["--storage-driver", "vfs", "--root"]).arg(store).arg("--runroot").arg(state);
    buildah.args(["build", "--file"]).arg(root().join("deploy/Containerfile")).arg("--tag");
    buildah.arg(format!("docker-archive:{}:hawser:{VERSION}", archive.display()));
    run(buildah.arg(context))?;
    install(&archive, &out.join(format!("hawser-{VERSION}-image.tar")), "644")
}

/// Mozilla's list, as Debian ships it. This machine's own bundle may have private authorities too.
fn public_authorities() -> Result<String> {
    let files = fs::read_dir("/usr/share/ca-certificates/mozilla")
        .context("the image needs Debian's package ca-certificates")?;
    let paths = files.map(|it| Ok(it?.path())).collect::<Result<BTreeSet<_>>>()?;
    paths.into_iter().map(|it| Ok(fs::read_to_string(it)? + "\n")).collect()
}

fn install(from: &Path, to: &Path, mode: &str) -> Result<()> {
    run(Command::new("install").args(["-D", "--mode", mode]).args([from, to])).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_debian_package_puts_the_binary_where_its_unit_finds_it() -> Result<()> {
        let out = tempfile::tempdir()?;
        debian_package(Path::new("/bin/true"), out.path())?;

        let package = fs::read_dir(&out)?.next().expect("one was made")?.path();
        let files = run(Command::new("dpkg-deb").arg("--contents").arg(package))?;
        let has = |mode, path| files.lines().any(|it| it.starts_with(mode) && it.ends_with(path));
        assert!(has("-rwxr-xr-x root/root", "./usr/bin/hawser"), "{files}");
        assert!(has("-rw-r--r-- root/root", "/systemd/system/hawser.service"), "{files}");
        Ok(())
    }

    #[test]
    fn the_image_is_given_the_public_authorities() -> Result<()> {
        let steps = fs::read_to_string(root().join("deploy/Containerfile"))?;
        assert!(steps.contains("COPY ca-certificates.crt /etc/ssl/certs/ca-certificates.crt"));
        assert!(public_authorities()?.matches("-----BEGIN CERTIFICATE-----\n").count() > 50);
        Ok(())
    }

    /// Runs a page's first block of commands that has `words`, after `preamble`.
    fn follow(page: &str, words: &str, preamble: &str, folder: &Path) -> Result<String> {
        let page = fs::read_to_string(root().join("docs").join(page))?;
        let mut blocks = page.split("```").filter_map(|it| it.strip_prefix("sh\n"));
        let block = blocks.find(|it| it.contains(words)).expect("the page has such a block");
        let script = format!("{preamble}\n{block}");
        let output = Command::new("sh").args(["-c", &script]).current_dir(folder).output()?;
        Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    }

    #[test]
    fn the_rolling_upgrade_installs_the_kits_package_and_restarts_only_after_its_check()
    -> Result<()> {
        let machine = r#"
            dpkg() { dpkg-deb --extract "$2" .; }
            runuser() { shift 3; PATH=usr/bin "$@"; }
            systemctl() { echo "$@"; }"#;
        for (binary, done) in [("/bin/true", "restart hawser\n"), ("/bin/false", "")] {
            let folder = tempfile::tempdir()?;
            fs::create_dir(folder.path().join("kit"))?;
            debian_package(Path::new(binary), &folder.path().join("kit"))?;
            assert_eq!(follow("runbooks/upgrade.md", "kit/", machine, folder.path())?, done);
        }
        Ok(())
    }

    #[test]
    fn the_charts_nodes_are_restarted_one_at_a_time_and_only_in_a_healthy_cluster() -> Result<()> {
        let sets = fs::read_to_string(root().join("deploy/helm/templates/nodes.yaml"))?;
        assert!(sets.contains("type: OnDelete"), "Kubernetes would update both sets at once");
        // The second pod never comes back.
        let cluster = r#"kubectl() {
            case $1 in
                get) echo first second third;;
                exec) [ "$deleted" != second ];;
                delete) deleted=$2; echo "$2";;
            esac
        }"#;
        assert_eq!(follow("containers.md", "kubectl delete", cluster, root())?, "first\nsecond\n");
        Ok(())
    }

    #[test]
    fn the_compose_file_and_the_chart_name_this_version() {
        let read = |name| fs::read_to_string(root().join("deploy").join(name)).unwrap();
        assert!(read("compose.yaml").contains(&format!("image: hawser:{VERSION}\n")));
        assert!(read("helm/Chart.yaml").contains(&format!("appVersion: \"{VERSION}\"\n")));
    }
}
