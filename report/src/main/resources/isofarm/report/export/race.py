"""Times the race of a repeated case. The export inserts this module into replay.py."""

from __future__ import annotations

import contextlib
import ctypes
import os
import random
import time
from pathlib import Path
from typing import Callable

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_ALL = 0x40000000
PR_SET_TIMERSLACK = 29
# At a normal priority, a thread completes a short statement before this script can stop it.
SERVER_NICE = 10
MEASUREMENT_PERIOD = 25


class RaceTimer:
    """Stops the server's thread at a random moment of a statement, as a preemption could."""

    def __init__(self, session_ids: list[int]) -> None:
        """session_ids are the sessions, in the sense of setsid(2), of the server's processes."""
        self.libc = ctypes.CDLL(None)
        self.libc.prctl(PR_SET_TIMERSLACK, 1, 0, 0, 0)
        self.thread_ids: list[int] = []
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.getsid(int(directory.name)) in session_ids:
                    self.thread_ids += [int(task.name) for task in (directory / "task").iterdir()]
        self.confine_threads()
        self.candidates: list[int] = []
        self.latencies: list[float] = []
        self.race_count = 0
        self.suspended: tuple[int, int] | None = None  # a thread and its pending signal

    def confine_threads(self) -> None:
        core = random.choice(sorted(os.sched_getaffinity(0)))
        for thread_id in self.thread_ids:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(0, [core])
                os.sched_setaffinity(thread_id, [core])
                os.sched_setscheduler(thread_id, os.SCHED_BATCH, os.sched_param(0))
                os.setpriority(os.PRIO_PROCESS, thread_id, SERVER_NICE)
                Path(f"/proc/{thread_id}/autogroup").write_text(str(SERVER_NICE))

    def read_schedules(self) -> set[tuple[int, str]]:
        schedules = set()
        for thread_id in self.thread_ids:
            with contextlib.suppress(OSError):
                schedules.add((thread_id, Path(f"/proc/{thread_id}/schedstat").read_text()))
        return schedules

    def start_race(self, send: Callable[[], None], poll: Callable[[], bool]) -> None:
        """Sends the first statement of the race. Some repetitions only measure it."""
        self.race_count += 1
        if self.race_count % MEASUREMENT_PERIOD in (1, 2):
            self.measure_statement(send, poll)
            return
        offset = random.uniform(0, min(self.latencies[-2:]))
        thread_id = random.choice(self.candidates or [0])
        send()
        time.sleep(offset)
        if thread_id and self.libc.ptrace(PTRACE_SEIZE, thread_id, None, None) == 0:
            self.libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None)
            status = os.waitpid(thread_id, WAIT_ALL)[1]
            self.suspended = (thread_id, 0 if status >> 16 else status >> 8)

    def measure_statement(self, send: Callable[[], None], poll: Callable[[], bool]) -> None:
        """Finds the threads that run the statement, or on every second call its latency alone."""
        finds_threads = self.race_count % MEASUREMENT_PERIOD == 1
        time.sleep(0.001 * finds_threads)
        before = self.read_schedules() if finds_threads else set()
        start = time.perf_counter()
        send()
        poll()
        self.latencies.append(time.perf_counter() - start)
        if finds_threads:
            active = [thread_id for thread_id, _ in self.read_schedules() - before]
            self.candidates = [each for each in active if each in self.candidates] or active

    def resume_thread(self) -> None:
        if self.suspended:
            thread_id, pending_signal = self.suspended
            self.suspended = None
            if self.libc.ptrace(PTRACE_DETACH, thread_id, None, ctypes.c_long(pending_signal)):
                with contextlib.suppress(ChildProcessError):
                    os.waitpid(thread_id, WAIT_ALL)  # The thread was killed.
