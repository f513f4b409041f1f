"""A node with one peer connection, controlled by lines on its client port.

Usage: peer_node.py PORT PEER_PORT ADVERTISED_ADDRESS
"""

import socket
import sys

peer_listener = socket.create_server(("127.0.0.1", int(sys.argv[2])))
client, _ = socket.create_server(("127.0.0.1", int(sys.argv[1]))).accept()
for line in client.makefile():
    verb, _, argument = line.strip().partition(" ")
    reply = "ok"
    if verb == "address":
        reply = sys.argv[3]
    elif verb == "connect":
        host, port = argument.split(":")
        peer = socket.create_connection((host, int(port)))
    elif verb == "accept":
        peer, _ = peer_listener.accept()
    elif verb == "send":
        peer.sendall(argument.encode())
    elif verb == "receive":
        try:
            reply = peer.recv(100).decode() or "closed"
        except ConnectionResetError:
            reply = "closed"
    client.sendall(reply.encode())
