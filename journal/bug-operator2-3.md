# Archiving forgot that a build was rejected

**Found by** an independent model tester.

**Symptom.** A build that had been rejected for a rare bug passed when it was submitted again some weeks later.

**Cause.** Pruning keeps a sample of findings and rows, and nothing else recorded the failure.

**Fix.** The reference to an archive lists the groups for which `any` and `introduced` failed. A later campaign of that build exits 1 for them, unless the group has a failure with a verdict of its own, was muted since, or the build is accepted. Archives of format 5 have no such list.

**Test.** `WaiverEditTest.archivedRejectionCountsOnARetryOfItsBuild`.

**Cost.** A few group ids in memory for each rejected campaign.
