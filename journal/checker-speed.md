# Making `check` fast as a whole process

## Problem

The goal is ten times Elle's speed from process start to exit, and thirty times for checking alone. Elle was built from source and
run beside it: 18 to 39 s on 500,000 operations, and 5.4 s on `huge-scc`, which leaves half a second including the JVM's start.
All timings come from a machine with a load average of 50 to 190 on 32 cores. Variants ran alternately; times are medians.

The first profile, on the 42 MB list-append file: reading 975 ms and checking 496 ms cold, but 641 and 143 ms in a warm JVM.
So reading was two thirds, and most of checking was the JIT compiler's warm-up and not the algorithm.

## Reading

| change | reading, ms |
| --- | --- |
| before | 1,010 |
| tokens as `long`, an EDN scanner that needs no bounds test inside an atom, a second thread for tokenizing, plain arrays in the table | 840 |
| the tokenizer thread reads no field of the pipeline object | 905 to 716, in a later run |

The first step gained far less than expected, and a warm JVM still took 594 ms. The cause was false sharing: the consumer wrote
its index for every token, in the cache line from which the producer loaded its tokenizer. The parts of the first step were not
timed separately.

The two threads are now balanced within 20%. The consumer's largest cost is following the list trie, one dependent load per element.
Not built: a per-key cache of the last path, which could save at most that 20%; and splitting the file into chunks, which needs a
safe split point in EDN with multi-line strings, and does not work for gzip.

## JVM options

Checking alone, in ms, without class-data sharing:

| option | list-append | read committed | CPU of the process, read committed |
| --- | --- | --- | --- |
| default tiers | 458 | 1,289 | 5.4 s |
| first tier only | 329 | 1,058 | 2.5 s |
| optimizing tier for the reader only, by compiler directive | 334 | 1,097 | 3.4 s |
| larger first-tier inlining limit | 463 | 1,425 | 5.9 s |
| smaller optimizing-tier inlining limits | 464 | 1,085 | 3.9 s |
| 32 MB young generation | 442 | 1,112 | 5.3 s |

Code that collects a profile is slower than plain first-tier code, and the process ends before the optimized code arrives. On 5
million operations the order reverses: 6.2 s with the default tiers and 10.4 s with the first tier only. The launcher therefore
chooses by file size; its limit of 80 MB is interpolated between these two sizes. The small young generation is kept for memory:
151 MB resident against 328. Transparent huge pages made both files slower.

## Starting

`huge-scc`, whole process, first tier only:

| change | s |
| --- | --- |
| the JDK's own class-data archive | 1.24 |
| a dynamic archive trained on `check` (chosen) | 1.04 |
| a static archive | 0.90 |
| dynamic archive, in a later run | 0.88 |
| with picocli first on the class path | 0.86 |
| and with its Groovy lookup disabled (chosen) | 0.70 |

picocli's class files are too old for a dynamic archive, so they are loaded from the jar, and each lookup opened the 90 jars before
it. Moving it forward gained nothing by itself, because it also searches every jar for Groovy. The static archive adds 3 s of CPU to
each build, and an invalid one leaves the JVM with no archive at all (1.42 s), so it was not adopted. Excluding picocli's SQL and
time converters gained nothing.

## Searching

Restricting each component search to the components of the next wider one, together with plain arrays for the queue and the adjacency
heads, took the read committed file from 878 to 816 ms. What remains is cache misses in the breadth-first searches. Running the classes
in parallel was not built: a slot has one core.

## The check in a slot

Converting steps to the table was 90% of a slot's check; the graph was 10%. Each key was hashed up to four times and each value twice.
Remembering the key of each step, taking decimal values as their own tokens and replacing a tree map by a sorted array gave, in
microseconds per step:

| steps | correct engine | `lost-update` bug |
| --- | --- | --- |
| 2,000 | 0.16 to 0.11 | 0.23 to 0.17 |
| 78,000 | 2.37 to 1.67 | 2.85 to 1.51 |

The growth with size is cache misses on the step objects. A scan also had an entry for every key ever deleted in its range, which is
quadratic for a queue and gives no edge; it now has one only for the deleted keys that its own transaction accesses.

## Reading `history.jsonl`

500,000 operations took 5.3 s, against 1.5 s for the EDN files above. Most of that difference is the content: the run has scans
and padded values (139 MB), and its own EDN export takes 3.6 s. Of 4.4 s of reading, 1.5 s were garbage collection, because every
step stays live. Whole process on 4 cores, each variant alternating with the original, at load averages of 25 to 210:

| change | original, s | variant, s | resident, MB (original: 530) |
| --- | --- | --- | --- |
| parse tokens instead of a tree for each step; share equal strings, requests and replies | 4.5, 5.1 | 4.6, 4.2 | 380 |
| parse 512 KB chunks in parallel, with a string cache for each chunk | 5.7, 4.0, 5.2 | 4.1, 2.9, 3.3 | 540 |
| 128 KB chunks and one string cache for all threads | 5.4, 5.4, 5.4 | 4.4, 4.1, 4.5 | 430 |
| and the parallel collector, which tenures at once (chosen) | 4.6, 6.1, 5.5 | 2.9, 3.4, 3.7 | 430 |

The shared cache is slower than one for each chunk, and is kept for its memory: the file now fits a 256 MB heap. The first tier
alone, a 256 MB young generation and huge pages gained nothing. Converting the steps to the table is 1.5 s of what remains. It needs
two passes, because a key's kind is known only at the end, so it cannot overlap the parsing.

## A static class archive

`huge-scc` spends 0.2 s in reading, checking and verifying, and the rest in starting. A dynamic archive omits classes of old
versions, such as picocli's, as far as we know. A static one, in six alternating runs on two loaded cores: median 0.515 s (0.38-0.53) against 0.55 s (0.49-0.65).

## A witness under the strongest model

`check` of 500,000 register operations had gone from 1.8 to 13 s once a pass needed an execution. A profile showed three saturations. The survey's, under
the strongest model, took 10% of the time. The other two ran under the checked model, which has no real-time order to prune with: one to sort the
transactions for a guess that then failed (28%), and one before the case analysis, whose result only served to refute (32%).

An execution under a stronger model is one under the checked model. So a short `ExecutionSearch` now runs first, under the strongest model that the survey
left, without a saturation. If it fails, the full search follows as before. CPU seconds of one cold process each, on a loaded machine, with equal output:

| history | before | after |
| --- | --- | --- |
| serializable | 15.1 | 5.9 |
| serializable, 2% unknown commits | 21.1 | 8.2 |
| snapshot isolation | 8.1 | 4.6 |
| snapshot isolation, 2% unknown commits | 39.2 | 6.2 |

Skipping the constraints whose events had not moved was not tried: the whole search was 3% of the old profile.

## The execution before the saturation

The survey's own saturation was then 38% of the samples, and the second inference for the short search 7%. No saturation can refute an execution, so
`ExecutionWitness` now searches first, and a model that it proves also skips the check of observed unknown commits. Seconds of one cold process on
111,000 register transactions, at a load of 25 to 40 on 32 cores, so differences below 15% mean little:

| change | serializable | snapshot isolation, 2% unknown |
| --- | --- | --- |
| 45ee47d3 | 10.1 | 8.6 |
| the section above | 4.0 | 3.9 |
| the search first, on the existing graph if no commit is unknown | 3.0 to 3.7 | 3.7 |
| the solver copies an event's adjacency list only when it visits the event | 3.4 to 3.8 | 2.8 to 3.0 |
| huge pages | 3.1 to 3.4 | 2.6 to 2.9 |
| and tenuring at the first collection | 2.7 to 3.1 | 2.7 to 3.0 |

The two JVM options also took list-append files from 1.3-1.8 to 1.2-1.7 s and from 1.8-2.1 to 1.5-1.7 s, in three alternating runs. That contradicts
the first measurement of huge pages above, which was made on another machine. A young generation of 1 GB halved the pauses and lost more to page faults.

Wrong guess: that the search could come first under every model. Under `read-committed`, which needs no execution, a list of 100,000 appends with one repeated
value took over 300 s instead of 2.

## Repeated tests of a read

JFR attributed 14% of `check` to `ExecutionSearch`, and a sampler of wall time 56%: JFR omits collections and loses many samples of first-tier code. Half was the tests of reads, each
a binary search and a comparison of texts in every pass. The other half was the construction, most of it in collections that copied 100 MB of small objects.

Seconds of cold processes on 500,000 register operations, three alternating runs each, at a load of 50 on 32 cores:

| change | serializable | snapshot isolation |
| --- | --- | --- |
| before, 3 cores | 3.3 to 3.8 | 2.6 to 2.8 |
| a read remembers its version, and a key indexes its texts only after a failed test | 2.8 to 2.9 | 2.2 to 2.3 |
| tables of the right size, 4 cores | 2.3 to 2.9 | 1.9 to 2.5 |
| the parallel collector | 2.0 to 2.3 | 1.9 to 2.1 |

That collector changes nothing for lists, or on one core. The optimizing compiler, a larger initial heap and more inlining gained nothing. What remains is reading (0.5 s), the JVM's
start (0.25 s), and an object for each version and read; only columns of integers would remove the last.
