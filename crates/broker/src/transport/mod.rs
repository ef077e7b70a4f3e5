//! A connection's bytes: framing, the order of responses, paced output and the shutdown. Nothing here
//! knows the body of a request.

mod output;
mod pipeline;
mod reader;
mod shutdown;

pub(crate) use self::output::{FORK_WRITE_TIMEOUT, Output};
pub(crate) use self::pipeline::{MAX_PIPELINED_REQUESTS, Pipeline};
pub(crate) use self::reader::{MAX_REQUEST_SIZE, RawRequest, RequestReader};
pub(crate) use self::shutdown::{DRAIN_IDLE_TIMEOUT, Shutdown};
