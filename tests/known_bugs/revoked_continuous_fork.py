#!/usr/bin/env python3
"""A continuous fork that a revocation has closed opens again once its source is dropped.

Three cases on a `--secure` cluster. In each, `reader` gets records that were written after it had
lost access, by forks whose owner never shared them again.

- fork: alice unshares her fork, writes a record, and drops the fork.
- topic: the administrator withdraws the read grant, production writes, and the topic is deleted.
- chain: alice unshares and drops her continuous fork `view`, and then writes to its parent
`private`, which she never shared. The reader goes on receiving `private`, and nobody but an
administrator can stop it.

`--control` leaves out the drops.
"""

import itertools

from stress_support import IS_CONTROL, Cluster, run_main, wait_until


def main():
    with Cluster(is_secure=True) as cluster:
        keys = itertools.count()
        for topic in ["shipments", "payroll"]:
            cluster.run_cli("topic", "create", topic)
        alice = cluster.create_user("alice", "--role", "agent", "--read", "shipments")["token"]
        reader = cluster.create_user("reader", "--role", "agent", "--read", "payroll")["token"]

        def create_fork(token, name, parent, mode):
            cluster.run_cli("fork", "create", name, "--parent", parent, "--mode", mode, token=token)

        def append_value(token, name, value):
            body, headers = {"records": [{"value": value}]}, {"Idempotency-Key": str(next(keys))}
            status, receipt = cluster.call_http(
                "POST", f"/v1/topics/{name}/partitions/0/records", body, token, headers
            )
            assert status == 200, receipt

        def read_values(name):
            status, page = cluster.call_http(
                "GET", f"/v1/topics/{name}/partitions/0/records", token=reader
            )
            return [record["value"] for record in page["records"]] if status == 200 else status

        def revoke_access(name, *command, token=None):
            assert read_values(name) == ["public"], read_values(name)
            cluster.run_cli(*command, token=token)
            wait_until(lambda: read_values(name) == 403, "the revocation", 10)

        def drop_source(kind, name, token=None):
            if not IS_CONTROL:
                cluster.run_cli(kind, "drop", name, token=token)

        results = {}
        create_fork(alice, "plan", "shipments", "severed")
        append_value(alice, "plan", "public")
        cluster.run_cli("fork", "share", "plan", "--with", "reader", token=alice)
        create_fork(reader, "copy-1", "plan", "continuous")
        revoke_access("copy-1", "fork", "share", "plan", "--without", "reader", token=alice)
        append_value(alice, "plan", "SECRET after unsharing")
        drop_source("fork", "plan", alice)
        results["fork"] = read_values("copy-1")

        append_value(None, "payroll", "public")
        create_fork(reader, "copy-2", "payroll", "continuous")
        revoke_access("copy-2", "user", "alter", "reader", "--read", "nothing")
        append_value(None, "payroll", "SECRET after the grant was withdrawn")
        drop_source("topic", "payroll")
        results["topic"] = read_values("copy-2")

        create_fork(alice, "private", "shipments", "severed")
        append_value(alice, "private", "public")
        create_fork(alice, "view", "private", "continuous")
        cluster.run_cli("fork", "share", "view", "--with", "reader", token=alice)
        create_fork(reader, "copy-3", "view", "continuous")
        revoke_access("copy-3", "fork", "share", "view", "--without", "reader", token=alice)
        drop_source("fork", "view", alice)
        append_value(alice, "private", "SECRET after unsharing and the drop")
        assert read_values("private") == 404
        results["chain"] = read_values("copy-3")

        for case, values in results.items():
            print(f"{case}: the reader gets {values}")
        leaks = [case for case, values in results.items() if "SECRET" in str(values)]
        return bool(
            leaks
        ), f"the reader got records from after its revocation in {len(leaks)} of 3 cases {leaks}"


run_main(main)
