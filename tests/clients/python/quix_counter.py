"""Counts the records of each key of `events` into `counts`.

Its arguments are librdkafka's config and the processing guarantee.
"""

import json
import sys

from quixstreams import Application, State
from quixstreams.kafka.configuration import ConnectionConfig


def count_record(_value: str, state: State) -> str:
    state.set("count", state.get("count", 0) + 1)
    return str(state.get("count"))


connection = ConnectionConfig.from_librdkafka_dict(json.loads(sys.argv[1]), ignore_extras=True)
application = Application(
    connection,
    consumer_group="counter",
    auto_offset_reset="earliest",
    processing_guarantee=sys.argv[2],
)
events = application.dataframe(application.topic("events", value_deserializer="str"))
counts = application.topic("counts", value_serializer="str")
events.apply(count_record, stateful=True).to_topic(counts)
application.run()
