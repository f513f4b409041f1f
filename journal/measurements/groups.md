# Groups

```sh
benchmarks/run groups --cases 50 --duration 2s --timeout 3s --corpus sightings a.yaml b.yaml a+b.yaml
```

The benchmark fuzzes each build, and then reduces and classifies a sample with equally many sightings of each fingerprint. It finds the
bug of a reduced schedule by replaying it once on each build with one bug. It publishes nothing. The [yardstick](../../yardstick/README.md) writes
campaign files, and measures [whole campaigns](campaigns.md).

Each cell is 2ad86e63 / d5bc6c7a, on the same stored sightings, with 2% to 3% drift and a limit of 3 s for each sighting. Each commit ran
once, on 4 cores of a loaded machine, so the counts of replays are more reliable than the times. These builds were also used in development.

| builds | bugs | as a group's smallest schedule | groups | sightings reduced | replays for each | median ms | mean ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 yardstick bugs and mutants, drawn by seed, each alone | 19 / 19 | 19 / 19 | 21 / 22 | 682 / 740 of 786 | 137 / 72 | 243 / 136 | 593 / 475 |
| 6 builds with 5 or 6 bugs | 28 / 28 | 22 / 25 | 27 / 28 | 1,280 / 1,340 of 1,403 | 144 / 76 | 127 / 95 | 447 / 387 |

One of the three further bugs got a group of its own. The other two may be noise of the single replay that finds a schedule's bug.
Races and faults take seconds for each sighting, so [their samples](../one-reducer.md#faults-and-races) are small.
One bug can [hide others](../../docs/reading-a-case.md#read-the-group).
