//! DescribeConfigs, for topics, groups and brokers.
//!
//! A few bytes of the request make kilobytes of the answer, so that is built over many steps.

mod types;

use hawser_access::Operation::DescribeConfigs;
use hawser_access::{Resource, Rights};
use hawser_mirror::topics::origin_config;
use hawser_mirror::torn;
use hawser_model::dynamic::{self, DynamicSetting, Kind, LOG_LEVEL, Values};
use hawser_model::metadata::{Origin, Topic};
use hawser_model::{NodeId, SettingValue, TOPIC_SETTINGS, TopicSettings};
use hawser_protocol::kafka::messages::DescribeConfigsRequest;
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::describe_configs_response::{
    DescribeConfigsResourceResult as Setting, DescribeConfigsResult, DescribeConfigsSynonym,
};
use hawser_protocol::kafka::{ConfigRows, ErrorCode, Response, TopicRef};
use hawser_protocol::peer::admin::Rejection;

use super::broker_settings::{self, IDENTITY, ROOT_LOGGER, THROTTLES};
use super::controller::{self, Admin, Checked, WAIT_FOR_METADATA};
use super::group_settings;
use crate::requests::wire::{distinct, text};

pub const TOPIC: i8 = 2;
pub const BROKER: i8 = 4;
pub const LOGGERS: i8 = 8;
pub const GROUP: i8 = 32;

const ROWS_PER_STEP: usize = 256;
const BYTES_PER_STEP: usize = 1 << 20;
/// Resources that come after this much of the answer are refused. librdkafka reads no larger one.
const MOST_BYTES: usize = 80 << 20;

/// Kafka's `ConfigSource`: where a config's value comes from.
#[derive(Clone, Copy)]
enum Source {
    Topic = 1,
    Broker = 2,
    AllBrokers = 3,
    ConfigurationFile = 4,
    Default = 5,
    Logger = 6,
    Group = 8,
}

pub fn handle(
    admin: &mut Admin,
    version: i16,
    request: &mut DescribeConfigsRequest,
    built: &mut Option<ConfigRows>,
) -> Option<Response> {
    let is_of_a_broker = |it: &DescribeConfigsResource| {
        it.resource_type == BROKER && !it.resource_name.is_empty() && !is_own_identity(it)
    };
    // If no controller answers, its settings are left out.
    let of_controller = match request.resources.iter().any(is_of_a_broker) {
        true => {
            admin.describe_controller(WAIT_FOR_METADATA)?.map(|it| it.settings).unwrap_or_default()
        }
        false => Values::new(),
    };
    let confirmed = match &request.resources[..] {
        [only] if is_own_identity(only) => Ok(()),
        _ => admin.confirm_metadata()?,
    };
    let rows = built.get_or_insert_with(|| {
        let asked = std::mem::take(&mut request.resources);
        request.resources = distinct(asked, |it| (it.resource_type, it.resource_name.clone()));
        ConfigRows::new(request.resources.len(), version)
    });
    let (first, bytes_before) = (rows.count(), rows.bytes());
    for resource in &request.resources[first..] {
        if rows.count() - first >= ROWS_PER_STEP || rows.bytes() - bytes_before >= BYTES_PER_STEP {
            admin.pause();
            return None;
        }
        let found = authorize(admin.rights, resource).and_then(|()| match rows.bytes() {
            ..MOST_BYTES => {
                confirmed.clone().and_then(|()| settings_of(admin, &of_controller, resource))
            }
            _ => Err(too_large("the answer is full; describe fewer resources at once")),
        });
        if rows.push(&row(request, resource, found)).is_err() {
            let found = Err(too_large("a value is too long for this version of DescribeConfigs"));
            rows.push(&row(request, resource, found)).expect("a refusal fits every version");
        }
    }
    built.take().map(ConfigRows::finish)
}

fn too_large(advice: &str) -> Rejection {
    Rejection::new(ErrorCode::PolicyViolation, advice)
}

fn row(
    request: &DescribeConfigsRequest,
    resource: &DescribeConfigsResource,
    found: Checked<Vec<Setting>>,
) -> DescribeConfigsResult {
    let (code, message) = controller::on_the_wire(&found);
    let mut settings = found.unwrap_or_default();
    if let Some(keys) = resource.configuration_keys.as_ref().filter(|keys| !keys.is_empty())
        && !is_own_identity(resource)
    {
        settings.retain(|setting| keys.contains(&setting.name));
    }
    for setting in &mut settings {
        setting.documentation.take_if(|_| !request.include_documentation);
        if request.include_synonyms {
            let itself = DescribeConfigsSynonym::default().with_name(setting.name.clone());
            setting.synonyms =
                vec![itself.with_value(setting.value.clone()).with_source(setting.config_source)];
        }
    }
    DescribeConfigsResult::default()
        .with_resource_type(resource.resource_type)
        .with_resource_name(resource.resource_name.clone())
        .with_error_code(code)
        .with_error_message(message)
        .with_configs(settings)
}

fn authorize(rights: &Rights, asked: &DescribeConfigsResource) -> Checked<()> {
    if is_own_identity(asked) {
        return Ok(());
    }
    rights.demand(DescribeConfigs, owner(asked.resource_type, &asked.resource_name))
}

/// Whether only the broker's identity is asked for, which needs no metadata.
pub fn is_own_identity(asked: &DescribeConfigsResource) -> bool {
    asks_only_for(IDENTITY, asked)
}

fn asks_only_for(broker_config: &str, asked: &DescribeConfigsResource) -> bool {
    asked.resource_type == BROKER
        && matches!(asked.configuration_keys.as_deref(), Some([only]) if only.as_str() == broker_config)
}

/// The resource whose ACLs guard these configs.
pub fn owner(kind: i8, name: &str) -> Resource<'_> {
    match kind {
        TOPIC => Resource::Topic(name),
        GROUP => Resource::Group(name),
        _ => Resource::Cluster,
    }
}

fn settings_of(
    admin: &Admin,
    of_controller: &Values,
    resource: &DescribeConfigsResource,
) -> Checked<Vec<Setting>> {
    match resource.resource_type {
        TOPIC => {
            let id =
                controller::topic_id(admin.view, &TopicRef::Name(resource.resource_name.clone()))?;
            let topic = admin.view.cluster.topic(id).into_iter();
            Ok(match resource.configuration_keys.as_deref() {
                Some([only]) if only.as_str() == Origin::CONFIG => {
                    topic.map(|it| setting(only, origin_config(it), Source::Default)).collect()
                }
                Some([only]) if only.as_str() == torn::CONFIG => {
                    vec![setting(only, torn::config(&admin.view.cluster), Source::Default)]
                }
                Some([only]) if only.as_str() == Topic::EVER_COMPACTED => topic
                    .map(|it| setting(only, it.ever_compacted.to_string(), Source::Default))
                    .collect(),
                _ => topic.flat_map(|it| of_topic(&it.settings)).collect(),
            })
        }
        BROKER if asks_only_for(IDENTITY, resource) => {
            let identity = (IDENTITY, broker_settings::identity(admin.view));
            let lost =
                admin.out_of_touch_with().map(|it| (broker_settings::OUT_OF_TOUCH, it.to_owned()));
            let rows = [identity].into_iter().chain(lost);
            Ok(rows.map(|(name, value)| setting(name, value, Source::Default)).collect())
        }
        BROKER => {
            of_broker(admin, of_controller, broker_settings::broker_named(&resource.resource_name)?)
        }
        LOGGERS => {
            let set = admin.view.cluster.configs().of_cluster().get(LOG_LEVEL);
            let level = set.or(admin.view.config.settings.in_file.get(LOG_LEVEL));
            Ok(Vec::from_iter(level.map(|it| setting(ROOT_LOGGER, it.clone(), Source::Logger))))
        }
        GROUP if !resource.resource_name.is_empty() => {
            let own = admin.view.cluster.configs().of(Some(&resource.resource_name));
            let source =
                |name| if own.contains_key(name) { Source::Group } else { Source::Default };
            let values = group_settings::in_force(admin.view, &resource.resource_name).into_iter();
            Ok(values.map(|(name, value)| setting(name, value, source(name))).collect())
        }
        _ => Err(unknown_resource()),
    }
}

pub fn unknown_resource() -> Rejection {
    Rejection::new(
        ErrorCode::InvalidRequest,
        "only topics, named groups, brokers and loggers have settings",
    )
}

pub fn of_topic(settings: &TopicSettings) -> impl Iterator<Item = Setting> {
    TOPIC_SETTINGS.iter().map(|it| {
        let is_set = settings.overrides.contains_key(it.name);
        let source = if is_set { Source::Topic } else { Source::Default };
        let remark = match it.value {
            SettingValue::Honoured { .. } => None,
            SettingValue::Needless { because, .. } => Some(format!("Needless: {because}.")),
            SettingValue::Fixed { because, .. } => Some(format!("Fixed: {because}.")),
        };
        setting(it.name, it.value_in(settings), source).with_documentation(remark.map(text))
    })
}

fn of_broker(admin: &Admin, of_controller: &Values, id: Option<NodeId>) -> Checked<Vec<Setting>> {
    let throttles = admin.view.cluster.throttles();
    let caps = THROTTLES.iter().filter_map(|&(name, flow)| {
        let own = id.and_then(|_| throttles.set_on(id, flow)).map(|cap| (cap, Source::Broker));
        let (cap, source) = own.or(throttles.set_on(None, flow).zip(Some(Source::AllBrokers)))?;
        Some(setting(name, cap.to_string(), source))
    });
    let fixed = match id {
        None => Vec::new(),
        Some(id) if id == admin.view.config.id => broker_settings::fixed(admin.view, admin.disks()),
        Some(id) => {
            let advice = format!("ask broker {id} itself for its settings");
            return Err(Rejection::new(ErrorCode::InvalidRequest, advice));
        }
    };
    let fixed = fixed
        .into_iter()
        .map(|(name, value)| setting(name, value, Source::ConfigurationFile).with_read_only(true));
    let dynamic = dynamic::OF_CLUSTER.iter().filter_map(|it| {
        let (value, source) = match admin.view.cluster.configs().of_cluster().get(&it.key) {
            Some(value) => (value.clone(), Source::AllBrokers),
            None => id.and_then(|_| unless_set(admin, of_controller, it))?,
        };
        let row = setting(&it.name, it.show(&it.name, &value), source);
        Some(row.with_config_type(types::of_dynamic(it) as i8))
    });
    Ok(fixed.chain(dynamic).chain(caps).collect())
}

/// The value of a dynamic setting that has not been set at run time.
fn unless_set(
    Admin { view, .. }: &Admin,
    of_controller: &Values,
    DynamicSetting { key, kind, .. }: &DynamicSetting,
) -> Option<(String, Source)> {
    let in_file = match kind {
        Kind::TopicDefault(config) => match view.cluster.founding_defaults()?.get(config.name) {
            Some(value) => value,
            None => return Some((config.value_in(&TopicSettings::default()), Source::Default)),
        },
        _ => view.config.settings.in_file.get(key).or(of_controller.get(key))?,
    };
    Some((in_file.clone(), Source::ConfigurationFile))
}

fn setting(name: &str, value: String, source: Source) -> Setting {
    Setting::default()
        .with_name(text(name))
        .with_config_type(types::of_name(name) as i8)
        .with_value(Some(text(value)))
        .with_config_source(source as i8)
        .with_documentation(None)
}
