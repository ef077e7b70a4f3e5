#!/usr/bin/env python3
"""A login with the right password gets the final SASL_AUTHENTICATION_FAILED if `user alter` runs
during it.

A loop runs `forklog produce` as a service, while an administrator changes one of its quotas ten
times a second.
`--control` changes another user instead.
"""

import subprocess
import threading
import time

from clients_harness import run_cluster, run_main


def check_logins(is_control):
    with run_cluster(options=["--secure"]) as cluster:
        cluster.environment["FORKLOG_CA_FILE"] = cluster.description["ca_file"]
        service_environment = dict(cluster.environment)
        cluster.environment["FORKLOG_TOKEN_FILE"] = cluster.description["admin_token_file"]
        cluster.run_command("topic", "create", "events", "--partitions", "3")
        for name in ("other", "router"):
            user = cluster.run_command(
                "user", "create", name, "--role", "service", "--write", "events"
            )
        service_environment["FORKLOG_TOKEN"] = user["token"]
        stop_event, results = threading.Event(), []

        def run_producers():
            command = [cluster.binary, "produce", "events", "--bootstrap-server", cluster.bootstrap]
            while not stop_event.is_set():
                results.append(
                    subprocess.run(
                        command,
                        env=service_environment,
                        input="x\n",
                        text=True,
                        capture_output=True,
                    )
                )

        threads = [threading.Thread(target=run_producers) for _ in range(2)]
        for thread in threads:
            thread.start()
        for index in range(60):
            cluster.run_command(
                "user",
                "alter",
                "other" if is_control else "router",
                "--quota",
                f"live_forks={100 + index}",
            )
            time.sleep(0.1)
        stop_event.set()
        for thread in threads:
            thread.join()
        errors = [result.stderr.strip() for result in results if result.returncode]
        return bool(
            errors
        ), f"60 changes, {len(results)} commands, {len(errors)} failed: {sorted(set(errors))[:3]}"


run_main(check_logins)
