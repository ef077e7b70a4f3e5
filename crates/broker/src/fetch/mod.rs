//! Fetch.

mod admission;
mod coalescing;
mod confirmation;
mod delayed_reads;
mod dirty_slots;
mod followers;
mod forks;
mod pass;
mod read_ahead;
mod redirects;
mod replays;
mod request;
mod response;
mod session;
mod session_memory;
mod sources;
mod workers;

pub(crate) use self::coalescing::FetchCoalescer;
pub(crate) use self::request::Fetcher;
