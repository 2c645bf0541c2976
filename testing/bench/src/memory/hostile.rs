//! One connection of a hostile client.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use hawser_protocol::kafka::client::{self, Call};
use rustix::net::{self, AddressFamily, SocketType};

pub struct Hostile(TcpStream);

#[derive(Clone, Copy)]
pub enum Manner {
    /// Sends each frame when it has read the answer to the last.
    Reads,
    /// Sends twenty frames a second, and reads nothing.
    NeverReads,
}

pub fn frame<C: Call>(request: &C, version: i16) -> Bytes {
    let mut bytes = BytesMut::new();
    client::encode_request(request, version, 0, &mut bytes).expect("it fits its version");
    bytes.freeze()
}

impl Hostile {
    /// Each number stands for another loopback address.
    pub fn connect(broker: SocketAddr, number: u16) -> Result<Self> {
        let ([high, low], socket) =
            (number.to_be_bytes(), net::socket(AddressFamily::INET, SocketType::STREAM, None)?);
        net::bind(&socket, &SocketAddrV4::new(Ipv4Addr::new(127, high, low, 1), 0))?;
        net::connect(&socket, &broker)?;
        Ok(Self(socket.into()))
    }

    pub fn call<C: Call>(&mut self, request: &C, version: i16) -> Result<C::Response> {
        self.0.write_all(&frame(request, version))?;
        let mut answer = Vec::new();
        self.read_answer(&mut answer)?;
        Ok(client::decode_response::<C>(answer.into(), version)?.1)
    }

    /// Sends the frames over and over until `end`, and connects again whenever it is dropped.
    pub fn flood(broker: SocketAddr, number: u16, frames: &[Bytes], manner: Manner, end: Instant) {
        let mut frames = frames.iter().cycle().skip(number.into());
        while Instant::now() < end {
            if let Ok(mut hostile) = Self::connect(broker, number) {
                let _ = frames.try_for_each(|frame| hostile.send(frame, manner, end));
            }
            sleep(Duration::from_millis(500));
        }
    }

    fn send(&mut self, mut frame: &[u8], manner: Manner, end: Instant) -> io::Result<()> {
        // A timeout of zero is an error, which ends the flood.
        let left = || Some(end.saturating_duration_since(Instant::now()));
        while !frame.is_empty() {
            self.0.set_write_timeout(left())?;
            frame = &frame[self.0.write(frame)?..];
        }
        self.0.set_read_timeout(left())?;
        match manner {
            Manner::Reads => self.read_answer(&mut io::sink()),
            Manner::NeverReads => {
                // Otherwise it would use up the processors to fill its own socket.
                sleep(Duration::from_millis(50));
                Ok(())
            }
        }
    }

    fn read_answer(&mut self, answer: &mut impl Write) -> io::Result<()> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        io::copy(&mut (&self.0).take(u32::from_be_bytes(length).into()), answer).map(drop)
    }
}
