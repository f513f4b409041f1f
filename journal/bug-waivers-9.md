# A returned bug passed with a campaign file's `baseline`

**Found by** an independent model tester.

**Symptom.** A bug of the named release was `fixed`, returned as `regressed`, and exited 0 with `--fail-on introduced`.

**Cause.** The baseline's waiver was dated at the tested campaign, so no build lay between them.

**Fix.** Nights that follow a release, and branches that share a name, give the coordinator the same facts, so the user must say which it is. The key `baseline` now means successive builds: its waiver starts at the name's first campaign with that baseline. The option `--baseline`, which the guides use for pull requests, and the submit token mean a branch. I rejected inferring it from a campaign on the baseline's own build, since a pull request that changes only documents is such a campaign.

**Test.** `WaiverEditTest.fixEndsTheWaiverOfANamedBaselineUnlessTheBuildsAreBranches`, two scenarios in `introduced.txt`, and the weakening `NO_END_OF_NAMED_BASELINE`.

**Cost.** The submission has the new field `follows_baseline`. Campaigns of format 5 lack it, so their fixes do not count.
