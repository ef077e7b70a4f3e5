# Parallel appends of small records passed the memory limit

**Found by** the independent stress test.

**Symptom.** 100 parallel HTTP appends of 100,000 empty records took over 1,000 MB under a limit of 512.

**Cause.** A request reserved the length of its body, and the parsed records take 70 times that in their two copies.

**Fix.** Before it is parsed, each JSON body reserves 128 bytes for each bracket or comma outside its strings, in a budget of its class.
A bound from the length alone would overcharge ordinary appends as much.

**Test.** `test_parallel_appends_of_many_empty_records`.

**Cost.** One more pass over each body; not measured. Such appends run fewer at a time, and get 429 after 8 s.
