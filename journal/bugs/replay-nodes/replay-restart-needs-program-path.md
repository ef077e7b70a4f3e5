# A replay node could not restart itself after its executable was removed

**Found by** the independent check of the access fixes. A regression of the replay node's restart after that of all storage nodes.

**Symptom.** The node exited with "cannot restart this process" if an upgrade had removed the directory of its release.

**Cause.** It executed the path that it had at startup.

**Fix.** It looks up its executable at the restart, and executes `/proc/self/exe` if that file was removed or replaced. So a restart is never an unplanned upgrade either.

**Test.** `pytest::test_replay_node_restarts_itself_after_its_executable_was_removed`.

**Cost.** In that case the kernel names the process `exe`. Its command line stays.
