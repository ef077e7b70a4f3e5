# A stream of large records kept all its principal's forks alive

**Found by** `pytest::test_slowly_read_stream_keeps_its_fork`, after large records began to reserve their memory.

**Cause.** The next page waited for the memory of the unread one. That wait counted as a use of all the principal's forks, as that of an undecoded request does.

**Fix.** It counts only through the request's own uses. **Test.** That one, unchanged. **Cost.** None.
