# A node with the old URL split the history between two buckets

**Found by** the independent test of the object store. After the documented move, one node kept the old URL. Each side replaced the
other's objects, and 3,000 to 6,093 of 21,000 records were readable from the new bucket. The status showed no problem.

**Cause.** The nodes' stores were compared only at the binding, and a copied `owner` stayed valid, since any lower generation was accepted.

**Fix.** Only the node that has committed a claim writes it, and only once, so nodes that find the same new claim share a store. After its
start, a node uses the store only once it and a majority of the storage nodes have found a claim that was committed since. Until then the status names it.

Accepting only the latest claim was rejected: the node with the old bucket writes claims too, which would suspend the others. Unanimity
was rejected, since one node's fault would stop all uploads. So if a majority has the old URL, the cluster goes on in the old bucket
and reports the other nodes, and the move must be repeated from its last copy.

That case equals one in which a minority has the URL of a copy by mistake, where the majority must go on, and an ordinary restart while the moved node is down. Suspending all
uploads while any live node finds another copy of the prefix would stop the first case only while that node runs. It was [added later](majority-keeps-old-bucket.md).

**Test.** `a_node_with_the_old_url_after_a_move_changes_no_object`.

**Cost.** The comparison needs protocol 5. A restarted node uploads, evicts and deletes nothing until the controller has a leader and a
majority of the storage nodes reach the store. Each start commits a claim. Not measured.
