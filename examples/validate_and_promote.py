"""A truck breaks down. An agent proposes where its freight goes, and only a valid plan goes live.

Each proposal is written on a continuous branch, where an unchanged copy of the production consumer
validates it against the bookings that keep arriving. The bad one is dropped and the good one is
promoted.

forklog topic create bookings --partitions 4 --partitioner crc32 --if-not-exists
forklog topic alter bookings --config fork.promote.enable=true
python examples/validate_and_promote.py
"""

import json
from collections import Counter
from collections.abc import Mapping
from typing import Any

import forklog
from confluent_kafka import Consumer, KafkaError, KafkaException

TOPIC = "bookings"
TRUCK_CAPACITY = 26
BROKEN_TRUCK = "truck-3"
# The truck and the pallets of each shipment.
BOOKINGS = {
    "shipment-1": ("truck-1", 10),
    "shipment-2": ("truck-2", 12),
    "shipment-3": (BROKEN_TRUCK, 8),
    "shipment-4": (BROKEN_TRUCK, 6),
}
# The new truck of each shipment. Both plans are valid for the bookings above.
PROPOSALS = {
    "all on truck-1": {"shipment-3": "truck-1", "shipment-4": "truck-1"},
    "split": {"shipment-3": "truck-1", "shipment-4": "truck-2"},
}


def compute_loads(kafka_config: Mapping[str, Any]) -> Counter[str]:
    """The production consumer, a plain Kafka application. Returns the pallets on each truck."""
    consumer = Consumer(
        {
            **kafka_config,
            "group.id": "capacity-planner",
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
            "enable.partition.eof": True,
        }
    )
    consumer.subscribe([TOPIC])
    bookings, finished_partitions = {}, set[int | None]()
    try:
        while not finished_partitions or len(finished_partitions) < len(consumer.assignment()):
            message = consumer.poll(30)
            if message is None:
                raise TimeoutError(f"{TOPIC} was not read to its end within 30 s")
            if (error := message.error()) is None:
                bookings[message.key()] = json.loads(message.value() or b"")
            elif error.code() == KafkaError._PARTITION_EOF:
                finished_partitions.add(message.partition())
            else:
                raise KafkaException(error)
    finally:
        consumer.close()
    loads: Counter[str] = Counter()
    for booking in bookings.values():
        loads[booking["truck"]] += booking["pallets"]
    return loads


def list_problems(loads: Counter[str]) -> list[str]:
    return [
        f"{truck} would carry {pallets} pallets"
        for truck, pallets in sorted(loads.items())
        if pallets > (0 if truck == BROKEN_TRUCK else TRUCK_CAPACITY)
    ]


def book_shipment(topic: forklog.Topic, shipment_id: str, truck: str, pallets: int) -> None:
    topic.append_record(json.dumps({"truck": truck, "pallets": pallets}), key=shipment_id)
    topic.flush()


def main() -> None:
    with (
        forklog.Client(client_id="agent-dispatch") as agent,
        forklog.Client(client_id="operator") as operator,
        operator.get_topic(TOPIC) as production,
    ):
        for shipment_id, (truck, pallets) in BOOKINGS.items():
            book_shipment(production, shipment_id, truck, pallets)

        for number, (name, moves) in enumerate(PROPOSALS.items(), start=len(BOOKINGS) + 1):
            with agent.branch([TOPIC], mode="continuous", lease="10m") as branch:
                for shipment_id, truck in moves.items():
                    pallets = BOOKINGS[shipment_id][1]
                    book_shipment(branch.get_topic(TOPIC), shipment_id, truck, pallets)
                # Production goes on. A severed branch would miss this booking.
                book_shipment(production, f"shipment-{number}", "truck-1", 3)

                if problems := list_problems(compute_loads(branch.kafka_config)):
                    print(f"Dropped '{name}': {', '.join(problems)}.")
                    continue
                # An agent cannot write to production. The count keeps out unvalidated records.
                fork = operator.get_fork(f"{branch.name}:{TOPIC}")
                report = fork.promote_records(expected_record_count=len(moves))
                print(f"Promoted '{name}': {report.message}.")
                break

        print(f"Production: {dict(sorted(compute_loads(operator.kafka_config).items()))}")


if __name__ == "__main__":
    main()
