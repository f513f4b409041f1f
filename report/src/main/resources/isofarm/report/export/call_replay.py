#!/usr/bin/env python3
"""Replays one isofarm case that suspends a thread of the server, which only isofarm can do.

Usage: SCRIPT --campaign CAMPAIGN_FILE [OPTION...]

The script runs `isofarm replay` on the embedded case with these options, and has its exit code:
1 if the failure occurs, 0 if it is absent, 2 for invalid usage, and 3 otherwise. The variable
ISOFARM names the command if it is not on PATH.
"""

import base64
import os
import pathlib
import subprocess
import sys
import tempfile

CASE_FILE_BASE64 = ""


def run_replay() -> int:
    command = os.environ.get("ISOFARM", "isofarm")
    with tempfile.TemporaryDirectory() as directory:
        case_file = pathlib.Path(directory, "case.json")
        case_file.write_bytes(base64.b64decode(CASE_FILE_BASE64))
        try:
            return subprocess.call([command, "replay", str(case_file), *sys.argv[1:]])
        except OSError as error:
            print(f"INCONCLUSIVE: this case needs `isofarm replay`: {error}", file=sys.stderr)
            return 3


if __name__ == "__main__":
    sys.exit(run_replay())
