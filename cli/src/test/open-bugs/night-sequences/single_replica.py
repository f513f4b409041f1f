"""Adds a cluster of one replica to the Workspace of harness.py."""
from __future__ import annotations

import http.client
import json
from typing import Any

from harness import Workspace, require, wait_until


class SingleReplica:
    def __init__(self, workspace: Workspace, config_name: str = 'cluster', options: tuple[str, ...] = ()) -> None:
        self.workspace, self.options = workspace, options
        self.config_directory = workspace.directory / config_name
        workspace.run_checked_command('init', '--out', config_name, '--replicas', '1')
        workspace.environment['ISOFARM_CONFIG'] = str(self.config_directory / 'admin')
        self.port = json.loads((self.config_directory / 'cluster.json').read_text())['members'][0]['api_port']
        self.start_replica()

    def start_replica(self, data_directory: str = 'data/r1') -> None:
        self.replica = self.workspace.start_command(
            'coordinator', '--config', str(self.config_directory / 'r1'), '--data', data_directory, *self.options)
        wait_until(self.has_leader, 90, 'a leader')

    def has_leader(self) -> bool:
        require(self.replica.poll() is None, f'the replica exited with {self.replica.returncode}')
        return self.workspace.run_command('status').returncode == 0

    def start_worker(self, slot_count: int = 2) -> None:
        self.worker = self.workspace.start_command(
            'worker', '--config', str(self.config_directory / 'worker'), '--data', 'data/worker', '--slots', str(slot_count))

    def stop_replica(self) -> None:
        self.replica.terminate()
        self.replica.wait(60)

    def stop_worker(self) -> None:
        self.worker.terminate()
        self.worker.wait(60)

    def read_token(self, role: str) -> str:
        return (self.config_directory / f'{role}.token').read_text().strip()

    def send_request(self, path: str, headers: dict[str, str], body: bytes | None = None) -> tuple[int, Any, bytes]:
        """Returns the status, the headers and the body of the reply."""
        require(self.replica.poll() is None, f'the replica exited with {self.replica.returncode}')
        connection = http.client.HTTPConnection('127.0.0.1', self.port, timeout=30)
        try:
            connection.request('GET' if body is None else 'POST', path, body, headers)
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        finally:
            connection.close()

    def get_bytes(self, path: str, role: str = 'admin') -> bytes:
        status, _, content = self.send_request(path, {'Authorization': 'Bearer ' + self.read_token(role)})
        require(status == 200, f'GET {path} gave {status}: {content[:300]!r}')
        return content

    def get_json(self, path: str) -> Any:
        return json.loads(self.get_bytes(path))
