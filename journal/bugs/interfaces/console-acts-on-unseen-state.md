# The console acted on what it had not shown

**Found by** the independent test of the console.

**Symptom.** It promoted a record that its pane never showed, also after Refresh. Cancel closed the dialog of a running promotion,
which went on. New fork selected an existing fork of that name as if it were new. Fork took a recreated parent while the pane
showed the old one.

**Cause.** The promotion expected the count of its own dry run, not of the pane. Refresh did not reload the pane. The dialog did
not know that a request was running. A creation carried neither a request ID nor its parent's ID.

**Fix.** A promotion expects the count of the shown diff, and reloads the pane if the dry run differs. A dialog stays open until
its request has ended. A creation sends `Forklog-Request-Id` and `Forklog-Expected-Id`.

**Tests.** `pytest::test_does_not_promote_a_record_that_the_changes_did_not_show`,
`pytest::test_dialog_stays_open_until_its_request_has_ended`,
`pytest::test_creation_neither_adopts_an_existing_fork_nor_forks_a_newer_parent`.

**Cost.** None.
