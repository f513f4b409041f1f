#!/usr/bin/env python3
"""Measures how fast bundles reach real workers.

  bundle_spread.py write DIRECTORY MIB    writes an incompressible build and DIRECTORY.yaml
  bundle_spread.py change DIRECTORY       overwrites 1% of the build, in scattered pieces of 64 KiB
  bundle_spread.py summarize LOG...       prints the downloads in the workers' logs, by bundle
  bundle_spread.py local LAUNCHER DIRECTORY WORKERS MIB MBIT [WORKER_OPTION...]

`local` runs all steps on this machine, as root, under `unshare --net --mount`. Each replica and
worker gets a network namespace whose link carries MBIT megabits a second in each direction.
"""

import json
import os
import random
import re
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

FILE_BYTES = 16 << 20
PIECE_BYTES = 64 << 10
DOWNLOAD = re.compile(r"bundle (\w+) of (\d+) bytes took (\d+) ms, with (\d+) bytes from replicas and (\d+) from workers")


def write_build(directory: Path, mebibytes: int) -> None:
    directory.mkdir()
    for index in range((mebibytes << 20) // FILE_BYTES):
        (directory / f"part-{index}").write_bytes(os.urandom(FILE_BYTES))
    # The target never listens, so the workers' cores stay free for the transfer.
    target = {"command": ["sh", "-c", "exec sleep 3600", "{port}"], "bundle": directory.name, "start_timeout": "10s"}
    directory.with_suffix(".yaml").write_text(json.dumps({"target": target, "isolation": "serializable", "duration": "30m"}))


def change_build(directory: Path) -> None:
    paths = sorted(directory.glob("part-*"))
    for _ in range(len(paths) * FILE_BYTES // 100 // PIECE_BYTES):
        with random.choice(paths).open("r+b") as file:
            file.seek(random.randrange(FILE_BYTES - PIECE_BYTES))
            file.write(os.urandom(PIECE_BYTES))
    (directory / "changelog").write_bytes(os.urandom(random.randrange(1000, 9000)))  # Shifts all later bytes.


def read_downloads(logs: list[Path]) -> dict[str, list[list[int]]]:
    downloads: dict[str, list[list[int]]] = defaultdict(list)
    for log in logs:
        for bundle_hash, *numbers in DOWNLOAD.findall(log.read_text(errors="replace")):
            downloads[bundle_hash].append([int(number) for number in numbers])
    return downloads


def print_summary(logs: list[Path]) -> None:
    for bundle_hash, rows in read_downloads(logs).items():
        sizes, millis, from_replicas, from_workers = zip(*rows)
        print(f"{bundle_hash[:8]}: {sizes[0] / 2**20:.0f} MiB to {len(rows)} workers; median {statistics.median(millis) / 1000:.1f} s, "
              f"last {max(millis) / 1000:.1f} s; received {(sum(from_replicas) + sum(from_workers)) / sum(sizes):.2%} of the bytes; "
              f"the replicas sent {sum(from_replicas) / sizes[0]:.2f} copies", flush=True)


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def create_host(number: int, megabits: int) -> list[str]:
    shaping = f"root tbf rate {megabits}mbit burst 128kb latency 50ms"
    run_shell(f"""ip netns add h{number}
        ip link add v{number} type veth peer name eth0 address 02:00:00:00:00:{number:02x} netns h{number}
        ip link set v{number} master bridge0 up
        ip -n h{number} address add 192.168.77.{number}/24 dev eth0
        ip -n h{number} link set eth0 up
        ip -n h{number} link set lo up
        tc qdisc add dev v{number} {shaping}
        tc -n h{number} qdisc add dev eth0 {shaping}""")
    # All namespaces share the kernel's limit of 1,024 learned neighbors.
    neighbors = "".join(f"neighbor add 192.168.77.{other} lladdr 02:00:00:00:00:{other:02x} dev eth0\n" for other in range(1, 254))
    subprocess.run(["ip", "-n", f"h{number}", "-batch", "-"], input=neighbors, text=True, check=True)
    return ["ip", "netns", "exec", f"h{number}"]


def run_locally(launcher: str, directory: Path, worker_count: int, mebibytes: int, megabits: int, options: list[str]) -> None:
    directory.mkdir()
    os.chdir(directory)
    run_shell("mount -t tmpfs none /run; ip link set lo up; ip link add bridge0 up type bridge; ip address add 192.168.77.254/24 dev bridge0")
    subprocess.run([launcher, "init", "--out", "cluster", "--hosts", "192.168.77.1,192.168.77.2,192.168.77.3"], check=True, capture_output=True)
    processes: list[subprocess.Popen[bytes]] = []
    logs: list[Path] = []

    def start_process(name: str, *arguments: str) -> None:
        with open(f"{name}.log", "wb") as log:
            command = [*create_host(len(processes) + 1, megabits), launcher, *arguments, "--data", name]
            processes.append(subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "ISOFARM_JAVA_OPTS": "-Xms32m -Xmx256m"}))

    def run_command(*arguments: str) -> str:
        return subprocess.run([launcher, *arguments, "--config", "cluster/admin"], check=True, stdout=subprocess.PIPE, text=True).stdout

    def spread_build(name: str) -> None:
        expected_count = sum(map(len, read_downloads(logs).values())) + len(logs)
        start_time = time.monotonic()
        campaign_id = run_command("submit", f"{name}.yaml").strip()
        print(f"submitting {name} took {time.monotonic() - start_time:.1f} s", flush=True)
        while sum(map(len, read_downloads(logs).values())) < expected_count:
            time.sleep(0.5)
        run_command("cancel", campaign_id)

    def add_workers(count: int) -> None:
        while len(logs) < count:
            logs.append(Path(f"w{len(logs)}.log"))
            start_process(logs[-1].stem, "worker", "--config", "cluster/worker", "--slots", "1", *options)
        while len(json.loads(run_command("status", "--json"))["workers"]) < count:
            time.sleep(1)

    try:
        for name in ("r1", "r2", "r3"):
            start_process(name, "coordinator", "--config", f"cluster/{name}")
        write_build(Path("build"), mebibytes)
        time.sleep(10)
        add_workers(worker_count)
        spread_build("build")
        change_build(Path("build"))
        spread_build("build")
    finally:
        for process in processes:
            process.kill()
        print_summary(logs)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["write", path, size]:
            write_build(Path(path), int(size))
        case ["change", path]:
            change_build(Path(path))
        case ["summarize", *paths]:
            print_summary([Path(each) for each in paths])
        case ["local", program, path, workers, size, rate, *rest] if os.readlink("/proc/self/ns/mnt") != os.readlink(f"/proc/{os.getppid()}/ns/mnt"):
            run_locally(os.path.abspath(program), Path(path), int(workers), int(size), int(rate), rest)
        case _:
            sys.exit(__doc__)
