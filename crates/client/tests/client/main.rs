//! Tests of the client against an in-process fake cluster, in virtual time.

mod consumer;
mod fake_cluster;
mod group;
mod producer;
mod requests;
mod slow_transfers;
