//! The object store, and the I/O layer between it and the brokers.
//!
//! Its requests are slow, overtake each other, fail, take effect long after they have failed, half
//! succeed, and return wrong bytes. Its contents are in [`Checks`](crate::checks::Checks).

use std::ops::Range;
use std::time::Duration;

use hawser_broker::Event;
use hawser_model::NodeId;
use hawser_tiering::{Call, Command, Job, Output, Request, Response, StoreError};
use tracing::debug;

use super::Sim;
use crate::agenda::{millis, seconds};

pub struct ObjectStore {
    /// For each way.
    pub latency: Range<Duration>,
    /// The chance that a request goes wrong in some way.
    pub mishaps: f64,
    /// What befalls a broker's request, whatever that chance is.
    pub rule: Rule,
}

type Rule = Box<dyn Fn(NodeId, &Request) -> Option<Mishap>>;

#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    Refused,
    /// It fails, and takes effect after this time.
    LandsLate(Duration),
    /// It succeeds after this time.
    Slow(Duration),
    /// A read returns wrong or too few bytes, and a deletion fails halfway.
    Mangled,
}

impl Default for ObjectStore {
    fn default() -> Self {
        Self { latency: millis(1)..millis(20), mishaps: 0.0, rule: Box::new(|_, _| None) }
    }
}

impl ObjectStore {
    pub fn set_down(&mut self, is_down: bool) {
        self.rule = Box::new(move |_, _| is_down.then_some(Mishap::Refused));
    }
}

impl Sim {
    pub(super) fn submit_to_tier(&mut self, node: NodeId, id: u64, command: Command) {
        self.broker(node).tiering.submit(Job(id), command);
        self.run_tiering(node);
    }

    fn run_tiering(&mut self, node: NodeId) {
        for output in self.broker(node).tiering.run() {
            match output {
                Output::Call(call, request) => self.call_store(node, call, request),
                Output::Done(Job(id), result) => {
                    self.checks.tier_answered(&result);
                    self.tell_broker(node, Event::Tier { id, result });
                }
            }
        }
    }

    fn call_store(&mut self, node: NodeId, call: Call, mut request: Request) {
        let (store, dice) = (&self.object_store, &mut self.dice);
        let mishap = (store.rule)(node, &request).or_else(|| {
            let delay = dice.time(millis(100)..seconds(8));
            let all = [
                Mishap::Refused,
                Mishap::Mangled,
                Mishap::LandsLate(delay),
                Mishap::Slow(delay / 4),
            ];
            dice.chance(store.mishaps).then(|| dice.one_of(all))
        });
        let [mut there, back] = [(); 2].map(|()| dice.time(store.latency.clone()));
        let life = self.life_of(node);
        let answer = move |sim: &mut Self, response| {
            sim.after(back, move |sim| {
                sim.run_in_process(node, life, move |sim| {
                    sim.broker(node).tiering.answer(call, response);
                    sim.run_tiering(node);
                })
            })
        };
        let fails = match (mishap, &mut request) {
            (Some(Mishap::Mangled), Request::Delete { keys }) => {
                keys.drain(..keys.len() / 2);
                true
            }
            _ => matches!(mishap, Some(Mishap::Refused | Mishap::LandsLate(_))),
        };
        if fails {
            debug!("the object store fails a request: {mishap:?}");
            answer(self, Err(StoreError::Failed("503 Slow Down".to_owned())));
        }
        match mishap {
            Some(Mishap::Refused) => return,
            Some(Mishap::LandsLate(delay) | Mishap::Slow(delay)) => there += delay,
            _ => {}
        }
        self.after(there, move |sim| {
            let mut response = sim.checks.apply_to_bucket(&request);
            if let (Some(Mishap::Mangled), Ok(Response::Bytes(bytes))) = (mishap, &mut response) {
                let (mut wrong, place) = (bytes.to_vec(), sim.dice.number(0..=bytes.len() * 2));
                match wrong.get_mut(place) {
                    Some(byte) => *byte ^= 1,
                    None => wrong.truncate(place / 3),
                }
                *bytes = wrong.into();
            }
            if !fails {
                answer(sim, response);
            }
        });
    }
}
