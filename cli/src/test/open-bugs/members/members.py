"""A cluster whose membership changes through `init` and `admin apply-members`. Replicas connect to each other without proxies."""

import subprocess

from harness import HOST, Cluster, SetupError, create_upload, poll_until


class MemberCluster(Cluster):
    """Reserves ports for pool_size replicas. ids lists the members of the latest `init`."""

    def __init__(self, pool_size: int, member_count: int, replica_options: tuple[str, ...] = ()) -> None:
        super().__init__(pool_size, replica_options)
        self.pool_ids, self.ids = self.ids, self.ids[:member_count]

    def __enter__(self) -> "MemberCluster":
        for name in self.pool_ids:
            self.get_disk(name).mkdir()
        self.write_config(self.ids)
        self.token = (self.config_directory / "admin" / "admin.token").read_text().strip()
        return self

    def write_config(self, member_ids: list[str]) -> None:
        hosts = ",".join(f"{name}={HOST}:{self.api_links[name].port}:{self.get_port(name, 'peer')}" for name in member_ids)
        subprocess.run([self.launcher, "init", "--out", self.config_directory, "--hosts", hosts], check=True, capture_output=True)
        self.ids = member_ids

    def add_replicas(self, member_ids: list[str]) -> None:
        """Runs `init` with member_ids, starts the new replicas, and waits until they have loaded their logs."""
        new_ids = [name for name in member_ids if name not in self.ids]
        self.write_config(member_ids)
        for name in new_ids:
            self.start_replica(name)
        if not poll_until(lambda: all("waiting" in (self.get_status(name).get("waiting_for") or "") for name in new_ids), 60):
            raise SetupError(f"{new_ids} did not start: {self.describe_replicas(new_ids)}")

    def start_member_change(self) -> subprocess.Popen[bytes]:
        return self.start_command("apply-members", "admin", "apply-members")

    def upload_finding(self, names: list[str], campaign_id: str, seed: int) -> str | None:
        """Returns the finding's id if one of names acknowledges it."""
        for name in names:
            status, reply = self.call_replica(name, "POST", f"/v1/campaigns/{campaign_id}/findings", create_upload(seed), 3)
            if status == 200:
                return str(reply["id"])
        return None

    def describe_replicas(self, names: list[str]) -> str:
        statuses = {name: self.get_status(name) for name in names}
        return "; ".join(f"{name}: {status['state']} ({status.get('waiting_for')})" for name, status in statuses.items())
