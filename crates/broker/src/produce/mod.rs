//! Produce.

mod request;
mod response;
mod sequence_only;
mod sources;
