#!/usr/bin/env python3
"""Prints the licence and notice files of every crate that is linked into the `forklog` binary."""

import json
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[1]
NOTICE_NAME = re.compile(r"(licen[cs]e|unlicense|copying|copyright|notice)(?!.*\.rs$)", re.I)
# The GPL alternative of a library that is used under its BSD licence.
UNUSED_NOTICES = {("zstd-sys", "zstd/COPYING")}


def run_cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments, "--locked"], cwd=ROOT, encoding="utf-8")


def list_linked_packages() -> list[Any]:
    tree = run_cargo("tree", "--package=forklog", "--edges=normal,no-proc-macro", "--prefix=none")
    linked = {tuple(line.split()[:2]) for line in tree.splitlines()}
    metadata = run_cargo("metadata", "--format-version=1", "--filter-platform=host-tuple")
    return [
        package
        for package in json.loads(metadata)["packages"]
        if package["source"] and (package["name"], f"v{package['version']}") in linked
    ]


def read_notices(package: Any) -> list[str]:
    """Includes those in subdirectories, where a crate keeps the C library that it bundles."""
    directory = Path(package["manifest_path"]).parent
    paths = [
        path
        for path in sorted(directory.rglob("*"))
        if path.is_file()
        and NOTICE_NAME.match(path.name)
        and (package["name"], str(path.relative_to(directory))) not in UNUSED_NOTICES
    ]
    if not paths and "Apache-2.0" not in re.split("/| OR ", package["license"] or ""):
        raise SystemExit(f"{package['name']} has no licence file, and does not offer Apache-2.0")
    # The Apache licence names no copyright holder, so one text serves every crate.
    paths = paths or [ROOT / "LICENSE"]
    return [path.read_text("utf-8", errors="replace").strip("\n") for path in paths]


def main() -> None:
    labels_by_notice: dict[str, list[str]] = {}
    for package in list_linked_packages():
        for notice in read_notices(package):
            label = f"{package['name']} {package['version']} ({package['license']})"
            labels_by_notice.setdefault(notice, []).append(label)
    lines = [
        "The forklog binary contains these crates. Each text follows the crates that carry it."
    ]
    for notice, labels in labels_by_notice.items():
        lines += ["", "=" * 80, *dict.fromkeys(labels), "-" * 80, notice]
    sys.stdout.buffer.write("\n".join([*lines, ""]).encode())


if __name__ == "__main__":
    main()
