# A killed upload to a directory leaked its partial file

**Found by** the independent test of the object store. Each SIGKILL during a write to a `file://` store left a file `KEY#1`, whose records outlived their topic.

**Cause.** The `object_store` crate writes to that name and renames it. It neither lists nor deletes such files, so no sweep saw them.

**Fix.** A directory's listing gives a staged file as its object, and the deletion of an object also removes its staged file. The sweep
then treats it as any abandoned upload.

**Test.** `test_sweep_deletes_the_staged_file_of_a_killed_upload`. **Cost:** one more `unlink` for each deleted object.
