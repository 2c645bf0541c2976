//! The client's end of a SASL login.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use hawser_access::sasl::Mechanism;
use hawser_access::{Secret, scram};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};

use super::Connection;
use crate::client::check;

const HANDSHAKE_VERSION: i16 = 1;
const AUTHENTICATE_VERSION: i16 = 2;

impl Connection {
    pub(super) fn log_in(
        &mut self,
        mechanism: Mechanism,
        user: &str,
        password: &Secret,
    ) -> Result<()> {
        self.propose(mechanism)?;
        if mechanism == Mechanism::OAuthBearer {
            let message = [b"n,,\x01auth=Bearer ", password.expose(), b"\x01\x01"].concat();
            let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
            let response = self.call(&request, AUTHENTICATE_VERSION)?;
            ensure!(response.error_code == 0, "{:?}", response.error_message.unwrap_or_default());
            return Ok(());
        }
        let Mechanism::Scram(hash) = mechanism else {
            return self.say([b"", user.as_bytes(), password.expose()].join(&0)).map(drop);
        };
        let client = scram::Client::new(hash, user, &rand::random());
        let challenge = self.say(client.greeting())?;
        let proofs = client.prove(str::from_utf8(&challenge)?, password);
        let (proof, expected) = proofs.context("the broker's challenge is malformed")?;
        ensure!(self.say(proof)? == expected, "the broker does not know the password itself");
        Ok(())
    }

    fn propose(&mut self, mechanism: Mechanism) -> Result<()> {
        let request = SaslHandshakeRequest::default().with_mechanism(mechanism.name().into());
        let response = self.call(&request, HANDSHAKE_VERSION)?;
        let offered: Vec<_> = response.mechanisms.iter().map(|name| name.as_str()).collect();
        match ErrorCode::try_from_code(response.error_code) {
            Some(ErrorCode::IllegalSaslState) => {
                bail!("no password is asked for; leave out {}user", self.options.prefix)
            }
            Some(ErrorCode::UnsupportedSaslMechanism) => {
                let prefix = self.options.prefix;
                let options = offered.iter().map(|&name| match Mechanism::named(name) {
                    Some(Mechanism::OAuthBearer) => "a token".to_owned(),
                    _ => format!("{prefix}sasl {name}"),
                });
                bail!("give {}", Vec::from_iter(options).join(" or "))
            }
            _ => check(response.error_code),
        }
    }

    fn say(&mut self, message: impl Into<Bytes>) -> Result<Bytes> {
        let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
        let response = self.call(&request, AUTHENTICATE_VERSION)?;
        ensure!(
            response.error_code == 0,
            "wrong user name or password, or none set for this {}sasl",
            self.options.prefix
        );
        Ok(response.auth_bytes)
    }
}
