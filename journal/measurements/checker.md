# Performance and accuracy of the checker

Hardware: 4 vCPUs of an AMD EPYC, shared with heavy other load; OpenJDK 17. The ratios are more reliable than the times.

## Against Elle

```sh
time taskset -c 28-31 ./isofarm check FILE --model serializable --timings
```

Each time is a cold process, from start to exit: the median and range of three runs. Elle is commit `ccdee6f`, compiled
ahead of time, with an 8 GB heap and `:wfr-keys? true`; its times come from a separate run on files with the same
parameters. Those are simulated: 500,000 operations, 32 sessions, and 1,000 active keys with Zipf exponent 0.8.
`huge-scc`, from Elle's repository, has 25,531 operations and is checked under `strict-serializable`.

| history | isofarm, s | Elle, s | ratio |
| --- | --- | --- | --- |
| list-append, serializable | 1.46 (1.26-1.63) | 22.8 (18.6-28.4) | 16 |
| list-append, snapshot isolation | 1.39 (1.38-1.59) | 19.6 (17.7-32.7) | 14 |
| `huge-scc` | 0.62 (0.59-0.66) | 5.5 (5.1-5.9) | 9 |

Such files of registers take 2.0 to 2.3 s under `serializable` and 1.9 to 2.1 s under `snapshot-isolation`, which just misses the goal of 2 s. The release with format 4 took 13 to 19 s in
three earlier runs on 4 cores. Elle took 18 s on the serializable file in its separate run.

Under `read-atomic` or `monotonic-atomic-view`, such files take 1.2 to 2.1 s (medians of three runs on 3 vCPUs). A history that is
below snapshot isolation takes 0.2 to 0.35 s longer under any model, because `check` also decides those two.

A 128 MB heap suffices for the serializable file of lists, and 256 MB for that of registers. The 139 MB history of `fuzz --seed 77 --operations 200000` on the
stand-in takes 11 s and 1.4 GB with the default heap (one run). In a warm JVM, `benchmarks/run checker` measures 0.1 to 1.1 µs per step
in its best round.

## False alarms and misses

```sh
mvn -pl checker -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest='OracleTest,CorrectDatabaseTest' \
  -Disofarm.oracle.histories=50000
```

The oracle tries every commit order of up to five transactions, with every subset of the unknown ones. **There is no
false alarm in 400,000 histories under each of eight
models, and in 160,000 under the two atomic ones**, and the verifier accepts every proof. An earlier build had none in 100 million transactions on each in-memory engine of the
stand-in, in process (`CorrectEngineTest` with `-Disofarm.correct.transactions`).

| workload | invalid histories missed, over the eight models | over the atomic models |
| --- | --- | --- |
| lists, with or without scans | 0.0 to 1.7% | 0.0 to 0.9% |
| registers, with or without repeated values | 0.0 to 1.0% | 0.0 to 13% |
| registers with deletes and scans | 1.5 to 5.4% | 2.1 to 11% |
| mixed writes | 5.2 to 7.3%; 23% under `repeatable-read` | 14 to 21%, of which `check` calls most inconclusive |
| mixed levels | 0.5 to 5.2% | 3.5 to 5.1% |

These are histories without a proof; for most of them `check` exits with 3. Most involve a transaction with an unknown outcome. The package `isofarm.checker.inference` gives the causes.

| test | result |
| --- | --- |
| `ProofMutationTest` | the verifier rejects all of more than 130,000 mutated proofs |
| `VerifierAgreementTest` | the verifier accepts all 289,564 proofs of 250,000 histories with wrong and late replies, also after the cut |
| `ParserFuzzTest` with `-Disofarm.fuzz.mutants=100000` | 500,000 mutated files of five formats: each is refused as invalid input or checked, and every proof verifies |
| `CorpusTest`, if `-Disofarm.shared=DIR` names a corpus of Elle's verdicts | of 208 verdicts, 92 that Elle rejects are rejected with every anomaly class that it names. 19 more are rejected with a verified proof: cycles through blind writes, one of them in a recording of ArangoDB, garbage reads on registers, and a history without `:process` that Elle discards |
