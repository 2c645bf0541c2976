//! Runs commands as a state machine. Each operation is an `async fn` that waits only for the store, so
//! the same commands and responses, in the same order, always give the same outputs.

use std::cell::RefCell;
use std::rc::Rc;

use futures::executor::LocalPool;
use hawser_model::Nonce;

use crate::command::{Command, Failure, Reply};
use crate::horizons::Vouched;
use crate::objects::{Limits, Objects, histories, listing};
use crate::read_ahead::{ReadAhead, spawn};
use crate::store::{Call, Request, Response, StoreError};
use crate::{doubts, horizons, losses, read, search, unended, write};

/// Pairs a command with its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Job(pub u64);

#[derive(Debug)]
pub enum Output {
    /// A request for the store. Each must be given to [`Tiering::answer`] in the end.
    Call(Call, Request),
    Done(Job, Result<Reply, Failure>),
}

pub struct Tiering {
    tasks: LocalPool,
    objects: Rc<Objects>,
    read_ahead: Rc<ReadAhead>,
    /// `None` while it is being replaced.
    vouched: Rc<RefCell<Option<Vouched>>>,
    done: Rc<RefCell<Vec<Output>>>,
}

impl Tiering {
    /// `boot` must differ from that of every other process that writes to the store.
    pub fn new(limits: Limits, boot: Nonce) -> Self {
        let tasks = LocalPool::new();
        let read_ahead = Rc::new(ReadAhead::new(tasks.spawner()));
        Self {
            tasks,
            objects: Rc::new(Objects::new(limits, boot)),
            read_ahead,
            vouched: Rc::new(Some(Vouched::default()).into()),
            done: Rc::default(),
        }
    }

    pub fn submit(&mut self, job: Job, command: Command) {
        let (objects, read_ahead) = (self.objects.clone(), self.read_ahead.clone());
        let (vouched, done) = (self.vouched.clone(), self.done.clone());
        spawn(&self.tasks.spawner(), async move {
            let result = execute(&objects, &read_ahead, &vouched, command).await;
            done.borrow_mut().push(Output::Done(job, result));
        });
    }

    pub fn answer(&mut self, call: Call, response: Result<Response, StoreError>) {
        self.objects.port.answer(call, response);
    }

    /// Does all that can be done with the commands and responses so far.
    pub fn run(&mut self) -> Vec<Output> {
        self.tasks.run_until_stalled();
        let mut outputs = self.done.take();
        while let Some((call, request)) = self.objects.port.next_call() {
            outputs.push(Output::Call(call, request));
        }
        outputs
    }

    /// Runs one command to its end, over a store that answers at once. No other may be under way.
    pub fn complete(
        &mut self,
        command: Command,
        mut store: impl FnMut(&Request) -> Result<Response, StoreError>,
    ) -> Result<Reply, Failure> {
        self.submit(Job(0), command);
        let (mut outputs, mut outcome) = (self.run(), None);
        while !outputs.is_empty() {
            for output in outputs {
                match output {
                    Output::Call(call, request) => self.answer(call, store(&request)),
                    Output::Done(_, result) => outcome = Some(result),
                }
            }
            outputs = self.run();
        }
        outcome.expect("a command waits only for the store")
    }

    /// The memory that cached heads and blocks take, counting those that are on their way.
    pub fn cache_bytes(&self) -> usize {
        self.objects.cache.bytes()
    }
}

async fn execute(
    objects: &Rc<Objects>,
    read_ahead: &ReadAhead,
    vouched: &RefCell<Option<Vouched>>,
    command: Command,
) -> Result<Reply, Failure> {
    match command {
        Command::Write(it) => write::write(objects, *it).await.map(Reply::Written),
        Command::Read { manifest, range, max_bytes } => {
            read::read(objects, read_ahead, manifest, range, max_bytes as usize).await
        }
        Command::FindTime { manifest, range, query } => {
            search::find_time(objects, manifest, range, query).await.map(Reply::FoundTime)
        }
        Command::FindEpoch { manifest, epoch } => {
            search::find_epoch(objects, manifest, epoch).await
        }
        Command::List { manifest, from, most } => {
            search::oldest(objects, manifest, from, most as usize).await.map(Reply::Listed)
        }
        Command::Histories { folder, partition } => {
            let (histories, unreadable) = histories::find(objects, folder, partition).await?;
            Ok(Reply::Histories { histories, unreadable })
        }
        Command::Withheld { manifest } => {
            let head = objects.root(manifest).await;
            head.map(|it| Reply::Withheld(unended::withheld(&it)))
        }
        Command::Swept { manifest, start } => {
            losses::swept_end(objects, manifest, start).await.map(Reply::Swept)
        }
        Command::Loss { manifest, at } => losses::at(objects, manifest, at).await.map(Reply::Loss),
        Command::Sweep { manifest } => {
            listing::sweep(objects, manifest).await.map(|()| Reply::Done)
        }
        Command::Verify { manifest, at } => losses::verify_at(objects, manifest, at).await,
        Command::Vouch { broker, horizons } => {
            horizons::vouch(objects, vouched, broker, horizons).await;
            Ok(Reply::Done)
        }
        Command::Doubts { folder, plan, is_forked, given_up } => {
            Box::pin(doubts::find(objects, (folder, &plan), is_forked, &given_up))
                .await
                .map(Reply::Doubts)
        }
        Command::Topics => listing::topics(objects).await.map(Reply::Topics),
        Command::Purge { folder } => listing::purge(objects, folder).await.map(|()| Reply::Done),
    }
}
