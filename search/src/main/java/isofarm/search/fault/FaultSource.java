package isofarm.search.fault;

import isofarm.config.Campaign;
import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.run.RunParameters;
import isofarm.history.run.TargetTimeouts;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.search.audit.AuditScript;
import isofarm.search.audit.WriteAudit;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.target.TargetInfo;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Spreads a run's rounds over the nodes, and interrupts them with {@link Outage}s. */
public final class FaultSource implements StatementSource {
  /** With the default of at most 32 sessions, a run stays below PostgreSQL's 100 connections. */
  private static final int EXTRA_CONNECTION_COUNT = 48;

  private static final int FAULTLESS_STEP_COUNT = 1_000;

  /**
   * The time without faults is at least this fraction of the preceding outage, and n times as long
   * with probability 1/n. Long intervals reach the bugs that need an old process.
   */
  private static final int OUTAGE_TO_INTERVAL_RATIO = 24;

  // The steps after a DiskOutage. Long intervals fill logs and tables.
  private static final int MIN_INTERVAL_STEP_COUNT = 20;
  private static final int MAX_INTERVAL_STEP_COUNT = 5_000;

  /** Gives intervals of about 45 steps in the mean. */
  private static final int MIN_DENSE_INTERVAL_STEP_COUNT = 8;

  private static final int DENSE_PROBE_PERCENT = 25;

  private final Campaign campaign;
  private final TargetInfo info;
  private final RunParameters parameters;
  private final SideRounds sideRounds;
  private final WriteAudit audit;
  private final long seed;
  private final SeededRandom random;
  private final SeededRandom outageSeeds;
  private final Load load;
  private final Script script;
  private @Nullable FaultRun run;
  private LongSupplier clock = () -> 0;
  private @Nullable AuditScript auditScript;
  private boolean hasHadOutage;
  private long startMillis;
  private int stepCount;
  private int operationCount;

  /** Creates a source that uses only the features of {@code info}. */
  public FaultSource(
      StatementSource mainRounds,
      SideRounds sideRounds,
      WriteAudit audit,
      Campaign campaign,
      TargetInfo info,
      long seed,
      RunParameters parameters) {
    this.sideRounds = sideRounds;
    this.audit = audit;
    this.campaign = campaign;
    this.info = info;
    this.parameters = parameters;
    this.seed = seed;
    random = new SeededRandom(seed);
    outageSeeds = new SeededRandom(~seed);
    // An audit has a connection of its own to each node.
    int connectionLimit =
        campaign.search().disabledFeatures().contains("extra-sessions")
            ? Math.max(2, campaign.search().sessions().maximum() - campaign.target().nodes())
            : parameters.sessionCount() + EXTRA_CONNECTION_COUNT;
    load = new Load(mainRounds, sideRounds, campaign.target().nodes(), connectionLimit, random);
    script = load.script;
  }

  @Override
  public void acceptFaultState(FaultState state) {
    FaultRun newRun =
        new FaultRun(
            campaign.target(), info.tasks(), state, load, parameters.timeouts(), seed, random);
    run = newRun;
    load.connections.acceptFaultState(state);
    clock = state::getClockMillis;
    startMillis = clock.getAsLong();
    newRun.addLeader();
    script.addLoop(() -> addCycle(newRun));
    script.addInstruction(load.main::closeConnections);
  }

  /**
   * Adds one outage and the fault-free interval after it, and returns false instead if the run has
   * ended.
   */
  private boolean addCycle(FaultRun faultRun) {
    if (load.isMainFinished() || operationCount >= parameters.operationCount()) {
      return false;
    }
    Settings settings = sideRounds.drawSettings();
    Probes probes = new Probes(load, campaign.isolation(), settings, sideRounds::createKey, random);
    load.addMainSettling();
    if (load.nodes.size() > 1
        && (!faultRun.isDense
            || faultRun.kinds.isEmpty()
            || random.drawChance(DENSE_PROBE_PERCENT))) {
      probes.addVisibilityProbe(
          faultRun.kinds.isEmpty() ? load.nodes : List.of(random.drawElement(load.nodes)));
      load.nodes.forEach(probes::addSnapshotProbe);
      load.addCompletion();
    }
    if (faultRun.kinds.isEmpty()) {
      script.addLoop(FAULTLESS_STEP_COUNT, load::advanceMain);
      return true;
    }
    long outageStartMillis = clock.getAsLong();
    // From the first outage on, the draws of the load depend on time.
    SeededRandom faultRandom = hasHadOutage ? new SeededRandom(outageSeeds.drawSeed()) : random;
    hasHadOutage = true;
    OutageSettings outageSettings = OutageSettings.drawSettings(settings, faultRandom);
    Supplier<List<String>> writtenKeys;
    boolean isDiskOutage = faultRun.drawDiskOutage(faultRandom);
    boolean isSequence = !isDiskOutage && faultRun.drawSequence(faultRandom);
    if (isDiskOutage) {
      new DiskOutage(faultRun, outageSettings, probes, faultRandom).addInstructions();
      writtenKeys = probes::getKeys;
    } else if (isSequence) {
      ShortTransactions transactions =
          new ShortTransactions(
              faultRun, campaign.isolation(), settings, sideRounds::createKey, random);
      new FaultSequence(faultRun, transactions, faultRandom).addInstructions();
      writtenKeys = transactions::getKeys;
    } else {
      Outage outage = new Outage(faultRun, outageSettings, probes, faultRandom);
      outage.addInstructions();
      writtenKeys = outage::listWrittenKeys;
    }
    int timeoutMillis = (int) campaign.target().startTimeout().toMillis();
    load.nodes.forEach(node -> script.addAction(new Action.AwaitRecovery(node, timeoutMillis)));
    faultRun.addLeader();
    load.addCompletion();
    script.addInstruction(() -> addAudit(writtenKeys.get(), /* isBrief= */ isSequence));
    if (isSequence) {
      return true;
    } else if (faultRun.isDense) {
      script.addLoop(
          random.drawPareto(MIN_DENSE_INTERVAL_STEP_COUNT, FAULTLESS_STEP_COUNT),
          load::advanceMain);
    } else if (isDiskOutage) {
      // Its virtual sleeps cost nothing, so they must not lengthen the interval.
      script.addLoop(
          random.drawPareto(MIN_INTERVAL_STEP_COUNT, MAX_INTERVAL_STEP_COUNT), load::advanceMain);
    } else {
      script.addInstruction(() -> addFaultFreeInterval(outageStartMillis));
    }
    return true;
  }

  private void addAudit(List<String> keys, boolean isBrief) {
    AuditScript reads =
        audit.auditRecovery(load.nodes.size(), keys, isBrief, load.connections::allocateSession);
    auditScript = reads;
    script.addLoop(
        () -> {
          Release release = reads.chooseRelease();
          if (release != null) {
            script.emitRelease(release);
          } else if (reads.isFinished()) {
            return false;
          } else if (!load.advanceOpenMainTransactions()) {
            // No transaction of the main stream can release what the audit waits for.
            load.freeConnectionOrAwaitReplies();
          }
          return true;
        });
  }

  /**
   * The interval takes at most a quarter as long as the run so far, so that the first outages come
   * early.
   */
  private void addFaultFreeInterval(long outageStartMillis) {
    long nowMillis = clock.getAsLong();
    long endMillis =
        nowMillis
            + random.drawPareto(
                1 + (int) (nowMillis - outageStartMillis) / OUTAGE_TO_INTERVAL_RATIO,
                1 + (int) (nowMillis - startMillis) / 4);
    script.addLoop(() -> load.advanceMain() && clock.getAsLong() < endMillis);
  }

  public boolean hasOutages() {
    return !campaign.target().faults().isEmpty();
  }

  public int getStepCount() {
    return stepCount;
  }

  /** Returns the timeouts that this run was given or has measured. */
  public @Nullable TargetTimeouts getTimeouts() {
    return run == null ? null : run.timer.getMeasuredTimeouts();
  }

  @Override
  public @Nullable Release chooseRelease() {
    Release release = script.chooseRelease();
    if (release != null) {
      stepCount++;
      operationCount += release.isRequest() && release.request().verb().isOperation() ? 1 : 0;
    }
    return release;
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    if (auditScript != null && auditScript.ownsSession(session)) {
      auditScript.acceptReply(session, reply);
    } else {
      load.acceptReply(session, reply);
    }
  }

  @Override
  public void acceptSlowDeadlock() {
    load.main.acceptSlowDeadlock();
    load.rounds.forEach(RoundStream::acceptSlowDeadlock);
    sideRounds.acceptSlowDeadlock();
  }
}
