#!/usr/bin/env python3
"""Replays an anomaly, a crash or a hang on a RESP target. Needs only Python 3.8 or later.

  python3 SCRIPT --port 6380                 uses a running server, which must be empty
  python3 SCRIPT -- ./server --port {port} --data-dir {data_dir}     starts a fresh server

Exit status: 1 if what was recorded recurs, 0 if it does not, 2 for invalid usage, and 3 if the
server fails in another way.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import re
import select
import signal
import socket
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from typing import Iterator, List, Union

# A reply is None (nil), bytes (bulk string), int, a list, or a str that starts with + or -.
Reply = Union[None, bytes, int, str, List["Reply"]]
CLOSED = "-CLOSED"


@dataclass
class Step:
    session: int
    request: list[str]  # one character per byte
    reply: Reply  # the recorded result; for a paused statement, the reply to its last RESUME
    delay: int = 0  # the number of later steps that are sent before the reply arrives
    raced: bool = False  # the next step is sent without waiting for this one
    closes: bool = False  # the connection was closed before this request's reply
    decisive: bool = False  # the anomaly recurs if every decisive step gets its recorded result


# BEGIN CASE: the export replaces this block.
ANOMALY = ""  # empty if the recording ends in a crash or a hang
TIMEOUT = 0.0
START_TIMEOUT = 0.0
STEPS: list[Step] = []
# END CASE


class ScheduleBlocked(Exception):
    """A statement waits for a lock where the recorded one did not."""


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
        if not line:
            raise ConnectionError("the server closed a connection")
        kind, text = line[:1], line[1:-2]
        if kind in b"+-":
            return line[:-2].decode("latin-1")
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


class Replay:
    def __init__(self, port: int, timeout: float, block_timeout: float) -> None:
        self.port = port
        self.timeout = timeout
        self.block_timeout = block_timeout
        self.control = Connection(port, timeout)
        features = self.control.call_command("FEATURES")
        self.has_waits = isinstance(features, list) and b"waits" in features
        self.sessions = {
            number: self.open_session() for number in sorted({step.session for step in STEPS})
        }
        self.results: dict[int, Reply] = {}

    def open_session(self) -> Session:
        connection = Connection(self.port, self.timeout)
        return Session(connection, connection.call_command("SESSION") if self.has_waits else None)

    def run_steps(self) -> None:
        for index, step in enumerate(STEPS):
            self.release_step(index, step)
            if not step.raced:
                self.settle_sessions(index)
        for session in self.sessions.values():
            self.finish_statement(session)

    def release_step(self, index: int, step: Step) -> None:
        session = self.sessions[step.session]
        if step.request == ["RESUME"]:
            self.receive_reply(session)
            if not session.paused:
                return
        else:
            self.finish_statement(session)
            session.statement_index = index
        session.connection.send_request(step.request)
        session.outstanding_index = index
        if step.delay > 0 and not step.raced:
            self.wait_for_reply(session, self.timeout if self.has_waits else self.block_timeout)

    def settle_sessions(self, index: int) -> None:
        """Closes the connections and collects the replies that the recording has by step index."""
        due_sessions = []
        for session in self.sessions.values():
            sent_index = session.outstanding_index
            if sent_index is None or sent_index + STEPS[sent_index].delay > index:
                continue
            if STEPS[sent_index].closes:
                self.close_session(session)
            else:
                due_sessions.append(session)
        for session in due_sessions:
            self.receive_reply(session)

    def close_session(self, session: Session) -> None:
        session.connection.close()
        session.outstanding_index = None
        session.paused = False
        self.record_result(session.statement_index, CLOSED)

    def finish_statement(self, session: Session) -> None:
        if session.outstanding_index is not None and STEPS[session.outstanding_index].closes:
            self.close_session(session)
        self.receive_reply(session)
        while session.paused:
            session.connection.send_request(["RESUME"])
            session.outstanding_index = session.statement_index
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
        # A listed waiter may still be woken by deadlock resolution, so the full timeout applies.
        if not self.wait_for_reply(session, self.timeout, trust_waits=False):
            step_number = session.outstanding_index + 1
            if self.has_waits and not self.is_waiting(session):
                raise TimeoutError(f"step {step_number} got no reply in {self.timeout} s")
            self.control.call_command("PING")
            raise ScheduleBlocked(f"step {step_number} waits for a lock, unlike the recording")
        reply = session.connection.read_reply()
        session.outstanding_index = None
        session.paused = isinstance(reply, str) and reply.startswith("+YIELD")
        if not session.paused:
            self.record_result(session.statement_index, reply)

    def record_result(self, index: int, reply: Reply) -> None:
        self.results[index] = reply
        step = STEPS[index]
        request = abbreviate_value(" ".join(step.request))
        line = f"{index + 1:4}  session {step.session}  {request} -> {abbreviate_value(reply)}"
        if not are_equivalent(reply, step.reply):
            line += f"  (recorded: {abbreviate_value(step.reply)})"
        print(line)

    def list_differences(self) -> list[int]:
        """Returns the numbers of the decisive steps that did not get their recorded result."""
        return [
            index + 1
            for index, step in enumerate(STEPS)
            if step.decisive
            and not (index in self.results and are_equivalent(self.results[index], step.reply))
        ]


def are_equivalent(actual: Reply, recorded: Reply) -> bool:
    """Compares replies, ignoring the free-form reason of an error."""
    if isinstance(actual, str) and isinstance(recorded, str):
        return actual.split(" ")[0] == recorded.split(" ")[0]
    return actual == recorded


def abbreviate_value(value: Reply) -> str:
    text = ascii(value)
    return text if len(text) <= 72 else f"{text[:32]}...{text[-32:]}"


@contextlib.contextmanager
def start_server(command: list[str], start_timeout: float) -> Iterator[int]:
    """Starts command on an empty directory, yields its port, and ends its process group."""
    with tempfile.TemporaryDirectory() as data_directory:
        ports: dict[str, int] = {}
        with contextlib.ExitStack() as reservations:
            for placeholder in {"{port}", *re.findall(r"\{port:[\w.-]+}", " ".join(command))}:
                listener = reservations.enter_context(socket.create_server(("127.0.0.1", 0)))
                ports[placeholder] = listener.getsockname()[1]
        for placeholder, value in [*ports.items(), ("{data_dir}", data_directory)]:
            command = [word.replace(placeholder, str(value)) for word in command]
        process = subprocess.Popen(command, stdout=sys.stderr, start_new_session=True)
        try:
            wait_until_ready(process, ports["{port}"], start_timeout)
            yield ports["{port}"]
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def wait_until_ready(process: subprocess.Popen[bytes], port: int, timeout: float) -> None:
    deadline = time.monotonic() + timeout
    while process.poll() is None:
        with contextlib.suppress(OSError), contextlib.closing(Connection(port, 1)) as connection:
            if connection.call_command("PING") == "+PONG":
                return
        if time.monotonic() > deadline:
            raise TimeoutError(f"the server did not answer PING on port {port} in {timeout} s")
        time.sleep(0.02)
    raise ConnectionError(f"the server exited with status {process.returncode} during start-up")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--port", type=int, help="the port of a running server on 127.0.0.1")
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
    parser.add_argument("command", nargs="*", help="the server's command line, after --")
    arguments = parser.parse_args()
    if (arguments.port is None) == (not arguments.command):
        parser.error("expected either --port or a server command after --")
    return arguments


def replay_case(port: int, arguments: argparse.Namespace) -> int:
    replay = Replay(port, arguments.timeout, arguments.block_timeout)
    try:
        replay.run_steps()
        if not ANOMALY:
            replay.control.call_command("PING")
    except ScheduleBlocked as blocked:
        print(blocked)
    except OSError as error:
        if ANOMALY:
            raise
        print(f"reproduced: a crash or a hang: {error}")
        return 1
    if not ANOMALY:
        print("not reproduced: the server neither crashed nor hung")
        return 0
    differences = replay.list_differences()
    if differences:
        print(f"not reproduced: the results of steps {differences} differ from the recording")
        return 0
    print(f"reproduced: {ANOMALY}")
    return 1


def main() -> int:
    arguments = parse_arguments()
    try:
        if arguments.port is not None:
            return replay_case(arguments.port, arguments)
        with start_server(arguments.command, arguments.start_timeout) as port:
            return replay_case(port, arguments)
    except (OSError, ValueError) as error:
        print(f"inconclusive: {error}", file=sys.stderr)
        return 3


if __name__ == "__main__":
    sys.exit(main())
