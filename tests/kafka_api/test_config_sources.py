"""DescribeConfigs tells the configs that were set from the defaults."""

from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from support.clients import ConfluentClient
from support.waiting import TIMEOUT_S


def describe_set_configs(confluent: ConfluentClient, name: str) -> dict[str, str]:
    resource = ConfigResource("topic", name)
    entries = confluent.admin.describe_configs([resource])[resource].result(TIMEOUT_S)
    return {key: entry.value for key, entry in entries.items() if not entry.is_default}


def test_config_that_is_set_to_its_default_reads_back_as_set(
    confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(f"{name}-unset", 1)
    assert describe_set_configs(confluent, f"{name}-unset") == {}
    defaults = confluent.describe_configs(f"{name}-unset")
    defaults = {key: value for key, value in defaults.items() if value}
    confluent.create_topic(name, 1, defaults)
    assert describe_set_configs(confluent, name) == defaults

    deletions = [
        ConfigEntry(key, None, incremental_operation=AlterConfigOpType.DELETE) for key in defaults
    ]
    resource = ConfigResource("topic", name, incremental_configs=deletions)
    confluent.admin.incremental_alter_configs([resource])[resource].result(TIMEOUT_S)
    assert describe_set_configs(confluent, name) == {}


def test_configs_of_a_fork_read_back_as_set(
    confluent: ConfluentClient, topic: str, fork: str
) -> None:
    configs = {
        "fork.parent": topic,
        "fork.mode": "severed",
        "fork.promote.enable": "false",
        "producer.idempotence.required": "true",
    }
    confluent.create_topic(fork, -1, configs)
    assert describe_set_configs(confluent, fork).items() >= configs.items()
