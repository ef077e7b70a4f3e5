"""Fills the topic `shipments` with six hours of synthetic freight events.

forklog topic create shipments --partitions 8 --partitioner murmur2 --if-not-exists
python examples/generate_shipments.py
"""

import json
import random
import time

import forklog

HUBS = ["chicago", "columbus", "indianapolis", "memphis", "st-louis"]
SHIPMENT_COUNT = 2000
HOUR_MS = 3_600_000


def generate_events(now_ms: int) -> list[tuple[int, str, dict[str, object]]]:
    """Returns the timestamp, the shipment ID and the body of each event, in time order."""
    generator = random.Random(1)
    events: list[tuple[int, str, dict[str, object]]] = []
    for number in range(SHIPMENT_COUNT):
        shipment_id = f"shipment-{number:04}"
        departure_ms = now_ms - 6 * HOUR_MS + generator.randrange(6 * HOUR_MS)
        arrival_ms = departure_ms + generator.randrange(HOUR_MS, 5 * HOUR_MS)
        route = {"hub": generator.choice(HUBS), "pallets": generator.randint(1, 24)}
        events.append((departure_ms, shipment_id, {"type": "departed", **route}))
        if arrival_ms < now_ms:
            events.append((arrival_ms, shipment_id, {"type": "arrived", **route}))
    return sorted(events, key=lambda event: event[0])


def main() -> None:
    events = generate_events(int(time.time() * 1000))
    # The default client ID has the agent role, which cannot append to a production topic.
    with forklog.Client(client_id="dispatch") as client, client.get_topic("shipments") as topic:
        for timestamp_ms, shipment_id, event in events:
            topic.append_record(json.dumps(event), key=shipment_id, timestamp_ms=timestamp_ms)
    print(f"Appended {len(events)} events to shipments.")


if __name__ == "__main__":
    main()
