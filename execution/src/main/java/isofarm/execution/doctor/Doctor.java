package isofarm.execution.doctor;

import static isofarm.execution.doctor.ScriptClient.createGet;
import static isofarm.execution.doctor.ScriptClient.createPut;

import isofarm.base.Durations;
import isofarm.base.EnumNames;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.TimeSource;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.FaultType;
import isofarm.history.step.Reply;
import isofarm.shim.Feature;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.TargetFailureException;
import isofarm.target.TargetInfo;
import isofarm.target.Targets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Examines one target. Checks share an instance until one fails, because starts can be slow. */
public final class Doctor {
  private static final int MAX_CHECK_ATTEMPTS = 5;

  private static final String RESTART_KEY = "doctor:restart";
  private static final Logger LOGGER = LoggerFactory.getLogger(Doctor.class);

  private final Campaign campaign;
  private final Consumer<Diagnosis.Check> listener;
  private final TargetMeter meter;
  private final SnapshotLag lag;
  private final List<Diagnosis.Check> checks = new ArrayList<>();
  private @Nullable ScriptClient client;
  private String selectedText = "";

  /** Creates a doctor that tells {@code listener} of each check as it ends. */
  public Doctor(Target target, Campaign campaign, Consumer<Diagnosis.Check> listener) {
    this.campaign = campaign;
    this.listener = listener;
    meter = new TargetMeter(target, campaign);
    lag = new SnapshotLag(campaign.target().statementTimeout());
  }

  /**
   * Runs all checks and measurements.
   *
   * @throws InconclusiveException if the target does not start
   * @throws InvalidInputException if {@link Preflight} refuses the set-up
   */
  public Diagnosis examineTarget() throws InterruptedException {
    return examineTarget("");
  }

  /**
   * Runs the checks whose text contains {@code checkText}. Unless that is empty, a problem lists
   * the statements of its check with their replies.
   */
  public Diagnosis examineTarget(String checkText) throws InterruptedException {
    selectedText = checkText.toLowerCase(Locale.ROOT);
    SetupWarnings.warnAboutPortNames(campaign.target());
    int sessionCount;
    try (Instance instance = meter.startInstance()) {
      sessionCount = Preflight.checkInstance(instance, campaign).search().sessions().maximum();
      SetupWarnings.warnAboutTracing(instance);
    }
    try {
      Instance first = getClient().getInstance();
      TargetInfo info = first.getInfo();

      checkRules(RequiredRules.listTransactionRules(sessionCount));
      boolean runsTransactions = checks.stream().allMatch(check -> check.problem() == null);
      if (first.getDriver().findRawCommandSupport() != null) {
        checkRules(RequiredRules.listWireRules(campaign.target().limits()));
      }
      checkRules(info.features().stream().sorted().map(FeatureRules::getRule).toList());
      checkRules(new FaultRules(campaign.target()).listRules());
      checkBypasses();
      checkLaunchRules();
      Diagnosis.Measurements measurements = runsTransactions ? measureTarget() : null;
      if (checks.isEmpty()) {
        throw new InvalidInputException(
            "no check of this target contains the text '" + checkText + "'");
      }
      return new Diagnosis(
          info.build(),
          info.features().stream().sorted().map(EnumNames::formatName).toList(),
          describeMissingFeatures(info),
          checks,
          measurements,
          null);
    } finally {
      stopInstance();
    }
  }

  /** Needs an instance of its own, because a command that names proxies is not intercepted. */
  private void checkBypasses() throws InterruptedException {
    String rule =
        "no channel between nodes bypasses the link proxies, also while a node catches up";
    if (!campaign.target().faults().contains(FaultType.PARTITION) || !isSelected(rule)) {
      return;
    }
    stopInstance();
    try (Target target = Targets.openRedirectedTarget(campaign.target());
        Instance instance = target.startInstance()) {
      new FaultRules(campaign.target())
          .checkBypasses(new ScriptClient(instance, campaign.isolation()));
      recordCheck(rule, null);
    } catch (RuleViolation | TargetFailureException e) {
      recordCheck(rule, e.getMessage());
    } catch (InconclusiveException e) {
      // A campaign that names proxies also runs where the target cannot be intercepted.
      LOGGER.warn("did not check that {}: {}", rule, e.getMessage());
    }
  }

  private void checkLaunchRules() throws InterruptedException {
    if (!Objects.equals(campaign.target().maxInstances(), 1)) {
      checkRules(
          List.of(
              new Rule(
                  "two instances run side by side with separate data", this::checkSecondInstance)));
    }
    checkRules(
        List.of(
            new Rule("a fresh instance is empty", this::checkFreshInstance),
            new Rule("the target exits on SIGTERM", unused -> checkTermination())));
  }

  private void checkSecondInstance(ScriptClient first) throws RuleViolation, InterruptedException {
    String key = first.createKey("k");
    first.commitWrites(createPut(key, "1"));
    try (Instance second = meter.startInstance()) {
      new ScriptClient(second, campaign.isolation()).expectRead(createGet(key), Reply.NIL);
    } catch (InconclusiveException e) {
      throw new RuleViolation(
          "use {port:NAME} for further ports and {data_dir} for files, or set max_instances: 1; "
              + e.getMessage(),
          false);
    }
  }

  private void checkFreshInstance(ScriptClient first) throws RuleViolation, InterruptedException {
    first.commitWrites(createPut(RESTART_KEY, "1"));
    stopInstance();
    getClient().expectRead(createGet(RESTART_KEY), Reply.NIL);
  }

  private void checkTermination() throws RuleViolation {
    long startNanos = TimeSource.SYSTEM.getNanos();
    stopInstance();
    Duration timeout = campaign.target().stopTimeout();
    if (TimeSource.SYSTEM.getNanos() - startNanos >= timeout.toNanos()) {
      throw new RuleViolation(
          "it needed SIGKILL after " + Durations.formatDuration(timeout) + " (stop_timeout)",
          false);
    }
  }

  private void checkRules(List<Rule> rules) throws InterruptedException {
    for (Rule rule : rules) {
      if (isSelected(rule.text())) {
        checkRule(rule);
      }
    }
  }

  private boolean isSelected(String rule) {
    return rule.toLowerCase(Locale.ROOT).contains(selectedText);
  }

  private String describeProblem(Exception problem, List<String> transcript) {
    return problem.getMessage()
        + (selectedText.isEmpty() ? "" : "\n" + String.join("\n", transcript));
  }

  private void recordCheck(String rule, @Nullable String problem) {
    Diagnosis.Check check = new Diagnosis.Check(rule, problem);
    checks.add(check);
    listener.accept(check);
  }

  private void checkRule(Rule rule) throws InterruptedException {
    Duration commitDelay = Duration.ZERO;
    for (int attempt = 1; ; attempt++) {
      ScriptClient checked = getClient();
      checked.setCommitDelay(commitDelay);
      var unused = checked.takeTranscript();
      try {
        rule.script().runScript(checked);
        if (client != null) {
          client.finishCheck();
        }
        recordCheck(rule.text(), null);
        return;
      } catch (RuleViolation e) {
        String problem = describeProblem(e, checked.takeTranscript());
        boolean hasExceededLimit = checked.hasExceededLimit();
        boolean mayLag = !hasExceededLimit && measureLag(checked, e, commitDelay);
        stopInstance();
        if (hasExceededLimit) {
          LOGGER.warn("did not check that {}: the check exceeds target.limits", rule.text());
          return;
        } else if (mayLag) {
          commitDelay = lag.computeCommitDelay();
        } else if (!e.isTransient() || attempt >= MAX_CHECK_ATTEMPTS) {
          recordCheck(rule.text(), problem);
          return;
        }
      } catch (TargetFailureException e) {
        stopInstance();
        recordCheck(rule.text(), describeProblem(e, checked.takeTranscript()));
        return;
      }
    }
  }

  /**
   * Returns whether a lagging snapshot can explain {@code violation} of {@code checked} despite
   * {@code commitDelay}. Any other repetition would hide an intermittent defect.
   */
  private boolean measureLag(ScriptClient checked, RuleViolation violation, Duration commitDelay)
      throws InterruptedException {
    if (campaign.model().implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION)
        || !checked.hasCommitted()) {
      return false;
    }
    SnapshotLag.StaleRead read = checked.getStaleRead();
    try {
      if (read != null) {
        return lag.awaitVisibility(checked, read)
            && lag.computeCommitDelay().compareTo(commitDelay) > 0;
      } else if (!commitDelay.isZero() || !violation.isTransient()) {
        return false;
      }
      stopInstance();
      lag.measureLag(getClient());
      return true;
    } catch (TargetFailureException e) {
      LOGGER.debug("the target failed while its lag was measured", e);
      return false;
    }
  }

  private Diagnosis.@Nullable Measurements measureTarget() throws InterruptedException {
    String rule = "concurrent transactions run without a crash, a hang or an error reply";
    if (!isSelected(rule)) {
      return null;
    }
    try {
      Diagnosis.Measurements measurements = meter.measureTarget();
      recordCheck(rule, null);
      return measurements;
    } catch (RuleViolation | TargetFailureException e) {
      recordCheck(rule, e.getMessage());
      return null;
    }
  }

  private static Map<String, String> describeMissingFeatures(TargetInfo info) {
    Map<String, String> gains = new LinkedHashMap<>();
    for (Feature feature : Feature.values()) {
      if (!info.features().contains(feature)) {
        gains.put(EnumNames.formatName(feature), FeatureRules.describeGain(feature));
      }
    }
    return gains;
  }

  private ScriptClient getClient() throws InterruptedException {
    if (client == null) {
      client = new ScriptClient(meter.startInstance(), campaign.isolation());
    }
    return client;
  }

  private void stopInstance() {
    if (client != null) {
      client.getInstance().close();
      client = null;
    }
  }
}
