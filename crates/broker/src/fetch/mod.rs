//! Fetch.

mod announcements;
mod confirmation;
mod forks;
mod pass;
mod read_ahead;
mod replays;
mod request;
mod response;
mod workers;
