//! A PostgreSQL server of the test's own, on loopback.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use hawser_clients::{Program, retry};
use hawser_harness::{Ports, run};
use tempfile::TempDir;

const NOBODY: u32 = 65534;

pub struct Postgres {
    _server: Program,
    ports: Ports,
    folder: TempDir,
}

impl Postgres {
    pub fn start() -> Result<Self> {
        let (ports, folder) = (Ports::reserve(1)?, TempDir::with_prefix("postgres-")?);
        fs::set_permissions(&folder, Permissions::from_mode(0o1777))?;
        let options = "-D data --username=postgres --auth=trust --no-sync --no-locale -E UTF8";
        run(command(folder.path(), "initdb")?.args(options.split(' ')))?;
        let options = format!(
            "-D data -F -h 127.0.0.1 -p {} --unix_socket_directories= --wal_level=logical",
            ports.base()
        );
        let server = Program::start(command(folder.path(), "postgres")?.args(options.split(' ')))?;
        let postgres = Self { _server: server, ports, folder };
        retry(|| postgres.sql("SELECT 1"))?;
        Ok(postgres)
    }

    pub fn port(&self) -> u16 {
        self.ports.base()
    }

    /// Runs the statements as one transaction, and returns the rows of the last.
    pub fn sql(&self, statements: &str) -> Result<String> {
        let url = format!("postgresql://postgres@127.0.0.1:{}/postgres", self.port());
        run(command(self.folder.path(), "psql")?.args(["-XqAt", "-c", statements, &url]))
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // A server that is killed leaves its shared memory behind.
        let stop = ["stop", "-D", "data", "--mode=immediate"];
        let _ = command(self.folder.path(), "pg_ctl").and_then(|mut it| run(it.args(stop)));
    }
}

fn command(folder: &Path, program: &str) -> Result<Command> {
    let mut command = Command::new(hawser_stock::postgres()?.join(program));
    command.current_dir(folder).env_clear();
    // PostgreSQL refuses to run as root.
    if fs::metadata(folder)?.uid() == 0 {
        command.uid(NOBODY).gid(NOBODY);
    }
    Ok(command)
}
