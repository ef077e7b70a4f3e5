# The console's page links could show a newer log of the name

**Found by** a review of the console.

**Cause.** They had an offset of the old log, but no `topic_id`.

**Fix.** They have the ID, so the page shows an error.

**Test.** `test_page_link_does_not_show_a_newer_fork_of_the_name`.
