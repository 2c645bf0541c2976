//! A topic that is being verified. It is known by its id, since another may take its name meanwhile.

use std::sync::OnceLock;

use anyhow::Result;
use hawser_model::TopicId;
use hawser_model::metadata::Topic;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponseTopic;
use uuid::Uuid;

use crate::remote::{self, Resource, Target};

pub struct Subject<'a> {
    pub name: &'a str,
    pub id: TopicId,
    pub uuid: Uuid,
    settings: OnceLock<Settings>,
}

#[derive(Clone, Copy)]
pub struct Settings {
    pub is_tiered: bool,
    pub was_ever_compacted: bool,
}

impl<'a> Subject<'a> {
    pub fn of(topic: &'a MetadataResponseTopic) -> Self {
        let (name, id) = (remote::name_of(topic), remote::id_of(topic));
        Self { name, id, uuid: topic.topic_id, settings: OnceLock::new() }
    }

    /// As they were when the first partition was begun.
    pub fn settings(&self, target: &Target) -> Result<Settings> {
        if let Some(known) = self.settings.get() {
            return Ok(*known);
        }
        self.latest_settings(target).inspect(|it| _ = self.settings.set(*it))
    }

    pub fn latest_settings(&self, target: &Target) -> Result<Settings> {
        target.with_any_broker(|broker| {
            let mut value = |key| broker.setting(Resource::Topic, self.name, key);
            Ok(Settings {
                // The user may have no right to read the config. Its objects are then looked for.
                is_tiered: value("remote.storage.enable")?.as_deref() != Some("false"),
                was_ever_compacted: value(Topic::EVER_COMPACTED)?.as_deref() == Some("true"),
            })
        })
    }
}
