//! Fetch.

mod admission;
mod confirmation;
mod delayed_reads;
mod dirty_slots;
mod forks;
mod pass;
mod read_ahead;
mod replays;
mod request;
mod response;
mod session;
mod sources;
mod workers;

pub(crate) use self::request::Fetcher;
