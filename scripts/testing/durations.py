"""The recorded durations of the slow test methods. They only order and split the jobs, and select no test."""

from collections import Counter, defaultdict
from pathlib import Path

DURATIONS_PATH = Path(__file__).with_name("durations.tsv")
# A method that takes less stays in its class's job, since a further JVM costs a few seconds.
MINIMUM_SECONDS = 15
# Stands for all methods of a class that have no entry.
OTHER_METHODS = "*"


def read_durations() -> dict[str, dict[str, int]]:
    """Returns the seconds by qualified class name and method name."""
    durations: dict[str, dict[str, int]] = defaultdict(dict)
    for line in DURATIONS_PATH.read_text(encoding="utf-8").splitlines():
        class_name, method_name, seconds = line.split("\t")
        durations[class_name][method_name] = int(seconds)
    return durations


def write_durations(milliseconds_by_method: Counter[tuple[str, str]]) -> None:
    milliseconds_by_job: Counter[tuple[str, str]] = Counter()
    for (class_name, method_name), milliseconds in milliseconds_by_method.items():
        is_slow = milliseconds >= MINIMUM_SECONDS * 1000
        milliseconds_by_job[class_name, method_name if is_slow else OTHER_METHODS] += milliseconds
    DURATIONS_PATH.write_text("".join(
        f"{class_name}\t{method_name}\t{milliseconds // 1000}\n"
        for (class_name, method_name), milliseconds in sorted(milliseconds_by_job.items())
        if milliseconds >= MINIMUM_SECONDS * 1000), encoding="utf-8")
