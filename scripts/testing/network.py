"""Gives a job a network namespace of its own, so that no other job can take a port before its server binds it."""

import ctypes
import fcntl
import socket
import struct

CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS = 0x8914
IFF_UP = 1
LIBC = ctypes.CDLL(None)


def enter_private_network() -> None:
    """Leaves the calling process with only a loopback interface. Without CAP_SYS_ADMIN, it keeps the machine's network."""
    if LIBC.unshare(CLONE_NEWNET) == 0:
        with socket.socket() as control_socket:
            fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
