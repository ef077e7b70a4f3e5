//! Charges a principal for the time that its calls take on the replication thread.

use std::sync::Arc;

use forklog_cluster::TrafficClass;
use tokio::time::Instant;

use crate::admission::Admission;
use crate::work_pacer::ForkWork;

/// Move it into the call. It takes no lock, and does nothing for production.
pub struct CallMeter(Option<(Arc<Admission>, u64)>);

/// Charges the time until it is dropped.
pub struct CallTimer<'a> {
    admission: &'a Admission,
    principal_key: u64,
    start_time: Instant,
}

impl CallMeter {
    pub fn new(admission: &Arc<Admission>, class: TrafficClass, principal_key: u64) -> Self {
        Self((class == TrafficClass::Fork).then(|| (admission.clone(), principal_key)))
    }

    pub fn start_timer(&self) -> Option<CallTimer<'_>> {
        let (admission, principal_key) = self.0.as_ref()?;
        Some(CallTimer { admission, principal_key: *principal_key, start_time: Instant::now() })
    }
}

impl Drop for CallTimer<'_> {
    fn drop(&mut self) {
        let work = ForkWork::ReplicationCall { duration: self.start_time.elapsed() };
        self.admission.pacer.charge_work(self.principal_key, work);
    }
}
