# Reads that make a wrong decision provable

A wrong decision proves nothing unless the history orders the versions around it. Each kind of added read was
switched off alone, before wide scans were added. Figures are statements per sighting, as geometric means.

| variant | 813 mutants | missed | 26 development bugs |
| --- | ---: | ---: | ---: |
| default | 1,402 | 34 | 1,072 |
| no read before a register's write (`unordered-writes=0:1/blind-writes=0:0:1`) | 2,090 | 60 | 1,872 |
| no final reads (`final-reads=1:0`) | 1,492 | 39 | 1,080 |

The read before a write is the largest single gain in the search, 1.5 to 1.7 times, although it adds a statement
to most writes. Without it `delete-erases-stamp` needs 15,000 statements instead of 1,430. A tenth of the rounds still
write blindly, for bugs in transactions that never read.

Final reads gain 6%, which is near the noise, and 30% on dropped writes and stale reads. They stay, and three
rounds now share one transaction for them.

Pause probes start a transaction on the keys of a paused statement. In first-proof medians, `publish-before-install`
fell from 3,182 to 1,307 statements and `unlock-before-undo` from 2,205 to 846, in the commit that also added dense
rounds. Switched off alone, they raise `publish-before-install` from 2,818 to 13,334 statements per sighting, and leave
`unlock-before-undo` unchanged (1,070 and 1,194).
