//! Fetch.

mod announcements;
mod confirmation;
mod forks;
mod pass;
mod request;
mod response;
mod workers;
