//! The link processes that have registered with this node. They divide a link's partitions by this
//! list, and a wrong one costs only duplicate work or a delay.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// A process registers twice a second.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LinkProcesses(Mutex<BTreeMap<(String, u64), Instant>>);

impl LinkProcesses {
    pub fn register_process(&self, link_name: &str, process_id: Option<u64>) -> Vec<u64> {
        let mut times = self.0.lock().expect("a panic ends the process");
        times.retain(|_, time| time.elapsed() < REGISTRATION_TIMEOUT);
        times.extend(process_id.map(|id| ((link_name.into(), id), Instant::now())));
        times.keys().filter(|(name, _)| name == link_name).map(|(_, id)| *id).collect()
    }
}
