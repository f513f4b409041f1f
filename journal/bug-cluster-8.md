# Named workers exceeded `max_instances`

- **Found by:** An independent model tester.
- **Symptom:** Two workers of one machine with different values of `--name` ran two instances despite `max_instances: 1`.
- **Cause:** The name replaced the host name, by which the coordinator counts instances.
- **Fix:** A named worker also sends its host name, as `machine`. Everything else still shows the name.
- **Test:** `PlacementTest.workersWithDifferentNamesOnOneMachineShareMaxInstances`.
- **Cost:** The workers' API has one more field.
