# A worker tests the stored build

## The problem

Without `bundle`, the tested build runs in place. Three model testers gave a worker other files, and the submitted build passed without having run.

## Options

| option | result |
| --- | --- |
| Exit code 3 if a worker had other files | Right, but one stale machine or one rebuild spoils the night, and a broken build does not exit 1. |
| Such a worker refuses the campaign | The same for a farm whose workers all lack the new files. |
| Always run the copy | The copy lacks the files that a target first opens late and whose names it computes. Every user would take that risk. |
| **Run in place while the files are equal, and otherwise run the copy** | Chosen. The copy was already started once by the submitter, and serves every comparison. |

A pinned file has no copy, so a worker on which it differs fails its set-up, and the others go on.

## Changes during a campaign

A file can change between any two statements, so the check follows the work: after each replay, before a run's sightings leave it, and at the end of each task. A
task that fails the check is released without using an attempt, and the slot opens the build again. The queue of triage passes to the new build, so earlier sightings stay.
The pinned files of waived builds get the same check.

The check compares the inode's change time, because `cp -p` and reproducible builds keep the size and the modification time. It covers the copied code that the start did
not load, and the system's libraries, which were left out while a difference made the build unknown.

## What an independent model tester found

- The copy lacked a table that a correct target opens at its first scan, which gave exit code 1. The tested build's copy now links the data files and directories that were
  not recorded. It links no code, and no entry of a used type that was added to a listed directory such as `conf.d` after the submission.
- In place, the worker's `PATH` selected an installed program. The submitter's entries that it lacks now come first.

## What remains

A file that is added to the working directory itself, or to one outside it, is not noticed in place ([added-file](bug-added-file.md)). A recorded start on each worker would
notice it, and was not built: it costs a start for each opening of a build, and needs a rule for files that only some starts read.
Unopened data files and scripts that the build only might use count in the id, but are not checked on workers. A C program names its own sources, so a check would refuse
every stale checkout, and the copy would lack the changed file anyway. A build that is not stored, such as a server in a container, cannot be checked at all.
