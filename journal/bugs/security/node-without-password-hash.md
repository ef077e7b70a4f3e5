# A node without `admin_password_hash` served anonymous administrators

**Found by** the developers, who documented it; an independent test then showed it. One node of a secure cluster restarted without the setting.
An anonymous client read a topic and created an administrator through it, and the status was healthy.

**Cause.** Only the node's own setting decided, and its peers trusted its requests.

**Fix.** A storage node that has run with the setting leaves a file, and refuses to start without the setting while the file exists. A node without that file,
such as an erased one, learns from the handshake that a peer has the setting, and from then on refuses anonymous clients and closes their connections. A new node whose setting differs from its seed's exits.

A flag in the catalog was rejected: it needs protocol version 5 and a map that is current, and a command to clear it. Exiting on every difference was rejected too, since enabling
authentication on the first node would stop the others.

**Test.** `pytest::test_node_without_password_hash_serves_no_anonymous_client`.

**Cost.** Anonymous clients are refused on all nodes once the first has the setting. Turning authentication off takes a stop of all nodes, and the deletion of that file.
