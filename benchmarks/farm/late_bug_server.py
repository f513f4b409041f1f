#!/usr/bin/env python3
"""A snapshot-isolation server whose smallest counterexample has thousands of operations.

Usage: late_bug_server.py PORT CAPACITY

Commits are validated against a log of CAPACITY entries. The bug is that a full log drops new
entries instead of old ones, so later write conflicts are missed.
"""

import asyncio
import sys

OK = b"+OK\r\n"


class Store:
    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.commit_count = 0
        self.versions: dict[bytes, list[tuple[int, bytes]]] = {}
        self.log: list[set[bytes]] = []

    def read_value(self, key: bytes, snapshot: int) -> bytes | None:
        versions = reversed(self.versions.get(key, []))
        return next((value for timestamp, value in versions if timestamp <= snapshot), None)

    def commit_writes(self, writes: dict[bytes, bytes], snapshot: int) -> bool:
        if not writes:
            return True
        if any(not keys.isdisjoint(writes) for keys in self.log[snapshot:]):
            return False
        self.commit_count += 1
        if len(self.log) < self.capacity:
            self.log.append(set(writes))
        for key, value in writes.items():
            self.versions.setdefault(key, []).append((self.commit_count, value))
        return True


class Session:
    def __init__(self, store: Store) -> None:
        self.store = store
        self.snapshot = 0
        self.writes: dict[bytes, bytes] = {}

    def execute_request(self, words: list[bytes]) -> bytes:
        match [words[0].upper(), *words[1:]]:
            case [b"GET", key]:
                value = self.writes.get(key, self.store.read_value(key, self.snapshot))
                return b"$-1\r\n" if value is None else b"$%d\r\n%s\r\n" % (len(value), value)
            case [b"PUT", key, content]:
                self.writes[key] = content
            case [b"BEGIN", b"snapshot-isolation"] | [b"ROLLBACK"]:
                self.snapshot = self.store.commit_count
                self.writes = {}
            case [b"COMMIT"]:
                if not self.store.commit_writes(self.writes, self.snapshot):
                    return b"-ABORTED write conflict\r\n"
            case [b"PING"]:
                return b"+PONG\r\n"
            case [b"BUILD"]:
                return b"$8\r\nlate-bug\r\n"
            case [b"FEATURES"]:
                return b"*0\r\n"
            case _:
                return b"-ERR unsupported command or isolation level\r\n"
        return OK


async def serve_port(port: int, store: Store) -> None:
    async def serve_session(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        session = Session(store)
        try:
            while header := await reader.readline():
                words = []
                for _ in range(int(header[1:])):
                    length = int((await reader.readline())[1:])
                    words.append((await reader.readexactly(length + 2))[:-2])
                writer.write(session.execute_request(words))
        except ConnectionError:
            pass
        finally:
            writer.close()

    server = await asyncio.start_server(serve_session, "127.0.0.1", port)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_port(int(sys.argv[1]), Store(int(sys.argv[2]))))
