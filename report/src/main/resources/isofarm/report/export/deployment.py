"""The processes and link proxies of a target. The export inserts this file into replay.py."""

from __future__ import annotations

import contextlib
import os
import re
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from typing import Callable

PLACEHOLDER = re.compile(
    r"\{(node|data_dir|port|client_port|addresses|proxy|proxies)(?::([\w.-]+))?(?::(\d+))?}"
)
PROCESS_ACTIONS = ("start", "kill", "pause", "resume")
LINK_ACTIONS = ("stall", "heal", "reset")
# The processes of a node inherit this environment variable, also if they leave its session.
NODE_VARIABLE = "ISOFARM_EXPORT_NODE"
TCP_LISTEN = "0A"


class Link:
    """The traffic from one node to another. A message is the result of one read."""

    def __init__(self) -> None:
        self.condition = threading.Condition()
        self.allowed_count: int | None = None  # the messages before a stall; None without one
        self.sockets: set[socket.socket] = set()

    def set_stall(self, allowed_count: int | None) -> None:
        with self.condition:
            self.allowed_count = allowed_count
            self.condition.notify_all()

    def reset_connections(self) -> None:
        with self.condition:
            shut_down_sockets(*self.sockets)
            self.sockets.clear()
        self.set_stall(None)

    def forward_messages(self, source: socket.socket, destination: socket.socket) -> None:
        with self.condition:
            self.sockets |= {source, destination}
        with contextlib.suppress(OSError):
            while select.select([source], [], []):
                with self.condition:
                    self.condition.wait_for(lambda: self.allowed_count != 0)
                    if self.allowed_count is not None:
                        self.allowed_count -= 1
                message = source.recv(1 << 16)
                if not message:
                    break
                destination.sendall(message)
        shut_down_sockets(source, destination)
        with self.condition:
            self.sockets -= {source, destination}


def shut_down_sockets(*sockets: socket.socket) -> None:
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def list_sockets(port: int, is_listening: bool = False) -> set[str]:
    """Returns the names that /proc gives to the TCP sockets on the local port. Needs Linux."""
    tables = [path.read_text() for path in Path("/proc/net").glob("tcp*")]
    rows = [line.split() for table in tables for line in table.splitlines()]
    rows = [row for row in rows if row[3] == TCP_LISTEN or not is_listening]
    return {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}


def has_socket(process_id: int, names: set[str]) -> bool:
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(path) in names:
                    return True
    return False


class Deployment:
    """Nodes whose ports and directories stay the same across restarts. Nodes count from 1."""

    def __init__(self, command: list[str], node_count: int, port: int | None = None) -> None:
        """Starts no process. With port, the only node is a server that is already running."""
        self.nodes = range(1, node_count + 1)
        self.resources = contextlib.ExitStack()
        self.reservations = self.resources.enter_context(contextlib.ExitStack())
        self.directories = [
            self.resources.enter_context(tempfile.TemporaryDirectory()) for _ in self.nodes
        ]
        self.ports: dict[tuple[int, str], int] = {(1, ""): port} if port else {}
        self.proxy_ports: dict[tuple[int | None, int, str], int] = {}
        self.links = {(source, to): Link() for source in self.nodes for to in self.nodes}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.paused_nodes: set[int] = set()
        self.killed_nodes: set[int] = set()  # includes those that have been started again
        self.killed_processes: set[subprocess.Popen[bytes]] = set()
        # The paused nodes and the ends of the stalled links since the last recovery.
        self.splits: dict[tuple[int, ...], None] = {}
        self.faulty_nodes: set[int] = set()  # killed or paused since the last recovery
        self.had_foreign_listener = False
        self.names_real_ports = False
        self.commands = {node: self.expand_command(command, node) for node in self.nodes}

    def release_ports(self) -> None:
        """Lets a server without SO_REUSEADDR bind its ports, and any other program too."""
        self.reservations.close()

    def expand_command(self, command: list[str], node: int) -> list[str]:
        def expand_placeholder(match: re.Match[str]) -> str:
            kind, name, to = match.groups("")
            if kind == "client_port":
                if not name:
                    return match.group()
                kind, name, to = "port", "", name
            # A node that advertises an address is known to every peer by that address.
            source = None if any(f"{{proxy:{name}}}" in word for word in command) else node
            if kind == "proxies":
                return ",".join(self.get_proxy_address(source, each, name) for each in self.nodes)
            if kind == "proxy":
                return self.get_proxy_address(source, int(to or node), name)
            self.names_real_ports |= kind == "addresses" or bool(to)
            if kind == "addresses":
                return ",".join(f"127.0.0.1:{self.get_port(each, name)}" for each in self.nodes)
            if kind == "port":
                return str(self.get_port(int(to or node), name))
            return str(node) if kind == "node" else self.directories[node - 1]

        return [PLACEHOLDER.sub(expand_placeholder, word) for word in command]

    def get_port(self, node: int, name: str = "") -> int:
        if (node, name) not in self.ports:
            # The kernel assigns a bound port to no other program, but the server can still bind it.
            reservation = self.reservations.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            self.ports[node, name] = reservation.getsockname()[1]
        return self.ports[node, name]

    def get_proxy_address(self, source: int | None, to: int, name: str) -> str:
        """With source None, the proxy serves all nodes, and finds the source of each connection."""
        if (source, to, name) not in self.proxy_ports:
            listener = self.resources.enter_context(socket.create_server(("127.0.0.1", 0)))
            self.resources.callback(shut_down_sockets, listener)
            self.proxy_ports[source, to, name] = listener.getsockname()[1]
            start_thread(self.accept_connections, listener, source, to, self.get_port(to, name))
        return f"127.0.0.1:{self.proxy_ports[source, to, name]}"

    def accept_connections(
        self, listener: socket.socket, fixed_source: int | None, to: int, port: int
    ) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, (_, client_port) = listener.accept()
                source = fixed_source or self.find_port_owner(client_port) or to
                try:
                    server = socket.create_connection(("127.0.0.1", port))
                except OSError:
                    client.close()
                    continue
                for each in (client, server):
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_thread(self.links[source, to].forward_messages, client, server)
                start_thread(self.links[to, source].forward_messages, server, client)

    def find_port_owner(self, port: int) -> int | None:
        """Returns the node with a process that has a socket on the local port. Needs Linux."""
        names = list_sockets(port)
        nodes_by_session = {process.pid: node for node, process in list(self.processes.items())}
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                node = nodes_by_session.get(os.getsid(int(directory.name)))
                if node and has_socket(int(directory.name), names):
                    return node
        return None

    def has_foreign_listener(self) -> bool:
        """Returns whether only another program listens on a port of a node that was started."""
        for (node, _), port in list(self.ports.items()):
            names = list_sockets(port, is_listening=True) if node in self.processes else set()
            if names and not any(has_socket(each, names) for each in self.list_processes(node)):
                # The listener of a node that has just exited is gone by now.
                if names & list_sockets(port, is_listening=True):
                    return True
        return False

    def check_listeners_at_exit(self, process: subprocess.Popen[bytes]) -> None:
        """A program that made a restart fail may release the port before the run ends."""
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        with contextlib.suppress(KeyError):  # A concurrent kill removes a node's process.
            if process not in self.killed_processes and self.has_foreign_listener():
                self.had_foreign_listener = True

    def list_split_nodes(self) -> list[int]:
        """Returns few nodes that together take part in every split, preferring faulty ones."""
        splits = list(self.splits)
        all_ends = [end for split in splits for end in split]
        nodes = []
        while splits:
            ends = (end for split in splits for end in split)
            nodes.append(max(ends, key=lambda end: (all_ends.count(end), end in self.faulty_nodes)))
            splits = [split for split in splits if nodes[-1] not in split]
        return nodes

    def forget_faults(self) -> None:
        self.splits.clear()
        self.faulty_nodes.clear()

    def apply_action(self, name: str, node: int, to: int = 0, message_count: int = 0) -> None:
        has_proxies = bool(self.proxy_ports) and not self.names_real_ports
        if name not in PROCESS_ACTIONS and not (name in LINK_ACTIONS and has_proxies):
            raise ValueError(f"this script cannot run the step {name}; use `isofarm replay`")
        if name in ("pause", "stall"):
            self.splits[(node, to) if name == "stall" else (node,)] = None
        if name in ("pause", "kill"):
            self.faulty_nodes.add(node)
        if name == "start" and node not in self.processes:
            self.processes[node] = subprocess.Popen(
                self.commands[node],
                stdout=sys.stderr,
                start_new_session=True,
                env={**os.environ, NODE_VARIABLE: self.directories[node - 1]},
            )
            if node in self.killed_nodes:
                start_thread(self.check_listeners_at_exit, self.processes[node])
        elif name == "kill" and node in self.processes:
            self.killed_processes.add(self.processes[node])
            self.signal_node(node, signal.SIGKILL)
            self.processes.pop(node).wait()
            self.paused_nodes.discard(node)
            self.killed_nodes.add(node)
        elif name == "pause" and self.is_running(node):
            self.signal_node(node, signal.SIGSTOP)
            if self.processes[node].returncode is None:
                os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.paused_nodes.add(node)
        elif name == "resume" and node in self.paused_nodes:
            self.signal_node(node, signal.SIGCONT)
            self.paused_nodes.remove(node)
        elif name in ("stall", "heal"):
            self.links[node, to].set_stall(message_count if name == "stall" else None)
        elif name == "reset":
            self.links[node, to].reset_connections()

    def signal_node(self, node: int, signal_number: int) -> None:
        process_ids = self.list_processes(node)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[node].pid, signal_number)
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def list_processes(self, node: int) -> list[int]:
        """Returns the processes of node, which a wrapper can move to other groups. Needs Linux."""
        marker = os.fsencode(f"{NODE_VARIABLE}={self.directories[node - 1]}\0")
        process_ids = []
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                is_in_session = os.getsid(int(directory.name)) == self.processes[node].pid
                if is_in_session or marker in (directory / "environ").read_bytes():
                    if b"\nState:\tZ" not in (directory / "status").read_bytes():
                        process_ids.append(int(directory.name))
        return process_ids

    def is_running(self, node: int) -> bool:
        """Returns whether node is neither killed nor paused."""
        return not self.commands[node] or (node in self.processes and node not in self.paused_nodes)

    def has_fault(self) -> bool:
        return not all(map(self.is_running, self.nodes)) or any(
            link.allowed_count is not None for link in self.links.values()
        )

    def end_faults(self) -> None:
        """Heals every link, and starts or resumes every node that is not running."""
        for link in self.links.values():
            link.set_stall(None)
        for node in self.nodes:
            if not self.is_running(node):
                self.apply_action("resume" if node in self.paused_nodes else "start", node)

    def has_exited(self, node: int) -> bool:
        """A command that exits with status 0 may leave the server in the background."""
        status = self.processes[node].poll()
        return status is not None and (status != 0 or not self.list_processes(node))

    def has_occupied_port(self) -> bool:
        """Returns whether a restarted node has exited, and a socket remains on one of its ports."""
        nodes = list(filter(self.has_exited, self.killed_nodes & self.processes.keys()))
        return any(node in nodes and list_sockets(port) for (node, _), port in self.ports.items())

    def check_processes(self) -> None:
        for node, process in self.processes.items():
            if self.has_exited(node):
                raise ConnectionError(f"node {node} exited with status {process.returncode}")

    def close(self) -> None:
        for node in self.nodes:
            self.apply_action("kill", node)
        self.resources.close()
