# A `BUILD` reply that names a drawn setting made one build count as two

- Found by: a model that reviewed the fixes of nights.
- Symptom: with alternative settings, a baseline or a control was unusable and the night exited 3, or a muting ended on an unchanged build.
- Cause: a campaign recorded only the reply of its first run, whose settings are random.
- Fix: it records up to 64 further replies, and two campaigns reply alike if one has all replies of the other. One shared reply is not enough: a model reviewer showed that an unchanged engine then hid the change of the others. A comparison reads the baseline's reply from a new instance, since a cached one can be outdated; that costs one start. A control is expected to reply as in its case's run. Cost: a new stored field. The build id in a report still derives from the first reply.
- Test: `BuildIdentityTest`, `BackdateTaskTest.baselineGivesItsPresentBuildReplyAlthoughTheWorkerHasAnEarlierOne`.
