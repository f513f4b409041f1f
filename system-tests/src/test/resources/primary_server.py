"""A node of a cluster in which only the primary writes. It serves SQLite through the example shim.

Usage: primary_server.py SHIM_DIRECTORY PORT DATA_DIRECTORY NODE PRIMARY MODE

PRIMARY is a node's number. With "elected", the nodes must share DATA_DIRECTORY, and the primary is
the one that holds its lock. MODE says what another node refuses: "begin" is every transaction,
"write" is the first write, and "commit" is the commit of a write. With "workload", the primary too
refuses every write except those of isofarm's probes.
"""

import fcntl
import os
import sys
import threading

shim_directory, port, data_directory, node, primary, mode = sys.argv[1:]
sys.dont_write_bytecode = True
sys.path.insert(0, shim_directory)
sys.argv[1:] = [port, data_directory]
import serve  # noqa: E402

WRITES = (b"PUT", b"APPEND", b"DELETE")
REFUSAL = "-ABORTED NOTPRIMARY" + (f" {primary}" if mode == "begin" and primary.isdigit() else "")
os.makedirs(data_directory, exist_ok=True)
lock_file = os.open(data_directory + "/lock", os.O_CREAT | os.O_WRONLY)
session = threading.local()
execute_request = serve.execute_request


def is_primary():
    if primary != "elected":
        return node == primary
    try:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def is_refused(command, arguments):
    if command == b"BEGIN":
        session.has_written = False
    elif command in WRITES:
        session.has_written = True
        if mode == "workload" and b"~probe:" not in arguments[0]:
            return True
    if is_primary():
        return False
    if mode == "begin":
        return command in (b"BEGIN", b"RESET")
    if mode == "commit":
        return command == b"COMMIT" and getattr(session, "has_written", False)
    return command in WRITES


def execute_unless_refused(database, command, arguments):
    if command == b"FEATURES":
        return execute_request(database, command, arguments) + [b"read-only"]
    if is_refused(command, arguments):
        database.rollback()
        return REFUSAL
    return execute_request(database, command, arguments[:1] if command == b"BEGIN" else arguments)


serve.execute_request = execute_unless_refused
with open(data_directory + "/start-lock", "w") as start_lock:
    fcntl.flock(start_lock, fcntl.LOCK_EX)
    first_connection = serve.open_database()
    first_connection.execute("PRAGMA busy_timeout = 10000")
    first_connection.execute("PRAGMA journal_mode = WAL")
    first_connection.execute(
        "CREATE TABLE IF NOT EXISTS kv (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID"
    )
serve.Server(("127.0.0.1", int(port)), serve.Session).serve_forever()
