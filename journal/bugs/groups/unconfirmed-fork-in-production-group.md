# Without the controller, a fork's consumer entered production's group

**Found by** the design of scopes, which recorded the gap. The independent test of known bugs reproduced it.

**Symptom.** A subscription to a topic and a fork joined production's empty group. It took partitions from later members, and could fence one fatally.

**Cause.** An empty primary scope accepted unconfirmed names, so that a production application with a deleted topic could start without the controller.

**Fix.** It refuses them with `COORDINATOR_LOAD_IN_PROGRESS`. Without the controller, a fork and a missing name look the same. Names that members of the
scope already subscribe to stay exempt, and were confirmed when the first of them joined.

**Tests.** `unconfirmed_name_does_not_enter_an_empty_production_group`, under both protocols.

**Cost.** While the controller is down, a production group without members cannot start with a subscription that names a missing topic.
