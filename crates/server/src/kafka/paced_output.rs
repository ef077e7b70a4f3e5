//! Writes large responses in slices, so that production's packets and tasks get in between.

use std::io;
use std::time::Duration;

use tokio::io::AsyncWrite;
use tokio::time::{Instant, timeout};

use super::connection::Connection;
use crate::forks::ForkWork;
use crate::node::TrafficClass;

const SLICE_SIZE: usize = 128 << 10;
/// A fork reader that takes no slice for this long loses its connection, and so returns its share of
/// the response memory.
pub(super) const FORK_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same while other readers wait for that memory.
const CONTENDED_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// A shorter response is covered by the cost of its request.
const MIN_PACED_SIZE: usize = 4 << 10;

impl Connection {
    /// `class` is that of the pool that runs the connection.
    pub(super) async fn write_response(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
        class: TrafficClass,
    ) -> io::Result<()> {
        let _permit = self.response_permit.take();
        if class == TrafficClass::Fork && self.output.len() >= MIN_PACED_SIZE {
            Box::pin(self.write_fork_response(writer)).await?;
        }
        while self.output.len() > SLICE_SIZE {
            self.output.write_until(writer, self.output.len() - SLICE_SIZE).await?;
            tokio::task::yield_now().await;
        }
        self.output.write_to(writer).await
    }

    async fn write_fork_response(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let (admission, output) = (&self.client.node.admission, &mut self.output);
        while !output.is_empty() {
            let byte_count = output.len().min(SLICE_SIZE);
            let work = ForkWork::Response { byte_count };
            admission.pacer.admit_work(self.client.principal.key, work).await;
            let (remaining_size, start_time) = (output.len() - byte_count, Instant::now());
            while timeout(CONTENDED_WRITE_TIMEOUT, output.write_until(writer, remaining_size))
                .await
                .ok()
                .transpose()?
                .is_none()
            {
                if admission.is_response_memory_exhausted()
                    || start_time.elapsed() >= FORK_WRITE_TIMEOUT
                {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        Ok(())
    }
}
