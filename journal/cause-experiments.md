# A cause names only what several seeds need

## Problem

A night on 400 cores with 14 bugs of the [native engine](yardstick-native-engine.md) gave 72 groups with a cause. Each case was labelled with its bug by replays with one bug on.
`background-3` had 20 groups, `race-6` 15 and `disk-5` 7. Reading one case of each group gave six sources of needless keys.

| source | example |
| --- | --- |
| An edit was tried once, under one seed, beside steps that went later. | `race-6` needed "a power-loss", "a sync error" or "a second fault", although a kill suffices. |
| One overlap of two commits has several means. | The same bug needed a held write, a held sync, raced steps, or a thread that held a lock in one of three functions. |
| Background work has several means. | `disk-5` needed a kill and "a long value", "elapsed time", "many writes" or "many operations". |
| A timer met a commit by coincidence. | A first suspension held the timer's thread, or took exactly the right time, and named the group: `rotate_if_due`, `serve_connection`. |
| The suspended thread only held a lock, behind which another waited in its own window. | `View::scan_range`, `Memtable::find_row`. |
| The window was never widened. | A survey lists only the plain accesses that its own process has seen racing. In any process but the finder's, the start of the window was missing, so a constructor or destructor stayed the name. |

The last one showed only because the stored findings were reduced in a new process: 10 of 59 findings of a local campaign were named after a constructor or destructor.

## Decision

Most changes bring the schedule to a simpler form by experiment, so they add no spelling of a key. The gains are for 67 reduced findings of that night, one or two for each group, which had 52 keys.
They have 19 with all changes. Each row is one run without that change.

| change | keys without it | further replays for a finding |
| --- | --- | --- |
| `ConditionRemoval` repeats the removal or weakening of each fault, suspension and race on the final schedule. If that always fails, an edit needs three hits, and otherwise it gets seven seeds. A hold or a suspension before a restart is tried as raced steps. | 27 | 14, of 65 |
| Beside a kill or a disk fault, time, volume and a race behind a held disk separate only variants. | 26 | none |
| A waiter replaces the holder of a lock in two further orders. | 22 | up to 4, if there is a waiter |
| `SuspensionIsolation` keeps one suspension, and moves the timer into it. | 19, but two findings of `background-3` get the key of `race-8` | under 1 |

Three changes were not measured alone.

- **The controls of a location.** `PreemptionExperiment` queues three trials together. The schedule needs four hits under different seeds, and four misses without the suspension. It must also pass with the
  suspension at the first location of its step. That takes 8 to 10 replays instead of 4. Otherwise the faults name the group, or the title names no function.
- **Faults that have ended before the named suspension** only prepare its data, and separate variants.
- **The most similar point of a survey stands for a missing plain access.** The 59 local findings had 18 keys before all changes, and 9 after them, for 12% more replays.

From their original histories, 72 findings of the night gave 55 keys before and 20 after, for 18% more replays. Of the keys that name a function, 13 of 30 had named the faulty one or its caller, and
8 of 11 do now. The other three are narrower windows of `background-3`, which only a merge can join.

## Other nights and engines

- A later night on 400 cores, with the merging of groups, had 22 groups. Its cases led to three more edits: an error or a hold of a sync becomes a kill during that sync, statements
  that only produce a volume stay out of the key, and the third order of a waiter. Before them, four cases of `disk-5` were in the groups of two other bugs.
- The yardstick's `threaded` engine gave two groups in 150 s, `commitWrites` and `beginTransaction`, and Badger's planted race gave one, `commitAndSend`. Neither had a group without a location, so the stricter test of the rate lost no name.
- The native engine behind the C shim library, built with `-O1`, showed another defect. That library reads a request in one thread and executes it in another, so every suspension counted as one of a
  background thread, and no rule for statements applied. `background-3` and `race-8` shared keys. A thread that writes to a client now counts as that client's. Two campaigns of each version gave
  12 and 10 groups before, and 8 and 10 after, with fewer sightings. So 20 equal seeds were fuzzed with both: they gave 43 findings before and 84 after, 29 of them in one run.
- An independent model tester's engine on that library had two more defects. A waiter's blocking point was taken from the thread that only reads requests, so the holder of a lock stayed
  in the case. And a race that loses a commit was titled "stale read", because only causes without a preemption had the experiment for losses. That now takes one replay for a stale read of a race, and up to three for a loss.

On that engine, empty transactions also took the time until a timer of 50 ms, so `SuspensionIsolation` replaces them by its sleep. A case stays without a location if the seed's scheduler alone
interrupts the racing thread. Only a search for that suspension could name it, at up to thousands of replays. Such cases share one group, which held three bugs on 400 cores.

A fourth night gave 21 groups for 13 bugs of the native engine, and 25 for the 8 bugs of the tester's engine. Three of the 21 each held one case of a second bug under the same key. In one, no step ran during
the suspension, which now counts as a race with background work. In another, a timer met a commit by chance after a needless kill. On the tester's engine, a bug of recovery had six keys, because a task, a restart
or a timer can each write the checkpoint that it needs. Those stay apart, since a task or a second fault is all that separates other bugs of recovery.

## What failed, and wrong guesses

- **"Several seeds expose a coincidence."** They do not. Timers hardly depend on the seed, so a case that needed four rollbacks to reach a tick failed under 9 of 9. Only moving the timer helps.
- **A short sleep instead of a suspension,** as a further removal, changed no key of the cases for which it was written, which need the exact duration. It was removed, and then restored for the tester's
  engine: of three cases there that named a function of the shim library, it corrects one, and a second reduction corrects two.
- **"The first needed suspension names a case."** In six of seven cases with two, the last one was the race. Now a statement of the proof goes first, and then the last one.
- **Keeping a reliable suspension before a restart** gave `race-6` its best title, `append_batch`, but also two titles of threads that only held a lock. No experiment told them apart, so all become raced steps if those fail too.
- **A sleep inside the suspension of a background thread as a condition** would separate one case of `background-1` from `background-7`, which shared a key in two of three nights. It was not tried, because it changes the key of every stored race of a compaction.

## Stored mutings

A muted key of format 5 with a fault and time or volume also covers its shorter form, unless the muted campaign reported that one too (`OutdatedKeys`). A key with a held disk and a restart counts as a race, so the
experiment for muted races decides. A muted "second fault after the recovery" that was a kill before a power loss is not carried over, because today's keys can contain the same words.
