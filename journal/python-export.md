# What the exported script runs by itself

## Problem

The Python export had its own nodes, link proxies, faults, probes, race timer and test of unknown outcomes: 1,794 lines in five files, of which every script got 1,760.
It was a second, weaker implementation of `replay`. It could not run disk faults, roles or the sandbox, and could never show that a race was absent.

## Decision

The script runs only plain cases on one node. Any other case becomes a short script that calls `isofarm replay`. That leaves 1,028 lines in three files, and the script of a fault case has
52 lines besides its case.

The documented call `case.py -- COMMAND` still works, because the script puts that command into the embedded case. It drops the stored `env` and `bundle`, so nothing from the
file is executed. If `ISOFARM` is unset and isofarm is not on `PATH`, it uses the installation that exported it.

## Cost

A script with a fault no longer runs on a machine without isofarm; it exits with 3 there. `--runs` can no longer lower the evidence that exit code 0 needs for such a case.

## Regression suites

`retest` was chosen over `replay` for a directory of cases. It already judges many cases under the campaign's current model, and reports a case whose faults the campaign
lacks as inconclusive. A directory without any case, or with a file that is none, is invalid input, so a mistyped path cannot pass.
