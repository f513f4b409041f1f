"""A RESP server that stores nothing, and reacts to faults as a node with a lease does.

Usage: lease_server.py PORT ENDING [MESSAGE]

After a gap of 200 ms in its execution, it prints MESSAGE, with a line break for each "|", and ends
as ENDING says: "exit", "raise", or the name of a signal. "GET closeMILLIS" closes its port and
connections for that time, "GET unlisten" closes only its port, for good, "GET drop" closes only
its own connection, and "GET exit" ends it with code 1.
"""

import os
import select
import signal
import socket
import sys
import time

REPLIES = {"PING": "+PONG", "BUILD": "$1\r\n1", "FEATURES": "*0", "GET": "$-1"}
port, ending, *message = sys.argv[1:]


def end_process():
    if message:
        print(*(text.replace("|", "\n") for text in message), flush=True)
    if ending == "raise":
        raise KeyError("index")
    if ending != "exit":
        os.kill(os.getpid(), signal.Signals[ending])
    os._exit(1)


def serve_clients():
    """Returns for how many seconds the port must stay closed."""
    with socket.create_server(("127.0.0.1", int(port))) as listener:
        sockets = [listener]
        while True:
            start_time = time.monotonic()
            readable, _, _ = select.select(sockets, [], [], 0.05)
            if time.monotonic() - start_time > 0.2:
                end_process()
            for connection in readable:
                if connection is listener:
                    sockets.append(listener.accept()[0])
                elif not (words := connection.recv(4096).decode().split("\r\n")[2::2]):
                    sockets.remove(connection)
                elif words == ["GET", "exit"]:
                    os._exit(1)
                elif words == ["GET", "drop"]:
                    sockets.remove(connection)
                    connection.close()
                elif words == ["GET", "unlisten"]:
                    sockets.remove(listener)
                    listener.close()
                    connection.sendall(b"$-1\r\n")
                elif words[-1].startswith("close"):
                    return float(words[-1].removeprefix("close")) / 1000
                else:
                    connection.sendall(f"{REPLIES.get(words[0], '+OK')}\r\n".encode())


while True:
    time.sleep(serve_clients())
