"""A read-committed RESP server that returns garbage after signals have interrupted its writes.

Usage: side_effect_server.py PORT DATA_DIRECTORY garbage-after-eintr|garbage-after-restarted-calls
"""

import ctypes
import itertools
import os
import signal
import socketserver
import sys
import threading

port, data_directory, mode = sys.argv[1:]
log = os.open(data_directory + "/log", os.O_CREAT | os.O_WRONLY)
data = {}
read_numbers = itertools.count()
mutex = threading.Lock()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, mode == "garbage-after-eintr")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])


def interrupt_writes():
    signal.setitimer(signal.ITIMER_REAL, 0.0001, 0.0001)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    for _ in range(10**9 if mode == "garbage-after-eintr" else 500):
        if ctypes.CDLL(None).pwrite(log, b" ", 1, 0) < 0:
            break
    signal.setitimer(signal.ITIMER_REAL, 0)
    os.write(log, b" ")


class Session(socketserver.StreamRequestHandler):
    def handle(self):
        self.writes = {}
        for header in self.rfile:
            words = [self.read_word() for _ in range(int(header[1:]))]
            with mutex:
                reply = self.answer_request(*words)
            self.wfile.write(reply + b"\r\n")

    def read_word(self):
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]

    def answer_request(self, verb, key=b"", value=b""):
        if verb == b"BEGIN":
            self.writes = {}
        elif verb == b"PUT":
            self.writes[key] = value
        elif verb == b"COMMIT":
            os.write(log, b" ")
            data.update(self.writes)
        elif verb == b"GET":
            value = self.writes.get(key, data.get(key))
            if next(read_numbers) == 50:
                interrupt_writes()
                value = b"garbage"
            return b"$-1" if value is None else b"$%d\r\n%s" % (len(value), value)
        return {b"PING": b"+PONG", b"BUILD": b"$1\r\n1", b"FEATURES": b"*0"}.get(verb, b"+OK")


socketserver.ThreadingTCPServer.request_queue_size = 128
socketserver.ThreadingTCPServer(("127.0.0.1", int(port)), Session).serve_forever()
