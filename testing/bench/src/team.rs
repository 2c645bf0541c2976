//! Lets several machines generate one load together, when one machine is too few.
//!
//! # Invariant
//!
//! Every generator runs the same command, and learns from each exchange what all the others learn.
//! They therefore make the same decisions in the same order, and none has to instruct another.

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::admin::{persist, resolve};

#[derive(Clone, Debug, Default, Args)]
pub struct TeamOptions {
    /// How many machines run this same command, and share its load.
    #[arg(long, requires_all = ["place", "meet", "bootstrap"])]
    generators: Option<u32>,
    /// Which of those generators this is, counting from 0.
    #[arg(long, requires = "generators")]
    place: Option<u32>,
    /// Where generator 0 waits for the others.
    #[arg(long, value_name = "HOST:PORT", requires = "generators")]
    meet: Option<String>,
}

#[derive(Clone)]
pub struct Team {
    pub place: u32,
    pub size: u32,
    /// The first generator has one to each of the others, and they have one to it.
    links: Arc<Mutex<Vec<BufReader<TcpStream>>>>,
}

impl TeamOptions {
    pub fn gather(&self) -> Result<Team> {
        let (Some(size), Some(place), Some(meet)) = (self.generators, self.place, &self.meet)
        else {
            return Ok(Team::alone());
        };
        ensure!(place < size, "--place must be less than --generators");
        let address = resolve(meet)?;
        let streams: Vec<_> = if place == 0 {
            let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, address.port()))?;
            listener.incoming().take(size as usize - 1).collect::<Result<_, _>>()?
        } else {
            vec![persist(|| Ok(TcpStream::connect(address)?))?]
        };
        streams.iter().try_for_each(|stream| stream.set_nodelay(true))?;
        let links = Mutex::new(streams.into_iter().map(BufReader::new).collect());
        Ok(Team { place, size, links: links.into() })
    }
}

impl Team {
    pub fn alone() -> Self {
        Self { place: 0, size: 1, links: Arc::default() }
    }

    /// This generator's share of so many numbered things, such as producers or partitions.
    pub fn share(&self, count: u32) -> impl Iterator<Item = u32> + Clone + use<> {
        (self.place..count).step_by(self.size as usize)
    }

    /// Waits for every generator to contribute, and returns all the contributions.
    pub fn exchange<T: Serialize + DeserializeOwned>(&self, ours: T) -> Result<Vec<T>> {
        let mut links = self.links.lock();
        if self.place > 0 {
            send(&mut links[0], &ours)?;
            return receive(&mut links[0]);
        }
        let all = [Ok(ours)].into_iter().chain(links.iter_mut().map(receive));
        let all: Vec<T> = all.collect::<Result<_>>()?;
        links.iter_mut().try_for_each(|link| send(link, &all))?;
        Ok(all)
    }

    /// Has the first generator do something for all, and gives each of them the outcome.
    pub fn once<T: Serialize + DeserializeOwned>(
        &self,
        act: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let ours = Vec::from_iter((self.place == 0).then(act).transpose()?);
        self.exchange(ours)?.into_iter().flatten().next().context("no generator has --place 0")
    }
}

fn send(link: &mut BufReader<TcpStream>, message: &impl Serialize) -> Result<()> {
    Ok(link.get_mut().write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

fn receive<T: DeserializeOwned>(link: &mut BufReader<TcpStream>) -> Result<T> {
    let line = link.lines().next().context("another generator has failed; its output says why")?;
    Ok(serde_json::from_str(&line?)?)
}
