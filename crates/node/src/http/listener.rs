//! HTTP's connections. One port takes both HTTP and, if the node has a certificate, HTTPS.
//!
//! # Invariant
//!
//! Strangers cannot use up the node's open files through this port.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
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
    let seats = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let seat = Arc::clone(&seats).acquire_owned().await;
        let (stream, from) = socket::accept(&listener).await;
        let visit = visit(stream, from.ip().to_canonical(), routes.clone(), tls.clone());
        tokio::spawn(async move { (visit.await, seat).0 });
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
