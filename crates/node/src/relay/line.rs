//! An HTTP connection, on which the first byte of a response can be sent ahead of the rest, to
//! [learn](Presence) whether the client still waits.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use hawser_broker::Proof;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use crate::socket::Presence;

/// Every response begins with the protocol's name.
const FIRST_BYTE: &[u8] = b"H";

/// The writing half. The server writes whole responses to it, and what has gone ahead is left out.
#[derive(Clone)]
pub struct Line {
    output: Arc<Mutex<Output>>,
    presence: Presence,
}

struct Output {
    stream: Pin<Box<dyn AsyncWrite + Send>>,
    is_ahead: bool,
    /// Whether an earlier response may not be complete yet.
    is_writing: bool,
}

impl Line {
    pub fn new(stream: impl AsyncWrite + Send + 'static, presence: Presence) -> Self {
        let output = Output { stream: Box::pin(stream), is_ahead: false, is_writing: false };
        Self { output: Mutex::new(output).into(), presence }
    }

    /// Must be called between a request and its response, on the thread that serves them.
    pub async fn has_waiting_client(&self, proof: Proof) -> bool {
        let write_ahead = poll_fn(|context| {
            let Output { stream, is_ahead, is_writing } = &mut *self.output.lock();
            if !*is_ahead && !*is_writing {
                *is_ahead =
                    matches!(ready!(stream.as_mut().poll_write(context, FIRST_BYTE)), Ok(1));
            }
            Poll::Ready(*is_ahead && ready!(stream.as_mut().poll_flush(context)).is_ok())
        });
        self.presence.stays_open(proof).await
            && (proof == Proof::NotClosed
                || write_ahead.await && self.presence.acknowledges().await)
    }
}

impl AsyncWrite for Line {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut output = self.output.lock();
        output.is_writing = true;
        if !bytes.is_empty() && std::mem::take(&mut output.is_ahead) {
            return Poll::Ready(Ok(FIRST_BYTE.len()));
        }
        output.stream.as_mut().poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let mut output = self.output.lock();
        output.is_writing = false;
        output.stream.as_mut().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.output.lock().stream.as_mut().poll_shutdown(context)
    }
}
