"""A RESP server with one thread. It stores nothing, and closes a connection at every fifth DELETE.

Usage: event_loop_server.py PORT
"""

import itertools
import os
import select
import socket
import sys

REPLIES = {b"PING": b"+PONG", b"BUILD": b"$1\r\n1", b"FEATURES": b"*1\r\n$6\r\ndelete"}

# isofarm does not suspend the main thread of its own child.
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
sockets = [listener]
delete_numbers = itertools.count(1)
while True:
    for ready in select.select(sockets, [], [])[0]:
        if ready is listener:
            sockets.append(listener.accept()[0])
        elif (request := ready.recv(4096)) and (b"DELETE" not in request or next(delete_numbers) % 5):
            ready.sendall(REPLIES.get(request.split()[2], b"+OK") + b"\r\n")
        else:
            sockets.remove(ready)
            ready.close()
