"""A durable target that copies each commit to every node before it acknowledges it.

Arguments: port, data directory, peer port, peer addresses, then options that name a defect, or sync.
It has no optional feature but SCAN, and it serves in a child of the started process.
"""
import ctypes
import json
import mmap
import os
import signal
import socket
import socketserver
import sys
import threading
import time

port, data_directory, peer_port, peers, *options = sys.argv[1:]
options = " ".join(options).split()
if os.fork():
    os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
address_path = data_directory + "/../../addresses"
with open(address_path, "a") as address_file:
    address_file.write(f"127.0.0.1:{peer_port}\n")
log_path = data_directory + "/log"
is_restart = os.path.exists(log_path)
if is_restart and "exit-at-restart" in options:
    os._exit(7)
if "port-warning" in options:
    print("metrics: Address already in use", flush=True)
    if is_restart:
        os._exit(7)
if "unpack" in options:
    resource_path = os.environ["TMPDIR"] + "/resources/schema"
    if not os.path.isdir(os.path.dirname(resource_path)):
        os.mkdir(os.path.dirname(resource_path))
        open(resource_path, "w").close()
    open(resource_path).close()
if "timer" in options:
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
if "brief-port-loss" in options and is_restart and not os.path.exists(address_path + ".started"):
    open(address_path + ".started", "w").close()
    while not os.path.exists(address_path + ".released"):
        threading.Event().wait(0.01)
    os._exit(1)
if "silent" in options:
    sys.excepthook = lambda *_: os._exit(1)
if "rename" in options:
    log_path = os.environ["TMPDIR"] + "/log"
if "read-only-mapping" in options:
    log_path = os.environ["TMPDIR"] + "/log"
    mapped_file = open(data_directory + "/mapped", "w+")
    mapped_file.truncate(mmap.PAGESIZE)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    mapping = ctypes.c_void_p(libc.mmap(None, mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, mapped_file.fileno(), ctypes.c_long(0)))
log = open(log_path, "w+" if "volatile" in options else "a+")
log.seek(0)
data: dict[str, str] = {}
for record in log:
    data.update(json.loads(record))


def encode_bulk(text: str | None) -> str:
    return "$-1" if text is None else f"${len(text)}\r\n{text}"


def has_left() -> bool:
    """With the option leave, a node serves nothing between a commit of that key and its restart."""
    return "leave" in data


def replicate_writes(writes: dict[str, str]) -> str:
    addresses = open(address_path).read().split() if "bypass" in options else peers.split(",")
    for address in addresses if writes else []:
        try:
            with socket.create_connection(("127.0.0.1", int(address.split(":")[1]))) as peer:
                peer.sendall(json.dumps(writes).encode() + b"\n")
                if not peer.recv(1):
                    return "-ERR peer unavailable"
        except OSError:
            if "exit-at-peer-loss" in options:
                os._exit(9)
            return "-ERR peer unavailable"
    return "+OK"


sessions: list["ClientHandler"] = []


def execute_batch(steps: str) -> str:
    replies = []
    for step in ("\r\n" + steps).split("\r\n:")[1:]:
        session, _, *lines = step.split("\r\n")
        is_dropped = lines[1] == "PUT" and "drop-batched-puts" in options
        replies.append("+OK" if is_dropped else sessions[int(session) - 1].execute_request(*lines[1::2]))
    return "\r\n".join([f"*{len(replies) + 1}", *replies, "$-1"])


class PeerHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for record in self.rfile:
            os.write(log.fileno(), record)
            if "mprotect" in options:
                libc.mprotect(mapping, mmap.PAGESIZE, mmap.PROT_WRITE)
                ctypes.memmove(mapping, record, len(record))
            if "rename" in options:
                with open(log_path + ".new", "wb") as snapshot:
                    snapshot.write(record)
                    snapshot.flush()
                    os.fsync(snapshot.fileno())
                os.rename(log_path + ".new", data_directory + "/snapshot")
            if "sync" in options:
                os.fsync(log.fileno())
            data.update(json.loads(record))
            self.wfile.write(b"+")


class ClientHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        self.writes: dict[str, str] = {}
        for header in self.rfile:
            words = [self.read_bulk() for _ in range(int(header[1:]))]
            self.wfile.write((self.execute_request(*words) + "\r\n").encode("latin-1"))

    def read_bulk(self) -> str:
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2].decode("latin-1")

    def execute_request(self, verb: str, key: str = "", value: str = "") -> str:
        if verb == "BEGIN":
            self.writes = {}
        elif verb == "PUT" and "two-writes" in options and len(self.writes) == 2:
            return "-ERR too many writes"
        elif verb == "FEATURES" and "append" in options:
            return "*1\r\n$6\r\nappend"
        elif verb == "APPEND" and value == "3," and "drop-one-append" in options and not os.path.exists(address_path + ".failed"):
            open(address_path + ".failed", "w").close()
        elif verb == "APPEND":
            self.writes[key] = (data | self.writes).get(key, "") + value
        elif verb == "GET" and "lag-second-commit" in options and data.get(key) == "1,2,3," and time.time() - os.path.getmtime(log_path) < 0.5:
            return encode_bulk("1,")
        elif verb == "FEATURES" and "batch" in options:
            return "*2\r\n$5\r\nwaits\r\n$5\r\nbatch"
        elif verb == "SESSION" and "batch" in options:
            sessions.append(self)
            return f":{len(sessions)}"
        elif verb == "BATCH":
            return execute_batch(key)
        elif verb == "FEATURES" and "refuse-sessions" in options:
            return "*1\r\n$5\r\nwaits"
        elif verb == "GET" and "timer" in options:
            signal.siginterrupt(signal.SIGALRM, key != "restarted")
            signal.setitimer(signal.ITIMER_REAL, 0.0001, 0.0001)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
            for _ in range(2000 if key == "restarted" else 10**9):
                if ctypes.CDLL(None).pwrite(log.fileno(), b" ", 1, 0) < 0:
                    break
            signal.setitimer(signal.ITIMER_REAL, 0)
            print("fatal error", flush=True)
            os._exit(8)
        elif verb == "GET" and "clock" in options:
            return encode_bulk(str(time.time()))
        elif verb == "GET" and ("spin" in options or (is_restart and "spin-after-restart" in options)):
            libc, lock = ctypes.CDLL(None), ctypes.c_int()
            libc.pthread_spin_init(ctypes.byref(lock), 0)
            libc.pthread_spin_lock(ctypes.byref(lock))
            threading.Timer(0.001, libc.pthread_spin_unlock, [ctypes.byref(lock)]).start()
            libc.pthread_spin_lock(ctypes.byref(lock))
            return encode_bulk(None)
        elif verb == "GET" and "random" in options:
            return encode_bulk(os.urandom(8).hex())
        elif verb == "GET" and "unsupported-call" in options:
            ctypes.CDLL(None).mq_timedreceive(-1, None, 0, None, None)
        elif verb == "GET" and "count-forever" in options:
            sum(range(10**18))
        elif verb == "GET" and "read-status" in options:
            try:
                open("/proc/self/status").close()
            except OSError:
                os._exit(5)
            return encode_bulk(None)
        elif verb == "GET" and key == "failing":
            return "-ERR read failed"
        elif verb == "GET" and "exit-at-get" in options:
            os._exit(6)
        elif verb == "WAITS":
            return "*0"
        elif verb == "SESSION":
            return "-ERR no quorum"
        elif verb == "PUT":
            self.writes[key] = value
        elif verb == "GET" and is_restart and "corrupt" in options and key == "x":
            return "-ERR corrupt page"
        elif verb == "GET" and is_restart and "stale-lock" in options and key == "x":
            threading.Event().wait()
        elif verb == "GET" and is_restart and "refuse" in options and key == "x":
            return "-ABORTED locked"
        elif verb == "GET" and is_restart and "refuse-once" in options and key == "x":
            options.remove("refuse-once")
            return "-ABORTED locked"
        elif verb == "GET" and "long-lag" in options and time.time() - os.path.getmtime(log_path) < 50:
            return encode_bulk(None)
        elif verb == "GET" and "lag" in options and time.time() - os.path.getmtime(log_path) < 0.5:
            return encode_bulk(None)
        elif verb == "GET":
            if key == "x" and "refuse-unread-commit" in options:
                options.remove("refuse-unread-commit")
            return encode_bulk((data | self.writes).get(key))
        elif verb == "SCAN":
            words = [word for row in sorted(data.items()) if key <= row[0] < value for word in row]
            return "\r\n".join([f"*{len(words)}", *map(encode_bulk, words)])
        elif verb == "COMMIT" and "leave" in options and not is_restart and has_left():
            return "-ABORTED left the cluster"
        elif verb == "COMMIT" and is_restart and "unavailable" in options:
            return "-ABORTED recovering"
        elif verb == "COMMIT" and is_restart and "refuse-commit" in options and "x" in self.writes:
            return "-ABORTED locked"
        elif verb == "COMMIT" and is_restart and "refuse-unread-commit" in options and self.writes:
            return "-ABORTED locked"
        elif verb == "COMMIT" and {"drop-first-commit", "corrupt-first-commit"} & set(options) and "doctor0:k" in self.writes and not os.path.exists(address_path + ".failed"):
            open(address_path + ".failed", "w").close()
            return replicate_writes({} if "drop-first-commit" in options else {"doctor0:k": "garbage"})
        elif verb == "COMMIT":
            start_time = time.monotonic()
            is_dropped = "drop-writes" in options and not any("~probe:" in key for key in self.writes)
            reply = replicate_writes({"dropped": "1"} if is_dropped and self.writes else self.writes)
            if "leave-after-stall" in options and time.monotonic() - start_time > 0.05:
                replicate_writes({"leave": "1"})
            return reply
        return {"PING": "+PONG", "BUILD": "$1\r\n1", "FEATURES": "*1\r\n$4\r\nscan"}.get(verb, "+OK")


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    request_queue_size = 128


threading.Thread(target=Server(("127.0.0.1", int(peer_port)), PeerHandler).serve_forever).start()
Server(("127.0.0.1", int(port)), ClientHandler).serve_forever()
