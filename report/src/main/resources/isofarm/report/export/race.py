"""Times the race of a repeated case. The export inserts this module into replay.py."""

from __future__ import annotations

import contextlib
import ctypes
import errno
import os
import platform
import random
import time
from collections import deque
from pathlib import Path
from typing import Callable, NamedTuple

PTRACE_PEEKUSER, PTRACE_POKEUSER, PTRACE_DETACH = 3, 6, 17
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WAIT_ALL = 0x40000000
PR_SET_TIMERSLACK = 29
ERESTARTNOHAND = 514
# Offsets in user_regs_struct, and a system call number, on x86-64.
RAX_OFFSET, ORIG_RAX_OFFSET, SYS_CLOSE = 80, 120, 3
# At a normal priority, a thread completes a short statement before this script can stop it.
NICE_INCREMENT, LOWERED_GROUP_NICE = 5, 19
MEASUREMENT_PERIOD = 50
SAMPLE_LIMIT = 24


class Sample(NamedTuple):
    offset: float
    is_completed: bool  # the statement had its reply before the suspension
    is_in_user_code: bool
    outcome: str = ""  # equal for repetitions with equivalent replies


class RaceTimer:
    """Stops the server's thread at a random moment of a statement, as a preemption could."""

    def __init__(self, session_ids: list[int], core_count: int) -> None:
        """session_ids are the sessions, in the sense of setsid(2), of the server's processes."""
        self.libc = ctypes.CDLL(None)
        self.libc.ptrace.argtypes = [ctypes.c_long] * 4
        self.libc.ptrace.restype = ctypes.c_long
        self.libc.prctl(PR_SET_TIMERSLACK, 1, 0, 0, 0)
        self.session_ids = session_ids
        self.allowed_cores = sorted(os.sched_getaffinity(0))
        self.cores = random.sample(self.allowed_cores, min(core_count, len(self.allowed_cores)))
        os.sched_setaffinity(0, self.cores)
        self.group_nices: dict[int, int] = {}
        self.candidates: list[int] = []
        self.latency = 0.0
        self.race_count = 0
        self.samples: deque[Sample] = deque(maxlen=SAMPLE_LIMIT)
        self.suspended: tuple[int, int] | None = None  # a thread and its pending signal

    def list_threads(self) -> list[int]:
        """A server can start the thread of a connection at any time, so no list stays valid."""
        thread_ids = []
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.getsid(int(directory.name)) in self.session_ids:
                    thread_ids += [int(task.name) for task in (directory / "task").iterdir()]
        return thread_ids

    def lower_priority(self, thread_id: int) -> None:
        with contextlib.suppress(OSError):
            os.sched_setscheduler(thread_id, os.SCHED_BATCH, os.sched_param(0))
            os.setpriority(os.PRIO_PROCESS, thread_id, os.nice(0) + NICE_INCREMENT)
        # A busy core never runs a lowered session, so some races keep its weight.
        if random.randrange(5):
            self.set_group_nice(thread_id, LOWERED_GROUP_NICE)

    def set_group_nice(self, thread_id: int, nice: int) -> None:
        """See autogroups in sched(7). Above ten unprivileged calls a second, this does nothing."""
        if self.group_nices.get(thread_id, 0) != nice:
            with contextlib.suppress(OSError):
                Path(f"/proc/{thread_id}/autogroup").write_text(str(nice))
                self.group_nices[thread_id] = nice

    def start_race(self, send: Callable[[], None], poll: Callable[[bool], bool]) -> None:
        """Sends the first statement of the race. Some repetitions only measure it.

        poll returns whether its reply is readable, and waits for that if its argument is true.
        """
        self.race_count += 1
        time.sleep(0.0002)  # The threads of earlier statements return to their waits.
        if self.race_count % MEASUREMENT_PERIOD in (1, 2) or not self.candidates:
            self.measure_statement(send, poll)
            return
        offset = self.draw_offset()
        if len(self.cores) > 1 and random.random() < 0.5:
            send()
            deadline = time.perf_counter() + offset / 2 ** random.randrange(6)
            while time.perf_counter() < deadline:
                pass
            return
        thread_id = random.choice(self.candidates)
        self.lower_priority(thread_id)
        send()
        time.sleep(offset)
        is_in_user_code = self.suspend_thread(thread_id)
        self.samples.append(Sample(offset, poll(False), is_in_user_code))
        self.set_group_nice(thread_id, 0)

    def end_repetition(self, outcome: str) -> None:
        if self.samples and not self.samples[-1].outcome:
            self.samples[-1] = self.samples[-1]._replace(outcome=outcome)

    def measure_statement(self, send: Callable[[], None], poll: Callable[[bool], bool]) -> None:
        """Finds the statement's latency, and the threads that run it."""
        thread_ids = self.list_threads()
        for thread_id in thread_ids:
            with contextlib.suppress(OSError):
                os.sched_setaffinity(thread_id, self.cores)
        initial_counts = read_run_counts(thread_ids)
        start = time.perf_counter()
        send()
        poll(True)
        self.latency = time.perf_counter() - start
        active = [thread_id for thread_id, _ in read_run_counts(thread_ids) - initial_counts]
        self.candidates = [each for each in active if each in self.candidates] or active

    def draw_offset(self) -> float:
        """Prefers intervals in which the replies change, or in which the thread computes."""
        samples = sorted(self.samples)
        pairs = list(zip(samples, samples[1:]))
        changing = [(start, end) for start, end in pairs if start.outcome != end.outcome]
        computing = [pair for pair in pairs if any(each.is_in_user_code for each in pair)]
        method = random.randrange(3)
        intervals = [random.choice(changing)] if method == 2 and changing else computing
        if method and intervals:
            return random.uniform(intervals[0][0].offset, intervals[-1][1].offset)
        last = max((each.offset for each in samples if not each.is_completed), default=0)
        later = [each.offset for each in samples if each.offset > last]
        return random.uniform(0, 1.25 * later[0] if later else self.latency)

    def suspend_thread(self, thread_id: int) -> bool:
        """Returns whether the thread was stopped outside a system call."""
        ptrace = self.libc.ptrace
        if platform.machine() != "x86_64" or ptrace(PTRACE_SEIZE, thread_id, 0, 0):
            return False
        ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)
        status = os.waitpid(thread_id, WAIT_ALL)[1]
        if not os.WIFSTOPPED(status):
            return False
        is_interrupt = bool(status >> 16)
        self.suspended = (thread_id, 0 if is_interrupt else os.WSTOPSIG(status))
        call_number: int = ptrace(PTRACE_PEEKUSER, thread_id, ORIG_RAX_OFFSET, 0)
        # A stop fails epoll_wait with EINTR, which a server without signal handlers does not
        # expect. An interrupted close has released its descriptor already.
        is_restartable = is_interrupt and call_number >= 0 and call_number != SYS_CLOSE
        if is_restartable and ptrace(PTRACE_PEEKUSER, thread_id, RAX_OFFSET, 0) == -errno.EINTR:
            ptrace(PTRACE_POKEUSER, thread_id, RAX_OFFSET, -ERESTARTNOHAND)
        return call_number < 0

    def resume_thread(self) -> None:
        if self.suspended:
            thread_id, pending_signal = self.suspended
            self.suspended = None
            if self.libc.ptrace(PTRACE_DETACH, thread_id, 0, pending_signal):
                with contextlib.suppress(ChildProcessError):
                    os.waitpid(thread_id, WAIT_ALL)  # The thread was killed.

    def close(self) -> None:
        """Restores the settings that the next server process would inherit."""
        self.resume_thread()
        self.libc.prctl(PR_SET_TIMERSLACK, 0, 0, 0, 0)
        os.sched_setaffinity(0, self.allowed_cores)


def read_run_counts(thread_ids: list[int]) -> set[tuple[int, str]]:
    """Returns each thread with the number of times that it has got a core."""
    run_counts = set()
    for thread_id in thread_ids:
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{thread_id}/schedstat").read_text().split()
            run_counts.add((thread_id, fields[-1]))
    return run_counts
