# Fair shares

## Problem

A free slot went to the campaign with the fewest leased cores. With simulated workers on 400 slots, fifty pull requests left the night 8 slots,
38% of the leases opened another build, and a new campaign waited for runs to end, or 30 s for its first preemption.

## Design

- **Order.** The lowest `(cores + 1/2) / priority` goes first (Sainte-Laguë). With `cores / priority`, every campaign without a slot ties at 0,
  so 50 pull requests on 32 slots would leave a night of any priority at most one.
- **Affinity.** The load of the campaign that a slot has open counts 5% less. A campaign's last slot has no affinity, so that six campaigns on four
  slots still take turns.
- **What is counted.** Slots, not leases. Between a result and the next grant a slot has no lease, and in a flood it has two while its result waits
  for its sightings. A pull request has 4 to 7 of 400 slots, so one slot in transit makes it look 15% to 25% short, and the next free slot changes to it.
  A slot therefore counts toward the campaign of its latest lease, until 1 s after that lease's end.
- **Preemption.** A run of at least 1 s is ended exactly if its slot would change campaign once it is free, so preemption and leasing cannot
  disagree. Jobs other than seeds come in bursts, and end another campaign's run only after 10 s, unless their campaign has no slot.
- **Starvation.** A campaign without a slot goes first after 30 s, divided by its share if that is below one slot.

## Measurement

`benchmarks/run coordinator shares` with 16,000 simulated slots, seeds of 10 s, 50 pull requests and a night of priority 50, twice. One pull request
is replaced every 5 s. A new one had 90% of its share after at most 0.57 s, 3.6% and 3.4% of the leases changed build, arrivals included, and the night
ran on 48.6% and 49.3% of the slots. The rules above were not measured apart. A real slot also needs the time to open the new build.

## What failed

A run that was told to end counted as a free slot for only 5 s. A run cannot end during its target's start, so the next run was told to end, and
then the next: in a test, both runs of a campaign were ended for one slot. For seeds it now counts for 30 s.

The first version also ended the runs of a campaign with `seeds`, whose floor counts results instead of time. An independent test got exit code 0
from three seeds, two of which had ended after 1% of their operations. No other campaign ends such a run now.

## Not built

A new campaign takes the oldest runs wherever they are, so every machine opens its build. Preferring machines that have the build would save
downloads and page cache, but would end younger runs.
