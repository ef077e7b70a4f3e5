//! Fetch.

mod confirmation;
mod delayed_reads;
mod forks;
mod pass;
mod read_ahead;
mod replays;
mod request;
mod response;
mod workers;

pub(crate) use self::delayed_reads::DelayedReads;
