"""Compares promotions with arbitrary `record_limits` against a model of the documented checks."""

import itertools
import random
from dataclasses import dataclass, field
from typing import Any

import pytest

from support.cluster import Cluster
from support.http import HttpClient

PARTITION_COUNT = 2
FORK_COUNT = 6
STEP_COUNT = 25


@dataclass
class PartitionModel:
    # (key, value, whether the fork has promoted it), or None at the offset of a skipped record.
    parent: list[tuple[str, str, bool] | None] = field(default_factory=list)
    # (key, value, the parent's end that the record has seen)
    own: list[tuple[str, str, int]] = field(default_factory=list)
    promoted_count: int = 0

    def find_conflicts(self, limit: int) -> set[str]:
        seen_ends = {key: end for key, _, end in self.own[self.promoted_count : limit]}
        return {
            record[0]
            for offset, record in enumerate(self.parent)
            if record and not record[2] and offset >= seen_ends.get(record[0], offset + 1)
        }

    def promote_records(self, limit: int) -> None:
        conflicts, records = self.find_conflicts(limit), self.own[self.promoted_count : limit]
        self.parent += [None if key in conflicts else (key, text, True) for key, text, _ in records]
        self.promoted_count += len(records)


def check_promotion(
    api: HttpClient, topic: str, models: list[PartitionModel], generator: random.Random
) -> None:
    limits = {
        partition: generator.randint(max(model.promoted_count - 1, 0), len(model.own) + 1)
        for partition, model in enumerate(models)
        if generator.random() < 0.9
    }
    request: dict[str, Any] = {
        "record_limits": limits,
        "skip_conflicts": generator.random() < 0.4,
        "dry_run": generator.random() < 0.3,
    }
    report = api.send_request("POST", f"/v1/forks/{topic}-fork/promote", request).parse_json()
    has_conflict = any(model.find_conflicts(limits.get(i, 0)) for i, model in enumerate(models))
    context = (request, report, models)
    if has_conflict and not request["skip_conflicts"]:
        assert report["status"] == "refused", context
    elif request["dry_run"]:
        assert report["status"] in ("ready", "promoted"), context
    else:
        assert report["status"] == "promoted", context
        for partition, model in enumerate(models):
            model.promote_records(limits.get(partition, 0))
    for partition, model in enumerate(models):
        expected = [record[1] for record in model.parent if record]
        assert api.read_values(topic, partition) == expected, context


@pytest.mark.parametrize("mode", ["severed", "continuous"])
def test_limits_inside_batches_match_the_model(cluster: Cluster, name: str, mode: str) -> None:
    api, value_numbers = cluster.open_failover_http(), itertools.count()
    for seed in range(FORK_COUNT):
        generator, topic = random.Random(seed), f"{name}-{seed}"
        cluster.create_topic(topic, PARTITION_COUNT, "fork.promote.enable=true")
        api.create_fork(f"{topic}-fork", topic, mode=mode)
        models = [PartitionModel() for _ in range(PARTITION_COUNT)]
        for _ in range(STEP_COUNT):
            action = generator.choice(["parent", "fork", "fork", "promote", "promote"])
            if action == "promote":
                check_promotion(api, topic, models, generator)
                continue
            partition = generator.randrange(PARTITION_COUNT)
            model = models[partition]
            pairs = [
                (f"{partition}-{generator.randrange(8)}", f"value-{next(value_numbers)}")
                for _ in range(generator.randint(1, 1 if action == "parent" else 5))
            ]
            records = [{"key": key, "value": value} for key, value in pairs]
            api.append_records(topic if action == "parent" else f"{topic}-fork", records, partition)
            if action == "parent":
                model.parent += [(key, value, False) for key, value in pairs]
            else:
                seen_end = len(model.parent) if mode == "continuous" else 0
                model.own += [(key, value, seen_end) for key, value in pairs]
