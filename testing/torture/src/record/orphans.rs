//! Requests that this machine's kernel still retransmits, although their sockets are closed.
//!
//! It doubles its pause each time. So a write that met a network cut can arrive long after the cut
//! has been mended, and must not be allowed to come after the final reading.

/// The state of a closed socket whose last bytes have not been acknowledged.
const FIN_WAIT_1: &str = "04";

/// Names a broker that such a request has yet to reach.
pub fn destination(addresses: &[String]) -> Option<&String> {
    // A trial's thread may have a network of its own.
    let read = |name| std::fs::read_to_string(format!("/proc/thread-self/net/{name}"));
    let table = ["tcp", "tcp6"].map(|name| read(name).unwrap_or_default()).concat();
    let ports = Vec::from_iter(table.lines().filter_map(port_of_orphan));
    addresses.iter().find(|it| ports.iter().any(|port| it.ends_with(&format!(":{port}"))))
}

fn port_of_orphan(row: &str) -> Option<u16> {
    let [_, _, remote, FIN_WAIT_1, ..] = Vec::from_iter(row.split_whitespace())[..] else {
        return None;
    };
    u16::from_str_radix(remote.rsplit_once(':')?.1, 16).ok()
}
