"""RESP target without optional features. Usage: overlap_server.py PORT [option=value ...]

Without options it is serializable, by validation at COMMIT. It refuses keys of over 256 bytes.
  overlap=REPLY      defect: a PUT of a key that another open transaction has written gets REPLY; `hang` for none
  unchecked=REGEX    defect: validation skips the keys that match, with probability= (default 1)
  dropped=REGEX      defect: COMMIT discards the writes of the keys that match
  locking=1          correct: exclusive locks until the transaction ends, and no deadlock detection
  page_locks=1       correct: with locking, one lock for each first byte of a key, which the latest waiter gets
  livelock=1         defect: COMMIT and every RESUME reply +YIELD
  lock_timeout=S     correct: a lock wait of S seconds aborts its transaction
  stale_wait=1       defect: with locking, a GET returns the value from before its lock wait
  wait_once=KEY      correct: with locking, each conflict on KEY after the first aborts at once
  hang_once=KEY      defect: the first statement on KEY gets no reply; PING never overtakes an unblocked statement
  hang_verb=VERB     restricts hang_once to VERB
  delay=S            a statement on the key `slow` takes S seconds
  reset=1            correct: RESET removes all keys
  put=REPLY          the reply to a successful PUT
  graceful=1         correct: after SIGTERM, statements get -ERR for half a second, and then it exits
"""
from __future__ import annotations

import asyncio
import random
import re
import signal
import sys
import time
from dataclasses import dataclass, field

options = dict(argument.split("=", 1) for argument in sys.argv[2:])
OK = b"+OK\r\n"
# An upper bound on the event loop iterations that accept a connection, read a request and answer it.
MAX_ITERATIONS_PER_REQUEST = 10
rows: dict[bytes, tuple[int, bytes | None]] = {}
awaited_keys: set[bytes] = set()
hung_keys: set[bytes] = set()
latest_waiter_by_page: dict[bytes, Transaction] = {}
stop_request = asyncio.Event()


@dataclass(eq=False)
class Transaction:
    snapshot: dict[bytes, tuple[int, bytes | None]]
    keys: set[bytes] = field(default_factory=set)
    writes: dict[bytes, bytes] = field(default_factory=dict)


transactions: dict[object, Transaction] = {}


def is_unchecked(key: bytes) -> bool:
    pattern = options.get("unchecked", "(?!)").encode()
    return bool(re.fullmatch(pattern, key, re.DOTALL)) and random.random() < float(options.get("probability", 1))


async def execute_request(session: object, verb: bytes, arguments: list[bytes]) -> bytes:
    transaction = transactions.get(session)
    if "livelock" in options and verb in (b"FEATURES", b"YIELDS", b"COMMIT", b"RESUME"):
        return {b"FEATURES": b"*1\r\n$5\r\nyield\r\n", b"YIELDS": OK}.get(verb, b"+YIELD retry\r\n")
    if "hang_once" in options and verb == b"PING":
        # isofarm awaits a PING before it counts a statement as blocked, so no suspension of this process looks like a lock wait.
        for _ in range(MAX_ITERATIONS_PER_REQUEST):
            await asyncio.sleep(0)
    if verb in (b"PING", b"BUILD", b"FEATURES"):
        return {b"PING": b"+PONG\r\n", b"BUILD": b"$1\r\n1\r\n", b"FEATURES": b"*0\r\n"}[verb]
    if verb == b"ROLLBACK":
        transactions.pop(session, None)
        return OK
    if verb == b"RESET" and "reset" in options:
        rows.clear()
        return OK
    if stop_request.is_set():
        return b"-ERR the server is shutting down\r\n"
    if verb == b"BEGIN" and not transaction and arguments == [b"serializable"]:
        transactions[session] = Transaction(rows if "locking" in options else dict(rows))
        return OK
    if not transaction or verb not in (b"GET", b"PUT", b"COMMIT"):
        return b"-ERR invalid request\r\n"
    if verb == b"COMMIT":
        del transactions[session]
        if any(rows.get(key) != transaction.snapshot.get(key) and not is_unchecked(key) for key in transaction.keys):
            return b"-ABORTED conflict\r\n"
        for key, written_value in transaction.writes.items():
            if not re.fullmatch(options.get("dropped", "(?!)").encode(), key):
                rows[key] = (rows.get(key, (0, None))[0] + 1, written_value)
        return OK
    key = arguments[0]
    if len(key) > 256:
        return b"-ERR key too long\r\n"
    if "hang_once" in options and key == options["hang_once"].encode() and key not in hung_keys and verb.decode() == options.get("hang_verb", verb.decode()):
        hung_keys.add(key)
        await asyncio.Event().wait()
    if "delay" in options and key == b"slow":
        await asyncio.sleep(float(options["delay"]))
    visible_rows = dict(rows) if "stale_wait" in options else transaction.snapshot
    deadline = time.monotonic() + float(options.get("lock_timeout", "inf"))

    latest_waiter_by_page[key[:1]] = transaction

    def is_locked() -> bool:
        if "page_locks" in options:
            return any(other is latest_waiter_by_page[key[:1]] or key[:1] in {each[:1] for each in other.keys} for other in transactions.values() if other is not transaction)
        return any(key in other.keys for other in transactions.values() if other is not transaction)

    if "wait_once" in options and key == options["wait_once"].encode() and is_locked():
        deadline = 0 if key in awaited_keys else deadline
        awaited_keys.add(key)
    while "locking" in options and is_locked():
        if time.monotonic() > deadline:
            del transactions[session]
            return b"-ABORTED lock timeout\r\n"
        await asyncio.sleep(0.002)
    transaction.keys.add(key)
    if verb == b"GET":
        value = transaction.writes.get(key, visible_rows.get(key, (0, None))[1])
        return b"$-1\r\n" if value is None else b"$%d\r\n%s\r\n" % (len(value), value)
    if "overlap" in options and any(key in other.writes for other in transactions.values() if other is not transaction):
        if options["overlap"] == "hang":
            await asyncio.Event().wait()
        return options["overlap"].encode() + b"\r\n"
    transaction.writes[key] = arguments[1]
    return options.get("put", "+OK").encode() + b"\r\n"


async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    async def answer_request(words: list[bytes]) -> None:
        writer.write(await execute_request(writer, words[0].upper(), words[1:]))

    statement: asyncio.Task[None] | None = None
    try:
        while True:
            word_count = int((await reader.readuntil(b"\r\n"))[1:])
            words = [(await reader.readexactly(int((await reader.readuntil(b"\r\n"))[1:]) + 2))[:-2] for _ in range(word_count)]
            statement = asyncio.create_task(answer_request(words))
    except (OSError, EOFError):
        if statement:
            statement.cancel()
        transactions.pop(writer, None)
        writer.close()


async def run_server() -> None:
    if "graceful" in options:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_request.set)
    await asyncio.start_server(serve_connection, "127.0.0.1", int(sys.argv[1]), backlog=1024)
    await stop_request.wait()
    await asyncio.sleep(0.5)


asyncio.run(run_server())
