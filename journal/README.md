# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. A file describes the code at the time
of its writing; [the manual](../README.md#manual) describes the product as it is.

## Design decisions

- [alternative-settings](alternative-settings.md): Alternative settings
- [background-conversion](background-conversion.md): Giving a case to native findings that seldom replay
- [baseline](baseline.md): Baseline
- [batches](batches.md): Batches
- [bundle-transfer](bundle-transfer.md): Spreading a bundle without the leader
- [campaign-archives](campaign-archives.md): State that does not grow with age
- [cause-classifier](cause-classifier.md): One classifier of cause
- [cause-experiments](cause-experiments.md): A cause names only what several seeds need
- [checker-atomic-visibility](checker-atomic-visibility.md): Read atomic and monotonic atomic view
- [checker-cycle-search](checker-cycle-search.md): Searching a component for cycles
- [checker-engine-oracle](checker-engine-oracle.md): An oracle that executes correct engines
- [checker-exact](checker-exact.md): The exact check of a small round
- [checker-false-alarms](checker-false-alarms.md): Looking for false alarms
- [checker-mixed-levels](checker-mixed-levels.md): Transactions at several levels in one run
- [checker-speed](checker-speed.md): Making `check` fast as a whole process
- [checker-unknown-outcomes](checker-unknown-outcomes.md): Proofs for histories that are invalid with either outcome
- [checker-version-orders](checker-version-orders.md): Forced version orders
- [combined-triggers](combined-triggers.md): Combined triggers
- [coordinator-client-connections](coordinator-client-connections.md): How clients find and keep the leader
- [coordinator-cold-start](coordinator-cold-start.md): A cold leader and 1,000 workers
- [coordinator-flood-costs](coordinator-flood-costs.md): What a flood costs the leader
- [core-files](core-files.md): Core files of a replay
- [coverage-by-replay](coverage-by-replay.md): Only a replay covers a failure
- [crash-reports](crash-reports.md): Reports that the target prints
- [deadline-clock](deadline-clock.md): Whose clock decides a deadline
- [delayed-fault-effects](delayed-fault-effects.md): A node can react to a fault after its end
- [drain](drain.md): The drain
- [dropped-promises](dropped-promises.md): Promises that the manual had dropped or contradicted
- [evidence-floor](evidence-floor.md): A pass counts operations, and not only time
- [evidence-in-the-coordinator](evidence-in-the-coordinator.md): The coordinator's side of the gate
- [evidence-of-absence](evidence-of-absence.md): Evidence of absence
- [excused-failures](excused-failures.md): Which failures may be excused
- [exit-codes](exit-codes.md): When a campaign may exit 0
- [fair-shares](fair-shares.md): Fair shares
- [farm-scale](farm-scale.md): From 25 to 1,000 workers
- [fault-check-job-queue](fault-check-job-queue.md): The fault check after the job queue
- [fault-check-target-faults](fault-check-target-faults.md): The fault check on targets with faults
- [fault-check](fault-check.md): Checking the guarantees from outside
- [fault-injector](fault-injector.md): Faults as an injector over ordinary rounds
- [fault-latency](fault-latency.md): The time from a fault's sighting to its case
- [fault-measurement](fault-measurement.md): Measuring the fault search
- [fault-reuse](fault-reuse.md): Reusing a recovered cluster, and reaching more states in each outage
- [fault-reduction](fault-reduction.md): From a sandboxed fault sighting to its case
- [fault-sequences](fault-sequences.md): Outages with many faults and few statements
- [fault-search](fault-search.md): Searching for bugs that need faults, and shrinking them
- [fault-verdict-check](fault-verdict-check.md): Determinism and false alarms of sandboxed faults, through the command line
- [final-check](final-check.md): Repeating the check of the guarantees
- [format-5](format-5.md): Converting stored data to format 5
- [format-6](format-6.md): The step to format 6
- [format-migration](format-migration.md): Migrating format 1
- [gate-cost](gate-cost.md): What an evaluation of the gate costs
- [gate-figure](gate-figure.md): How often an added bug fails the gate
- [gate-rules](gate-rules.md): The rules of the nightly gate
- [group-merging](group-merging.md): Merging groups by experiment
- [hunt](hunt.md): Campaigns on current releases
- [implicit-bundle](implicit-bundle.md): Storing a build that has no `bundle`
- [introduced-groups](introduced-groups.md): Introduced groups, masked cases and further cases
- [jdbc-targets](jdbc-targets.md): protocol: jdbc
- [job-queue](job-queue.md): One job queue, decided by the leader
- [known-shapes](known-shapes.md): Recognizing a duplicate with faults in a few replays, which was removed again
- [key-value-operations](key-value-operations.md): Scan options, range deletes, savepoints and conditional puts
- [leader-threads](leader-threads.md): The leader's threads
- [lost-writes](lost-writes.md): Telling a lost write from a stale read
- [mariadb-read-before-durability](mariadb-read-before-durability.md): Is MariaDB's failure under `slow-disk` and `kill` a false alarm?
- [new-user-trial](new-user-trial.md): A first use from the manual alone
- [node-roles](node-roles.md): Naming nodes by role
- [python-export](python-export.md): What the exported script runs by itself
- [primary-only](primary-only.md): Following a refusal to the primary
- [nodes-and-links](nodes-and-links.md): Nodes, link proxies and what a fault explains
- [one-core](one-core.md): A worker on one core
- [one-reducer](one-reducer.md): One reducer, and causes by experiment for faults too
- [orphan-prevention](orphan-prevention.md): Stopping every process of a target
- [preemption-controls](preemption-controls.md): Failures that a preemption run causes itself
- [promise-check](promise-check.md): The last check of all promises
- [race-groups](race-groups.md): One group for one race
- [case-exchange](case-exchange.md): Whether two cases show one bug
- [preemption-sites](preemption-sites.md): Where the sandbox can suspend a thread
- [preemption-search](preemption-search.md): Searching for thread races with preemptions
- [race-search](race-search.md): The held-out races, and what they showed about the search
- [race-scenarios](race-scenarios.md): Race scenarios, and the time that they get
- [quiescence](quiescence.md): Detecting quiescence
- [races-offsets-and-load](races-offsets-and-load.md): Races: offsets, shapes, load and the share of a campaign
- [races](races.md): Races inside statements
- [recovery-anomalies](recovery-anomalies.md): Proving lost and partial commits
- [replication-recovery-gate](replication-recovery-gate.md): The recovery gate
- [replication-storage-faults](replication-storage-faults.md): Corrupt and full disks
- [replication-transport](replication-transport.md): One peer transport instead of the gRPC transport of Ratis
- [report-on-real-campaigns](report-on-real-campaigns.md): What real campaigns showed about the report
- [retest-speed](retest-speed.md): Making a retest and a comparison fast
- [run-start-time](run-start-time.md): The fixed cost of `run`
- [sample-admission](sample-admission.md): Which sightings of a flood are stored
- [sandbox-adapter](sandbox-adapter.md): Running campaigns in the sandbox
- [sandbox-auto](sandbox-auto.md): Choosing the mode of each run
- [sandbox-cases](sandbox-cases.md): Exact cases, and their neighborhood on other builds
- [sandbox-disk-model](sandbox-disk-model.md): The disk model of the sandbox
- [sandbox-fallback](sandbox-fallback.md): One error of the sandbox costs one run
- [sandbox-faults](sandbox-faults.md): Deferred kills, delayed messages, dense outages and long timers
- [sandbox-instructions](sandbox-instructions.md): Patching rdtsc, cpuid and rdrand instead of trapping them
- [sandbox-real-engines](sandbox-real-engines.md): Storage engines that the disk model was not tuned on
- [sandbox-real-machine](sandbox-real-machine.md): The sandbox does only what a real machine can
- [sandbox-snapshots](sandbox-snapshots.md): Snapshots of sandboxed instances
- [sandbox-socket-buffer](sandbox-socket-buffer.md): Socket calls without a stop
- [sandbox-spin-loops](sandbox-spin-loops.md): Learning yield points
- [sandbox-supervisor](sandbox-supervisor.md): The deterministic supervisor
- [sandbox-without-namespaces](sandbox-without-namespaces.md): The sandbox without namespaces and a fixed address layout
- [search-build-up-phases](search-build-up-phases.md): Build-ups that serve more cycles, and findings that shrink
- [search-factorial](search-factorial.md): Looking for fewer statements on deep bugs
- [search-feedback](search-feedback.md): Steering later seeds
- [search-observability](search-observability.md): Reads that make a wrong decision provable
- [search-races-and-lifetimes](search-races-and-lifetimes.md): Lifetime limits and raced statements
- [search-reach](search-reach.md): Reaching thresholds, repeated values, order and disconnects
- [search-rounds](search-rounds.md): What a round is made of
- [search-stars-and-density](search-stars-and-density.md): Stars, and how often cheap features are drawn
- [search-yardstick](search-yardstick.md): Tuning the search on mutants
- [secrets-in-build-ids](secrets-in-build-ids.md): Secrets and the identity of a build
- [secrets](secrets.md): Secrets of a target
- [session-limit-probe](session-limit-probe.md): Extra sessions on targets with a connection limit
- [shim-libraries-native](shim-libraries-native.md): Shim libraries for C, Go and Rust
- [shim-library](shim-library.md): The shim library
- [shims](shims.md): Shims for RocksDB and SQLite
- [shrinker-claims](shrinker-claims.md): Labels and 1-minimality from one sequential test
- [shrinker-grouping](shrinker-grouping.md): Grouping by symptom
- [shrinker-long-cases](shrinker-long-cases.md): Cases that need hundreds of commits
- [shrinker-minimality](shrinker-minimality.md): The cost of 1-minimality
- [shrinker-one-publisher](shrinker-one-publisher.md): One publication for plain, fault and race cases
- [shrinker-triage](shrinker-triage.md): Triage under a flood
- [sleep-cost](sleep-cost.md): Bounding a virtual sleep by what it really costs
- [speculative-replays](speculative-replays.md): Using idle slots for one slow reduction
- [gate-measurement](gate-measurement.md): The gate on forty unseen builds
- [speed-of-the-bug-fixes](speed-of-the-bug-fixes.md): What the bug fixes cost
- [spread-replay](spread-replay.md): Spreading a shrink over the farm
- [sql-adapter](sql-adapter.md): The SQL adapter
- [sql-channels](sql-channels.md): SQL sessions without threads
- [sql-mysql-deadlocks](sql-mysql-deadlocks.md): MySQL's deadlock detector and quiescence
- [sql-row-counts](sql-row-counts.md): Deletes and equal values below serializable
- [sql-start-time](sql-start-time.md): Fresh SQL instances
- [standin-bug-set](standin-bug-set.md): The stand-in's bug set
- [standin-engines](standin-engines.md): The stand-in's engines
- [standin-jvm-options](standin-jvm-options.md): JVM options of the stand-in
- [standin-noise](standin-noise.md): Noise in the stand-in
- [standin-persistent-engines](standin-persistent-engines.md): The durable and replicated stand-in engines
- [submit-token](submit-token.md): A token for pull requests
- [system-call-interception](system-call-interception.md): Intercepting a target's system calls
- [target-failures](target-failures.md): Telling a target's failure from its set-up
- [target-interfaces](target-interfaces.md): The interfaces between the executor and an instance
- [target-limits](target-limits.md): Limits of a correct target
- [test-review](test-review.md): A second review of changed tests
- [test-stability](test-stability.md): Tests that failed by chance
- [test-tiers](test-tiers.md): Test tiers and the parallel runner
- [tested-build](tested-build.md): A worker tests the stored build
- [tests-of-the-gate-tightened](tests-of-the-gate-tightened.md): Five tests that had become weaker
- [time-account](time-account.md): Where the time of a night goes
- [triage-and-bisection](triage-and-bisection.md): From the morning's report to the commit
- [triage-by-cost](triage-by-cost.md): Where a campaign with several bugs spends its triage
- [truthful-titles](truthful-titles.md): A report says only what was shown
- [verdict-check](verdict-check.md): Independent check of the verdicts
- [verdict-matrix](verdict-matrix.md): Groups and status from a verdict matrix
- [waived-builds-in-triage](waived-builds-in-triage.md): Triage and comparisons with several waived builds
- [work-floor](work-floor.md): Exit 0 needs work that was done
- [worker-exchange](worker-exchange.md): One exchange for all slots of a worker
- [worker-outbox](worker-outbox.md): What a worker keeps during an outage
- [worker-slots](worker-slots.md): What a slot does with sightings and instances
- [worker-triage](worker-triage.md): Triage on the worker
- [yardstick](yardstick.md): A yardstick that the grouping was not fitted to
- [yardstick-native-engine](yardstick-native-engine.md): A native engine that the search was not fitted to

## Measurements

These records hold the full tables behind the [performance page](../docs/performance.md), with the commits at which they were measured.

- [Campaigns](measurements/campaigns.md), [groups](measurements/groups.md), [search](measurements/search.md), [faults](measurements/faults.md) and [real databases](measurements/databases.md)
- [Checker](measurements/checker.md), [shrinking](measurements/shrinking.md), [sandbox](measurements/sandbox.md), [one core](measurements/one-core.md) and [whole commands](measurements/run.md)
- [Farm](measurements/farm.md) and [coordinator](measurements/coordinator.md)

## Bugs

The files `bug-ID.md` each record one bug, with its cause, the fixes that were tried and its test. [Known issues](../docs/known-issues.md) lists the open ones.
