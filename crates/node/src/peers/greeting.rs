//! How a link opens: its two ends agree on the feature level of its messages, and then a hello is read.

use std::io::{self, Cursor};

use anyhow::Result;
use bytes::BytesMut;
use hawser_model::FeatureLevel;
use hawser_protocol::peer::{Greeting, Hello};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use super::Stream;
use crate::socket;

const HELLO_CHUNK_BYTES: usize = 1 << 10;

/// Each end sends its greeting before it reads the other's, so both can report a mismatch.
pub async fn agree_on_level(stream: &mut impl Stream) -> io::Result<FeatureLevel> {
    stream.write_all(&Greeting::OURS.encode()).await?;
    stream.flush().await?;
    let mut theirs = [0; Greeting::BYTES];
    stream.read_exact(&mut theirs).await?;
    let agreed = Greeting::decode(theirs).and_then(Greeting::agreed_level);
    agreed.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub async fn read_hello(
    stream: &mut (impl AsyncRead + Unpin),
    unread: &mut BytesMut,
) -> Result<Hello> {
    loop {
        match Hello::split(unread)? {
            Some(hello) => return Ok(hello),
            None => socket::read_more(stream, unread, HELLO_CHUNK_BYTES).await?,
        }
    }
}

pub async fn say(stream: &mut impl Stream, hello: &Hello, level: FeatureLevel) -> io::Result<()> {
    let mut bytes = BytesMut::new();
    hello.encode(level, &mut bytes);
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// The stream, with these bytes put back in front.
pub fn put_back(bytes: &[u8], stream: Box<dyn Stream>) -> Box<dyn Stream> {
    let (input, output) = tokio::io::split(stream);
    Box::new(tokio::io::join(Cursor::new(bytes.to_vec()).chain(input), output))
}
