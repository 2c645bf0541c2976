//! A blocking connection to one broker, for one request at a time.

mod sasl;

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::BytesMut;
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::describe_configs_response::DescribeConfigsResult;
use hawser_protocol::kafka::messages::{ApiKey, DescribeConfigsRequest};
use hawser_protocol::peer::control::LEASE;
use tokio_rustls::rustls::{ClientConnection, StreamOwned};

use super::{Credentials, Options};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// These may wait for a dead broker's lease to run out.
const CHANGES_OF_RIGHTS: [ApiKey; 3] =
    [ApiKey::CreateAcls, ApiKey::DeleteAcls, ApiKey::AlterUserScramCredentials];
/// More than the largest batch that either broker takes by any setting.
const MOST_RESPONSE_BYTES: usize = 256 << 20;
const DESCRIBE_CONFIGS_VERSION: i16 = 4;

/// What a setting belongs to.
pub enum Resource {
    Topic = 2,
    Broker = 4,
    Group = 32,
}

pub struct Connection {
    address: String,
    socket: Box<dyn Stream>,
    has_answered: bool,
    options: Options,
}

/// With or without TLS.
trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

impl Connection {
    pub fn open(
        address: &str,
        &Credentials { ref tls, ref sasl, options }: &Credentials,
    ) -> Result<Self> {
        let connect = || -> Result<TcpStream> {
            let mut socket = Err(anyhow!("the name has no address"));
            for found in address.to_socket_addrs()? {
                socket =
                    socket.or_else(|_| Ok(TcpStream::connect_timeout(&found, CONNECT_TIMEOUT)?));
            }
            let socket = socket?;
            socket.set_read_timeout(Some(ANSWER_TIMEOUT))?;
            socket.set_write_timeout(Some(ANSWER_TIMEOUT))?;
            socket.set_nodelay(true)?;
            Ok(socket)
        };
        let advice =
            || format!("no broker answers at {address}; name another with {}", options.address);
        let socket = connect().with_context(advice)?;
        let socket: Box<dyn Stream> = match tls.clone() {
            // The broker's certificate must name the host.
            Some(tls) => {
                let tls = ClientConnection::new(tls, host_of(address).to_owned().try_into()?)?;
                Box::new(StreamOwned::new(tls, socket))
            }
            None => Box::new(socket),
        };
        let mut connection =
            Self { address: address.to_owned(), socket, has_answered: false, options };
        if let Some((mechanism, user, password)) = sasl {
            let outcome = connection.log_in(*mechanism, user, password);
            outcome.with_context(|| format!("cannot log in at {address}"))?;
        }
        Ok(connection)
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn call<C: Call>(&mut self, request: &C, version: i16) -> Result<C::Response> {
        self.send(request, version).and_then(|()| self.receive::<C>(version))
    }

    /// The first half of a call. The second must follow before any other.
    pub(super) fn send<C: Call>(&mut self, request: &C, version: i16) -> Result<()> {
        let sent = self.write_request(request, version);
        self.explain(sent)
    }

    pub(super) fn receive<C: Call>(&mut self, version: i16) -> Result<C::Response> {
        let answer = self.read_response::<C>(version);
        self.has_answered |= answer.is_ok();
        self.explain(answer)
    }

    fn explain<T>(&self, outcome: Result<T>) -> Result<T> {
        outcome.with_context(|| {
            let (address, prefix) = (&self.address, self.options.prefix);
            let hint = format!(" (does it need {prefix}user, or {prefix}tls-ca?)");
            format!(
                "the broker at {address} did not answer{}",
                if self.has_answered { "" } else { &hint }
            )
        })
    }

    pub fn setting(&mut self, kind: Resource, name: &str, key: &str) -> Result<Option<String>> {
        let mut described = self.settings(kind, name, Some(key))?.configs.into_iter();
        Ok(described.find_map(|it| it.value).map(|value| value.to_string()))
    }

    /// Describes all configs of a topic or broker, or only the named one.
    pub fn settings(
        &mut self,
        kind: Resource,
        name: &str,
        key: Option<&str>,
    ) -> Result<DescribeConfigsResult> {
        let resource = DescribeConfigsResource::default()
            .with_resource_type(kind as i8)
            .with_resource_name(name.to_owned().into())
            .with_configuration_keys(key.map(|key| vec![key.to_owned().into()]));
        let request = DescribeConfigsRequest::default().with_include_documentation(true);
        let mut answer =
            self.call(&request.with_resources(vec![resource]), DESCRIBE_CONFIGS_VERSION)?;
        answer.results.pop().context("the broker described nothing")
    }

    fn write_request<C: Call>(&mut self, request: &C, version: i16) -> Result<()> {
        let mut buffer = BytesMut::new();
        client::encode_request(request, version, 0, &mut buffer)?;
        self.socket.write_all(&buffer.split())?;
        Ok(self.socket.flush()?)
    }

    fn read_response<C: Call>(&mut self, version: i16) -> Result<C::Response> {
        let is_of_rights = CHANGES_OF_RIGHTS.iter().any(|&key| key as i16 == C::KEY);
        let deadline = Instant::now() + if is_of_rights { 2 * LEASE } else { Duration::ZERO };
        let mut length = [0; 4];
        self.fill(&mut length, deadline)?;
        let length = u32::from_be_bytes(length) as usize;
        ensure!(
            length <= MOST_RESPONSE_BYTES,
            "it does not speak Kafka's protocol, or not without TLS"
        );
        let mut frame = vec![0; length];
        self.fill(&mut frame, deadline)?;
        Ok(client::decode_response::<C>(frame.into(), version)?.1)
    }

    /// A silence is borne only until the deadline.
    fn fill(&mut self, mut rest: &mut [u8], deadline: Instant) -> Result<()> {
        while !rest.is_empty() {
            let length = match self.socket.read(rest) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    ensure!(Instant::now() < deadline, "it was silent for {ANSWER_TIMEOUT:?}");
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                read => read?,
            };
            ensure!(length > 0, "it closed the connection");
            rest = &mut rest[length..];
        }
        Ok(())
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    /// Fails its first read as Linux does when a stopped process is continued.
    struct Continued(bool);

    impl Read for Continued {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            if std::mem::take(&mut self.0) { Err(ErrorKind::Interrupted.into()) } else { Ok(0) }
        }
    }

    impl Write for Continued {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_read_that_a_signal_interrupts_is_made_again() {
        let socket = Box::new(Continued(true));
        let (address, options) = (String::new(), Options::OWN_CLUSTER);
        let mut connection = Connection { address, socket, has_answered: false, options };
        let ended = connection.read_response::<DescribeConfigsRequest>(DESCRIBE_CONFIGS_VERSION);
        assert_eq!(ended.unwrap_err().to_string(), "it closed the connection");
    }
}
