//! Produce. A request becomes one Raft entry in each shard that it touches. [`ProduceSession`] passes it
//! through five stages: [`resolve`], [`admit`], [`validate`], [`propose`] and [`respond`].

mod admit;
mod forwarding;
mod interruptions;
mod new_epoch;
mod outcome;
mod propose;
mod refused_transaction;
mod request_age;
mod resolve;
mod respond;
mod retries;
mod sequence_only;
mod session;
mod sources;
mod transaction;
mod validate;

pub(crate) use self::outcome::ProduceOutcome;
pub(crate) use self::session::ProduceSession;
