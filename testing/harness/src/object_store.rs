//! A real S3 server on loopback, MinIO, behind a proxy that can make it misbehave.
//!
//! # Invariant
//!
//! The server and its data end with the process that started them. Its clients get explicit keys and a
//! loopback endpoint, so none looks for credentials elsewhere.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use crate::{Builder, Ports, wait_until};

const BUCKET: &str = "history";
const LATE_BY: Duration = Duration::from_secs(3);
/// The shell reads until its parent has gone, however that came about.
const SERVE: &str = r#""$1" server --quiet --address "$2" --certs-dir "$3/certs" "$3/data" &
    read _; kill -9 $!; wait; rm -rf "$3""#;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    /// Connections are closed without an answer.
    Down,
    /// Each request takes this much longer.
    Slow(Duration),
    Throttling,
    /// Each request is refused, with its credentials quoted, as S3 does.
    ExpiredKeys,
    /// A read ends halfway.
    Truncating,
    /// A bit is flipped in what a read returns.
    Corrupt,
    /// A write or a deletion gets no answer, and takes effect seconds later.
    Late,
}

pub struct ObjectStore {
    server: Child,
    fault: Arc<Mutex<Option<StoreFault>>>,
    /// The proxy's, and then the server's.
    ports: Ports,
    /// Where the server keeps what is under [`Self::url`]. Each object is a folder there.
    pub folder: PathBuf,
}

impl ObjectStore {
    pub const KEY_ID: &str = "HAWSERTESTKEYID";
    pub const SECRET: &str = "hawser-test-secret";

    pub fn start() -> Result<Self> {
        Self::start_with(&[])
    }

    /// Like a bucket with default encryption, it encrypts every object unasked.
    pub fn start_encrypting() -> Result<Self> {
        let key = format!("test:{}=", "A".repeat(43));
        Self::start_with(&[("MINIO_KMS_SECRET_KEY", &key), ("MINIO_KMS_AUTO_ENCRYPTION", "on")])
    }

    fn start_with(variables: &[(&str, &str)]) -> Result<Self> {
        let (minio, ports) = (hawser_stock::minio()?, Ports::reserve(2)?);
        let dir = tempfile::Builder::new().prefix("hawser-s3-").tempdir()?.keep();
        std::fs::create_dir_all(dir.join("data").join(BUCKET))?;
        let address = format!("127.0.0.1:{}", ports.base() + 1);
        let mut shell = Command::new("sh");
        shell.args(["-c", SERVE, "sh"]).arg(minio).arg(&address).arg(&dir);
        shell.envs([("MINIO_ROOT_USER", Self::KEY_ID), ("MINIO_ROOT_PASSWORD", Self::SECRET)]);
        shell.envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off")]);
        shell.envs(variables.iter().copied());
        let server =
            shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let folder = dir.join("data").join(BUCKET).join("hawser");
        let store = Self { server, fault: Arc::default(), ports, folder };
        wait_until("MinIO to start", || {
            crate::http::get(&address, "/minio/health/cluster").is_ok()
        })?;

        let (listener, fault) = (TcpListener::bind(store.address())?, Arc::downgrade(&store.fault));
        thread::spawn(move || {
            for client in listener.incoming().flatten().take_while(|_| fault.strong_count() > 0) {
                let (address, fault) = (address.clone(), fault.clone());
                thread::spawn(move || relay(client, &address, &fault));
            }
        });
        Ok(store)
    }

    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.ports.base())
    }

    pub fn url(&self) -> String {
        format!("s3://{BUCKET}/hawser")
    }

    pub fn environment(&self) -> [(&'static str, String); 3] {
        [
            ("AWS_ENDPOINT_URL_S3", format!("http://{}", self.address())),
            ("AWS_ACCESS_KEY_ID", Self::KEY_ID.to_owned()),
            ("AWS_SECRET_ACCESS_KEY", Self::SECRET.to_owned()),
        ]
    }

    /// Gives a cluster this store.
    pub fn serve(&self, cluster: Builder) -> Builder {
        let cluster = cluster.set("tiering.url", self.url());
        self.environment().into_iter().fold(cluster, |it, (name, value)| it.env(name, value))
    }

    pub fn set_fault(&self, fault: Option<StoreFault>) {
        *self.fault.lock().expect("no holder panics") = fault;
    }
}

impl Drop for ObjectStore {
    fn drop(&mut self) {
        // Waiting closes the shell's input. One more connection then ends the proxy.
        let _ = self.server.wait();
        self.fault = Arc::default();
        let _ = TcpStream::connect(self.address());
    }
}

fn relay(
    client: TcpStream,
    server: &str,
    fault: &Weak<Mutex<Option<StoreFault>>>,
) -> io::Result<()> {
    let server = TcpStream::connect(server)?;
    [&client, &server].into_iter().try_for_each(|it| it.set_nodelay(true))?;
    let (mut requests, mut responses) = (BufReader::new(&client), BufReader::new(&server));
    let mut body = Vec::new();
    loop {
        let request = receive(&mut requests, &mut body, true)?;
        let (is_get, is_head) = (request.starts_with("GET "), request.starts_with("HEAD "));
        let fault = fault.upgrade().and_then(|it| *it.lock().expect("no holder panics"));
        match fault {
            Some(StoreFault::Down) => return Ok(()),
            Some(StoreFault::Slow(delay)) => thread::sleep(delay),
            Some(StoreFault::Throttling) => return refuse(&client, 503, "SlowDown", ""),
            Some(StoreFault::ExpiredKeys) => return refuse(&client, 400, "ExpiredToken", &request),
            Some(StoreFault::Late) if !is_get && !is_head => {
                client.shutdown(std::net::Shutdown::Both)?;
                thread::sleep(LATE_BY);
            }
            _ => {}
        }
        send(&server, &request, &body)?;
        let response = receive(&mut responses, &mut body, !is_head)?;
        let middle = body.len() / 2;
        match fault.filter(|_| response.starts_with("HTTP/1.1 206") && middle > 0) {
            Some(StoreFault::Truncating) => return send(&client, &response, &body[..middle]),
            Some(StoreFault::Corrupt) => body[middle] ^= 1,
            _ => {}
        }
        send(&client, &response, &body)?;
    }
}

/// Returns a message's head. Both sides give the length of every body.
fn receive(
    from: &mut BufReader<&TcpStream>,
    body: &mut Vec<u8>,
    has_body: bool,
) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let length = |line: &str| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok();
    body.resize(head.lines().find_map(length).filter(|_| has_body).unwrap_or(0), 0);
    from.read_exact(body).map(|()| head)
}

fn send(mut to: &TcpStream, head: &str, body: &[u8]) -> io::Result<()> {
    to.write_all(head.as_bytes()).and_then(|()| to.write_all(body))
}

fn refuse(client: &TcpStream, status: u16, code: &str, message: &str) -> io::Result<()> {
    let body = format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>");
    let length = body.len();
    let head =
        format!("HTTP/1.1 {status} No\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n");
    send(client, &head, body.as_bytes())
}
