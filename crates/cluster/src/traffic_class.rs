//! The two classes of work.

use forklog_env::Pool;
use forklog_replication::{Channel, Priority};

/// Whose work a request is. It decides the threads, queues, caches and connections that it uses.
#[forklog_encoding::wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    Production = 0,
    Fork = 1,
}

impl TrafficClass {
    pub fn get_priority(self) -> Priority {
        match self {
            Self::Production => Priority::High,
            Self::Fork => Priority::Low,
        }
    }

    /// The pool for work that is too slow for the production threads.
    pub fn get_worker_pool(self) -> Pool {
        match self {
            Self::Production => Pool::Background,
            Self::Fork => Pool::Fork,
        }
    }

    pub fn get_rpc_channel(self) -> Channel {
        match self {
            Self::Production => Channel::ControlRpc,
            Self::Fork => Channel::ForkRpc,
        }
    }
}
