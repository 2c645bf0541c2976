//! What the command line asks a broker about mirrors. Only brokers have the secrets to reach a source.
//!
//! # Invariant
//!
//! No answer has a secret, and only a super user can make a broker connect to a new address.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hawser_mirror::calls::{Answer, Call};
use hawser_mirror::endings::Endings;
use hawser_mirror::history::{Digests, Wanted};
use hawser_mirror::progress::{About, DENIED_GROUPS, NO_TOPIC, Report};
use hawser_mirror::survey::Survey;
use hawser_mirror::topics::{self, Selector};
use hawser_model::Offset;
use hawser_model::metadata::{Cluster, Mirror, MirrorState, Permission, Source, Topic};
use hawser_model::mirroring;
use hawser_model::share::ShareSettings;
use hawser_protocol::peer::admin::MirrorChange;

use super::topics::describe;
use super::worker::{now, reach};
use super::{Mirrors, credentials, cuts, permits};
use crate::api::{MirrorPlan, NewMirror};
use crate::client::Remote;

impl Mirrors {
    /// One for each mirror, and for each deleted one that has left read-only topics.
    pub async fn reports(self: &Arc<Self>) -> Result<Vec<Report>> {
        let (mirrors, cluster) = (Arc::clone(self), self.home.latest_metadata().await?);
        let report = move || {
            let copies = cluster.topics().filter(|it| !it.is_set_aside());
            let copies = copies.filter_map(|it| Some(&it.mirrored()?.mirror));
            let names = BTreeSet::from_iter(cluster.mirrors().map(|it| &it.name).chain(copies));
            names.into_iter().map(|name| mirrors.report(&cluster, name)).collect()
        };
        Ok(self.home.helpers.spawn_blocking(report).await?)
    }

    fn report(&self, cluster: &Cluster, name: &str) -> Report {
        let worker = self.workers.lock().get(name).cloned();
        let copies = Vec::from_iter(topics::copies(cluster, name).map(|(it, _)| &*it.name));
        let about = cluster.mirror(name).map(|it| {
            // A promotion lifts none that is this cluster's own.
            let bans = it.permits.bans.iter().map(|(acl, _)| acl.clone());
            let (own, bans) = bans.partition(|acl| it.permits.own_acls.contains(acl));
            let own = Vec::into_iter(own).filter(|acl| acl.rule.permission == Permission::Deny);
            About {
                state: it.state,
                from: it.source.bootstrap.clone(),
                selection: it.selection.clone(),
                bans,
                closing: own.chain(hawser_mirror::bans::closing(&it.permits, &copies)).collect(),
                surplus: mirroring::surplus(it, cluster),
                findings: it.findings.clone(),
                is_exposed: it.source.is_exposed(),
            }
        });
        let topics = topics::copies(cluster, name)
            .map(|(topic, it)| (topic.name.clone(), it.clone()))
            .collect();
        let tails = worker.as_ref().map(|it| it.tails(cluster)).unwrap_or_default();
        let known =
            worker.map(|it| (it.lags(), it.equal(cluster), it.troubles(), it.moved.lock().clone()));
        let (lag, equal, troubles, moved) = known.unwrap_or_default();
        let origins = cluster.topics().filter_map(|it| Some((&it.name, it.origin.as_ref()?)));
        let promoted =
            origins.filter(|(_, it)| it.mirror == name && it.is_promoted && copies.is_empty());
        let forks = promoted.map(|(topic, it)| (topic.clone(), it.forks.clone())).collect();
        let closed = self.closed_ends(cluster, name);
        Report {
            name: name.to_owned(),
            about,
            topics,
            lag,
            equal,
            troubles,
            moved,
            forks,
            closed,
            tails,
            lacking: self.lacking(cluster, name),
        }
    }

    /// See [`Report::lacking`].
    fn lacking(&self, cluster: &Cluster, name: &str) -> Vec<String> {
        let copied = topics::led(cluster, name, self.home.id).filter(|it| !it.1.0.is_closure());
        let (names, led): (Vec<_>, Vec<_>) =
            copied.map(|(it, (_, index), led)| ((&it.name, index), led)).unzip();
        if led.is_empty() {
            return Vec::new();
        }
        // A broker that does not answer has stopped, and vouches for none.
        let are_lacking = match self.home.call(Call::FindLacking(led)).blocking_recv() {
            Ok((Answer::Logs(logs), _)) => Vec::from_iter(logs.iter().map(Option::is_some)),
            _ => vec![true; names.len()],
        };
        let lacking = names.into_iter().zip(are_lacking).filter(|it| it.1);
        lacking.map(|((topic, index), _)| format!("{topic}-{index}")).collect()
    }

    /// See [`Report::closed`].
    fn closed_ends(
        &self,
        cluster: &Cluster,
        name: &str,
    ) -> BTreeMap<String, BTreeMap<u32, Offset>> {
        let closed =
            topics::led(cluster, name, self.home.id).filter(|(_, (id, _), _)| id.is_closure());
        let (names, led): (Vec<_>, Vec<_>) =
            closed.map(|(it, (_, index), led)| ((&it.name, index), led)).unzip();
        let mut ends = BTreeMap::<_, BTreeMap<_, _>>::new();
        if !led.is_empty()
            && let Ok((Answer::Logs(logs), _)) = self.home.call(Call::Peek(led)).blocking_recv()
        {
            for ((topic, index), log) in names.into_iter().zip(logs) {
                ends.entry(topic.clone()).or_default().extend(log.map(|it| (index, it.end)));
            }
        }
        ends
    }

    /// The caller must be a super user.
    pub async fn digests(
        self: &Arc<Self>,
        source: Source,
        wanted: Vec<Wanted>,
    ) -> Result<Vec<Option<Digests>>> {
        self.ask_source(move |_, _| {
            Remote::find(source.bootstrap.clone(), credentials(&source)?)?.digests(&wanted)
        })
        .await
    }

    pub async fn survey_source(self: &Arc<Self>, name: String, is_full: bool) -> Result<Survey> {
        self.ask_source(move |mirrors, cluster| {
            let mirror =
                cluster.mirror(&name).with_context(|| format!("there is no mirror '{name}'"))?;
            let (mut source, selector) = reach(&mirrors.home, mirror)?;
            source.reads_share_groups = mirrors.home.serves_share_groups(cluster);
            let takes_topic = |topic: &str, it: &_| selector.covers((cluster, &name), topic, it);
            let takes_group = |it: &str| selector.takes_group(it);
            let (catalog, doubt) = source.agreed_catalog(takes_topic)?;
            let sight = source.check_sight_of_groups(&mirror.selection.groups);
            let hidden = source.find_hidden_topics(&selector, &catalog);
            let blind_spots = blind_spots(&hidden, &sight);
            let unserved = source.unserved_groups((cluster, None), takes_group);
            // Before the offsets, so that those include whatever has ceased to be pending.
            let pending = sight.and_then(|_| match is_full {
                true => source.pending_groups(&catalog, takes_group),
                false => Ok(BTreeSet::new()),
            });
            let began = now();
            let mut survey =
                Survey { doubt, blind_spots, ..source.survey(takes_topic, takes_group)? };
            // So all that a status has found to be copied is known to be whole.
            let worker = mirrors.workers.lock().get(&name).cloned();
            worker.map(|it| cuts::add_round(&it, cluster, began, &survey.topics));
            if is_full {
                survey.finished_early = source.count_finished_early(&survey);
            }
            let pending = pending.map(|it| survey.pending = it);
            match pending.and(unserved) {
                Ok(unserved) => survey.unserved_groups = unserved,
                Err(why) => _ = survey.groups_failure.get_or_insert(format!("{why:#}")),
            }
            let configs = hidden
                .and_then(|_| source.check_agreed_retention(&catalog))
                .and_then(|()| super::topics::check_configs(&mut source, cluster, &name));
            let settings_problem =
                match configs.and_then(|()| permits::uncopied(&mut source, cluster, &name)) {
                    Ok(due) => due.map(|_| "some ACLs or quotas have yet to be copied".to_owned()),
                    Err(why) => Some(format!("{why:#}")),
                };
            Ok(Survey { settings_problem, ..survey })
        })
        .await
    }

    /// Records the latest cuts that this broker knows of.
    pub async fn record_cuts(self: &Arc<Self>, name: String) -> Result<()> {
        let cluster = self.home.latest_metadata().await?;
        let Some(worker) = self.workers.lock().get(&name).cloned() else { return Ok(()) };
        self.home.helpers.spawn_blocking(move || cuts::record_latest(&worker, &cluster)).await?
    }

    /// See [`cuts::endings`].
    pub async fn endings(
        self: &Arc<Self>,
        name: String,
    ) -> Result<BTreeMap<String, BTreeMap<u32, Endings>>> {
        let (home, cluster) = (Arc::clone(&self.home), self.home.latest_metadata().await?);
        Ok(self.home.helpers.spawn_blocking(move || cuts::endings(&home, &cluster, &name)).await?)
    }

    /// Has these topics compared with their sources again.
    pub fn doubt(&self, topics: &BTreeSet<String>) {
        let workers = self.workers.lock().clone();
        for (worker, cluster) in workers.values().filter_map(|it| Some((it, it.cluster()?))) {
            let copies = topics::copies(&cluster, &worker.mirror.name).map(|(it, _)| it);
            for (id, _) in copies.filter(|it| topics.contains(&it.name)).flat_map(Topic::partitions)
            {
                worker.trust.lock().doubt(id, now());
            }
        }
    }

    /// The caller must be a super user.
    pub async fn create(self: &Arc<Self>, new: NewMirror) -> Result<MirrorPlan> {
        self.ask_source(move |mirrors, cluster| {
            let NewMirror { name, source, selection, is_plan } = new;
            // The copies would bind every client, and nobody could log in to remove them.
            ensure!(
                !selection.acls || mirrors.home.has_logins,
                "ACLs need authentication, so leave out --acls"
            );
            mirrors.home.seal.demand_for(cluster, &source)?;
            Topic::check_name(&name).map_err(anyhow::Error::msg)?;
            let selector = Selector::new(&selection).map_err(anyhow::Error::msg)?;
            let mut remote = Remote::find(source.bootstrap.clone(), credentials(&source)?)?;
            remote.reads_share_groups = mirrors.home.serves_share_groups(cluster);
            let own = cluster.metadata_log_id().map(|it| format!("/{it}"));
            ensure!(
                own.is_none_or(|it| !remote.cluster().ends_with(&it)),
                "--from leads to this very cluster"
            );
            let mut plan = plan(
                &mut remote,
                &selector,
                (cluster, mirrors.home.share_groups.as_ref()),
                (&name, &selection.groups),
            )?;
            let (permits, remarks) = permits::read(&mut remote, &selection, cluster)?;
            plan.surplus = mirroring::surplus_of(&permits, cluster, &selection);
            plan.remarks.extend(remarks.into_iter().map(|it| (it, Vec::new())));
            if !is_plan {
                let (source_cluster, state) = (remote.cluster().to_owned(), MirrorState::Running);
                let mirror = Mirror {
                    name: name.clone(),
                    source: mirrors.home.seal.close(cluster, source),
                    source_cluster,
                    selection,
                    state,
                    permits: Default::default(),
                    findings: Default::default(),
                };
                for outcome in mirrors.home.change(&name, MirrorChange::Create(mirror.into()))? {
                    outcome.map_err(|why| anyhow::anyhow!(why.message))?;
                }
            }
            Ok(plan)
        })
        .await
    }

    /// A source that hangs must not use up the threads that also hash passwords and look up names.
    async fn ask_source<T: Send + 'static>(
        self: &Arc<Self>,
        act: impl FnOnce(&Self, &Cluster) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn = Arc::clone(&self.turns).acquire_owned().await?;
        let (mirrors, cluster) = (Arc::clone(self), self.home.latest_metadata().await?);
        self.home.helpers.spawn_blocking(move || (act(&mirrors, &cluster), turn).0).await?
    }
}

/// See [`Survey::blind_spots`]. Takes what [`Remote::find_hidden_topics`] and [`Remote::check_sight_of_groups`] have found.
fn blind_spots(hidden: &Result<Option<&str>>, sight: &Result<bool>) -> Vec<String> {
    let groups = matches!(sight, Ok(false)).then_some(DENIED_GROUPS);
    hidden.iter().flatten().copied().chain(groups).map(str::to_owned).collect()
}

fn plan(
    source: &mut Remote,
    selector: &Selector,
    (cluster, settings): (&Cluster, Option<&ShareSettings>),
    (mirror, pattern): (&str, &str),
) -> Result<MirrorPlan> {
    let mut catalog = source.catalog(None)?;
    catalog.retain(|name, it| selector.covers((cluster, mirror), name, it));
    let (groups, failure) = source.group_offsets(|it| selector.takes_group(it))?;
    let taken = catalog.keys().map(String::as_str).filter(|it| cluster.topic_named(it).is_some());
    let mut promoted = source.origins(&Vec::from_iter(taken))?;
    promoted.retain(|_, it| it.is_promoted);
    let mut plan = MirrorPlan { promoted, ..MirrorPlan::default() };
    let mut replacing = catalog.clone();
    replacing.retain(|name, _| plan.promoted.contains_key(name));
    for (name, described) in describe(source, cluster, &replacing)? {
        let remarks = described.map_or_else(|why| vec![format!("{why:#}")], |it| it.1);
        plan.remarks_if_reversed.insert(name, remarks);
    }
    let mut remark = |what: String, topic: Option<&String>| {
        plan.remarks.entry(what).or_default().extend(topic.cloned());
    };
    if catalog.is_empty() {
        remark(NO_TOPIC.to_owned(), None);
    }
    catalog.retain(|name, it| {
        let is_free = cluster.topic_named(name).is_none()
            || topics::copy_of(cluster, mirror, name, it).is_some();
        if !is_free {
            remark(
                "not copied, since this cluster has another topic of that name".into(),
                Some(name),
            );
        }
        is_free
    });
    let mut topics = BTreeMap::new();
    for (_, described) in describe(source, cluster, &catalog)? {
        match described {
            Ok((topic, remarks)) => {
                remarks.into_iter().for_each(|it| remark(it, Some(&topic.name)));
                topics.insert(topic.name, topic.partitions);
            }
            Err(why) => remark(format!("{why:#}, so it is not copied"), None),
        }
    }
    let sight = source.check_sight_of_groups(pattern);
    let hidden = source.find_hidden_topics(selector, &catalog);
    let unseen =
        blind_spots(&hidden, &sight).into_iter().chain(hidden.err().map(|why| format!("{why:#}")));
    unseen.for_each(|it| remark(format!("this will hold up the promotion: {it}"), None));
    let unserved = source.unserved_groups((cluster, settings), |it| selector.takes_group(it));
    unserved.iter().flatten().for_each(|(name, kind)| remark(kind.describe(name), None));
    let failure = failure.or(sight.err()).or(unserved.err());
    failure.inspect(|why| remark(format!("some groups cannot be read: {why:#}"), None));
    let groups =
        groups.into_iter().filter(|(_, it)| it.keys().any(|name| topics.contains_key(name)));
    Ok(MirrorPlan { groups: groups.map(|(name, _)| name).collect(), topics, ..plan })
}
