//! A disk, driven from outside: stories, and a seeded comparison with a model.

mod compaction;
mod corrupt;
mod damage;
mod faults;
mod fills;
mod forgery;
mod freeing;
mod gaps;
mod golden;
mod journal;
mod maintenance;
mod mending;
mod metadata;
mod model;
mod opening;
mod outlines;
mod real;
mod recovery;
mod resuming;
mod retention;
mod reuse;
mod rig;
mod search;
mod sharing;
mod sorting;
mod table;
