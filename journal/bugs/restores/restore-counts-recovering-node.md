# A restore counts a recovering replica towards a majority (open)

**Found by** a model-written tester, also in release 0.4.0: `restore_counts_recovering_node`.

**Symptom.** A backup had a replaced disk that was still catching up, and the plan left out another node. `backup verify` and the plan succeeded, and the restored shards waited for a forced recovery.

**Cause.** `check_quorums` counts each manifest.

**Fix to try.** Store the recovering groups in the manifest, and do not count them. It was not built: a refusal alone would leave no way to restore such a backup, which a forced recovery can still serve. So it needs a flag that accepts the loss.
