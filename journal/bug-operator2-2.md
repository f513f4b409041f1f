# A build with an undelivered failure passed on a retry

**Found by** an independent model tester.

**Symptom.** A campaign exited 3 because full disks refused its only finding. The same build then exited 0.

**Cause.** A lost sighting counted only in its own campaign.

**Fix.** It gives 3 in later campaigns of that build too, until the build has a finding of that fingerprint. If the finding never arrives, a changed build passes.

**Test.** `WaiverEditTest.sightingWithoutAFindingCountsOnARetryOfItsBuild`.

**Cost.** A retry of the same build exits with 3 until the finding arrives.
