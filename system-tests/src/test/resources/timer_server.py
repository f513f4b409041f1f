"""A serializable store with timers of minutes.

Arguments: port, then an option. With "timeouts", it refuses old transactions and closes idle
connections, which is correct. With "purge", it forgets conflicts after half an hour, which is not.
With "lease", it exits after a pause of half a minute, which is correct.
With "watchdog", it exits after a pause of 200 ms. "watchdog-forgetful" also drops transactions without a read,
"watchdog-faulty" also exits at its tenth commit, and "fill-disk" exits when it has filled its disk;
"fill-disk-segv" then has a memory fault, and "fill-disk-error" instead fails that commit.
With "unsupported-call", it drops all writes, and makes a call that the sandbox lacks at its 15th commit.
With "waits", it lists that feature, and exits at its first request.
With "socket-option", it exits if its listener has an option that only an earlier process has set.
With "garbage", its third GET returns "real", and its first "restored" if the listener has that option.
With "later-garbage", its first GET returns "real", and from the tenth on "restored" if the listener has that option.
"""
import ctypes
import os
import socket
import socketserver
import sys
import tempfile
import threading
import time

port, option = sys.argv[1:]
lock = threading.Lock()
# By key, the (commit number, time, value) of each version.
versions: dict[str, list[tuple[int, float, str]]] = {}
commit_count = 0
has_keepalive = False
get_count = 0
is_restored = False


class Handler(socketserver.StreamRequestHandler):
    timeout = 120 if option == "timeouts" else None

    def handle(self) -> None:
        try:
            for header in self.rfile:
                words = [self.read_bulk() for _ in range(int(header[1:]))]
                with lock:
                    reply = self.execute_request(*words)
                self.wfile.write((reply + "\r\n").encode("latin-1"))
        except OSError:
            pass

    def read_bulk(self) -> str:
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2].decode("latin-1")

    def execute_request(self, verb: str, key: str = "", value: str = "") -> str:
        global get_count, is_restored
        if option == "waits" and verb == "FEATURES":
            return "*1\r\n$5\r\nwaits"
        if option == "waits" and verb in ("SESSION", "WAITS"):
            os._exit(7)
        if verb == "PUT" and option == "socket-option" and not key.startswith("~") and not enable_keepalive():
            os._exit(9)
        if verb == "GET" and option == "garbage" and not key.startswith("~"):
            get_count += 1
            if get_count == 3:
                return "$4\r\nreal"
            if not enable_keepalive():
                return "$8\r\nrestored"
        if verb == "GET" and option == "later-garbage" and not key.startswith("~"):
            get_count += 1
            if get_count == 1:
                return "$4\r\nreal"
            is_restored = is_restored or (get_count == 10 and not enable_keepalive())
            if is_restored:
                return "$8\r\nrestored"
        if verb == "BEGIN":
            self.snapshot, self.begin_time = commit_count, time.time()
            self.writes: dict[str, str] = {}
            self.keys: set[str] = set()
            self.has_read = False
        elif verb in ("GET", "PUT", "COMMIT") and option == "timeouts" and time.time() - self.begin_time > 20:
            return "-ERR no such transaction"
        elif verb == "GET":
            self.keys.add(key)
            self.has_read = True
            visible = [text for number, _, text in versions.get(key, []) if number <= self.snapshot]
            text = self.writes.get(key, visible[-1] if visible else None)
            return "$-1" if text is None else f"${len(text)}\r\n{text}"
        elif verb == "PUT":
            self.keys.add(key)
            self.writes[key] = value
        elif verb == "COMMIT":
            return self.commit_writes()
        return {"PING": "+PONG", "BUILD": "$1\r\n1", "FEATURES": "*0"}.get(verb, "+OK")

    def commit_writes(self) -> str:
        global commit_count
        oldest_time = time.time() - 1800 if option == "purge" else 0
        for key in self.keys if self.writes else []:
            if any(number > self.snapshot and at > oldest_time for number, at, _ in versions.get(key, [])):
                return "-ABORTED conflict"
        commit_count += 1
        if option == "watchdog-faulty" and commit_count == 10:
            os._exit(1)
        if option.startswith("fill-disk") and commit_count == 20:
            fill_disk()
            return "-ERR write failed"
        if option == "unsupported-call" and commit_count == 15:
            ctypes.CDLL(None).mq_timedreceive(-1, None, 0, None, None)
        if option == "unsupported-call" or (option == "watchdog-forgetful" and not self.has_read):
            return "+OK"
        for key, value in self.writes.items():
            versions.setdefault(key, []).append((commit_count, time.time(), value))
        return "+OK"


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 512


def enable_keepalive() -> bool:
    """Returns whether the option had the value that this process last gave it."""
    global has_keepalive
    is_expected = server.socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE) == has_keepalive
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    has_keepalive = True
    return is_expected


def fill_disk() -> None:
    """Frees the space again before the failure, as the stop of another instance would."""
    try:
        with tempfile.TemporaryFile(buffering=0) as file:
            try:
                while True:
                    file.write(bytes(1 << 20))
            finally:
                time.sleep(1)
    except OSError:
        if option == "fill-disk-segv":
            ctypes.string_at(0)
        if option != "fill-disk-error":
            os._exit(1)


def renew_lease(interval_seconds: float, lease_seconds: float) -> None:
    renewal_time = time.monotonic()
    while True:
        time.sleep(interval_seconds)
        previous_time, renewal_time = renewal_time, time.monotonic()
        if renewal_time - previous_time > lease_seconds:
            os._exit(1)


if option == "lease":
    threading.Thread(target=renew_lease, args=(5, 30), daemon=True).start()
elif option.startswith("watchdog"):
    threading.Thread(target=renew_lease, args=(0.05, 0.2), daemon=True).start()
server = Server(("127.0.0.1", int(port)), Handler)
server.serve_forever(poll_interval=600)
