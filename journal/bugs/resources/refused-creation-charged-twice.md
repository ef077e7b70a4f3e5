# A refused creation counted twice against `forks_per_minute`

**Found by** a simulator scenario, after an unrelated change had moved its schedule.

**Symptom.** The tenth of ten creations got the error of `forks_per_minute=10` instead of that of `live_forks`.

**Cause.** A refused request runs again if the cluster map has changed meanwhile, since the refusal can come from an old map. Any change
counted, such as a recorded configuration of a shard. The first guess, a repetition after `BelowStart`, was wrong.

**Fix.** It runs again only if topics, users or the protocol version have changed.

**Test.** `scenarios::quotas_limit_live_forks_and_their_creation_rate`, unchanged, which failed with its fifth seed.

**Cost.** A refusal that races a change of the map compares two maps. Not measured.
