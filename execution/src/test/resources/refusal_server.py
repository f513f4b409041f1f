"""A target that keeps nothing, and whose GET performs the action that its key names.

Arguments: port, data directory, the action to perform before listening, and the port of another server.
"""
import ctypes
import os
import socket
import sys
import threading
import time

PERF_EVENT_OPEN = 298
FUTURE_CALL = 499
FALLOC_FL_ZERO_RANGE = 0x10
LIBRARY = ctypes.CDLL(None)
START_TIME = time.monotonic()
MARKER = os.path.join(sys.argv[2], "marker")
counts = {"memo": 0, "count": 0}


def has_splice() -> bool:
    """Every kernel has this call, and the sandbox refuses it."""
    source, destination = os.pipe(), os.pipe()
    os.write(source[1], b"x")
    return LIBRARY.splice(source[0], None, destination[1], None, ctypes.c_size_t(1), 0) == 1


def reaches_server() -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", int(sys.argv[4]))) == 0


def is_fatal(name: str) -> bool:
    if name == "count":
        counts[name] += 1
        return counts[name] >= 5 and not has_splice()
    if name == "recover":
        is_restart = os.path.exists(MARKER)
        open(MARKER, "w").close()
        return not has_splice() and is_restart
    is_old = time.monotonic() - START_TIME > 3600
    return (
        name == "exit"
        or (name == "need" and not has_splice())
        or (name == "recall" and not counts["memo"])
        or (name == "user" and time.gmtime().tm_year == 2030 and os.getuid() == 65534)
        or (name == "renew" and is_old and not reaches_server())
        or (name == "old" and is_old)
        or (name == "oldneed" and is_old and not has_splice())
    )


def perform_action(name: str) -> str:
    if is_fatal(name):
        os._exit(5)
    elif name == "probe":
        LIBRARY.syscall(PERF_EVENT_OPEN, 0, 0, 0, 0, 0)
        counts["memo"] = has_splice()
    elif name == "list":
        os.path.exists("/proc/sys/kernel/ostype")
    elif name == "future":
        LIBRARY.syscall(FUTURE_CALL)
    elif name == "zero":
        LIBRARY.fallocate(os.open(MARKER, os.O_RDWR | os.O_CREAT), FALLOC_FL_ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(1))
    elif name == "read":
        open("/proc/sys/kernel/ostype").close()
    elif name == "hang" or (name == "needhang" and not has_splice()):
        threading.Event().wait()
    return "-ERR broken" if name == "error" or (name == "neederror" and not has_splice()) else "$-1"


def serve_client(client: socket.socket) -> None:
    stream = client.makefile("rb")
    for header in stream:
        words = [stream.read(int(stream.readline()[1:]) + 2)[:-2].decode() for _ in range(int(header[1:]))]
        replies = {"PING": "+PONG", "BUILD": "$1\r\n1", "FEATURES": "*0"}
        reply = perform_action(words[1]) if words[0] == "GET" else replies.get(words[0], "+OK")
        client.sendall(reply.encode() + b"\r\n")


threading.excepthook = lambda *_: os._exit(1)
perform_action(sys.argv[3])
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    threading.Thread(target=serve_client, args=(listener.accept()[0],)).start()
