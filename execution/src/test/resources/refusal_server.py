"""A target that keeps nothing, and whose GET performs the action that its key names.

Arguments: port, then the actions to perform before listening.
"""
import ctypes
import os
import socket
import sys
import threading

PERF_EVENT_OPEN = 298
FUTURE_CALL = 499
FALLOC_FL_ZERO_RANGE = 0x10


def is_absent(number: int) -> bool:
    library = ctypes.CDLL(None, use_errno=True)
    library.syscall(number, 0, 0, 0, 0, 0)
    return ctypes.get_errno() == 38


def perform_action(name: str) -> str:
    if name == "probe":
        is_absent(PERF_EVENT_OPEN)
    elif name == "list":
        os.path.exists("/proc/sys/kernel/ostype")
    elif name == "exit" or (name == "need" and is_absent(PERF_EVENT_OPEN)) or (name == "future" and is_absent(FUTURE_CALL)):
        os._exit(5)
    elif name == "zero":
        if ctypes.CDLL(None).fallocate(os.open("/tmp/file", os.O_RDWR | os.O_CREAT), FALLOC_FL_ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(1)):
            os._exit(5)
    elif name == "read":
        open("/proc/sys/kernel/ostype").close()
    elif name == "hang":
        threading.Event().wait()
    return "-ERR broken" if name == "error" else "$-1"


def serve_client(client: socket.socket) -> None:
    stream = client.makefile("rb")
    for header in stream:
        words = [stream.read(int(stream.readline()[1:]) + 2)[:-2].decode() for _ in range(int(header[1:]))]
        replies = {"PING": "+PONG", "BUILD": "$1\r\n1", "FEATURES": "*0"}
        reply = perform_action(words[1]) if words[0] == "GET" else replies.get(words[0], "+OK")
        client.sendall(reply.encode() + b"\r\n")


threading.excepthook = lambda *_: os._exit(1)
for action in sys.argv[2:]:
    perform_action(action)
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    threading.Thread(target=serve_client, args=(listener.accept()[0],)).start()
