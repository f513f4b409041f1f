#!/usr/bin/env python3
"""Replays an anomaly, a crash or a hang on a RESP target. Needs only Python 3.8 or later.

  python3 SCRIPT --port 6380                 uses a running server, which must be empty
  python3 SCRIPT --port 6380 --reset         also removes all of its keys before each run
  python3 SCRIPT -- ./server --port {port} --data-dir {data_dir}     starts a fresh server

With --port alone, only the first run has the recorded keys, which cannot show absence.

Exit status: 1 if the recorded anomaly recurs, or the server crashes, hangs, answers a valid
statement with an error or returns a value that no live transaction wrote; 0 if none of that
happens in any run, and the same transactions commit and read correctly when they run one at a
time; 2 for invalid usage; 3 otherwise. Other anomalies need `isofarm replay`.
"""

from __future__ import annotations

import argparse
import contextlib
import re
import select
import socket
import sys
import time
import traceback
from dataclasses import dataclass
from typing import Dict, List, Union

from server import Server

# A reply is None (nil), bytes (bulk string), int, a list, or a str that starts with + or -.
Reply = Union[None, bytes, int, str, List["Reply"]]
Rows = Dict[bytes, bytes]
CLOSED = "-CLOSED"
READ_VERBS = ("GET", "GETFORUPDATE", "SCAN")
VALUE_VERBS = ("PUT", "APPEND", "PUTIF")
WRITE_VERBS = (*VALUE_VERBS, "DELETE", "DELETERANGE")
RANGE_VERBS = ("SCAN", "DELETERANGE")
DATA_VERBS = (*READ_VERBS, *WRITE_VERBS, "SAVEPOINT", "ROLLBACKTO")
# A server that aborts half of all transactions by chance fails every attempt once in 1,000.
SERIAL_ATTEMPT_COUNT = 10
# The seconds for which a statement that is already blocked is polled again.
BLOCKED_POLL_TIMEOUT = 0.01
# Without WAITS, a statement counts as blocked after this many seconds once a replay has diverged.
DIVERGED_BLOCK_TIMEOUT = 1.0
# A lock timeout shortens --block-timeout until it is below this many seconds.
MIN_BLOCK_TIMEOUT = 0.01
# The seconds that a commit or rollback may take for each statement of its transaction.
TIMEOUT_PER_STATEMENT = 0.01
FEATURES_BY_VERB = {
    "APPEND": b"append",
    "DELETE": b"delete",
    "SCAN": b"scan",
    "GETFORUPDATE": b"lock",
    "MAINTAIN": b"maintain",
    "DELETERANGE": b"delete-range",
    "SAVEPOINT": b"savepoint",
    "PUTIF": b"conditional-put",
}
FEATURES_BY_SCAN_OPTION = {"REVERSE": b"reverse-scan", "LIMIT": b"scan-limit"}
LIMIT_ERROR = re.compile(
    r"(?i)too[ _-]?(large|long|big|many|old)|transaction.{0,20}(expired|timed[ _-]?out)"
    r"|(exceed|reach|than).{0,40}(limit|max|quota)|(limit|max|quota).{0,40}(exceed|reach)"
)
# The key and the value by which the script recognizes a server that it has used before.
USE_MARKER = "!used"


@dataclass
class Step:
    session: int
    request: list[str]  # one character per byte; empty for a step that sends nothing
    reply: Reply  # the recorded result; for a paused statement, the reply to its last RESUME
    delay: int = 0  # the number of later steps that are sent before the reply arrives
    raced: bool = False  # the next step is sent without waiting for this one
    closes: bool = False  # the connection was closed before this request's reply
    decisive: bool = False  # the anomaly recurs if every decisive step gets its recorded result
    pause: str = ""  # the +YIELD reply at which the statement stays while other sessions run
    sleep: float = 0.0


# BEGIN CASE: the export replaces this block.
ANOMALY = ""
TIMEOUT = 0.0
START_TIMEOUT = 0.0
RUN_COUNT = 1
ABSENCE_OBSTACLE = ""
HAS_LIMITS = False  # the campaign declares limits, beyond which any error is valid
NEEDS_COMMIT_ORDER = False  # the proof does not hold if a commit completes later than recorded
IS_FLAKY = False  # some replays on fresh servers missed the failure
ERROR_INDEX = -1  # the step whose error reply is the failure
STEPS: list[Step] = []
# END CASE
# Whether the failure is a commit with an unknown outcome, or a connection that the server closes.
IS_UNKNOWN_OUTCOME = ANOMALY == "error-reply" and ERROR_INDEX < 0


class ScheduleBlocked(Exception):
    """A statement waits for a lock where the recorded one did not."""


class ServerFailure(Exception):
    """The server crashed, hung, or gave a reply that no correct server gives."""


class SerialReadMismatch(Exception):
    """A read without concurrency contradicts the acknowledged commits."""


class Connection:
    def __init__(self, port: int, timeout: float) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = self.socket.makefile("rb")

    def send_request(self, words: list[str]) -> None:
        arguments = (f"${len(word)}\r\n{word}\r\n" for word in words)
        self.socket.sendall(f"*{len(words)}\r\n{''.join(arguments)}".encode("latin-1"))

    def poll_reply(self, timeout: float) -> bool:
        return bool(select.select([self.socket], [], [], timeout)[0])

    def read_reply(self) -> Reply:
        line = self.stream.readline()
        if not line.endswith(b"\n"):
            raise ConnectionError("the server closed a connection")
        kind, text = line[:1], line[1:-2]
        if kind in b"+-":
            return line[:-2].decode("latin-1")
        if kind not in b":$*" or not re.fullmatch(rb"-?\d+", text):
            raise ServerFailure(f"a malformed reply, {abbreviate_value(line)}")
        number = int(text)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"$":
            return self.stream.read(number + 2)[:-2]
        return [self.read_reply() for _ in range(number)]

    def call_command(self, *words: str) -> Reply:
        self.send_request(list(words))
        return self.read_reply()

    def close(self) -> None:
        self.stream.close()
        self.socket.close()


@dataclass
class Session:
    connection: Connection
    identifier: Reply  # the reply to SESSION, or None without the waits feature
    statement_index: int = -1  # the step that the next reply answers
    outstanding_index: int | None = None  # the step that was sent and has no reply yet
    paused: bool = False
    last_reply: Reply = None
    aborted: bool = False  # the rest of the transaction is skipped
    is_in_transaction: bool = False
    is_blocked: bool = False  # the reply is overdue, so the session's later steps are deferred
    is_rolling_back: bool = False  # the outstanding request is a ROLLBACK that is not in STEPS


class Replay:
    def __init__(self, port: int, options: argparse.Namespace, prefix: str) -> None:
        """Every key is sent with prefix, so that a server can be reused."""
        self.prefix = prefix
        # A listed waiter may still be woken by deadlock resolution, so the full timeout applies.
        self.trust_waits = False
        self.missed_pause: str | None = None
        self.unjudged_error: str | None = None
        self.accepted_levels: set[str] = set()
        self.latest_index = -1
        self.pending_indexes: list[int] = []
        self.late_indexes: set[int] = set()  # the statements that completed later than recorded
        self.early_indexes: set[int] = set()  # those whose recorded lock wait ended early
        self.lines: list[str] = []
        self.port = port
        statement_count = max(map(len, list_transactions()), default=0)
        self.timeout: float = options.timeout + TIMEOUT_PER_STATEMENT * statement_count
        self.block_timeout: float = options.block_timeout
        self.start_timeout: float = options.start_timeout
        self.control = Connection(self.port, self.timeout)
        features = self.control.call_command("FEATURES")
        self.check_features(features if isinstance(features, list) else [])
        self.has_waits = isinstance(features, list) and b"waits" in features
        self.sessions: dict[int, Session] = {}
        self.results: dict[int, Reply] = {}
        # Sessions that follow a closed one connect later, because connections may be limited.
        for step in STEPS:
            if step.request and step.session not in self.sessions:
                self.open_session(step)
            if step.closes:
                break

    def check_features(self, features: list[Reply]) -> None:
        """Raises ValueError if the server lacks a feature or a task that a step needs."""
        for request in (step.request for step in STEPS if step.request):
            is_read_only = request[0] == "BEGIN" and "read-only" in request[2:]
            feature = b"read-only" if is_read_only else FEATURES_BY_VERB.get(request[0])
            options = request[3:] if request[0] == "SCAN" else []
            for each in (feature, *map(FEATURES_BY_SCAN_OPTION.get, options)):
                if each and each not in features:
                    raise ValueError(f"the server lacks the feature {each.decode()}")
            if request[0] == "MAINTAIN":
                tasks = self.control.call_command("TASKS")
                if not isinstance(tasks, list) or request[1].encode("latin-1") not in tasks:
                    raise ValueError(f"the server lacks the task {abbreviate_value(request[1])}")

    def open_session(self, step: Step) -> None:
        connection = Connection(self.port, self.timeout)
        identifier = connection.call_command("SESSION") if self.has_waits else None
        self.sessions[step.session] = Session(connection, identifier)

    def run_steps(self) -> None:
        for index in range(len(STEPS)):
            self.latest_index = index
            self.pending_indexes.append(index)
            self.release_pending_steps()
        while True:
            for session in self.sessions.values():
                with contextlib.suppress(ScheduleBlocked):
                    self.finish_statement(session)
            if self.release_pending_steps():
                continue
            if not any(map(is_busy, self.sessions.values())):
                return
            self.resolve_stall()

    def release_pending_steps(self) -> bool:
        """Runs the pending steps of the sessions that are not blocked. Returns whether any ran."""
        pending_count = len(self.pending_indexes)
        while True:
            blocked = {number for number, session in self.sessions.items() if session.is_blocked}
            ready = (each for each in self.pending_indexes if STEPS[each].session not in blocked)
            index = next(ready, None)
            if index is None:
                return len(self.pending_indexes) < pending_count
            with contextlib.suppress(ScheduleBlocked):
                self.run_step(index, STEPS[index])

    def run_step(self, index: int, step: Step) -> None:
        for each in filter(is_busy, self.sessions.values()):
            if not self.has_waits and each.connection.poll_reply(0):
                self.early_indexes.add(each.statement_index)
        self.release_step(index, step)
        self.pending_indexes.remove(index)
        session = self.sessions.get(step.session)
        if session and index < self.latest_index:
            self.late_indexes.add(session.statement_index)
        if not step.raced:
            self.settle_sessions(self.latest_index)
        if session and step.pause and not session.aborted and not session.is_blocked:
            if session.last_reply != step.pause:
                self.missed_pause = f"step {index + 1} did not pause with {step.pause}"

    def resolve_stall(self) -> None:
        """Ends what the blocked sessions may wait for. Raises TimeoutError if nothing is left."""
        waiters = sorted(filter(is_busy, self.sessions.values()), key=lambda each: each.statement_index)
        holders = [each for each in self.sessions.values() if each.is_in_transaction and not is_busy(each)]
        if holders:
            for holder in holders:
                self.send_rollback(holder)
        elif not select.select([each.connection.socket for each in waiters], [], [], self.timeout)[0]:
            if len(waiters) == 1:
                step_number = waiters[0].statement_index + 1
                raise TimeoutError(f"step {step_number} got no reply in {self.timeout:g} s")
            for session in waiters[1:]:  # A server may leave a deadlock to its clients.
                self.close_session(session)

    def send_request(self, session: Session, index: int, words: list[str]) -> None:
        # receive_reply handles a connection that the server has closed.
        with contextlib.suppress(ConnectionError):
            session.connection.send_request(words)
        session.outstanding_index = index

    def send_rollback(self, session: Session) -> None:
        self.send_request(session, session.statement_index, ["ROLLBACK"])
        session.aborted = session.is_rolling_back = True

    def release_step(self, index: int, step: Step) -> None:
        if not step.request:
            time.sleep(step.sleep)
            if step.closes and step.session in self.sessions:
                self.close_session(self.sessions[step.session])
            return
        if step.session not in self.sessions:
            self.open_session(step)
        session = self.sessions[step.session]
        if step.request == ["RESUME"]:
            self.receive_reply(session)
            if not session.paused:
                return
        else:
            self.finish_statement(session)
            if session.is_in_transaction and step.request[0] in ("BEGIN", "MAINTAIN"):
                self.send_rollback(session)
                self.receive_reply(session)
            if session.connection.stream.closed:
                return
            if session.aborted and step.request[0] in (*DATA_VERBS, "COMMIT"):
                return
            session.statement_index = index
        self.send_request(session, index, add_prefix(step.request, self.prefix))
        if step.delay > 0 and not step.raced:
            self.wait_for_reply(session, self.timeout if self.has_waits else self.block_timeout)

    def settle_sessions(self, index: int) -> None:
        """Closes the connections and collects the replies that the recording has by step index."""
        due_sessions = []
        for session in self.sessions.values():
            sent_index = session.outstanding_index
            if sent_index is None or sent_index + STEPS[sent_index].delay > index:
                continue
            if is_cancelled(sent_index):
                self.close_session(session)
            else:
                due_sessions.append((STEPS[sent_index], session))
        # A recorded abort comes first, because the other sessions may wait for its locks.
        for step, session in sorted(due_sessions, key=lambda each: not is_error(each[0].reply)):
            try:
                while is_busy(session):
                    self.receive_reply(session)
            except ScheduleBlocked:
                if step.closes and index + 1 < len(STEPS):
                    self.close_session(session)

    def close_session(self, session: Session) -> None:
        session.connection.close()
        if (is_busy(session) and not session.is_rolling_back) or session.paused:
            self.record_result(session.statement_index, CLOSED)
        session.outstanding_index = None
        session.paused = session.is_in_transaction = session.is_blocked = False

    def finish_statement(self, session: Session) -> None:
        if session.outstanding_index is not None and is_cancelled(session.outstanding_index):
            self.close_session(session)
        while is_busy(session) or session.paused:
            if not is_busy(session):
                self.send_request(session, session.statement_index, ["RESUME"])
            self.receive_reply(session)

    def wait_for_reply(self, session: Session, timeout: float, trust_waits: bool = True) -> bool:
        """Returns whether a reply is readable before timeout and before WAITS lists the session."""
        deadline = time.monotonic() + timeout
        while not session.connection.poll_reply(0.002):
            if time.monotonic() > deadline or (trust_waits and self.is_waiting(session)):
                return False
        return True

    def is_waiting(self, session: Session) -> bool:
        waits = self.control.call_command("WAITS") if self.has_waits else None
        return isinstance(waits, list) and session.identifier in waits[::2]

    def receive_reply(self, session: Session) -> None:
        if session.outstanding_index is None:
            return
        if session.is_blocked and not session.connection.poll_reply(BLOCKED_POLL_TIMEOUT):
            raise ScheduleBlocked(f"step {session.outstanding_index + 1} is still blocked")
        start_time = time.monotonic()
        has_diverged = bool(self.late_indexes)
        timeout = DIVERGED_BLOCK_TIMEOUT if has_diverged and not self.has_waits else self.timeout
        if not self.wait_for_reply(session, timeout, self.trust_waits or has_diverged):
            step_number = session.outstanding_index + 1
            # A listed waiter may have been woken just now.
            if self.has_waits and not self.is_waiting(session):
                if time.monotonic() - start_time >= timeout:
                    raise TimeoutError(f"step {step_number} got no reply in {timeout:g} s")
            self.control.call_command("PING")
            session.is_blocked = True
            self.late_indexes.add(session.statement_index)
            self.lines.append(f"step {step_number} is blocked, unlike in the recording")
            raise ScheduleBlocked(self.lines[-1])
        try:
            reply = session.connection.read_reply()
        except ConnectionError:
            if not is_unknown_outcome(session.outstanding_index):
                raise
            self.close_session(session)
            return
        session.outstanding_index = None
        session.is_blocked = False
        if session.is_rolling_back:
            session.is_rolling_back = session.is_in_transaction = False
            return
        session.last_reply = reply
        session.paused = isinstance(reply, str) and reply.startswith("+YIELD")
        if not session.paused:
            self.complete_statement(session, remove_prefix(reply, self.prefix))

    def complete_statement(self, session: Session, reply: Reply) -> None:
        step = STEPS[session.statement_index]
        verb = step.request[0]
        session.aborted = is_error(reply)
        self.record_result(session.statement_index, normalize_reply(verb, reply))
        if verb == "BEGIN" and not is_error(reply):
            session.is_in_transaction = True
            self.accepted_levels.add(step.request[1])
        elif verb == "ROLLBACK" or is_transaction_outcome(verb, reply):
            session.is_in_transaction = False
        # A transaction that failed in the recording must release its locks at the same step.
        if session.is_in_transaction and (is_error(reply) or is_error(step.reply)):
            self.send_rollback(session)

    def record_result(self, index: int, reply: Reply) -> None:
        self.results[index] = reply
        step = STEPS[index]
        request = abbreviate_value(" ".join(step.request))
        line = f"{index + 1:4}  session {step.session}  {request} -> {abbreviate_value(reply)}"
        if not are_equivalent(reply, step.reply):
            line += f"  (recorded: {abbreviate_value(step.reply)})"
        self.lines.append(line)
        verb = step.request[0]
        description = f"step {index + 1} got {abbreviate_value(reply)}"
        if not has_valid_type(verb, reply):
            raise ServerFailure(description)
        if is_error(reply) and verb != "YIELDS" and not is_transaction_outcome(verb, reply):
            self.check_error(index, str(reply), description)

    def check_error(self, index: int, text: str, description: str) -> None:
        """Raises ServerFailure unless a correct server could answer step index with text."""
        step = STEPS[index]
        is_recorded = mask_numbers(text.replace(self.prefix, "")) == mask_numbers(str(step.reply))
        may_be_valid = (
            HAS_LIMITS
            or LIMIT_ERROR.search(text)
            or (step.request[0] == "BEGIN" and step.request[1] not in self.accepted_levels)
        )
        if not self.prefix and (not may_be_valid or (is_recorded and index == ERROR_INDEX)):
            raise ServerFailure(description)
        if index == ERROR_INDEX or not is_recorded:
            self.unjudged_error = description + ", which only `isofarm replay` can judge"

    def has_failed_server(self) -> bool:
        """Returns whether the server closes connections or does not answer."""
        try:
            with contextlib.closing(Connection(self.port, self.timeout)) as probe:
                probe.call_command("PING")
        except (ConnectionError, socket.timeout):
            return True
        return False

    def check_reads(self) -> None:
        """Raises ServerFailure if a read returned a value that it cannot have seen."""
        transactions = list_transactions()
        live_writes = {
            write
            for indexes in transactions
            if STEPS[indexes[-1]].request == ["COMMIT"]
            and not are_equivalent(self.results.get(indexes[-1], "-ABORTED"), "-ABORTED")
            for write in list_writes(indexes)
        }
        # An APPEND to a value without a final comma joins two elements.
        writes = (step.request for step in STEPS if step.request and step.request[0] in VALUE_VERBS)
        requests = [(write[0], write[1], write[-1]) for write in writes]
        joined_keys = {key for verb, key, _ in requests if verb == "APPEND"}
        joined_keys &= {key for _, key, value in requests if value and not value.endswith(",")}
        for indexes in transactions:
            own_writes = list_writes(indexes)
            for index in (each for each in indexes if STEPS[each].request[0] != "PUTIF"):
                for row in list_elements(STEPS[index].request, self.results.get(index)):
                    if row not in live_writes and row not in own_writes and row[0] not in joined_keys:
                        raise ServerFailure(f"step {index + 1} read a value that no commit wrote")

    def may_have_exceeded_lock_timeout(self) -> bool:
        return any(
            are_equivalent(self.results.get(index), "-ABORTED") and not is_error(STEPS[index].reply)
            for index in self.early_indexes
        )

    def repeats_unknown_outcome(self) -> bool:
        return any(
            is_unknown_outcome(index) and are_equivalent(reply, STEPS[index].reply)
            for index, reply in self.results.items()
        )

    def find_unknown_outcome(self) -> str | None:
        for index, reply in self.results.items():
            if are_equivalent(reply, "-UNKNOWN"):
                return f"the outcome of step {index + 1} is unknown"
        return None

    def close(self) -> None:
        self.control.close()
        for session in self.sessions.values():
            session.connection.close()

    def list_differences(self) -> list[int]:
        """Returns the numbers of the decisive steps that did not get their recorded result."""
        return [
            index + 1
            for index, step in enumerate(STEPS)
            if step.decisive
            and (
                index not in self.results
                or not are_equivalent(self.results[index], step.reply)
                or (NEEDS_COMMIT_ORDER and step.request == ["COMMIT"] and index in self.late_indexes)
            )
        ]


def is_busy(session: Session) -> bool:
    return session.outstanding_index is not None


def is_error(reply: Reply) -> bool:
    return isinstance(reply, str) and reply.startswith("-")


def is_transaction_outcome(verb: str, reply: Reply) -> bool:
    """Returns whether reply is one of the ways in which a correct server ends a transaction."""
    if verb == "COMMIT" and (not is_error(reply) or str(reply).startswith("-UNKNOWN")):
        return True
    return reply == CLOSED or str(reply).startswith("-ABORTED")


def normalize_reply(verb: str, reply: Reply) -> Reply:
    """An integer is a value, and an unexpected reply to COMMIT is an unknown outcome."""
    if verb == "COMMIT" and reply != "+OK" and not is_error(reply):
        return "-UNKNOWN"
    return str(reply).encode() if isinstance(reply, int) else reply


def has_valid_type(verb: str, reply: Reply) -> bool:
    if is_error(reply):
        return True
    if verb == "SCAN":
        return isinstance(reply, list) and len(reply) % 2 == 0
    if verb == "PUTIF":
        return reply in (b"0", b"1")
    if verb in READ_VERBS:
        return reply is None or isinstance(reply, bytes)
    return reply == "+OK" or (verb in ("PUT", "DELETE") and reply in ("+OK 0 rows", "+OK 1 row"))


def mask_numbers(text: str) -> str:
    return re.sub(r"\S+", lambda word: "?" if re.search(r"[\d/]", word[0]) else word[0], text)


def is_unknown_outcome(index: int) -> bool:
    """Returns whether the recorded reply of step index is the case's failure."""
    step = STEPS[index]
    is_unknown = are_equivalent(step.reply, "-UNKNOWN") or (step.closes and step.delay == 0)
    return IS_UNKNOWN_OUTCOME and is_unknown


def is_cancelled(index: int) -> bool:
    """Returns whether the client gave up on a step. Without decisive steps, the server did."""
    return STEPS[index].closes and any(step.decisive for step in STEPS)


def add_prefix(request: list[str], prefix: str) -> list[str]:
    key_count = 2 if request[0] in RANGE_VERBS else int(request[0] in (*READ_VERBS, *WRITE_VERBS))
    return [prefix * (0 < index <= key_count) + word for index, word in enumerate(request)]


def remove_prefix(reply: Reply, prefix: str) -> Reply:
    if not isinstance(reply, list):
        return reply
    return [
        item[len(prefix) :] if index % 2 == 0 and isinstance(item, bytes) else item
        for index, item in enumerate(reply)
    ]


def list_transactions() -> list[list[int]]:
    """Returns the step indexes of each transaction, without RESUME steps."""
    transactions: list[list[int]] = []
    latest: dict[int, list[int]] = {}
    for index, step in enumerate(STEPS):
        verb = step.request[0] if step.request else ""
        if verb == "BEGIN":
            latest[step.session] = []
            transactions.append(latest[step.session])
        if verb in ("BEGIN", *DATA_VERBS, "COMMIT"):
            latest.get(step.session, []).append(index)
    return transactions


def list_writes(indexes: list[int]) -> set[tuple[str, str]]:
    requests = (STEPS[index].request for index in indexes)
    return {
        element
        for request in requests
        if request[0] in VALUE_VERBS
        for element in list_elements(request, request[-1].encode("latin-1"))
    }


def list_elements(request: list[str], reply: Reply) -> list[tuple[str, str]]:
    """Returns the key of each value in reply with each of its comma-separated elements."""
    items = [request[1].encode("latin-1"), reply] if isinstance(reply, bytes) else reply
    if not isinstance(items, list):
        return []
    words = [item.decode("latin-1") for item in items if isinstance(item, bytes)]
    return [(key, part) for key, value in zip(words[::2], words[1::2]) for part in value.split(",")]


def compute_reply(request: list[str], rows: Rows, savepoints: dict[bytes, Rows]) -> Reply:
    """Applies request to rows, and returns the reply of a server without concurrency."""
    verb, (key, value, *_) = request[0], [word.encode("latin-1") for word in (*request[1:], "", "")]
    range_keys = sorted(each for each in rows if key <= each < value)
    if verb == "SCAN":
        range_keys.sort(reverse="REVERSE" in request[3:])
        limit = int(request[-1]) if "LIMIT" in request[3:] else None
        return [item for each in range_keys[:limit] for item in (each, rows[each])]
    if verb == "PUTIF":
        if rows.get(key) != value:
            return b"0"
        rows[key] = request[3].encode("latin-1")
        return b"1"
    if verb in READ_VERBS:
        return rows.get(key)
    if verb == "DELETE":
        rows.pop(key, None)
    elif verb == "DELETERANGE":
        for each in range_keys:
            del rows[each]
    elif verb == "SAVEPOINT":
        savepoints[key] = dict(rows)
    elif verb == "ROLLBACKTO":
        rows.clear()
        rows.update(savepoints.get(key, {}))
    elif verb in WRITE_VERBS:
        rows[key] = (rows.get(key, b"") if verb == "APPEND" else b"") + value
    return "+OK"


def list_serial_transactions() -> list[list[list[str]]]:
    """Returns each transaction's requests without COMMIT, then a reader of each written key."""
    transactions = [
        [STEPS[index].request for index in indexes if STEPS[index].request != ["COMMIT"]]
        for indexes in list_transactions()
    ]
    keys = {request[1] for each in transactions for request in each if request[0] in WRITE_VERBS}
    return transactions + [[transactions[0][0], ["GET", key]] for key in sorted(keys)]


def find_serial_difference(connection: Connection, prefix: str) -> str | None:
    """Commits the transactions one at a time, and describes the first error reply.

    Raises SerialReadMismatch if a read returns an unexpected value.
    """
    committed_rows: Rows = {}
    for requests in list_serial_transactions():
        for attempt in range(1, SERIAL_ATTEMPT_COUNT + 1):
            rows = dict(committed_rows)
            savepoints: dict[bytes, Rows] = {}
            for request in (*requests, ["COMMIT"]):
                reply = remove_prefix(connection.call_command(*add_prefix(request, prefix)), prefix)
                if are_equivalent(reply, "-ABORTED") and attempt < SERIAL_ATTEMPT_COUNT:
                    break
                reply = normalize_reply(request[0], reply) if request[0] == "PUTIF" else reply
                is_write = request[0] in WRITE_VERBS and str(reply).startswith("+OK ")
                if compute_reply(request, rows, savepoints) != ("+OK" if is_write else reply):
                    difference = f"without concurrency, {request[0]} got {abbreviate_value(reply)}"
                    if isinstance(reply, str):
                        return difference
                    raise SerialReadMismatch(difference)
            else:
                committed_rows = rows
                break
    return None


def are_equivalent(actual: Reply, recorded: Reply) -> bool:
    """Compares replies, ignoring the free-form reason of an error."""
    if isinstance(actual, str) and isinstance(recorded, str):
        if actual.startswith("+OK") and recorded.startswith("+OK"):
            # A proof can cite a row count.
            return actual == recorded or (actual, recorded) == ("+OK 1 row", "+OK")
        return actual.split(" ")[0] == recorded.split(" ")[0]
    return actual == recorded


def abbreviate_value(value: Reply) -> str:
    text = ascii(value)
    return text if len(text) <= 72 else f"{text[:32]}...{text[-32:]}"


def is_ready(port: int) -> bool:
    with contextlib.suppress(OSError), contextlib.closing(Connection(port, 1)) as connection:
        return connection.call_command("PING") == "+PONG"
    return False


def wait_until_ready(port: int, timeout: float, server: Server | None = None) -> None:
    deadline = time.monotonic() + timeout
    while not is_ready(port):
        if server:
            server.check_process()
        if time.monotonic() > deadline:
            raise TimeoutError(f"the server did not answer PING in {timeout} s")
        time.sleep(0.01)


class Launcher:
    """Starts servers, and learns from failed starts how they treat their ports."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.reserves_ports = True
        # Whether another program listens for the server, as for one in a container.
        self.has_forwarder = False
        self.has_started = False

    def start_server(self, resources: contextlib.ExitStack) -> Server:
        """Starts again on other ports after an exit, or if another program has taken one.

        Raises ServerFailure if a server that has started before crashes.
        """
        has_exited = had_foreign_listener = False
        while True:
            with contextlib.ExitStack() as attempt:
                server = Server(self.arguments.command, self.reserves_ports)
                attempt.callback(server.close)
                try:
                    wait_until_ready(server.port, self.arguments.start_timeout, server)
                except ConnectionError as error:
                    # A first start can abort because it cannot bind a reserved port.
                    has_crashed = server.has_crashed(includes_abort=self.has_started)
                    if has_crashed and self.has_started:
                        raise ServerFailure(f"a crash during a start: {error}") from error
                    if has_exited or has_crashed:
                        raise
                    print(f"{error}; starting again without reserved ports", file=sys.stderr)
                    has_exited, self.reserves_ports = True, False
                    continue
                is_foreign = not self.has_forwarder and server.has_foreign_listener()
                if had_foreign_listener or not is_foreign:
                    self.has_forwarder |= is_foreign
                    self.has_started = True
                    resources.push(attempt.pop_all())
                    return server
                had_foreign_listener = True


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--port", type=int, help="the port of a running server on 127.0.0.1")
    parser.add_argument(
        "--reset", action="store_true", help="with --port, remove all keys before each run"
    )
    parser.add_argument("--timeout", type=float, default=TIMEOUT, help="seconds for each reply")
    parser.add_argument(
        "--start-timeout", type=float, default=START_TIMEOUT, help="seconds for start-up"
    )
    parser.add_argument(
        "--block-timeout",
        type=float,
        default=0.5,
        help="seconds for a statement to reach its lock on a server without WAITS",
    )
    parser.add_argument("--runs", type=int, default=RUN_COUNT, help="replays before exit 0")
    parser.add_argument("command", nargs="*", help="the server's command line, after --")
    arguments = parser.parse_args()
    if (arguments.port is None) == (not arguments.command):
        parser.error("expected either --port or a server command after --")
    if arguments.reset and not arguments.port:
        parser.error("--reset needs --port")
    if arguments.runs < 1:
        parser.error(f"--runs must be at least 1, got {arguments.runs}")
    return arguments


def judge_replay(replay: Replay, serial_prefix: str, server: Server | None) -> str | None:
    """Raises ServerFailure, or returns why the run is inconclusive, or None if it passed."""
    try:
        replay.run_steps()
        if any(step.decisive for step in STEPS) and not replay.list_differences():
            raise ServerFailure(ANOMALY)
        replay.check_reads()
        replay.close()
        wait_until_ready(replay.port, replay.start_timeout, server)
        with contextlib.closing(Connection(replay.port, replay.timeout)) as connection:
            difference = find_serial_difference(connection, serial_prefix)
        problem = replay.missed_pause or replay.unjudged_error or replay.find_unknown_outcome()
        return problem or difference
    except ScheduleBlocked as blocked:
        return str(blocked)
    except (ConnectionError, TimeoutError, socket.timeout) as error:
        if isinstance(error, ConnectionError) and not replay.has_failed_server():
            return str(error)
        raise ServerFailure(f"a crash or a hang: {error}") from error


def reset_server(port: int, timeout: float) -> None:
    with contextlib.closing(Connection(port, timeout)) as connection:
        reply = connection.call_command("RESET")
    if reply != "+OK":
        raise ValueError(f"--reset needs the feature reset; RESET got {abbreviate_value(reply)}")


def mark_server_used(port: int, timeout: float) -> None:
    """Raises ValueError if an earlier execution has left its keys on the server.

    It follows a run, so that the run starts on an untouched server.
    """
    begin = next((step.request for step in STEPS if step.request[:1] == ["BEGIN"]), None)
    if begin is None:
        return
    with contextlib.suppress(OSError), contextlib.closing(Connection(port, timeout)) as connection:
        for request in begin[:2], ["GET", USE_MARKER], ["PUT", USE_MARKER, USE_MARKER], ["COMMIT"]:
            reply = connection.call_command(*request)
            if reply == USE_MARKER.encode():
                raise ValueError("the server is not empty; restart it without data, or use --reset")
            if is_error(reply):
                return


def replay_case(arguments: argparse.Namespace) -> int:
    problems: list[str] = []
    mismatches = []
    was_blocked = False
    launcher = Launcher(arguments)
    unknown_run_count = 0
    reuses_data = bool(arguments.port) and not arguments.reset
    run_index = 0
    # A run with a problem is no evidence of absence, so another one replaces it.
    while run_index < arguments.runs + len(problems) * (2 * len(problems) < arguments.runs):
        with contextlib.ExitStack() as resources:
            try:
                server = None if arguments.port else launcher.start_server(resources)
            except ServerFailure as failure:
                print(f"reproduced: {failure}")
                return 1
            port = server.port if server else arguments.port
            if not server:
                wait_until_ready(port, arguments.start_timeout)
            if arguments.reset:
                reset_server(arguments.port, arguments.timeout)
            if arguments.reset or (reuses_data and run_index == 0):
                resources.callback(mark_server_used, arguments.port, arguments.timeout)
            prefix = f"!{run_index}:" if reuses_data and run_index else ""
            replay = Replay(port, arguments, prefix)
            resources.callback(replay.close)
            replay.trust_waits = was_blocked
            try:
                problem = judge_replay(replay, f"!{run_index};", server)
            except ServerFailure as failure:
                print(*replay.lines, f"reproduced: {failure}", sep="\n")
                return 1
            except SerialReadMismatch as mismatch:
                problem = str(mismatch)
                mismatches.append(problem)
            if replay.may_have_exceeded_lock_timeout() and arguments.block_timeout > MIN_BLOCK_TIMEOUT:
                arguments.block_timeout /= 4
                arguments.runs += 1
            was_blocked |= bool(replay.late_indexes)
            unknown_run_count += replay.repeats_unknown_outcome()
            if run_index == 0:
                print(*replay.lines, sep="\n")
            if problem:
                problems.append(problem)
        run_index += 1
    # A correct server may abort or time out now and then.
    if 2 * unknown_run_count > run_index:
        print(f"reproduced: an unknown outcome in {unknown_run_count} of {run_index} runs")
        return 1
    if 20 * unknown_run_count > run_index:
        mismatches.append(f"an unknown outcome in {unknown_run_count} of {run_index} runs")
    if mismatches or 2 * len(problems) >= arguments.runs:
        print(f"inconclusive: {(mismatches or problems)[0]}", file=sys.stderr)
        return 3
    if ABSENCE_OBSTACLE:
        print(f"inconclusive: {ABSENCE_OBSTACLE}", file=sys.stderr)
        return 3
    if reuses_data:
        print("inconclusive: not reproduced, but absence needs --reset or a command", file=sys.stderr)
        return 3
    if arguments.port and IS_FLAKY:
        print("inconclusive: absence of a flaky failure needs a command", file=sys.stderr)
        return 3
    print(f"not reproduced: no {ANOMALY} in {arguments.runs} runs")
    return 0


def main() -> int:
    try:
        return replay_case(parse_arguments())
    except (OSError, ValueError, ServerFailure) as error:
        print(f"inconclusive: {error}", file=sys.stderr)
    except Exception:  # Python's own exit status for an exception is that of a reproduction.
        traceback.print_exc()
    return 3


if __name__ == "__main__":
    sys.exit(main())
