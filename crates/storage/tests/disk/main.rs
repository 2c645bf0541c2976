//! A disk, driven from outside: stories, and a seeded comparison with a model.

mod compaction;
mod corrupt;
mod damage;
mod faults;
mod forgery;
mod freeing;
mod gaps;
mod golden;
mod journal;
mod maintenance;
mod mending;
mod model;
mod opening;
mod outlines;
mod real;
mod recovery;
mod resuming;
mod retention;
mod rig;
mod search;
mod sorting;
