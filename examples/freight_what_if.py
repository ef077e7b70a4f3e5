"""What if the Memphis hub had closed two hours ago?

The agent forks `shipments` at that time and replays it to find the freight that was on its way to
Memphis. It tries each rerouting plan on a fork of that fork, and compares the outcomes. Production
sees none of this. Run generate_shipments.py first.
"""

import json
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import forklog

CLOSED_HUB = "memphis"
DETOUR_HOURS = {"st-louis": 4, "indianapolis": 7, "chicago": 8, "columbus": 9}
HUB_PALLETS_PER_HOUR = 400


@dataclass
class Shipment:
    hub: str
    pallets: int
    detour_hours: int


def replay_shipments(fork: forklog.Fork) -> dict[bytes, Shipment]:
    """Returns the shipments that are in transit at the end of `fork`."""
    shipments: dict[bytes, Shipment] = {}
    for record in fork.replay_records():
        assert record.key and record.value
        event = json.loads(record.value)
        if event["type"] == "arrived":
            del shipments[record.key]
        else:
            detour_hours = event.get("detour_hours", 0)
            shipments[record.key] = Shipment(event["hub"], event["pallets"], detour_hours)
    return shipments


def count_inbound_pallets(shipments: dict[bytes, Shipment]) -> Counter[str]:
    pallets: Counter[str] = Counter()
    for shipment in shipments.values():
        pallets[shipment.hub] += shipment.pallets
    return pallets


def estimate_pallet_hours(shipments: dict[bytes, Shipment]) -> float:
    """Adds the detours to the time that pallets wait in the hubs' queues."""
    queues = count_inbound_pallets(shipments).values()
    waiting_hours = sum(pallets**2 / HUB_PALLETS_PER_HOUR / 2 for pallets in queues)
    return waiting_hours + sum(item.pallets * item.detour_hours for item in shipments.values())


# Each plan selects a hub from the pallets that are on their way to each.
PLANS: dict[str, Callable[[Counter[str]], str]] = {
    "nearest hub": lambda _: min(DETOUR_HOURS, key=lambda hub: DETOUR_HOURS[hub]),
    "shortest queue": lambda inbound: min(DETOUR_HOURS, key=lambda hub: inbound[hub]),
    "earliest unloading": lambda inbound: min(
        DETOUR_HOURS, key=lambda hub: DETOUR_HOURS[hub] + inbound[hub] / HUB_PALLETS_PER_HOUR
    ),
}


def append_reroutes(fork: forklog.Fork, shipments: dict[bytes, Shipment], plan: str) -> None:
    inbound = count_inbound_pallets(shipments)
    for shipment_id, shipment in sorted(shipments.items()):
        if shipment.hub == CLOSED_HUB:
            hub = PLANS[plan](inbound)
            inbound[hub] += shipment.pallets
            event = {"hub": hub, "pallets": shipment.pallets, "detour_hours": DETOUR_HOURS[hub]}
            fork.append_record(json.dumps({"type": "rerouted", **event}), key=shipment_id)


def main() -> None:
    with (
        forklog.Client(client_id="agent-freight") as client,
        client.fork("shipments", at="-2h", lease="10m") as past,
    ):
        shipments = replay_shipments(past)
        affected_ids = sorted(key for key, item in shipments.items() if item.hub == CLOSED_HUB)
        print(f"{len(affected_ids)} of {len(shipments)} shipments were heading for {CLOSED_HUB}.")

        costs = {}
        for plan in PLANS:
            with client.fork(past, lease="10m") as variant:
                append_reroutes(variant, shipments, plan)
                costs[plan] = estimate_pallet_hours(replay_shipments(variant))
                reroute_count = variant.get_diff().fork_offset_count
                print(f"\n{plan}: {reroute_count} reroutes, {costs[plan]:,.0f} pallet-hours")
                for record in variant.search_records(key=affected_ids[0], partitioner="murmur2"):
                    print(f"  {affected_ids[0].decode()} {(record.value or b'').decode()}")
        print(f"\nBest plan: {min(costs, key=lambda plan: costs[plan])}")


if __name__ == "__main__":
    main()
