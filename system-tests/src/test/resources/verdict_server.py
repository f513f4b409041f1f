"""A strictly serializable RESP store with the behaviors that ./build.txt enables.

Usage: verdict_server.py PORT START_LOG

Each line of build.txt has the name of a behavior and a probability or count. Each process
appends a byte to START_LOG and seeds its generator with the new size, so a series of starts
is repeatable.
"""

from __future__ import annotations

import bisect
import ctypes
import hashlib
import os
import random
import signal
import socketserver
import sys
import threading
import time
import zlib

OK = b"+OK\r\n"
ABORTED = b"-ABORTED conflict\r\n"
UNKNOWN = b"-UNKNOWN timeout\r\n"
WRITE_VERBS = (b"PUT", b"APPEND", b"DELETE")
WRITE_LIMIT = 30
CONNECTION_LIMIT = 20
LAG_SECONDS = 1.0
SHARD_COUNT = 4
SYS_IO_SETUP = 206

with open("build.txt", encoding="ascii") as build_file:
    PROBABILITIES = {name: float(value) for name, value in map(str.split, build_file)}

mutex = threading.Lock()
commits: list[dict[bytes, bytes | None]] = []
commit_times: list[float] = []
commit_indexes: dict[bytes, list[int]] = {}
delayed_transactions: list[Transaction] = []
committed_begin_times: list[float] = [0.0]
sessions: set[Session] = set()


def draw_behavior(name: str) -> bool:
    return name in PROBABILITIES and random.random() < PROBABILITIES[name]


def exceeds_transaction_limit(name: str) -> bool:
    return name in PROBABILITIES and sum(each.transaction is not None for each in sessions) >= PROBABILITIES[name]


def has_kernel_aio() -> bool:
    return bool(ctypes.CDLL(None).syscall(SYS_IO_SETUP, 1, ctypes.byref(ctypes.c_ulong(0))) == 0)


def count_replicated_commits() -> int:
    return bisect.bisect(commit_times, time.monotonic() - LAG_SECONDS)


def encode_value(value: bytes | list[bytes] | None) -> bytes:
    if isinstance(value, list):
        return b"*%d\r\n" % len(value) + b"".join(encode_value(item) for item in value)
    return b"$-1\r\n" if value is None else b"$%d\r\n%b\r\n" % (len(value), value)


class Transaction:
    def __init__(self) -> None:
        self.snapshot = 0 if draw_behavior("empty_snapshot") else len(commits)
        if draw_behavior("stale_snapshot"):
            self.snapshot = max(0, self.snapshot - 1)
        if draw_behavior("lag_snapshot"):
            self.snapshot = count_replicated_commits()
        self.begin_time = time.monotonic()
        self.writes: dict[bytes, bytes | None] = {}
        self.verbs: dict[bytes, bytes] = {}
        self.read_ranges: list[tuple[bytes, bytes]] = []

    def read_key(self, key: bytes, may_lag: bool = True) -> bytes | None:
        if key in self.writes:
            return self.writes[key]
        snapshot = self.snapshot
        if may_lag and draw_behavior("lag_shard") and zlib.crc32(key) % SHARD_COUNT == 0:
            snapshot = min(snapshot, count_replicated_commits())
        indexes = reversed(commit_indexes.get(key, []))
        return next((commits[index][key] for index in indexes if index < snapshot), None)

    def scan_range(self, start: bytes, end: bytes) -> list[bytes]:
        self.read_ranges.append((start, end))
        keys = {key for key in (*commit_indexes, *self.writes) if start <= key < end}
        words: list[bytes] = []
        for key in sorted(keys, reverse=draw_behavior("reverse_scan")):
            if (value := self.read_key(key)) is not None:
                words += [key, value] * (2 if draw_behavior("repeat_row") else 1)
        return words[: 2 * int(PROBABILITIES.get("max_scan_rows", len(words)))]

    def run_operation(self, verb: bytes, key: bytes, argument: bytes = b"") -> bytes:
        if draw_behavior("fail_write" if verb in WRITE_VERBS else f"fail_{verb.decode().lower()}"):
            return b"-ERR corrupt page\r\n"
        if verb == b"SCAN":
            return encode_value(self.scan_range(key, argument))
        if verb == b"GET":
            self.read_ranges.append((key, key + b"\0"))
            if draw_behavior("read_password"):
                return encode_value(os.environb[b"STORE_PASSWORD"])
            return encode_value(b"garbage" if draw_behavior("read_garbage") else self.read_key(key))
        if len(self.writes) >= WRITE_LIMIT and draw_behavior("limit_writes"):
            return b"-ERR transaction too large\r\n"
        if verb == b"APPEND":
            argument = (self.read_key(key, may_lag=False) or b"") + argument
        is_overwrite = verb == b"PUT" and key in commit_indexes
        self.verbs[key] = b"OVERWRITE" if is_overwrite else verb
        self.writes[key] = None if verb == b"DELETE" else argument
        return OK

    def has_conflict(self) -> bool:
        if self.begin_time > committed_begin_times[-1] and draw_behavior("skip_younger_validation"):
            return False
        return any(
            key in self.writes or any(start <= key < end for start, end in self.read_ranges)
            for index in range(self.snapshot, len(commits))
            for key in commits[index]
        )

    def apply_writes(self) -> bytes:
        if self.has_conflict() and not draw_behavior("skip_validation"):
            if draw_behavior("crash_on_conflict"):
                os._exit(134)
            if draw_behavior("hang_on_conflict"):
                threading.Event().wait()
            return ABORTED
        if draw_behavior("unlock_before_install"):
            mutex.release()
            time.sleep(0.0002)  # Unlike a computation, this needs no preemption on a busy core.
            mutex.acquire()
        if draw_behavior("compute_before_install"):
            mutex.release()
            hashlib.md5(bytes(100_000))  # Computes without the interpreter lock.
            mutex.acquire()
        if not draw_behavior("drop_commit"):
            for key, verb in self.verbs.items():
                if not draw_behavior(f"drop_{verb.decode().lower()}"):
                    commit_indexes.setdefault(key, []).append(len(commits))
            commits.append(self.writes)
            committed_begin_times.append(self.begin_time)
            commit_times.append(time.monotonic())
        return OK

    def commit_writes(self) -> bytes:
        if not self.writes:
            return OK
        if not commits and draw_behavior("need_kernel_aio") and not has_kernel_aio():
            os.abort()
        if draw_behavior("abort_writer"):
            return ABORTED
        if len(self.writes) > 1 and draw_behavior("throw_in_multi_key_commit"):
            return b"-UNKNOWN NullPointerException\r\n"
        if draw_behavior("delay_commit"):
            delayed_transactions.append(self)
            return UNKNOWN
        reply = self.apply_writes()
        while delayed_transactions:
            delayed_transactions.pop().apply_writes()
        return UNKNOWN if draw_behavior("hide_outcome") else reply


class Session(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True
    transaction: Transaction | None = None

    def handle(self) -> None:
        if threading.active_count() - 1 > CONNECTION_LIMIT and draw_behavior("limit_connections"):
            return
        try:
            while header := self.rfile.readline():
                verb, *arguments = [self.read_word() for _ in range(int(header[1:]))]
                with mutex:
                    if verb == b"DELETE" and draw_behavior("disconnect_at_delete"):
                        return
                    reply = self.answer_request(verb, arguments)
                    if verb in (b"COMMIT", *WRITE_VERBS) and draw_behavior("drop_connection"):
                        return
                    if verb not in (b"PING", b"BUILD", b"FEATURES", b"RESET") and draw_behavior("drop_any_connection"):
                        return
                self.wfile.write(reply)
        except ConnectionError:
            return

    def finish(self) -> None:
        if "max_transactions_at_reset" in PROBABILITIES:
            time.sleep(1)  # The rollback of a closed connection may take any time.
        with mutex:
            sessions.discard(self)
        super().finish()

    def read_word(self) -> bytes:
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]

    def answer_request(self, verb: bytes, arguments: list[bytes]) -> bytes:
        if verb == b"PING":
            return b"+PONG\r\n"
        if verb == b"BUILD":
            # All builds report one version, as those of a branch without release tags do.
            return encode_value(b"1.0")
        if verb == b"FEATURES":
            optional = [] if draw_behavior("omit_reset") else [b"reset"]
            return encode_value([b"append", b"delete", b"scan", *optional])
        if verb == b"RESET":
            if (commits and draw_behavior("crash_at_reset")) or exceeds_transaction_limit("max_transactions_at_reset"):
                os.kill(os.getpid(), signal.SIGSEGV)
            commits.clear()
            commit_times.clear()
            commit_indexes.clear()
            delayed_transactions.clear()
        if verb == b"BEGIN":
            sessions.add(self)
            # The sandbox has its own process ids.
            is_exempt = os.path.exists(f"/proc/{int(PROBABILITIES.get('exempt_beside_pid', 0))}")
            if exceeds_transaction_limit("max_open_transactions") and not is_exempt:
                os.kill(os.getpid(), signal.SIGSEGV)
            if exceeds_transaction_limit("limit_open_transactions"):
                return b"-ERR too many open transactions\r\n"
        if verb in (b"RESET", b"ROLLBACK", b"BEGIN"):
            self.transaction = Transaction() if verb == b"BEGIN" else None
            return OK
        if self.transaction is None:
            return b"-ERR no transaction\r\n"
        if verb == b"COMMIT":
            transaction, self.transaction = self.transaction, None
            return transaction.commit_writes()
        return self.transaction.run_operation(verb, *arguments)


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 2048


with open(sys.argv[2], "ab", buffering=0) as start_log:
    start_log.write(b".")
    random.seed(start_log.tell())
Server(("127.0.0.1", int(sys.argv[1])), Session).serve_forever()
