//! Accepts HTTP connections. One port serves both HTTP and, if the node has a certificate, HTTPS.
//!
//! # Invariant
//!
//! Unauthenticated clients can neither use up the node's file descriptors through this port, nor
//! keep a health check out: every connection stays in an [`EvictionPool`], so a new one is always
//! let in.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hawser_access::sasl::Proving;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::eviction_pool::{EvictionPool, PoolEntry};
use crate::listener::{Listener, Visit};
use crate::relay::Line;
use crate::socket::{self, Presence, Socket};
use crate::tls::{self, Tls};
use crate::{api, open_files};

/// The time limit for each request's headers, and so also for an idle connection between two
/// requests.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HEAD_BYTES: usize = 64 << 10;

/// What is known about an HTTP client from its connection.
#[derive(Clone)]
pub struct Visitor {
    pub address: IpAddr,
    pub is_encrypted: bool,
    pub certificate: Option<Arc<[u8]>>,
    pub pool_entry: Arc<Mutex<Option<PoolEntry>>>,
    /// A SCRAM login that the connection's next request is to finish.
    pub scram: Arc<Mutex<Option<Proving>>>,
}

impl Visitor {
    pub fn new(address: IpAddr, pool_entry: Option<PoolEntry>) -> Self {
        let (pool_entry, scram) = (Arc::new(Mutex::new(pool_entry)), Arc::default());
        Self { address, is_encrypted: false, certificate: None, pool_entry, scram }
    }

    pub fn note_login(&self) {
        self.pool_entry.lock().iter_mut().for_each(PoolEntry::note_login);
    }
}

pub async fn serve(listener: TcpListener, routes: Router, tls: Option<Arc<Tls>>) {
    let eviction_pool = Arc::new(EvictionPool::default());
    loop {
        let (stream, from) = socket::accept(&listener, &eviction_pool).await;
        let address = from.ip().to_canonical();
        eviction_pool.make_room(open_files::for_side_port()).await;
        let (pool_entry, eviction) = eviction_pool.enter(address);
        let visitor = Visitor::new(address, Some(pool_entry));
        tokio::spawn(eviction.or(visit(stream, visitor, routes.clone(), tls.clone())));
    }
}

/// Serves, on `thread`, the connections to a listener for Kafka clients that speak HTTP. They stay
/// within that listener's limits on connections.
pub fn take_visits(listener: &Listener, routes: Router, thread: Handle) {
    let is_encrypted = listener.tls.is_some();
    let start = move |Visit { input, output, client, certificate, pool_entry, presence }| {
        let (certificate, mut task) = (certificate.map(Arc::from), JoinSet::new());
        let visitor = Visitor { is_encrypted, certificate, ..Visitor::new(client, pool_entry) };
        task.spawn_on(
            converse(
                (tokio::io::join(input, output), presence),
                visitor,
                routes.clone(),
                api::names_a_process,
            ),
            &thread,
        );
        task
    };
    listener.http.get_or_init(|| Box::new(start));
}

async fn visit(stream: Socket, visitor: Visitor, routes: Router, tls: Option<Arc<Tls>>) {
    let (presence, mut stream) = (Presence::of(&stream), BufReader::new(stream));
    let Ok(Ok(first)) = timeout(HEAD_TIMEOUT, stream.fill_buf()).await else { return };
    let Some(tls) = tls.filter(|_| first.starts_with(&[tls::HANDSHAKE_BYTE])) else {
        return converse((stream, presence), visitor, routes, |_| true).await;
    };
    let accepted = tls.accept_visitor(stream).await;
    if let Ok(stream) = accepted.inspect_err(|it| tls::audit_refusal(visitor.address, it)) {
        let certificate = tls::certificate_of(&stream).map(Arc::from);
        converse(
            (stream, presence),
            Visitor { is_encrypted: true, certificate, ..visitor },
            routes,
            |_| true,
        )
        .await;
    }
}

/// At a path that `is_answered` refuses, the connection is closed without a word.
async fn converse(
    (stream, presence): (impl AsyncRead + AsyncWrite + Send + 'static, Presence),
    visitor: Visitor,
    routes: Router,
    is_answered: fn(&str) -> bool,
) {
    let (input, output) = tokio::io::split(stream);
    let line = Line::new(output, presence);
    let stream = tokio::io::join(input, line.clone());
    let service = TowerToHyperService::new(routes.layer((Extension(visitor), Extension(line))));
    let service = service_fn(move |request: Request<Incoming>| {
        let answer = is_answered(request.uri().path()).then(|| service.call(request));
        async { answer.ok_or(io::ErrorKind::InvalidData)?.await.map_err(io::Error::other) }
    });
    let mut server = http1::Builder::new();
    server.max_buf_size(MAX_HEAD_BYTES);
    server.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT);
    // An error here concerns only this client, which has gone.
    let _ = server.serve_connection(TokioIo::new(stream), service).await;
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn connections_that_never_finish_a_request_make_way_for_a_health_check() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (entered, mut entries) = tokio::sync::mpsc::unbounded_channel();
        let hang = move || async move {
            entered.send(()).unwrap();
            std::future::pending::<()>().await;
        };
        let routes = Router::new().route("/hang", axum::routing::get(hang));
        tokio::spawn(serve(listener, routes.fallback(async || "well"), None));
        let mut crowd = Vec::new();
        for _ in 0..open_files::for_side_port() {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(b"GET /hang HTTP/1.1\r\n\r\n").await.unwrap();
            entries.recv().await;
            crowd.push(stream);
        }

        let (mut check, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
        check.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
        timeout(Duration::from_secs(60), check.read_to_string(&mut answer)).await.unwrap().unwrap();

        assert!(answer.ends_with("well"), "{answer}");
        assert_eq!(crowd[0].read(&mut [0]).await.unwrap_or(0), 0);
    }
}
