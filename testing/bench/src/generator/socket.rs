//! A connection that never blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use bytes::{Buf, Bytes, BytesMut};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use crate::tls::Session;
use crate::wire::LENGTH_BYTES;

pub struct Socket {
    stream: TcpStream,
    tls: Option<Session>,
    unwritten: BytesMut,
    received: BytesMut,
}

impl Socket {
    pub fn connect(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let plain = Self::plain(TcpStream::connect(address)?, registry, token)?;
        Ok(Self { tls: Session::with(address)?, ..plain })
    }

    pub fn plain(mut stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, tls: None, unwritten: BytesMut::new(), received: BytesMut::new() })
    }

    /// Copies only what the kernel does not take at once.
    pub fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            return tls.encrypt(frame).and_then(|()| tls.flush(&self.stream));
        }
        let written = if self.unwritten.is_empty() { write(&self.stream, frame)? } else { 0 };
        self.unwritten.extend_from_slice(&frame[written..]);
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            return tls.flush(&self.stream);
        }
        let written = write(&self.stream, &self.unwritten)?;
        self.unwritten.advance(written);
        Ok(())
    }

    /// Reads what has arrived. A short read is taken for the last, which saves a system call.
    pub fn receive(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        loop {
            let count = match self.stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                other => other?,
            };
            match &mut self.tls {
                // The handshake has answers to give.
                Some(tls) => tls
                    .decrypt(&scratch[..count], &mut self.received)
                    .and(tls.flush(&self.stream))?,
                None => self.received.extend_from_slice(&scratch[..count]),
            }
            if count < scratch.len() {
                return Ok(());
            }
        }
    }

    pub fn next_frame(&mut self) -> Option<Bytes> {
        let end = LENGTH_BYTES + self.received.get(..LENGTH_BYTES)?.get_u32() as usize;
        (self.received.len() >= end)
            .then(|| self.received.split_to(end).freeze().split_off(LENGTH_BYTES))
    }
}

fn write(mut stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match stream.write(&bytes[written..]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            other => written += other?,
        }
    }
    Ok(written)
}
