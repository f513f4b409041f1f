# The exported script's kill missed a wrapped server

- **Found by:** an independent model tester of the clients
- **Symptom:** Under timeout(1) the old server kept running, and the script exited 0 on a broken build.
- **Cause:** Only the command's process group got the signal, and nothing checked its effect.
- **Fix:** Signals go to the whole session and to each process with the node's environment variable. A node that still serves
  after `kill` or `pause` gives exit code 3.
- **Test:** `test_faults_reach_a_server_in_another_session` in `deployment_test.py`
- **Cost:** None.
