//! The exchange in which the two ends of a link agree on the feature level of its messages.

use std::io;

use hawser_model::FeatureLevel;
use hawser_protocol::peer::Greeting;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Stream;

/// Each end sends its greeting before it reads the other's, so both can report a mismatch.
pub async fn agree_on_level(stream: &mut impl Stream) -> io::Result<FeatureLevel> {
    stream.write_all(&Greeting::OURS.encode()).await?;
    stream.flush().await?;
    let mut theirs = [0; Greeting::BYTES];
    stream.read_exact(&mut theirs).await?;
    let agreed = Greeting::decode(theirs).and_then(Greeting::agreed_level);
    agreed.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
