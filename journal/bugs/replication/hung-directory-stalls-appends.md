# A hung `file://` store stopped production's appends

**Found by** the independent test of the object store. While the shared directory blocked every `open`, a consumer of evicted records made
appends to another topic time out after about 60 s.

**Cause.** Reads, listings and deletions ran in the blocking threads of their caller's pool. A timeout dropped the future and
returned its permit, but the thread stayed blocked. The background pool's 512 threads also write segments and checkpoints.

**Fix.** All requests to a directory run on the upload pool. Each client has 128 permits, and a request keeps its permit until its system call returns.

**Test.** `a_hung_read_blocks_no_thread_of_its_caller`. **Cost:** fork work's reads of a directory no longer run at idle priority. Not measured.
