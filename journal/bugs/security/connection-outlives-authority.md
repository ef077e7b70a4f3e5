# A peer's open connection outlived its removed authority

**Found by** the audit of 0.4.0.

**Symptom.** After a compromised authority was removed from `tls_ca_file`, a peer with its certificate kept its connections until the node restarted.

**Cause.** Only the handshake verified the chain.

**Fix.** Before each read and write, a peer's connection verifies the chain again if the authorities have changed. Clients have no certificates, so their connections stay.

**Test.** `open_peer_connection_ends_exactly_if_its_authority_is_removed`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `open_peer_connection_ends_exactly_if_its_authority_is_removed` with the fix disabled.

**Cost.** One atomic load for each read and write; not measured. The last step of a rotation ends the connections that were opened with the old certificates, and the nodes connect again.
