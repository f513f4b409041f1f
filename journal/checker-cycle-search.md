# Searching a component for cycles

## Problem

The verdict needs only strongly connected components. A report needs short cycles, and a campaign needs many of them, because
two bugs can share one component. A history at read committed, checked for serializability, has a component with most of its
transactions. Elle bounds this search by time, so its result depends on the machine.

## Design

Each class has its own subgraph (ww; ww and wr; no adjacent rw; all), so a flood of one class cannot hide another. Within a
component, a breadth-first search starts from every edge of the defining type, with a step limit. This structure was chosen
without measurements of alternatives.

## The step limit of a seed

500,000 operations at read committed on 100 keys, checked for serializability. The counts are distinct cycles that share no two
transactions with a shorter one. Times are the best of three on a loaded machine.

| least steps per seed | length 2 | 3 | 4 | 5 | 6 or more | signatures | time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 7,554 | 4,038 | 1,139 | 80 | 23 | 82 | 0.6 s |
| 48 (chosen) | 7,585 | 4,171 | 1,194 | 79 | 21 | 81 | 0.9 s |
| 256 | 7,659 | 4,599 | 1,579 | 123 | 23 | 82 | 1.0 s |
| 2,048 | 7,728 | 4,728 | 1,827 | 188 | 65 | 108 | 1.5 s |

At 48 the search finds 98% of the 2-cycles and 88% of the 3-cycles of the largest limit. On a snapshot isolation history of the
same size all four limits gave the same 1,228 cycles: its components are small, and their seeds share 32,768 steps.

## When every limited search fails

The first version ran one unlimited search from the first seed. On Elle's `huge-scc` every cycle is long, and that one search
returned a cycle without adjacent rw edges, so the class `G2-item-realtime` was missing. Now the seeds whose preferred search
hit its limit are searched without one, until 16 steps per vertex are used. The cost stays linear. It finds three cycles there,
and every class that Elle reports on the corpus.

## Long cycles

Two quadratic costs were found by reading, and fixed before they were timed:

- The verifier listed all writes of a key for each edge. It now summarizes each key once. A cycle through a million transactions
  on one register is built, checked and verified in 9 s on two loaded cores.
- A cycle along interleaved lists had one edge per element, each citing the whole list. Merging only adjacent edges of one list
  does not shorten it. An edge now joins any earlier edge on the same list, so a million appends to five lists give a cycle of
  at most ten edges.

## The extent of each search

| search | extent |
| --- | --- |
| whether the graph has a cycle that the model forbids | complete |
| one cycle per component of each of these subgraphs: ww; ww and wr; no adjacent rw; all edges. Each is repeated with process and with real-time edges | complete, so a flood of write skew cannot hide a G0, a G1c or a snapshot isolation violation |
| further cycles of a component | bounded: a breadth-first search from every edge of the class's defining type. They share 32,768 steps, and each has at least 48 |
| a cycle with one rw edge, or with adjacent ones, where those searches find none | bounded: unlimited searches start until they have used 16 steps per vertex |
| absent keys of a scan that are first written after its transaction ended | the first 64 of each scan |
| rw edges of a list read that contradicts the longest list | up to 256 diverging elements; the read is reported as `incompatible-order` regardless |
| forced version orders | among 64 neighboring versions of a key. In `check`, all paths of up to about 2,000 transactions; otherwise those within at least 512 neighboring events, and bounded searches from the version that a distant read returned |
| anomalies that need forced orders | at least one, outside the transactions of other anomalies |
