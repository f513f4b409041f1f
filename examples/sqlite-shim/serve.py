#!/usr/bin/env python3
"""Serves SQLite over the target protocol, with Python 3.11.

Usage: serve.py PORT DATA_DIRECTORY [sync]. With sync, a commit survives a power loss.
"""

import socketserver
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

Reply = str | bytes | list[bytes] | None  # a str is a status or an error, with its + or -

UPSERT = "INSERT INTO kv VALUES (?, ?) ON CONFLICT DO UPDATE SET value = "
STATEMENTS = {
    b"GET": "SELECT value FROM kv WHERE key = ?",
    b"SCAN": "SELECT key, value FROM kv WHERE key >= ? AND key < ? ORDER BY key",
    b"PUT": UPSERT + "excluded.value",
    b"APPEND": UPSERT + "CAST(value || excluded.value AS BLOB)",
    b"DELETE": "DELETE FROM kv WHERE key = ?",
    b"COMMIT": "COMMIT",
}


def open_database() -> sqlite3.Connection:
    # timeout=0: SQLite's busy handler retries on a timer, which no schedule could repeat.
    # isolation_level=None: the sqlite3 module must not send a BEGIN of its own.
    database = sqlite3.connect(Path(sys.argv[2], "kv.db"), timeout=0, isolation_level=None)
    database.execute(f"PRAGMA synchronous = {'FULL' if sys.argv[3:] else 'OFF'}")
    # With a cache of 16 pages, a large transaction spills to the log before it commits.
    database.execute("PRAGMA cache_size = 16")
    return database


def execute_request(database: sqlite3.Connection, command: bytes, arguments: list[bytes]) -> Reply:
    match command, arguments, database.in_transaction:
        case b"PING", [], _:
            return "+PONG"
        case b"BUILD", [], _:
            return f"SQLite {sqlite3.sqlite_version}".encode()
        case b"FEATURES", [], _:
            return [b"append", b"delete", b"scan", b"reset"]
        case b"BEGIN", [b"read-committed" | b"snapshot-isolation" | b"serializable"], False:
            database.execute("BEGIN")  # always serializable, which implies the other levels
        case b"ROLLBACK", [], _:
            database.rollback()
        case b"RESET", [], False:
            database.execute("DELETE FROM kv")
        case _, _, True if command in STATEMENTS:
            rows = database.execute(STATEMENTS[command], arguments).fetchall()
            if command == b"GET":
                return bytes(rows[0][0]) if rows else None
            if command == b"SCAN":
                return [column for row in rows for column in row]
        case _:
            return f"-ERR invalid {command!r} with in_transaction={database.in_transaction}"
    return "+OK"


def answer_request(database: sqlite3.Connection, command: bytes, arguments: list[bytes]) -> Reply:
    try:
        return execute_request(database, command, arguments)
    except sqlite3.Error as error:
        if getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY:
            database.rollback()  # SQLite fails only the statement, but ABORTED promises a rollback
            return f"-ABORTED {error.sqlite_errorname}"
        return f"-UNKNOWN {error}" if command == b"COMMIT" else f"-ERR {error}"


def encode_reply(reply: Reply) -> bytes:
    if reply is None:
        return b"$-1\r\n"
    if isinstance(reply, str):
        return reply.encode() + b"\r\n"
    if isinstance(reply, bytes):
        return b"$%d\r\n%b\r\n" % (len(reply), reply)
    return b"*%d\r\n" % len(reply) + b"".join(map(encode_reply, reply))


class Session(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with closing(open_database()) as database:  # closing rolls back an open transaction
            while header := self.rfile.readline():
                command, *arguments = [self.read_word() for _ in range(int(header[1:]))]
                self.wfile.write(encode_reply(answer_request(database, command.upper(), arguments)))

    def read_word(self) -> bytes:
        length = int(self.rfile.readline()[1:])
        return self.rfile.read(length + 2)[:length]


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 2048  # all sessions may connect at once


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[3:] not in ([], ["sync"]):
        sys.exit(__doc__)
    # This connection stays open: closing the last one would checkpoint under an exclusive lock.
    with closing(open_database()) as first_connection:
        first_connection.execute("PRAGMA journal_mode = WAL")
        first_connection.execute(
            "CREATE TABLE IF NOT EXISTS kv (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID"
        )
        Server(("127.0.0.1", int(sys.argv[1])), Session).serve_forever()
