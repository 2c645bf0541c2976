//! The controller's side of the step: what the broker does with its messages, and what it reports.

use super::Broker;
use crate::env::Shared;
use crate::event::Effect;
use crate::lifecycle::Phase;
use crate::metadata::{self, Affected};
use crate::metadata_copy;
use hawser_model::NodeId;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::{FromBroker, FromController};

impl Broker {
    pub(super) fn hear_from_controller(&mut self, from: NodeId, message: FromController) {
        if matches!(message, FromController::Changes { .. }) && !self.replicas.is_settled() {
            // A leader that is about to step down first sends its last batches.
            self.settle();
        }
        let Shared { view, out, controller } = &mut self.shared;
        let (own, own_boot) = (view.config.id, view.config.boot);
        let logs = view.cluster.metadata_log_id().zip(message.metadata_log_id());
        if logs.is_some_and(|(ours, theirs)| ours != theirs) {
            return tracing::debug!(%from, "ignoring a controller of another cluster");
        }
        if !controller.terms.admit(&message, own_boot, view.cluster.position.term) {
            return tracing::debug!(%from, "ignoring late metadata");
        }
        match message {
            FromController::Alive { committed, time, .. } if committed >= view.cluster.position => {
                if let Some(time) = time.filter(|it| it.asked.boot == own_boot) {
                    self.lease.hear_from_controller(committed, time.asked);
                    view.clock.hear(time);
                }
                if controller.hear_from_active(view, out, from) {
                    self.replicas.report_everything();
                }
            }
            // The active controller sends metadata changes before it answers a heartbeat. So a
            // controller that has committed less than this broker has applied is a deposed one.
            FromController::Alive { .. } => {}
            FromController::Waiting(wait) => controller.take_wait(view, out, wait),
            FromController::Question(question) => controller.take_question(from, question),
            FromController::Standby => controller.hear_from_standby(from),
            FromController::Referral(controllers) => controller.take_referral(out, controllers),
            FromController::Challenge { boot, latest } if boot == own_boot => {
                controller.take_challenge(latest)
            }
            FromController::Refused { boot, reason } if boot == own_boot => self.exit(Err(reason)),
            FromController::Challenge { .. } | FromController::Refused { .. } => {}
            // With metadata the broker could become a leader, and it would have no cluster time
            // with which to stamp what it appends.
            FromController::Snapshot(_) if !view.clock.knows_cluster_time() => {}
            FromController::Snapshot(snapshot) => {
                if let Some(affected) = metadata::apply_snapshot(own, &mut view.cluster, snapshot) {
                    self.replicas.copy_metadata(None);
                    self.act_on(affected);
                }
            }
            FromController::Changes { after, .. } if after > view.cluster.position.index => {
                controller.request_heartbeat();
            }
            FromController::Changes { changes, .. } => {
                let before = view.cluster.position;
                controller.note_records(view, changes.iter().map(|it| it.records.len()).sum());
                let affected = metadata::apply_changes(own, &mut view.cluster, &changes);
                if let Some(delta) = metadata_copy::encode_delta(before, &changes, &view.cluster) {
                    self.replicas.copy_metadata(Some(&delta));
                }
                self.act_on(affected);
            }
            FromController::Answer { id, position, reply, .. } => {
                controller.take_answer(view, out, id, (position, reply))
            }
            FromController::Relayed { from, message, .. } => {
                self.receive(from, Message::Transaction(*message))
            }
            FromController::RequestMetadata => {
                let copy = self.replicas.disks().metadata_beyond(&view.cluster);
                let copy = copy.and_then(|it| it.decode());
                // They may be of different branches, and only the one in memory lists this process.
                let in_memory = view.cluster.witness().map(|_| view.cluster.clone().into());
                for version in copy.into_iter().chain(in_memory) {
                    out.send(from, Message::ToController(FromBroker::Metadata(version)));
                }
            }
        }
    }

    fn act_on(&mut self, affected: Affected) {
        let Shared { view, out, controller } = &mut self.shared;
        if affected.access || affected.deletion {
            controller.request_heartbeat();
        }
        let holds_writes = affected.writes || !affected.replicas.is_empty();
        // The log start offsets of other brokers' partitions wait for the next periodic heartbeat.
        if holds_writes || affected.metadata_answers || affected.term {
            self.replicas.save_metadata(view, holds_writes);
        }
        if affected.metadata_answers {
            self.requests.forget_metadata_responses(view);
            self.mirrors.note_metadata();
        }
        if affected.controllers {
            controller.forget_referrals();
            out.push(Effect::Controllers(view.cluster.controllers().to_vec()));
            // While a broker's id is listed, the list's address stands in for the broker's own.
            for broker in view.cluster.brokers() {
                out.push(Effect::Locate { node: broker.id, address: broker.peer.clone() });
            }
        }
        if affected.intakes {
            out.push(Effect::Intakes(crate::intakes::of(&view.cluster)));
        }
        if affected.restores {
            view.restores_changed_at = Some(view.now());
        }
        if affected.configs {
            view.follow_configs();
        }
        if affected.quotas {
            out.push(Effect::Limit(view.cluster.quotas().clone()));
        }
        for node in affected.brokers {
            if let Some(broker) = view.cluster.broker(node) {
                out.push(Effect::Locate { node, address: broker.peer.clone() });
            }
            if !view.cluster.is_up(node) {
                self.coordinators.end_ping(out, node);
            }
            self.replicas.reconsider_followers_on(view, node);
        }
        match controller.check_registration(view) {
            Ok(true) if self.phase.holds_replicas() => {
                if !self.replicas.has_more_to_attach {
                    self.attach_disks();
                }
                self.replicas.take_metadata(&mut self.shared.env(), affected.replicas);
                self.shared.controller.release_answers(&self.shared.view, &mut self.shared.out);
            }
            Ok(_) => {}
            Err(reason) => self.exit(Err(reason)),
        }
    }

    pub(super) fn attach_disks(&mut self) {
        if let Err(reason) = self.replicas.attach_disks(&mut self.shared.env()) {
            self.exit(Err(reason));
        }
    }

    pub(super) fn report_to_controller(&mut self) {
        let env = &mut self.shared.env();
        let occasion = env.controller.take_occasion(env.view);
        let Some(occasion) = occasion.filter(|_| self.phase != Phase::Stopped) else { return };
        let disks = self.replicas.disks();
        let copy = disks.metadata_beyond(&env.view.cluster).map(|it| it.witness());
        let on_disks = (disks.witness_report(), copy);
        let mut report = env.controller.begin_report(env.view, on_disks, self.phase.is_stopping());
        if let FromBroker::Register(registration) = &mut report {
            registration.disks = disks.all().filter_map(|it| Some(it.found()?.disk)).collect();
            registration.unreadable_disks = disks.all().filter(|it| it.has_failed()).count() as u32;
        } else if let FromBroker::Heartbeat(heartbeat) = &mut report {
            self.replicas.add_to_heartbeat(env.view, occasion, heartbeat);
            heartbeat.stored =
                self.replicas.disks().stored_metadata().map(|it| it.position).unwrap_or_default();
            heartbeat.transactions = self.coordinators.report_doubts(env, &mut self.replicas);
            heartbeat.unreachable = self.links.unreachable();
            heartbeat.rights_age = self.lease.rights_age(env.view);
            heartbeat.dead_letter_obstacle = self.requests.dead_letter_obstacle();
            heartbeat.upload_lag = self.replicas.upload_lag(env.view);
        }
        env.controller.send(env.view, env.out, report);
    }
}
