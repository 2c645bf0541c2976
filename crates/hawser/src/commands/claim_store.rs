//! `hawser claim-store`: lets a cluster that may be a copy delete objects again.

use anyhow::{Context, Result, ensure};
use hawser_node::api;

use crate::remote::{Brokers, Target};
use crate::show;

#[derive(clap::Args)]
#[command(
    after_help = "This is your word that no other cluster with this one's id, such as the original of a \
                        clone, needs the objects in the store. It also covers a cluster that is stopped."
)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
}

pub fn run(Arguments { target }: &Arguments) -> Result<()> {
    let (mut brokers, mut claimed) = (Brokers::of(target)?, Vec::new());
    for id in brokers.ids() {
        let has_store = target.post(&brokers.http_port(id)?, api::STORE_CLAIM, &());
        if has_store.with_context(|| format!("broker {} cannot claim the store", id.0))? {
            claimed.push(id.0);
        }
    }
    ensure!(!claimed.is_empty(), "no running broker has a `tiering.url`");
    target.print(&claimed, |it| {
        format!("The store is claimed by broker {}, and objects are deleted again.", show::list(it))
    });
    Ok(())
}
