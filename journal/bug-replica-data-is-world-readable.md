# Every local user could read a replica's log

**Found by** an independent model tester.

**Symptom.** Under the usual umask the log had mode 644, and it holds the literal secrets of campaigns.

**Cause.** The coordinator and Ratis create their files with the default mode.

**Fix.** The launcher gives the coordinator the umask 077. I rejected changing the mode of `--data` itself: it may be a mount point of another owner, or a directory that other programs use. Existing files keep their mode, so the changelog has an upgrade step.

**Test.** `AdministrationIT.onlyItsOwnerCanReadTheDataOfAReplica`.

**Cost.** File-level backups must run as the replica's user.
