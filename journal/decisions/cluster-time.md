# Time

**Problem.** No lease may expire and no record may be deleted early because of one node's clock.

**Leases** run on a counter in the catalog. The leader adds its monotonic time in ticks of at most 500 ms, so
neither a wall clock, downtime nor a pause counts.

**Retention** must count downtime, so it needs a wall clock. Nodes gossip theirs. An append is stamped with the
upper median, and expiry is judged by the lower median; with only two nodes alive, both choices err towards
keeping data. A node that hears no peer enforces no retention.

The simulator found three holes in this, each with the wrong clock on one node at a time:

- A node that had just started, or resumed from a pause, had heard no peer and dated appends by its own clock. It now
  refuses them until it has a second clock.
- Group commits were dated by the lower median. With two live nodes and one slow clock, a group expired at once.
- Once in 10,000 seeds, one node's clock jumped forward just after another's had come back. The other's last report
  was still live, so two of three samples were ahead. A step forward now counts only after it has lasted 5 s.

Known and left: with only two live nodes, a clock that is far ahead dates appends in the future, and that partition's
retention by time waits for that date. It keeps data too long and loses none.

| Retention by | Assessment |
| --- | --- |
| Record timestamp, as in Kafka | A producer with a wrong clock, or a backfill with old timestamps, loses its records within seconds. A timestamp in the future keeps them for ever. |
| The lower of the record's and the append time | Fixes only the second. |
| Append time | Chosen. |

A chunk can span ten minutes, and expired records must leave the readable range within 15 s. Resident marks every
4 s would take about 280 MB a day on a node with 1,000 slow logs (computed). They are in the segment's index
instead, and retention reads only that of each log's first chunk, and only when the cutoff has passed the last
mark that it saw.

**Producer IDs** start with the issuing shard's time in seconds. A log remembers the highest ID whose state it has
expired. So it can accept a non-zero sequence from an expired producer, as Kafka does, and still refuse one from a
new producer whose first batch was lost.
