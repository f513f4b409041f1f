"""The process of a target. The export inserts this file into replay.py."""

from __future__ import annotations

import contextlib
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

PLACEHOLDER = re.compile(r"\{(node|data_dir|port|client_port:1|port:[\w.-]+)}")
# The processes of the server inherit this environment variable, also if they leave its session.
NODE_VARIABLE = "ISOFARM_EXPORT_NODE"
TCP_LISTEN = "0A"
FAULT_SIGNALS = (signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE)


def list_listeners(port: int) -> set[str]:
    """Returns the names that /proc gives to the TCP sockets that listen on port. Needs Linux."""
    tables = [path.read_text() for path in Path("/proc/net").glob("tcp*")]
    rows = [line.split() for table in tables for line in table.splitlines()]
    suffix = f":{port:04X}"
    return {f"socket:[{row[9]}]" for row in rows if row[3] == TCP_LISTEN and row[1].endswith(suffix)}


def has_socket(process_id: int, names: set[str]) -> bool:
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(path) in names:
                    return True
    return False


class Server:
    def __init__(self, command: list[str], reserves_ports: bool) -> None:
        """Without reserves_ports, the server needs no SO_REUSEADDR, but may lose a port."""
        self.resources = contextlib.ExitStack()
        self.directory = self.resources.enter_context(tempfile.TemporaryDirectory())
        self.reservations = self.resources.enter_context(contextlib.ExitStack())
        self.port = self.reserve_port()
        values = {"node": "1", "data_dir": self.directory}
        values["port"] = values["client_port:1"] = str(self.port)
        for name in {name for word in command for name in PLACEHOLDER.findall(word)} - set(values):
            values[name] = str(self.reserve_port())
        if not reserves_ports:
            self.reservations.close()
        self.process = subprocess.Popen(
            [PLACEHOLDER.sub(lambda match: values[match[1]], word) for word in command],
            stdout=sys.stderr,
            start_new_session=True,
            env={**os.environ, NODE_VARIABLE: self.directory},
        )

    def reserve_port(self) -> int:
        """The kernel assigns a bound port to no other program, but the server can still bind it."""
        reservation = self.reservations.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return int(reservation.getsockname()[1])

    def has_foreign_listener(self) -> bool:
        """Returns whether only another program listens on the port."""
        names = list_listeners(self.port)
        is_own = any(has_socket(each, names) for each in self.list_processes())
        # The listener of a server that has just exited is gone by now.
        return not is_own and bool(names & list_listeners(self.port))

    def list_processes(self) -> list[int]:
        """Returns the server's processes, which a wrapper can move to other groups. Needs Linux."""
        marker = os.fsencode(f"{NODE_VARIABLE}={self.directory}\0")
        process_ids = []
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                is_in_session = os.getsid(int(directory.name)) == self.process.pid
                if is_in_session or marker in (directory / "environ").read_bytes():
                    if b"\nState:\tZ" not in (directory / "status").read_bytes():
                        process_ids.append(int(directory.name))
        return process_ids

    def check_process(self) -> None:
        """A command that exits with status 0 may leave the server in the background."""
        status = self.process.poll()
        if status is not None and (status != 0 or not self.list_processes()):
            raise ConnectionError(f"the server exited with status {status}")

    def has_crashed(self, includes_abort: bool) -> bool:
        """Returns whether a fault's signal ended the server. A shell reports 128 + signal."""
        numbers = (*FAULT_SIGNALS, signal.SIGABRT) if includes_abort else FAULT_SIGNALS
        return any(self.process.poll() in (-number, 128 + number) for number in numbers)

    def close(self) -> None:
        process_ids = self.list_processes()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        self.process.wait()
        self.resources.close()
