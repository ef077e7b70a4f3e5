//! Produce.

mod new_epoch;
mod request;
mod response;
mod sequence_only;
mod sources;
