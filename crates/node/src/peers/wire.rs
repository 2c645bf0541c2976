//! A link's connection, with or without TLS.
//!
//! With TLS, one plain byte comes first and names the channel. That lets the receiver pass the
//! socket to the right thread before the handshake ties it to one.

use std::io;

use hawser_protocol::peer::Channel;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::tls::Tls;

const MARKS: [(Channel, u8); 3] =
    [(Channel::Control, 0xc0), (Channel::Live, 0xc1), (Channel::Bulk, 0xc2)];

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub async fn secure(
    mut stream: TcpStream,
    tls: &Tls,
    host: &str,
    channel: Channel,
) -> io::Result<Box<dyn Stream>> {
    let (_, mark) = MARKS.iter().find(|(known, _)| *known == channel).expect("each has a mark");
    stream.write_u8(*mark).await?;
    Ok(Box::new(tls.connect_to_peer(host, stream).await?))
}

pub async fn read_mark(stream: &mut TcpStream) -> anyhow::Result<Channel> {
    let mark = stream.read_u8().await?;
    let channel = MARKS.iter().find(|(_, known)| *known == mark).map(|(channel, _)| *channel);
    channel.ok_or_else(|| anyhow::anyhow!("it does not speak TLS; set tls.peer_ca on every node"))
}
