use hawser_model::FeatureLevel;
use rand::seq::IndexedRandom;

use super::link::Envelope;
use super::message::{Append, Appended};
use super::*;
use crate::image::Decisions;
use crate::item::Item;

const VOTERS: [NodeId; 3] = [NodeId::new(1), NodeId::new(2), NodeId::new(3)];

/// Says things that are near enough to the truth to be acted on, and keeps to no rule.
struct Liar {
    rng: StdRng,
    term: u64,
    last: Position,
}

impl Liar {
    fn near(&mut self, truth: u64) -> u64 {
        match self.rng.random_range(0..100) {
            0 => u64::MAX - self.rng.random_range(0..2),
            1..50 => truth,
            _ => (truth + 2).saturating_sub(self.rng.random_range(0..6)),
        }
    }

    fn position(&mut self) -> Position {
        Position { term: self.near(self.last.term), index: self.near(self.last.index) }
    }

    fn members(&mut self) -> Membership {
        let mut some = |share| VOTERS.into_iter().filter(|_| self.rng.random_bool(share)).collect();
        Membership { voters: some(0.8), new_voters: some(0.3), learners: some(0.05) }
    }

    fn append(&mut self, term: u64) -> Append {
        let previous = self.position();
        let mut image = MetadataImage::default();
        image.apply(previous, &[]);
        let snapshot = self
            .rng
            .random_bool(0.2)
            .then(|| Item { members: Some(self.members()), ..image.snapshot() });
        let mut position = previous;
        let entry = |_| {
            let (opens_term, is_garbage) = (self.rng.random_bool(0.4), self.rng.random_bool(0.05));
            position.term = position.term.wrapping_add(opens_term.into());
            position.index = position.index.wrapping_add(1);
            let members = self.rng.random_bool(0.2).then(|| self.members());
            let data = match opens_term || members.is_some() {
                _ if is_garbage => vec![0xff; 3],
                true => Vec::new(),
                false => Decisions::default().encode(FeatureLevel::NEWEST).to_vec(),
            };
            Item { position, data: data.into(), members }
        };
        let entries = (0..term % 4).map(entry).collect();
        Append { term, serial: 1, commit: self.near(self.last.index), previous, snapshot, entries }
    }

    fn say(&mut self) -> Body {
        let (term, last, flag) = (self.near(self.term), self.position(), self.rng.random());
        match self.rng.random_range(0..12) {
            0 => Body::Report(Report { term, last, members: self.members(), ..Report::default() }),
            1 => Body::PreVote { term, last },
            2 => Body::PreVoteGranted { term },
            3 => Body::RequestVote { term, last, is_transfer: flag },
            4 | 5 => Body::Vote { term, is_granted: flag, last },
            6 => Body::TimeoutNow { term },
            7..10 => {
                let (durable, commit) = (self.position(), self.near(self.last.index));
                let serial = self.rng.random_range(0..20);
                Body::Appended(Appended { term, serial, is_rejected: flag, last, durable, commit })
            }
            _ => Body::Append(self.append(term)),
        }
    }
}

#[test]
fn no_sequence_of_messages_makes_a_controller_panic() {
    let (mut steps_as_leader, mut most_applied) = (0, 0);
    for seed in 0..1000 {
        let (mut now, mut rng) = (Instant::default(), StdRng::seed_from_u64(seed));
        let settings = Settings { snapshot_bytes: 10_000, ..Settings::default() };
        let mut quorum = Quorum::new(VOTERS[0], &VOTERS, &settings, Stored::default(), seed, now);
        quorum.may_found = true;
        let mut links = BTreeMap::from(VOTERS.map(|id| (id, Link::new(Nonce::new(1)))));
        let (mut out, mut writes) = (Vec::new(), 0);
        for _ in 0..500 {
            let (term, last) = (quorum.raft.term(), quorum.last());
            let body = Liar { rng: StdRng::from_rng(&mut rng), term, last }.say();
            let from = *VOTERS[1..].choose(&mut rng).unwrap();
            quorum.receive(
                now,
                from,
                &links[&from].seal(
                    None,
                    body,
                    &Default::default(),
                    (false, false),
                    FeatureLevel::NEWEST,
                ),
                &mut out,
            );
            if quorum.leading_term().is_some() && rng.random() {
                quorum.propose(&Decisions::default(), FeatureLevel::NEWEST);
            }
            while writes > 0 && rng.random() {
                writes -= 1;
                quorum.persisted(&mut out);
            }
            now = now + Duration::from_millis(rng.random_range(0..50));
            quorum.advance(now, &mut out);
            for effect in out.drain(..) {
                match effect {
                    Effect::Send { to, message: Message::Quorum(bytes) } => {
                        let envelope: Envelope = hawser_format::decode(&bytes).unwrap();
                        links.get_mut(&to).unwrap().admit(now, &envelope, &mut rng);
                    }
                    Effect::Persist(_) => writes += 1,
                    Effect::Encode(image) => quorum.encoded = Some(image.encode()),
                    _ => {}
                }
            }
            steps_as_leader += u32::from(quorum.is_leader());
            most_applied = most_applied.max(quorum.image.applied.index);
        }
    }
    assert!(steps_as_leader > 1000 && most_applied > 10, "{steps_as_leader}, {most_applied}");
}

/// The first of five controllers, and the others' ends of its links.
struct Candidate {
    quorum: Quorum,
    links: BTreeMap<NodeId, Link>,
    now: Instant,
}

impl Candidate {
    fn hear(&mut self, from: u32, body: Body) {
        let (from, mut out) = (NodeId::new(from), Vec::new());
        let sealed = self.links[&from].seal(
            None,
            body,
            &Default::default(),
            (false, false),
            FeatureLevel::NEWEST,
        );
        self.quorum.receive(self.now, from, &sealed, &mut out);
        self.deliver(out);
    }

    fn deliver(&mut self, out: Vec<Effect>) {
        for effect in out {
            if let Effect::Send { to, message: Message::Quorum(bytes) } = effect
                && let Some(link) = self.links.get_mut(&to)
            {
                link.admit(self.now, &hawser_format::decode(&bytes).unwrap(), &mut self.quorum.rng);
            }
        }
    }
}

#[test]
fn of_five_a_vote_counts_only_if_its_voter_repeats_it_once_there_is_a_majority() {
    let (voters, now) = ([1, 2, 3, 4, 5].map(NodeId::new), Instant::default());
    let quorum = Quorum::new(voters[0], &voters, &Settings::default(), Stored::default(), 0, now);
    let links = BTreeMap::from(voters.map(|id| (id, Link::new(Nonce::new(1)))));
    let mut it = Candidate { quorum: Quorum { may_found: true, ..quorum }, links, now };
    it.now = now + Duration::from_secs(1);
    for at in [now, it.now] {
        it.quorum.take_testimony(at, NodeId::new(9), Some(Default::default()));
    }
    it.quorum.guard.forget_old(it.now);
    for voter in (2..=5).chain(2..=5) {
        it.hear(
            voter,
            Body::Report(Report { members: Membership::of(voters), ..Report::default() }),
        );
    }
    // The first survey only begins to heed the broker.
    it.quorum.survey(it.now);
    it.quorum.survey(it.now);
    it.quorum.campaign(it.now, false, &mut Vec::new());
    let vote = || Body::Vote { term: 1, is_granted: true, last: Position::default() };

    // Voter 2 is heard no more, and may have forgotten its vote by the time that 3 gives its own.
    it.hear(2, vote());
    let cut_off = it.links.remove(&voters[1]).unwrap();
    it.hear(3, vote());
    it.hear(3, vote());
    it.links.insert(voters[1], cut_off);
    it.hear(2, vote());
    assert!(!it.quorum.is_leader());

    it.hear(2, vote());
    assert!(it.quorum.is_leader());
}

#[test]
fn the_format_of_messages_between_controllers_has_not_changed() {
    hawser_golden::check::<Envelope>("quorum-message");
}
