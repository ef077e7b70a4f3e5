# Short-lived topics keep replicas moving (open)

**Found by** the simulator on release 0.4.0: in seeds 910095, 712798 and 713466, moves had not ended 120 s after `ErasedInitialNodes`, while the status was healthy.

**Cause.** Rates are averaged, but partition counts are those of the instant. In a small cluster, one topic shifts a node's count by about the margin of balancing, so the planner keeps changing its plan.

**Fix to try.** Once a topic has been dropped within `load_window_ms` of its creation, count only older topics. With that change, the first two seeds passed. It is not merged.
