//! Looks up the host names of other nodes.
//!
//! # Invariant
//!
//! A lookup outlives the attempt to connect that began it, and its answer serves the later ones. So
//! a slow name server delays a link by one lookup, and a dead one delays none whose peer has not
//! moved. One lookup runs for each name at a time.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use hawser_model::Map;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a new answer is awaited before the last one is used. It is well within the shortest
/// timeout for connecting.
const PATIENCE: Duration = Duration::from_millis(100);

type Name = (String, u16);

pub struct Names {
    threads: Handle,
    look_up: fn(&Name) -> io::Result<Vec<SocketAddr>>,
    known: Mutex<Map<Name, watch::Sender<Lookups>>>,
}

#[derive(Default)]
struct Lookups {
    is_running: bool,
    /// The last answer that had addresses.
    addresses: Option<Vec<SocketAddr>>,
    /// Why the last lookup failed.
    failure: Option<String>,
}

impl Names {
    /// The lookups block one of `threads` each.
    pub fn new(threads: Handle) -> Self {
        let look_up = |name: &Name| name.to_socket_addrs().map(Vec::from_iter);
        Self { threads, look_up, known: Mutex::default() }
    }

    pub async fn addresses(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![SocketAddr::new(address, port)]);
        }
        let mut lookups = self.begin((host.to_owned(), port));
        let last = lookups.borrow().addresses.clone();
        let answered = lookups.wait_for(|it| !it.is_running);
        let answered = match last {
            Some(last) => match timeout(PATIENCE, answered).await {
                Ok(answered) => answered,
                Err(_) => return Ok(last),
            },
            None => answered.await,
        };
        match &*answered.map_err(io::Error::other)? {
            Lookups { failure: Some(why), .. } => Err(io::Error::other(why.clone())),
            Lookups { addresses, .. } => Ok(addresses.clone().unwrap_or_default()),
        }
    }

    fn begin(&self, name: Name) -> watch::Receiver<Lookups> {
        let lookups = self.known.lock().entry(name.clone()).or_default().clone();
        let (watcher, look_up) = (lookups.subscribe(), self.look_up);
        if lookups.send_if_modified(|it| !std::mem::replace(&mut it.is_running, true)) {
            self.threads.spawn_blocking(move || {
                let found = look_up(&name);
                lookups.send_modify(|it| {
                    (it.is_running, it.failure) =
                        (false, found.as_ref().err().map(io::Error::to_string));
                    it.addresses = found.ok().or(it.addresses.take());
                });
            });
        }
        watcher
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering};

    use tokio::time::sleep;

    use super::*;

    /// Each lookup takes longer than any attempt to connect, and the host has moved every time.
    #[tokio::test]
    async fn a_slow_name_server_neither_keeps_a_link_down_nor_hides_a_move() {
        static LOOKUPS: AtomicU8 = AtomicU8::new(0);
        let look_up = |(_, port): &Name| {
            let number = LOOKUPS.fetch_add(1, Ordering::Relaxed) + 1;
            std::thread::sleep(5 * PATIENCE);
            Ok(vec![SocketAddr::from(([127, 0, 0, number], *port))])
        };
        let names = Names { look_up, ..Names::new(Handle::current()) };

        let mut seen = Vec::new();
        for _ in 0..1000 {
            if let Ok(found) = timeout(3 * PATIENCE, names.addresses("node-1", 9093)).await {
                seen.extend(found.unwrap());
                seen.dedup();
            }
            if seen.len() == 2 {
                break;
            }
            sleep(PATIENCE / 10).await;
        }

        assert!(seen.len() == 2 && seen[0] < seen[1], "{seen:?}");
    }
}
