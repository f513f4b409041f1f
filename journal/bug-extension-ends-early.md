# A muted bug gave exit code 3 on a slow machine

- **Found by:** The script of admin-3, at a load average of 130. It failed again beside 14 busy loops on four cores.
- **Symptom:** A build with only a muted bug exited 3 with "1834 operations, below the floor of 2500", after 102 s of the hour that extensions may take.
- **Cause:** An extension ends as soon as further runs seem useless, which can be temporary: a finding can fail the campaign until a waiver covers it. A new extension was considered only
  after the planned end of the last one, and the drain was over before that.
- **Wrong guess:** That an open retest prevented the extension. A drain waits for every retest.
- **Fix:** An extension that has ended early continues if it is needed again. The script then passed under the same load.
- **Test:** `FuzzingExtensionTest.extensionThatAFailureEndedContinuesOnceThatFailureIsWaived`.

The script of cluster-6 also exits 3 under that load, and correctly so. Only a worker with two slots can open the control. It finished a retest every 10 to 50 s, and two
were left at the script's `drain_timeout` of 100 s.

**Cost:** Such a campaign fuzzes for the rest of its extension.
