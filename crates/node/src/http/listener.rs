//! HTTP's connections. One port takes both HTTP and, if the node has a certificate, HTTPS.
//!
//! # Invariant
//!
//! Strangers cannot use up the node's open files through this port, nor keep a health check out:
//! a newcomer is always let in, at the expense of whichever address has the most connections.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::socket::{self, Socket};
use crate::tls::{self, Tls};

const MAX_CONNECTIONS: usize = 256;
/// For the head of each request, and so also for a connection that is kept open between two.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const TLS_HANDSHAKE_BYTE: u8 = 0x16;

/// What a request's connection says of whoever sent it.
#[derive(Clone)]
pub struct Visitor {
    pub address: IpAddr,
    pub is_encrypted: bool,
    pub certificate: Option<Arc<[u8]>>,
}

pub async fn serve(listener: TcpListener, routes: Router, tls: Option<Arc<Tls>>) {
    let mut seats = Seats::default();
    loop {
        let (stream, from) = socket::accept(&listener).await;
        let address = from.ip().to_canonical();
        seats.make_room().await;
        let visit = tokio::spawn(visit(stream, address, routes.clone(), tls.clone()));
        seats.0.push((address, visit));
    }
}

/// The open connections, oldest first.
#[derive(Default)]
struct Seats(Vec<(IpAddr, JoinHandle<()>)>);

impl Seats {
    async fn make_room(&mut self) {
        self.0.retain(|(_, visit)| !visit.is_finished());
        if self.0.len() < MAX_CONNECTIONS {
            return;
        }
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        self.0.iter().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
        let most = counts.values().max();
        let place = self.0.iter().position(|(address, _)| counts.get(address) == most);
        let (_, oldest) = self.0.remove(place.expect("some address has the most"));
        oldest.abort();
        // Its socket is closed once it has ended, and meanwhile the others get their turn.
        let _ = oldest.await;
    }
}

async fn visit(stream: Socket, address: IpAddr, routes: Router, tls: Option<Arc<Tls>>) {
    let mut stream = BufReader::new(stream);
    let Ok(Ok(first)) = timeout(HEAD_TIMEOUT, stream.fill_buf()).await else { return };
    let Some(tls) = tls.filter(|_| first.starts_with(&[TLS_HANDSHAKE_BYTE])) else {
        let visitor = Visitor { address, is_encrypted: false, certificate: None };
        return converse(stream, visitor, routes).await;
    };
    if let Ok(stream) = tls.accept_visitor(stream).await {
        let certificate = tls::certificate_of(&stream).map(Arc::from);
        converse(stream, Visitor { address, is_encrypted: true, certificate }, routes).await;
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, visitor: Visitor, routes: Router) {
    let service = TowerToHyperService::new(routes.layer(Extension(visitor)));
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT);
    // However it ends, there is nobody to tell.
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
        for _ in 0..MAX_CONNECTIONS {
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
