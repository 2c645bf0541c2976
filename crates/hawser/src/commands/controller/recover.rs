//! `hawser controller recover`: consents to what the controllers say that they would give up.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_model::NodeId;
use hawser_protocol::peer::admin::{MetadataWait, Recovery, Reply, Request};

use crate::remote::Target;
use crate::show;

const POLL_INTERVAL: Duration = Duration::from_millis(300);
/// Several times what controllers that have just started take to find out what they wait for.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Of two histories of the metadata, go on with this broker's. The other's disks are refused
    #[arg(long, value_name = "BROKER")]
    from: Option<u32>,
    /// Ask at this HTTP address of a broker, if no Kafka port is open
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
}

pub fn run(mut target: Target, Arguments { from, http }: &Arguments) -> Result<()> {
    let (began, http) = (Instant::now(), http.as_deref());
    let (mut consent, mut undone) = (None::<Recovery>, Vec::new());
    loop {
        // The recovery may change which history the brokers say that they have.
        target.forget_cluster();
        let pending = match wait_of(&target, http, &mut undone) {
            Err(error) if consent.is_none() && !is_refused_connection(&error) => return Err(error),
            Err(error) => format!("{error:#}"),
            Ok(None) => break,
            Ok(Some(wait)) => {
                let chosen = consent.as_ref().and_then(|it| it.from);
                let is_still_refused = wait.histories.iter().any(|it| Some(it.1) == chosen);
                if wait.is_refusal
                    && consent.is_some()
                    && !is_still_refused
                    && wait.recovery != consent
                {
                    eprintln!("{}", wait.text);
                    break;
                }
                let next = consent_to(&wait, *from, consent.as_ref())?;
                if next.is_some() && next != consent && !gives_up_more(&next, &consent) {
                    eprintln!("accepting that {}", wait.text);
                    consent = next;
                }
                wait.text
            }
        };
        ensure!(began.elapsed() < TIMEOUT, "the controllers have not recovered: {pending}");
        if let Some(consent) = consent.clone() {
            // It is repeated, and the next status shows any lasting failure.
            let _ = target.ask_via(http, &Request::Recover(consent.into()));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    target.print(&consent, |consent| match consent {
        Some(_) => "A controller is active. See `hawser status` for the partitions.".to_owned(),
        None => "A controller is active, and has nothing to recover.".to_owned(),
    });
    if let Some(consent) = consent {
        // Only a choice gives up a history. After any other consent, the list may be an earlier recovery's.
        undone.retain(|_| consent.from.is_some());
        undone.into_iter().chain(describe_unseen(&consent)).for_each(|it| {
            match it.ends_with(MetadataWait::KEPT) {
                true => eprintln!("kept: {it}. Delete it again if it had been deleted there"),
                false => eprintln!("undone: {it}"),
            }
        });
    }
    Ok(())
}

fn describe_unseen(consent: &Recovery) -> Option<String> {
    let unseen = match &consent.without[..] {
        [] => consent
            .undone
            .map(|_| "that a disk has seen, and of which no copy was at hand".to_owned()),
        nodes => Some(format!("that only node {} had stored", show::list(nodes))),
    };
    Some(format!(
        "any change {}. No node at hand can list those, so check topics, users, ACLs and retention",
        unseen?
    ))
}

/// For `hawser resume`: lets restarted controllers go on, if they wait only for these brokers, and
/// perhaps for those that show `empty_disks`.
pub fn start_without(
    target: &Target,
    http: Option<&str>,
    brokers: &[NodeId],
    empty_disks: bool,
) -> Result<()> {
    let began = Instant::now();
    while let Reply::Waiting(wait) = target.ask_via(http, &Request::Status)? {
        let emptied = wait.emptied.iter().filter(|_| empty_disks);
        let without = brokers.iter().chain(emptied).copied().collect();
        let consent = Recovery { without, ..Recovery::default() };
        let is_enough = wait.is_precaution && wait.recovery.iter().all(|it| consent.covers(it));
        ensure!((is_enough || !wait.has_a_command()) && began.elapsed() < TIMEOUT, "{}", wait.text);
        if is_enough {
            target.ask_via(http, &Request::Recover(consent.into()))?;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    let is_shut = || target.ask(&Request::Status).is_err_and(|it| is_refused_connection(&it));
    while http.is_some() && began.elapsed() < TIMEOUT && is_shut() {
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// `None` if a controller is active, and refuses nobody. An active one also says what was `undone`.
fn wait_of(
    target: &Target,
    http: Option<&str>,
    undone: &mut Vec<String>,
) -> Result<Option<MetadataWait>> {
    match target.ask_via(http, &Request::Status)? {
        Reply::Waiting(wait) => {
            undone.clone_from(&wait.undone_by_recovery);
            Ok(Some(*wait))
        }
        Reply::Status(status) => {
            *undone = status.undone_by_recovery;
            Ok(status.metadata_wait.filter(|it| it.is_refusal))
        }
        other => bail!("the controller gave an unexpected answer: {other:?}"),
    }
}

/// A broker that has just started opens its port only once the controllers have said that they wait.
fn is_refused_connection(error: &anyhow::Error) -> bool {
    let cause = error.root_cause().downcast_ref::<std::io::Error>();
    cause.is_some_and(|it| it.kind() == std::io::ErrorKind::ConnectionRefused)
}

/// `None` if no consent would help yet. A history that was chosen in the `earlier` consent stays so.
fn consent_to(
    wait: &MetadataWait,
    broker: Option<u32>,
    earlier: Option<&Recovery>,
) -> Result<Option<Recovery>> {
    if !wait.has_a_command() {
        return Ok(None);
    }
    let from = match (earlier.and_then(|it| it.from), broker) {
        (Some(chosen), _) => chosen,
        (None, Some(broker)) => {
            let named = wait.histories.iter().find(|it| it.0.get() == broker);
            named
                .with_context(|| format!("broker {broker} offers no other history: {}", wait.text))?
                .1
        }
        (None, None) => match wait.recovery.clone().context(wait.text.clone())? {
            Recovery { from: Some(only), .. } => only,
            needed => return Ok(Some(needed)),
        },
    };
    let term = earlier.filter(|it| it.from.is_some()).map_or(wait.term, |it| it.term);
    Ok(Some(Recovery { from: Some(from), term, ..wait.recovery.clone().unwrap_or_default() }))
}

/// The operator has run the command for the brokers that were missing at first, and not for one that
/// falls silent meanwhile. A choice between histories has named none yet. Nor was it run for a change
/// of which another controller had a copy.
fn gives_up_more(next: &Option<Recovery>, earlier: &Option<Recovery>) -> bool {
    let (Some(next), Some(earlier)) = (next, earlier) else { return false };
    let has_named_them = earlier.from.is_none() || !earlier.without.is_empty();
    has_named_them && !earlier.covers(next)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_that_falls_silent_during_the_command_is_not_given_up() {
        let without = |ids: &[u32]| {
            let without = ids.iter().copied().map(NodeId::new).collect();
            Some(Recovery { without, ..Recovery::default() })
        };
        assert!(gives_up_more(&without(&[1, 3]), &without(&[1])));
        assert!(!gives_up_more(&without(&[1]), &without(&[1, 3])));
        assert!(!gives_up_more(&without(&[1, 3]), &None));
    }
}
