"""Tests the faults of an exported script on two nodes that advertise {proxy:peer}."""

from __future__ import annotations

import select
import socket
import sys
import time
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "main/resources/isofarm/report/export"))
from deployment import Deployment

NODE_PROGRAM = str(Path(__file__).with_name("peer_node.py"))
REPLY_TIMEOUT = 60
ABSENCE_TIMEOUT = 0.1


class DeploymentTest(unittest.TestCase):
    def setUp(self) -> None:
        command = [sys.executable, "-S", NODE_PROGRAM, "{port}", "{port:peer}", "{proxy:peer}"]
        self.deployment = Deployment(command, 2)
        self.addCleanup(self.deployment.close)
        self.deployment.end_faults()
        self.clients = {node: self.connect_client(node) for node in self.deployment.nodes}
        self.connect_peers()

    def connect_client(self, node: int) -> socket.socket:
        while True:
            self.deployment.check_processes()
            try:
                address = ("127.0.0.1", self.deployment.get_port(node))
                client = socket.create_connection(address, REPLY_TIMEOUT)
                self.addCleanup(client.close)
                return client
            except ConnectionRefusedError:
                time.sleep(0.01)

    def connect_peers(self) -> None:
        self.call_node(1, "connect " + self.call_node(2, "address"))
        self.call_node(2, "accept")

    def call_node(self, node: int, request: str) -> str:
        self.clients[node].sendall(f"{request}\n".encode())
        return self.read_reply(node)

    def read_reply(self, node: int) -> str:
        return self.clients[node].recv(100).decode()

    def assert_no_reply(self, node: int, request: str) -> None:
        self.clients[node].sendall(f"{request}\n".encode())
        self.assertEqual(select.select([self.clients[node]], [], [], ABSENCE_TIMEOUT)[0], [])

    def assert_delivery(self, source: int, destination: int) -> None:
        self.call_node(source, "send delivered")
        self.assertEqual(self.call_node(destination, "receive"), "delivered")

    def test_listener_of_another_program_is_recorded_at_the_exit_of_a_restart(self) -> None:
        self.deployment.apply_action("kill", 1)
        self.deployment.commands[1] = ["false"]
        with socket.create_server(("127.0.0.1", self.deployment.get_port(1))):
            self.deployment.apply_action("start", 1)
            deadline = time.monotonic() + REPLY_TIMEOUT
            while not self.deployment.had_foreign_listener:
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.01)

    def test_split_nodes_are_the_common_ends_of_the_stalled_links(self) -> None:
        self.deployment.apply_action("stall", 1, 2)
        self.deployment.apply_action("pause", 2)
        self.assertEqual(self.deployment.list_split_nodes(), [2])
        self.deployment.forget_faults()
        self.assertEqual(self.deployment.list_split_nodes(), [])

    def test_split_node_of_a_tie_is_the_one_that_was_killed(self) -> None:
        for node in 2, 1:
            self.deployment.apply_action("kill", node)
            self.deployment.apply_action("stall", 1, 2)
            self.deployment.apply_action("stall", 2, 1)
            self.assertEqual(self.deployment.list_split_nodes(), [node])
            self.deployment.forget_faults()

    def test_stall_holds_one_direction_until_heal(self) -> None:
        for source, destination in (1, 2), (2, 1):
            self.deployment.apply_action("stall", source, destination, 1)
            self.assert_delivery(source, destination)
            self.call_node(source, "send stalled")
            self.assert_delivery(destination, source)
            self.assert_no_reply(destination, "receive")
            self.deployment.apply_action("heal", source, destination)
            self.assertEqual(self.read_reply(destination), "stalled")

    def test_reset_discards_stalled_messages_and_closes_both_ends(self) -> None:
        self.assert_delivery(1, 2)
        self.deployment.apply_action("stall", 1, 2)
        self.call_node(1, "send discarded")
        self.deployment.apply_action("reset", 1, 2)
        self.assertEqual([self.call_node(node, "receive") for node in (1, 2)], ["closed"] * 2)
        self.assertFalse(self.deployment.has_fault())
        self.connect_peers()
        self.assert_delivery(1, 2)

    def test_advertised_address_is_in_every_list_of_proxies(self) -> None:
        deployment = Deployment(["{proxy:peer}", "{proxies:peer}", "{proxy:peer:2}"], 2)
        self.addCleanup(deployment.close)
        first, second = deployment.commands.values()
        self.assertEqual([first[1:], second[1:]], [[f"{first[0]},{second[0]}", second[0]]] * 2)

    def test_port_without_a_server_stays_reserved(self) -> None:
        deployment = Deployment(["{port}"], 1)
        self.addCleanup(deployment.close)
        with socket.socket() as other, self.assertRaises(OSError):
            other.bind(("127.0.0.1", deployment.get_port(1)))

    def test_paused_node_replies_only_after_resume(self) -> None:
        self.deployment.apply_action("pause", 2)
        self.assertTrue(self.deployment.has_fault())
        self.call_node(1, "send buffered")
        self.assert_no_reply(2, "receive")
        self.deployment.apply_action("resume", 2)
        self.assertEqual(self.read_reply(2), "buffered")
        self.assertFalse(self.deployment.has_fault())

    def test_faults_reach_a_server_in_another_session(self) -> None:
        wrapper = ["sh", "-c", 'setsid --wait timeout 120 "$@"; exit', "sh"]
        command = [sys.executable, "-S", NODE_PROGRAM, "{port}", "{port:peer}", "{proxy:peer}"]
        self.deployment = Deployment(wrapper + command, 1)
        self.addCleanup(self.deployment.close)
        self.deployment.end_faults()
        self.clients[1] = self.connect_client(1)
        self.call_node(1, "address")
        self.deployment.apply_action("kill", 1)
        self.assertEqual(self.read_reply(1), "")

    def test_paused_node_can_be_killed_and_restarted(self) -> None:
        for action in "pause", "kill", "start":
            self.deployment.apply_action(action, 2)
        self.assertEqual(self.call_node(1, "receive"), "closed")
        self.clients[2] = self.connect_client(2)
        self.connect_peers()
        self.assert_delivery(1, 2)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
