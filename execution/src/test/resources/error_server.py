"""A RESP server that stores nothing, and fails in the way that its mode names.

Usage: error_server.py PORT MODE

The modes "close VERB,... RATE" and "unknown COMMIT RATE" fail that share of the statements. With a FILE
in which to count the starts, that count is their seed.
The mode "report" takes a FILE to print at the first DELETE, and an EXIT_CODE, or 0 to go on.
With a further path, it redirects its standard error there.
"""

import itertools
import os
import random
import signal
import socketserver
import sys
import threading
import time

MODE = sys.argv[2]
REPLIES = {
    "PING": "+PONG",
    "BUILD": "$1\r\n1",
    "FEATURES": "*3\r\n$6\r\nappend\r\n$6\r\ndelete\r\n$4\r\nscan",
    "GET": "$-1",
    "SCAN": "*0",
    "SESSION": ":1",
    "WAITS": "*0",
}
if MODE == "report" and len(sys.argv) > 5:
    os.dup2(os.open(sys.argv[5], os.O_WRONLY | os.O_CREAT), sys.stderr.fileno())
if MODE.endswith("-with-waits"):
    REPLIES["FEATURES"] = "*1\r\n$5\r\nwaits"
if MODE == "close-with-reset":
    REPLIES["FEATURES"] = "*1\r\n$5\r\nreset"
if MODE.startswith("DELETERANGE"):
    REPLIES["FEATURES"] = "*2\r\n$6\r\ndelete\r\n$12\r\ndelete-range"
commit_numbers = itertools.count(1)
begin_numbers = itertools.count(1)
delete_numbers = itertools.count()
valid_threads = set()
mutex = threading.Lock()
random.seed(1)
if MODE.startswith(("close ", "unknown ")) and len(sys.argv) > 3:
    # With one seed for all starts, equal runs would repeat each outcome instead of sampling the rate.
    with open(sys.argv[3], "ab", buffering=0) as starts:
        starts.write(b".")
        random.seed(starts.tell())
# A blocked SIGCONT still resumes the process, and stays pending as the record of a pause.
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
if MODE.endswith("-after-warning"):
    print("cannot write /d/statistics: No space left on device", flush=True)


def answer_request(verb, key, write_count):
    """Returns the reply, or None to close the connection."""
    commit_number = next(commit_numbers) if verb == "COMMIT" else 0
    if MODE.startswith("short-keys") and verb != "BEGIN" and len(key) > 14:
        return f"-ERR request failed ({2000 + len(key)})"
    if MODE == "short-keys-error" and verb == "DELETE":
        return "-ERR request failed (4100)"
    if MODE in ("close-at-delete", "short-keys-close") and verb == "DELETE":
        return None
    if MODE == "close-first-delete-after-pause" and verb == "DELETE":
        return None if signal.sigtimedwait([signal.SIGCONT], 0) else "+OK"
    if MODE.startswith("close-every-") and verb == "DELETE":
        return None if next(delete_numbers) % int(MODE.split("-")[2]) == 0 else "+OK"
    if MODE == "report" and verb == "DELETE" and next(delete_numbers) == 0:
        with open(sys.argv[3], encoding="utf-8") as report:
            print(report.read(), "\n\tlater output" * 10000, file=sys.stderr, flush=True)
        if sys.argv[4] != "0":
            os._exit(int(sys.argv[4]))
    if MODE == "first-commit-timed-out" and commit_number == 1:
        return "-UNKNOWN transaction timed out"
    if MODE == "crash-after-unknown" and commit_number:
        return "-UNKNOWN" if commit_number < 3 else os._exit(5)
    if MODE == "idle-timeout-with-waits" and verb == "GET":
        time.sleep(0.6)
    if MODE == "slow-read-closes-others-with-waits":
        if verb == "GET":
            time.sleep(0.12)
            valid_threads.clear()
        if verb in ("BEGIN", "GET"):
            valid_threads.add(threading.get_ident())
        if verb == "PUT" and threading.get_ident() not in valid_threads:
            return None
    if MODE == "close-with-reset" and commit_number == 1:
        return None
    if MODE == "one-begin" and verb == "BEGIN" and (key != "serializable" or next(delete_numbers)):
        return "-ERR refused"
    if MODE == "three-begins" and verb == "BEGIN" and next(begin_numbers) > 3:
        return "-ERR too many open transactions"
    if MODE == "first-begin-fails" and verb == "BEGIN" and next(delete_numbers) == 0:
        return "-ERR null pointer"
    if MODE == "five-writes" and verb == "PUT" and write_count > 5:
        return "-ERR too large"
    if MODE == "return-secret" and verb in ("GET", "SCAN"):
        secret = "$15\r\n" + os.environ["DB_PASSWORD"]
        return secret if verb == "GET" else f"*4\r\n{secret}\r\n$1\r\n1\r\n$1\r\nx\r\n{secret}"
    if MODE == "garbage" and verb == "GET":
        return "$1000000\r\n" + "g" * 1000000
    if MODE.startswith(("close ", "unknown ")):
        outcome, verbs, rate = MODE.split()
        if verb in verbs.split(",") and random.random() < float(rate):
            return None if outcome == "close" else "-UNKNOWN timeout"
    if MODE.startswith("id-") and commit_number and (write_count > 1 or MODE == "id-ERR"):
        return f"-{MODE[3:]} commit failed ({1000 + commit_number})"
    if MODE == "crash-after-warning" and commit_number == 2:
        os._exit(5)
    if MODE.startswith("full-disk") and verb == "COMMIT":
        print("cannot write /d/log: No space left on device", flush=True)
        os._exit(1)
    if MODE.startswith("slow-commit") and verb == "COMMIT":
        time.sleep(0.002 * write_count)
    if (
        (MODE == "multi-key-unknown" and commit_number and write_count > 1)
        or (MODE == "rare-unknown" and commit_number % 21 == 2)
        or (MODE == "outage" and commit_number > 1)
    ):
        return "-UNKNOWN no record 17"
    if MODE.startswith(f"{verb} -"):
        return MODE.split(" ", 1)[1]
    return REPLIES.get(verb, "+OK")


class Session(socketserver.StreamRequestHandler):
    timeout = 0.3 if MODE.startswith("idle-timeout") else None

    def handle(self):
        write_count = 0
        try:
            while header := self.rfile.readline():
                verb, key, *_ = [self.read_word().decode() for _ in range(int(header[1:]))] + [""]
                write_count = 0 if verb == "BEGIN" else write_count + (verb == "PUT")
                with mutex:
                    reply = answer_request(verb, key, write_count)
                if reply is None:
                    return
                self.wfile.write(f"{reply}\r\n".encode())
        except TimeoutError:
            self.wfile.write(b"-ERR idle timeout\r\n")
        except ConnectionError:
            return

    def read_word(self):
        return self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2]


socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Session).serve_forever()
