//! A user with no rights, who asks every broker for records all the time.
//!
//! So a broker that served for a moment without its ACLs, as it started or caught up, would show.

use kafka_protocol::ResponseError;

use super::auditor::{FRESHNESS, INTERVAL};
use super::served::fetch;
use super::{Site, topics};
use crate::history::Event;
use crate::wire::{Connection, Login};

pub(super) async fn run(site: Site, login: Login, address: String) {
    let login = login.as_user(Login::STRANGER);
    let mut connection = Connection::to(&address, Some(login)).with_patience(FRESHNESS);
    let starts: Vec<_> = topics::kept_whole().map(|partition| (partition, 0)).collect();
    while !site.is_stopping() {
        for (partition, answer) in fetch(&mut connection, &starts).await.unwrap_or_default() {
            if answer != Err(ResponseError::TopicAuthorizationFailed) {
                let answer = answer.map(|records| records.len());
                let error = format!("{address} answered {answer:?} for {partition}");
                site.pen.write(Event::Complaint { client: Login::STRANGER.into(), error });
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
}
