//! Fetch.

mod announcements;
mod forks;
mod pass;
mod request;
mod response;
mod workers;
