//! The traffic classes and the admission of forks, for the HTTP server.

use crate::controller::TopicKey;
use crate::forks::{ForkWork, ResponsePermit, Target};
use crate::node::TrafficClass;
use crate::{NodeHandle, Principal};

impl NodeHandle {
    /// Whether an append to `name`, or an unfiltered read of it, is in the production class.
    pub fn is_production_work(&self, principal: &Principal, name: &str) -> bool {
        let topic = self.0.find_topic(&TopicKey::Name(name.to_owned()));
        topic.is_some_and(|topic| {
            principal.get_class(&Target::Topic(topic)) == TrafficClass::Production
        })
    }

    /// Waits until the principal may do `work`. Call it on the fork pool.
    pub async fn admit_fork_work(&self, principal: &Principal, work: ForkWork) {
        self.0.admission.pacer.admit_work(principal.key, work).await;
    }

    /// Takes the principal's share of the memory for fork responses. Call it on the fork pool.
    pub async fn reserve_fork_memory(
        &self,
        principal: &Principal,
        byte_count: usize,
    ) -> ResponsePermit {
        self.0.admission.admit_response(principal.key, byte_count).await
    }
}
