# The time from a fault's sighting to its case

## Problem

On a cluster with several fault bugs, runs with faults got 8 to 10% of a campaign's slot time. The rest replayed their sightings.

## Changes

| change | own effect |
| --- | --- |
| A long sandboxed schedule loses chunks of transactions before its waits and faults | 11 slow reductions took 114 s instead of 165 s |
| No restart of the reduction of a cluster's sandboxed finding that fails under only some seeds | 25 reductions took 101 s instead of 122 s |
| Short runs, and one reduction for triage and a reduce job | being measured |
