//! What a client sends before it is authenticated: SASL messages, and SCRAM in HTTP headers.

use std::sync::LazyLock;

use hawser_access::sasl::{self, Mechanism, Step};
use hawser_access::scram::Client;
use hawser_access::{Accounts, Offer, Secret, http};
use hawser_model::metadata::{Access, ScramHash};

use crate::{MIB, Target, join, split};

/// A client's first message and its second.
pub const SASL: Target = Target { name: "sasl", run, seeds, max_heap_bytes: MIB };

static ACCOUNTS: LazyLock<Accounts> = LazyLock::new(|| {
    Accounts::new(Default::default(), [7; 16]).with_admin("admin", Secret::new("password"))
});

fn run(input: &[u8]) {
    let messages = split(input);
    let (first, last) = (messages[0], messages[messages.len() - 1]);
    for mechanism in Mechanism::ALL {
        // No seed has a proof made with the password.
        if let Some(Step::Challenge(_, proving)) = begin(mechanism, first) {
            assert!(
                proving.finish(last, &Access::default()).is_err(),
                "a client got in without the password"
            );
        }
    }
    _ = str::from_utf8(first).map(http::parse_scram_header);
}

fn begin(mechanism: Mechanism, message: &[u8]) -> Option<Step> {
    let offer = Offer::new(&[mechanism].into(), &[].into());
    sasl::begin((&offer, mechanism), message, &ACCOUNTS, &Access::default(), &[1; 32]).ok()
}

fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![b"admin\0admin\0password".to_vec()];
    seeds.push(b"n,a=ann=2C,\x01host=a\x01auth=Bearer a.b.c\x01\x01".to_vec());
    for hash in ScramHash::ALL {
        let client = Client::new(hash, "admin", &[3; 32]);
        let greeting = client.greeting();
        let Some(Step::Challenge(challenge, _)) =
            begin(Mechanism::Scram(hash), greeting.as_bytes())
        else {
            panic!("a well-formed greeting is challenged");
        };
        let (proof, _) = client.prove(&challenge, &Secret::new("guess")).expect("it is readable");
        seeds.push(http::scram_header(hash, &greeting).into());
        seeds.push(join(&[greeting.into(), proof.into()]));
    }
    seeds
}
