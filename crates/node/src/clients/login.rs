//! Finds out who a client is, before any request of its reaches the broker.

use hawser_access::User;
use tokio::io::{AsyncRead, AsyncWrite};

use super::connection::Connection;

impl Connection<'_> {
    /// `None` if the connection must close. Reads nothing beyond the last request of the login.
    pub async fn log_in(
        &self,
        _stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Option<User> {
        Some(User::anonymous())
    }
}
