"""Sequences that promote forks of a compacted topic, whose producers leave transactions open."""

import uuid
from collections.abc import Callable
from typing import Any

from independent.derived_forks import create_log
from independent.derived_sequences import Log, Sequence


class PromotionSequence(Sequence):
    """Forks are unedited children of the topic, and only the topic has transactions."""

    compaction_probability = 1

    def build_weights(self) -> dict[Callable[[Log], object], float]:
        return {
            self.append_records: 8,
            self.write_transaction: 2,
            self.end_transaction: 2,
            self.create_fork: 1.5,
            self.promote_fork: 6,
            self.wait_for_pass: 1,
            self.compare_log: 1,
        }

    def write_transaction(self, _: Log) -> object:
        return super().write_transaction(self.logs[0])

    def create_fork(self, _: Log) -> object:
        topic, mode = self.logs[0], self.generator.choice(["severed", "continuous"])
        body = {"name": f"tree-{uuid.uuid4().hex[:8]}", "parent": topic.name, "mode": mode}
        if not create_log(self.session, "/v1/forks", body, is_compacted=True):
            return None
        entries = topic.cut_entries(len(topic.entries)) if mode == "severed" else topic.entries[:]
        self.logs.append(Log(body["name"], entries, parent=topic))
        topic.continuous_forks += self.logs[-1:] * (mode == "continuous")
        return body

    def promote_fork(self, fork: Log) -> object:
        """A dry run lists the keys in conflict first."""
        if not fork.parent or not fork.unpromoted_entries:
            return None
        path = f"/v1/forks/{fork.name}/promote"
        body = {"dry_run": True, "expected_record_count": len(fork.own_ids)}
        _, reply = self.session.retry_request(lambda: self.session.target.send_request(path, body))
        conflict_ids = set(fork.list_conflicts())
        entries = [e for e in fork.parent.entries if e.record and not e.has_outcome("aborted")]
        # A pass can remove a conflicting record once the fork's own has overwritten it.
        last_entries = {entry.get_key(): entry for entry in entries}.values()
        report: dict[str, Any] = reply.get("report", reply)
        self.session.recorder.write_event(
            "key_check",
            name=fork.name,
            message=report.get("message"),
            keys=[item["key"] for entry in report["partitions"] for item in entry["conflicts"]],
            required_keys=[e.get_key() for e in last_entries if e.get_id() in conflict_ids],
            allowed_keys=[e.get_key() for e in entries if e.get_id() in conflict_ids],
        )
        return super().promote_fork(fork)
