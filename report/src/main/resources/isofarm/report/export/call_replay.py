#!/usr/bin/env python3
"""Replays one isofarm case that needs faults, a race, several nodes or the sandbox.

  python3 SCRIPT [OPTION...] -- ./server --port {port} --data-dir {data_dir}
  python3 SCRIPT [OPTION...] --campaign CAMPAIGN_FILE

The script runs `isofarm replay` on the embedded case with these options, and has its exit code:
1 if the failure occurs, 0 if it is absent, 2 for invalid usage, and 3 otherwise. A command after
-- takes the placeholders of a campaign. The variable ISOFARM names isofarm if it is not on PATH.
"""

import base64
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile

EXPORTING_LAUNCHER_BASE64 = ""
CASE_FILE_BASE64 = ""


def run_replay() -> int:
    launcher = os.environ.get("ISOFARM") or shutil.which("isofarm")
    launcher = launcher or os.fsdecode(base64.b64decode(EXPORTING_LAUNCHER_BASE64))
    case = json.loads(base64.b64decode(CASE_FILE_BASE64))
    options = sys.argv[1:]
    lacks_setting = False
    if "--" in options[:-1]:
        index = options.index("--")
        options, command = [*options[:index], "--yes"], options[index + 1 :]
        case["target"].update(command=command, directory=os.getcwd(), env={}, bundle=None)
        names = case["target"].get("alternatives", {})
        lacks_setting = any(f"{{setting:{name}}}" not in " ".join(command) for name in names)
    with tempfile.TemporaryDirectory() as directory:
        case_file = pathlib.Path(directory, "case.json")
        case_file.write_text(json.dumps(case))
        try:
            exit_code = subprocess.call([launcher, "replay", str(case_file), *options])
        except OSError as error:
            print(f"inconclusive: this case needs `isofarm replay`: {error}", file=sys.stderr)
            return 3
    if exit_code == 0 and lacks_setting:
        print("inconclusive: the command lacks the placeholder of a setting", file=sys.stderr)
        return 3
    return exit_code


if __name__ == "__main__":
    sys.exit(run_replay())
