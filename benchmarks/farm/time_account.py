#!/usr/bin/env python3
"""Shows where the time of a campaign on many machines goes.

  time_account.py sample FILE [NAME=REGEX...]   appends this machine's counters to FILE each second
  time_account.py summarize DIRECTORY CAMPAIGN  prints the tables of that campaign

`sample` also records the CPU time of the processes whose command line matches each REGEX.
DIRECTORY has a subdirectory for each machine, with its `samples.log` and its workers' traffic logs.
"""

import gzip
import json
import os
import re
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
LEASE_WAIT = "waiting for the coordinator"
REPLAY_WAIT = "of the above, waiting for other slots' replays"


def read_counters(patterns: dict[str, re.Pattern[str]]) -> dict[str, float]:
    tick_seconds = 1 / os.sysconf("SC_CLK_TCK")
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters: dict[str, float] = defaultdict(float, {name: int(count) * tick_seconds for name, count in zip(CPU_FIELDS, ticks)})
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text(errors="replace").replace("\0", " ")
            for name in (name for name, pattern in patterns.items() if pattern.search(command) and process.name != str(os.getpid())):
                counters["cpu of " + name] += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13])) * tick_seconds
        except OSError:
            continue  # The process has exited.
    for interface in Path("/sys/class/net").iterdir():
        if (interface / "device").exists():
            counters["sent_bytes"] += int((interface / "statistics/tx_bytes").read_text())
    counters["available_kib"] = int(re.findall(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[0])
    return {**counters, "time": time.time()}


def write_samples(file: Path, groups: list[str]) -> None:
    patterns = {name: re.compile(pattern) for name, pattern in (group.split("=", 1) for group in groups)}
    with file.open("a", buffering=1) as output:
        while True:
            print(json.dumps(read_counters(patterns)), file=output)
            time.sleep(1)


@dataclass
class Interval:
    """A slot holds a task of the type `activity`, or waits."""

    activity: str
    start: float
    end: float
    subject: str = ""
    outcome: str = "lost"


@dataclass
class Machine:
    name: str
    samples: list[dict[str, float]]
    intervals: list[Interval] = field(default_factory=list)
    latencies: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))


def read_lines(file: Path) -> Iterator[dict[str, Any]]:
    with gzip.open(file, "rt") if file.suffix == ".gz" else file.open() as lines:
        for line in lines:
            try:
                yield json.loads(line)
            except json.JSONDecodeError:
                continue  # SIGKILL cut the line off.


def read_traffic(file: Path, campaign_id: str, machine: Machine) -> None:
    requests: dict[int, dict[str, Any]] = {}
    tasks: dict[int, Interval] = {}
    running: dict[int, Interval] = {}  # By slot index. Each event extends these intervals.
    for line in read_lines(file):
        now, body = line["time_micros"] / 1e6, line.get("body")
        if line["event"] == "start":
            requests, tasks, running = {}, {}, {}
        for interval in running.values():
            interval.end = now
        if line["event"] == "request":
            requests[line["call"]] = line
            if line["route"].endswith("/exchanges") and body:
                for slot in body.get("slots", []):
                    running.pop(slot["slot_index"], None)
                for report in (report for report in body.get("reports", []) if report["task_id"] in tasks):
                    tasks[report["task_id"]].outcome = report["result"]["type"]
                    running = {index: interval for index, interval in running.items() if interval is not tasks[report["task_id"]]}
        elif line["event"] == "reply" and line["call"] in requests:
            request = requests.pop(line["call"])
            start, route = request["time_micros"] / 1e6, request["route"]
            if route.endswith("/replays") and request["body"].get("awaited_ids") and request["body"]["task_id"] in tasks:
                machine.intervals.append(Interval(REPLAY_WAIT, start, now))
            elif route.endswith("/exchanges") and body:
                slot_indexes = {slot["request_id"]: slot["slot_index"] for slot in request["body"].get("slots", [])}
                machine.intervals += [Interval(LEASE_WAIT, start, now) for _ in slot_indexes]
                for grant in (grant for grant in body.get("grants", []) if grant["task"]["campaign_id"] == campaign_id):
                    task = grant["task"]
                    interval = Interval(task["type"], now, now, str(task.get("finding_id", task.get("seed", ""))))
                    tasks[task["task_id"]] = running[slot_indexes[grant["request_id"]]] = interval
                    machine.intervals.append(interval)
            if running and not route.endswith(("/replays", "/heartbeats")):
                machine.latencies[re.sub(r"/(c\d+[^/]*|[0-9a-f]{16,}|\d+-\d+)", "/*", route)].append(now - start)


def read_machine(directory: Path, campaign_id: str) -> Machine:
    machine = Machine(directory.name, [sample for file in directory.glob("samples.log*") for sample in read_lines(file)])
    for file in directory.glob("*.jsonl*"):
        read_traffic(file, campaign_id, machine)
    return machine


def list_tasks(machine: Machine) -> list[Interval]:
    return [interval for interval in machine.intervals if interval.activity not in (LEASE_WAIT, REPLAY_WAIT)]


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))]


def print_shares(machines: list[Machine], start: float, end: float) -> None:
    counters: dict[str, float] = defaultdict(float)
    slot_seconds: dict[str, float] = defaultdict(float)
    for machine in machines:
        samples = [sample for sample in machine.samples if start - 0.5 <= sample["time"] <= end + 0.5]
        for earlier, later in zip(samples, samples[1:]):
            for name in later.keys() & earlier.keys():
                counters[name] += max(0.0, later[name] - earlier[name])
        for interval in machine.intervals:
            slot_seconds[interval.activity] += max(0.0, min(end, interval.end) - max(start, interval.start))
    core_seconds = sum(counters[name] for name in CPU_FIELDS)
    if core_seconds:
        names = [*CPU_FIELDS, *sorted(name for name in counters if name.startswith("cpu of "))]
        print("  cores:", ", ".join(f"{name} {counters[name] / core_seconds:.1%}" for name in names if counters[name]))
        print(f"  sent: {counters['sent_bytes'] / counters['time'] / 1e3:.0f} kB/s for each machine")
    print("  slots, on average:", ", ".join(f"{name} {seconds / (end - start):.1f}" for name, seconds in Counter(slot_seconds).most_common() if seconds))


def print_summary(directory: Path, campaign_id: str) -> None:
    with ProcessPoolExecutor() as pool:
        directories = [child for child in directory.iterdir() if child.is_dir()]
        machines = [machine for machine in pool.map(read_machine, directories, [campaign_id] * len(directories)) if list_tasks(machine)]
    tasks = [(task, machine.name) for machine in machines for task in list_tasks(machine)]
    origin = min(task.start for task, _ in tasks)
    phases = {
        "first result": [min((task.end for task in list_tasks(machine) if task.outcome != "lost"), default=0) for machine in machines],
        "fuzzing": [max((task.end for task in list_tasks(machine) if task.outcome == "fuzzed"), default=0) for machine in machines],
        "drain": [max(task.end for task in list_tasks(machine)) for machine in machines],
    }
    print(f"{len(machines)} machines; seconds after the first lease, at {origin:.0f}")
    start = origin
    for name, ends in phases.items():
        half, most, last = (get_quantile([end for end in ends if end], fraction) for fraction in (0.5, 0.9, 1))
        print(f"{name}: half {half - origin:.1f}, 90% {most - origin:.1f}, last {last - origin:.1f}")
        if most > start:
            print_shares(machines, start, most)
            start = most
    if last > start:
        print("tail:")
        print_shares(machines, start, last)
    print("the last tasks:")
    for task, name in sorted((pair for pair in tasks if pair[0].activity != "replay"), key=lambda pair: -pair[0].end)[:12]:
        print(f"  {task.activity} {task.subject} on {name}: {task.start - origin:.1f} to {task.end - origin:.1f}, {task.outcome}")
    durations: dict[str, list[float]] = defaultdict(list)
    for task, _ in tasks:
        durations[f"{task.activity} -> {task.outcome}"].append(task.end - task.start)
    for machine in machines:
        for route, latencies in machine.latencies.items():
            durations[route] += latencies
    print("tasks and requests: count, then the median, p99, maximum and sum in seconds")
    for name, values in sorted(durations.items()):
        print(f"  {name}: {len(values)}, {get_quantile(values, 0.5):.3f}, {get_quantile(values, 0.99):.3f}, {max(values):.3f}, {sum(values):.0f}")
    print(f"least available memory: {min(sample['available_kib'] for machine in machines for sample in machine.samples) / 2**20:.1f} GiB")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["sample", file_name, *group_arguments]:
            write_samples(Path(file_name), group_arguments)
        case ["summarize", directory_name, campaign_argument]:
            print_summary(Path(directory_name), campaign_argument)
        case _:
            sys.exit(__doc__)
