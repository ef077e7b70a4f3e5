"""The plan file: an INI file with one section for each run."""

import configparser
import dataclasses
import re
from dataclasses import dataclass
from pathlib import Path

# In the order of the machines.
ROLES = ["storage", "replay", "store", "production", "agent", "recorder"]
FAULT_ACTIONS = ["kill", "pause", "throttle"]


@dataclass(frozen=True)
class Fault:
    start_s: float
    duration_s: float
    action: str
    # A node ID, or a zone such as `zone-0`.
    target: str


@dataclass(frozen=True)
class Run:
    name: str
    storage_machines: int = 3
    replay_machines: int = 0
    store_machines: int = 0
    production_machines: int = 1
    agent_machines: int = 0
    recorder_machines: int = 0
    system: str = "forklog"
    server_command: str = "forklog"
    client_command: str = "forklog"
    storage_flags: str = ""
    replay_flags: str = ""
    topic_flags: str = ""
    workload_flags: str = ""
    recorder_flags: str = ""
    tls: bool = False
    warmup_s: int = 10
    phase_s: int = 20
    faults: str = ""

    def list_machines(self, *roles: str) -> list[int]:
        return [index for index, role in enumerate(self.list_roles()) if role in roles]

    def list_roles(self) -> list[str]:
        return [role for role in ROLES for _ in range(getattr(self, f"{role}_machines"))]

    def list_faults(self) -> list[Fault]:
        faults = []
        for line in filter(None, self.faults.splitlines()):
            fields = line.split()
            if len(fields) != 4 or fields[2] not in FAULT_ACTIONS:
                raise ValueError(
                    f"a fault must be START_S DURATION_S {'|'.join(FAULT_ACTIONS)} NODE_OR_ZONE, "
                    f"but is {line!r}"
                )
            faults.append(Fault(float(fields[0]), float(fields[1]), fields[2], fields[3]))
        return faults


def parse_run(section: configparser.SectionProxy, variables: set[str]) -> Run:
    defaults = dataclasses.asdict(Run(section.name))
    del defaults["name"]
    if unknown_keys := sorted(set(section) - set(defaults) - variables):
        raise ValueError(f"unknown keys {unknown_keys}; the keys are {[*defaults, *variables]}")
    readers = {bool: "getboolean", int: "getint", str: "get"}
    keys = set(section) & set(defaults)
    values = {key: getattr(section, readers[type(defaults[key])])(key) for key in keys}
    run = Run(section.name, **values)
    if run.system not in ("forklog", "relay"):
        raise ValueError(f"system must be forklog or relay, but is {run.system!r}")
    run.list_faults()
    return run


def read_runs(path: Path, names: list[str], overrides: list[str], machine_count: int) -> list[Run]:
    """Returns the runs of `names`, which can repeat, or all runs if it is empty."""
    parser, text = configparser.ConfigParser(), path.read_text("utf-8-sig")
    parser.read_string(text, str(path))
    variables = set(re.findall(r"%\((\w+)\)s", text))
    runs = []
    for name in names or parser.sections():
        if not parser.has_section(name):
            raise ValueError(f"{path} has no run {name!r}, but {parser.sections()}")
        for override in overrides:
            parser.read_string(f"[{name}]\n{override}", "--set")
        try:
            runs.append(parse_run(parser[name], variables))
        except ValueError as error:
            raise ValueError(f"{path}, run {name}: {error}") from error
        if (role_count := len(runs[-1].list_roles())) != machine_count:
            raise ValueError(f"{name} needs {role_count} machines, but --hosts has {machine_count}")
    return runs
