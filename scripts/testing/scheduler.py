"""Runs commands in parallel on a fixed number of cores, the longest first."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from network import enter_private_network

POLL_INTERVAL_SECONDS = 0.05
# Only a deadlocked job takes this long, also on two cores.
TIMEOUT_SECONDS = 3600


@dataclass(frozen=True)
class Job:
    """A command that occupies `core_count` cores, and starts after its `prerequisite` has ended."""

    name: str
    command: tuple[str, ...]
    working_directory: Path
    output_directory: Path
    core_count: int
    expected_seconds: float
    prerequisite: Job | None = None
    has_private_network: bool = True

    def get_log_path(self) -> Path:
        return self.output_directory / "output.log"


@dataclass(frozen=True)
class JobResult:
    job: Job
    exit_code: int
    elapsed_seconds: float


class RunningJob:
    def __init__(self, job: Job) -> None:
        self.job = job
        self.start_time = time.monotonic()
        job.output_directory.mkdir(parents=True)
        with job.get_log_path().open("w") as log_file:
            self.process = subprocess.Popen(job.command, cwd=job.working_directory, stdin=subprocess.DEVNULL,
                                            stdout=log_file, stderr=subprocess.STDOUT, start_new_session=True,
                                            preexec_fn=enter_private_network if job.has_private_network else None)

    def poll_result(self) -> JobResult | None:
        elapsed_seconds = time.monotonic() - self.start_time
        if elapsed_seconds > TIMEOUT_SECONDS:
            self.kill_processes()
        exit_code = self.process.poll()
        return None if exit_code is None else JobResult(self.job, exit_code, elapsed_seconds)

    def kill_processes(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)


def run_jobs(jobs: Sequence[Job], core_count: int) -> Iterator[JobResult]:
    """Yields the results as the jobs end. A job that needs more than `core_count` cores runs alone."""
    pending_jobs = sorted(jobs, key=lambda job: -job.expected_seconds)
    running_jobs: list[RunningJob] = []
    ended_jobs: set[Job | None] = {None}
    try:
        while pending_jobs or running_jobs:
            for job in [job for job in pending_jobs if job.prerequisite in ended_jobs]:
                if running_jobs and sum(each.job.core_count for each in running_jobs) + job.core_count > core_count:
                    break
                pending_jobs.remove(job)
                running_jobs.append(RunningJob(job))
            time.sleep(POLL_INTERVAL_SECONDS)
            for running_job in list(running_jobs):
                if result := running_job.poll_result():
                    running_jobs.remove(running_job)
                    ended_jobs.add(result.job)
                    yield result
    finally:
        for running_job in running_jobs:
            running_job.kill_processes()
