# A waived bug that empties every scan gives exit code 3 on each night

- **Found by** a model that [measured the gate](gate-measurement.md), in 2 of 20 unchanged builds.
- **Cause:** a pass needs 2% of each command's statements to see a committed write. That floor ignores the waiver.
- **Not fixed,** and not attempted. The floor could follow the waived campaign's share, as [that of crashes](bug-accepted-crash-exit-3.md) does. A build would then pass with a command that nothing has tested.
- **Test:** `WaiverEditTest.scansMayBeEmptyIfTheyWereOnTheAcceptedBuild`, which is expected to fail.
- **Cost:** none, since nothing has changed.
