//! The three things that the broker's larger parts are lent for the length of a call.

use std::time::Duration;

use hawser_model::Now;
use hawser_model::dynamic::Dynamic;
use hawser_model::metadata::Cluster;
use hawser_protocol::peer::admin::Request;

use crate::clock::Clock;
use crate::config::Config;
use crate::controller_link::ControllerLink;
use crate::outbox::Outbox;
use crate::view::{Standing, View};
use crate::waiter::Waiter;

pub struct Env<'a> {
    pub view: &'a View,
    pub out: &'a mut Outbox,
    pub controller: &'a mut ControllerLink,
}

/// Owns what an [`Env`] lends. The broker has one, and so has each test of a part.
pub struct Shared {
    pub view: View,
    pub out: Outbox,
    pub controller: ControllerLink,
}

impl Shared {
    pub fn new(mut config: Config, now: Now) -> Self {
        config.settings.in_file.extend(config.settings.values());
        let out = Outbox::new(config.id);
        let view = View {
            config,
            clock: Clock::new(now),
            cluster: Cluster::default(),
            standing: Standing::InTouch,
            is_leaving: false,
            agreed_since: None,
            restores_changed_at: None,
            unreachable: Vec::new(),
        };
        Self { view, out, controller: ControllerLink::default() }
    }

    pub fn env(&mut self) -> Env<'_> {
        Env { view: &self.view, out: &mut self.out, controller: &mut self.controller }
    }
}

impl Env<'_> {
    /// Sends a request to the controller. The wait ends with `Outcome::Answered`.
    pub fn ask(&mut self, request: Request, timeout: Duration, waiter: impl Into<Waiter>) {
        self.controller.ask(self.view, self.out, request, timeout, waiter.into());
    }
}
