# The step to format 6

Format 6 adds fields, each of which has a default, and changes a few rules that apply log entries. So a snapshot, archive or backup of format 5 is read as it is, and nothing is converted.
A changed rule asks `FarmState.isEntryBeforeFormat6`, so that a log of format 5 gives the state that it gave in its release.

Keeping the number 5 would have saved the step. The previous release would then open the directory and stop at the first unknown field, instead of refusing it unchanged.

Verdicts are derived, so the present rules also judge old campaigns. One that had passed without a replay now shows exit code 3; see [coverage-by-replay](coverage-by-replay.md).
