//! The server's side of SASL authentication, for every supported mechanism.

use hawser_model::metadata::Access;

use crate::accounts::settle;
pub use crate::offer::Mechanism;
use crate::scram::{Challenge, Greeting};
use crate::{Accounts, Offer, Random, Refused, Secret, User};

/// What the server must do after a client's first message.
pub enum Step {
    /// Send this, and give the client's answer to [`Proving::finish`].
    Challenge(String, Proving),
    /// Give these to [`Accounts::check_password`], which is slow.
    Check { name: String, password: Secret },
    /// Check this token. If the client has named a user, it must be the token's.
    Token { token: Secret, named: Option<String> },
}

/// A SCRAM login that is half done.
pub struct Proving {
    /// The user name as the client gave it, whether or not there is such a user.
    pub name: String,
    user: Option<User>,
    challenge: Box<Challenge>,
}

/// The user whose salt [`begin`] would answer this message with.
pub fn challenged_user(mechanism: Mechanism, message: &[u8]) -> Option<String> {
    mechanism.hash()?;
    Some(Greeting::parse(str::from_utf8(message).ok()?)?.user)
}

/// Takes a client's first message.
pub fn begin(
    (offer, mechanism): (&Offer, Mechanism),
    message: &[u8],
    accounts: &Accounts,
    access: &Access,
    random: &Random,
) -> Result<Step, Refused> {
    if !offer.mechanisms().contains(&mechanism) {
        return Err(Refused::NotOffered);
    }
    let message = str::from_utf8(message).map_err(|_| Refused::Malformed)?;
    let hash = match mechanism {
        Mechanism::Scram(hash) => hash,
        Mechanism::Plain => return plain(message).ok_or(Refused::Malformed),
        Mechanism::OAuthBearer => return bearer(message).ok_or(Refused::Malformed),
    };
    let greeting = Greeting::parse(message).ok_or(Refused::Malformed)?;
    let (user, credential) = accounts.credential(access, &greeting.user, hash);
    let (message, challenge) = greeting.challenge(hash, credential, random);
    Ok(Step::Challenge(
        message,
        Proving { name: greeting.user, user, challenge: Box::new(challenge) },
    ))
}

/// Parses a PLAIN message (RFC 4616). An authorization id other than the user's own name is
/// refused, since nobody may act for another user.
fn plain(message: &str) -> Option<Step> {
    let (on_behalf_of, rest) = message.split_once('\0')?;
    let (name, password) = rest.split_once('\0')?;
    let step = Step::Check { name: name.to_owned(), password: Secret::new(password) };
    (on_behalf_of.is_empty() || on_behalf_of == name).then_some(step)
}

/// Parses an OAUTHBEARER message (RFC 7628). Its extensions are ignored, since nobody has signed them.
fn bearer(message: &str) -> Option<Step> {
    let (header, pairs) = message.strip_suffix("\x01\x01")?.split_once(",\x01")?;
    let named = match header.strip_prefix("n,")? {
        "" | "a=" => None,
        name => Some(name.strip_prefix("a=")?.replace("=2C", ",").replace("=3D", "=")),
    };
    let authorization = pairs.split('\x01').find_map(|it| it.strip_prefix("auth="))?;
    Some(Step::Token { token: bearer_token(authorization)?, named })
}

/// The token in `Bearer TOKEN`, which is also how HTTP carries it.
pub fn bearer_token(authorization: &str) -> Option<Secret> {
    let (scheme, token) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| Secret::new(token.trim()))
}

impl Proving {
    /// Verifies the client's proof. Returns the user, and the final message to send to the client.
    pub fn finish(self, message: &[u8], access: &Access) -> Result<(User, String), Refused> {
        let proof = str::from_utf8(message).ok().and_then(|it| self.challenge.verify(it));
        let user = settle(self.user, proof.is_some())?;
        match user.is_revoked(access) {
            true => Err(Refused::Revoked(user.name)),
            false => Ok((user, proof.unwrap_or_default())),
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{AccessChange, ClusterSecret, SaltForm, ScramHash};

    use super::*;
    use crate::Proof;
    use crate::scram::{Client, SaltedPassword, USUAL_ITERATIONS};

    const HASH: ScramHash = ScramHash::Sha512;

    fn offer() -> Offer {
        Offer::new(&Mechanism::ALL.into(), &Mechanism::ALL.into())
    }

    struct Node(Accounts, Access);

    impl Node {
        fn with_truck() -> Self {
            let accounts = Accounts::new(Default::default(), [7; 16]);
            let mut node =
                Self(accounts.with_admin("admin", Secret::new("root")), Access::default());
            node.set_password(Some("diesel"));
            node
        }

        fn set_password(&mut self, password: Option<&str>) {
            let derive =
                |it| SaltedPassword::derive(HASH, &Secret::new(it), b"salt", USUAL_ITERATIONS);
            let credential = password.map(|password| derive(password).credential());
            self.1.apply(&AccessChange::Credential {
                user: "truck".into(),
                hash: HASH,
                credential,
            });
        }

        fn challenge(&self, greeting: &str, random: u8) -> (String, Proving) {
            match begin(
                (&offer(), Mechanism::Scram(HASH)),
                greeting.as_bytes(),
                &self.0,
                &self.1,
                &[random; 32],
            ) {
                Ok(Step::Challenge(challenge, proving)) => (challenge, proving),
                _ => panic!("anyone who greets well is challenged"),
            }
        }

        fn scram(&self, name: &str, password: &str) -> Result<User, Refused> {
            let client = Client::new(HASH, name, &[1; 32]);
            let (challenge, proving) = self.challenge(&client.greeting(), 2);
            let (proof, expected) = client.prove(&challenge, &Secret::new(password)).unwrap();
            let (user, answer) = proving.finish(proof.as_bytes(), &self.1)?;
            assert_eq!(answer, expected);
            Ok(user)
        }

        fn plain(&self, message: &str) -> Result<User, Refused> {
            match begin(
                (&offer(), Mechanism::Plain),
                message.as_bytes(),
                &self.0,
                &self.1,
                &[0; 32],
            )? {
                Step::Check { name, password } => {
                    self.0.check_password(&offer(), &self.1, &name, &password)
                }
                _ => panic!("PLAIN has one message, with a password"),
            }
        }
    }

    #[test]
    fn only_a_users_own_password_lets_it_in() {
        let node = Node::with_truck();
        let by_plain = |name: &str, password: &str| node.plain(&format!("\0{name}\0{password}"));
        let by_scram = |name: &str, password: &str| node.scram(name, password);
        for log_in in [&by_plain as &dyn Fn(&str, &str) -> _, &by_scram] {
            assert!(!log_in("truck", "diesel").unwrap().is_super);
            assert_eq!(log_in("admin", "root").unwrap().proof, Proof::AdminPassword);
            assert_eq!(log_in("truck", "root"), Err(Refused::WrongPassword("truck".into())));
            assert_eq!(log_in("admin", ""), Err(Refused::WrongPassword("admin".into())));
            assert_eq!(log_in("van", ""), Err(Refused::UnknownUser));
        }
    }

    #[test]
    fn a_made_up_salt_is_the_same_on_every_node_and_looks_like_a_real_one() {
        let Node(_, mut access) = Node::with_truck();
        let salt_at = |own_key, access: &Access, name| {
            let accounts = Accounts::new(Default::default(), [own_key; 16]);
            let accounts = accounts.with_admin("admin", Secret::new("root"));
            let accounts = accounts.following(Some(&ClusterSecret::new([9; 16])), access);
            accounts.credential(access, name, HASH).1
        };
        for (real, form) in [
            (&[200; 64][..], SaltForm::Bytes(64)),
            (&[b'k'; 25], SaltForm::Base36),
            (&[b'c'; 26], SaltForm::Hex(26)),
        ] {
            let iterations = USUAL_ITERATIONS.saturating_add(1);
            let salted = SaltedPassword::derive(HASH, &Secret::new("diesel"), real, iterations);
            let credential = Some(salted.credential());
            access.apply(&AccessChange::Credential {
                user: "truck".into(),
                hash: HASH,
                credential,
            });

            for name in ["van", "admin"] {
                let shown = salt_at(1, &access, name);
                assert_eq!((shown.form(HASH).salt, shown.iterations), (form, iterations));
                assert_eq!(shown.salt, salt_at(2, &access, name).salt);
                assert_ne!(shown.salt, salt_at(1, &access, "lorry").salt);
            }
        }
    }

    #[test]
    fn a_password_in_the_clear_counts_only_as_far_as_its_credential_does() {
        let Node(accounts, mut access) = Node::with_truck();
        let (hash, user) = (ScramHash::Sha256, "truck".to_owned());
        let old = SaltedPassword::derive(hash, &Secret::new("steam"), b"salt", USUAL_ITERATIONS);
        access.apply(&AccessChange::Credential { user, hash, credential: Some(old.credential()) });
        let (plain, weak, strong) =
            (Mechanism::Plain, Mechanism::Scram(hash), Mechanism::Scram(HASH));
        for (own, others, expected) in [
            ([plain, strong], weak, [false, true]),
            ([plain, weak], strong, [true, false]),
            ([weak, strong], plain, [true, true]),
            ([plain, plain], strong, [false, true]),
            ([plain, plain], plain, [false, false]),
        ] {
            let offer = Offer::new(&own.into(), &[others].into());
            let check = |it| accounts.check_password(&offer, &access, "truck", &Secret::new(it));
            assert_eq!(["steam", "diesel"].map(|it| check(it).is_ok()), expected, "{offer:?}");
            let recall = |it| accounts.recall_password(&offer, &access, "truck", &Secret::new(it));
            assert_eq!(["steam", "diesel"].map(|it| recall(it).is_some()), expected, "{offer:?}");
        }
    }

    #[test]
    fn a_remembered_password_counts_only_for_its_user_and_until_it_is_changed() {
        let (Node(accounts, mut access), diesel) = (Node::with_truck(), Secret::new("diesel"));
        let recall =
            |access: &Access, name| accounts.recall_password(&offer(), access, name, &diesel);
        assert_eq!(recall(&access, "truck"), None);
        accounts.check_password(&offer(), &access, "truck", &diesel).unwrap();
        assert_eq!(
            ["truck", "admin", "van"].map(|it| recall(&access, it).is_some()),
            [true, false, false]
        );

        let new = SaltedPassword::derive(HASH, &Secret::new("steam"), b"salt", USUAL_ITERATIONS);
        for credential in [Some(new.credential()), None] {
            access.apply(&AccessChange::Credential {
                user: "truck".into(),
                hash: HASH,
                credential,
            });
            assert_eq!(recall(&access, "truck"), None);
        }
    }

    #[test]
    fn nobody_acts_for_another() {
        let node = Node::with_truck();
        assert!(node.plain("truck\0truck\0diesel").is_ok());
        assert_eq!(node.plain("admin\0truck\0diesel"), Err(Refused::Malformed));
        assert!(Greeting::parse("n,a=truck,n=truck,r=x").is_some());
        assert!(Greeting::parse("n,a=admin,n=truck,r=x").is_none());
    }

    #[test]
    fn a_token_is_found_among_extensions_with_the_user_that_the_client_names() {
        for (message, expected) in [
            ("n,,\x01auth=Bearer a.b.c\x01\x01", None),
            ("n,a=x=2Cy,\x01pool=7\x01auth=bearer a.b.c\x01zone=1\x01\x01", Some("x,y")),
        ] {
            let Some(Step::Token { token, named }) = bearer(message) else { panic!("{message:?}") };
            assert_eq!((token.expose(), named.as_deref()), (&b"a.b.c"[..], expected));
        }
        for message in ["", "\x01", "n,,\x01auth=Basic a\x01\x01", "n,,\x01auth=Bearer a"] {
            assert!(bearer(message).is_none(), "{message:?}");
        }
    }

    #[test]
    fn an_overheard_proof_cannot_be_replayed() {
        let (node, client) = (Node::with_truck(), Client::new(HASH, "truck", &[1; 32]));
        let (challenge, _) = node.challenge(&client.greeting(), 2);
        let (proof, _) = client.prove(&challenge, &Secret::new("diesel")).unwrap();
        assert!(node.challenge(&client.greeting(), 2).1.finish(proof.as_bytes(), &node.1).is_ok());
        assert!(node.challenge(&client.greeting(), 3).1.finish(proof.as_bytes(), &node.1).is_err());
    }

    #[test]
    fn a_login_ends_with_its_password_and_with_its_account() {
        let mut node = Node::with_truck();
        let truck = node.scram("truck", "diesel").unwrap();
        assert!(!truck.is_revoked(&node.1));
        node.set_password(Some("electric"));
        assert!(truck.is_revoked(&node.1));
        assert!(node.scram("truck", "diesel").is_err());

        node.set_password(None);
        node.set_password(Some("diesel"));
        assert!(truck.is_revoked(&node.1));
    }

    #[test]
    fn a_half_done_login_cannot_be_finished_once_its_password_is_gone() {
        for password in [None, Some("electric")] {
            let (mut node, client) = (Node::with_truck(), Client::new(HASH, "truck", &[1; 32]));
            let (challenge, proving) = node.challenge(&client.greeting(), 2);
            let (proof, _) = client.prove(&challenge, &Secret::new("diesel")).unwrap();
            node.set_password(password);
            let outcome = proving.finish(proof.as_bytes(), &node.1);
            assert_eq!(outcome, Err(Refused::Revoked("truck".into())));
        }
    }
}
