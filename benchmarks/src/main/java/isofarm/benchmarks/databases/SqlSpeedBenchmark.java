package isofarm.benchmarks.databases;

import isofarm.config.Campaign;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times what fuzzing, shrinking and confirming pay for on a SQL target. */
@Command(
    name = "sql-speed",
    description =
        "Start, replay and statement times of SQL targets. Confine it to one core with taskset.")
public final class SqlSpeedBenchmark implements Callable<Integer> {
  private static final int FRESH_SAMPLE_COUNT = 9;
  private static final int RESET_SAMPLE_COUNT = 201;

  @Parameters(paramLabel = "DATABASE", description = "Names of examples (default: all four).")
  private List<String> names = List.of("postgresql", "mysql", "mariadb", "h2");

  @Option(names = "--duration", description = "The fuzzing time of each round (default: 20s).")
  private Duration duration = Duration.ofSeconds(20);

  @Option(names = "--rounds", description = "Fuzzing rounds after one of warm-up (default: 3).")
  private int roundCount = 3;

  @Option(names = "--seed", description = "The first seed (default: random).")
  private long firstSeed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @FunctionalInterface
  private interface Action {
    void runAction() throws InterruptedException;
  }

  @Override
  public Integer call() throws InterruptedException {
    System.out.println("first seed: " + firstSeed);
    for (String name : names) {
      Campaign campaign = Database.parseName(name).readExample();
      try (Target target = Targets.openTemporaryTarget(campaign.target())) {
        measureReplays(name, target, createWriteSkew(campaign));
        List<Step> longestRun = measureFuzzing(name, new SeedLoop(campaign, target, firstSeed));
        measureSerialRun(name, target, longestRun);
      }
    }
    return 0;
  }

  private static void measureReplays(String name, Target target, List<Step> schedule)
      throws InterruptedException {
    List<Instance> instances = new ArrayList<>();
    Supplier<Instance> newest = () -> instances.get(instances.size() - 1);
    Action start = () -> instances.add(target.startInstance());
    Action replay =
        () -> ScheduleReplay.replaySchedule(newest.get(), schedule, ReplayObserver.NONE);
    Action reset = () -> newest.get().resetData();
    Action stop = () -> newest.get().close();
    double firstMillis = measureMedians(1, start, stop)[0];
    double[] fresh = measureMedians(FRESH_SAMPLE_COUNT, start, replay, stop);
    start.runAction();
    double[] reused = measureMedians(RESET_SAMPLE_COUNT, replay, reset);
    stop.runAction();
    System.out.printf(
        Locale.ROOT,
        "%s: first start %.0f ms; fresh: start %.0f, replay %.1f, stop %.0f ms; reused: replay %.2f, reset %.2f ms%n",
        name,
        firstMillis,
        fresh[0],
        fresh[1],
        fresh[2],
        reused[0],
        reused[1]);
  }

  /** Repeats {@code actions} in order, and returns the median milliseconds of each. */
  private static double[] measureMedians(int sampleCount, Action... actions)
      throws InterruptedException {
    double[][] samples = new double[actions.length][sampleCount];
    for (int sample = 0; sample < sampleCount; sample++) {
      for (int index = 0; index < actions.length; index++) {
        long startNanos = System.nanoTime();
        actions[index].runAction();
        samples[index][sample] = (System.nanoTime() - startNanos) / 1e6;
      }
    }
    return Arrays.stream(samples)
        .mapToDouble(millis -> Arrays.stream(millis).sorted().toArray()[sampleCount / 2])
        .toArray();
  }

  /** Returns the steps of the longest run. */
  private List<Step> measureFuzzing(String name, SeedLoop loop) throws InterruptedException {
    List<List<Step>> runs = new ArrayList<>();
    for (int round = 0; round <= roundCount; round++) {
      long startNanos = System.nanoTime();
      Duration startCpuTime = getOwnCpuTime();
      RunStatistics total = loop.runSeeds(duration, (origin, result) -> runs.add(result.steps()));
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      System.out.printf(
          Locale.ROOT,
          "%s %s: %.0f statements/s, %.1f%% blocked, %.0f us of isofarm's CPU time per statement%n",
          name,
          round == 0 ? "warm-up" : "round " + round,
          total.statementCount() / seconds,
          100.0 * total.blockedCount() / total.statementCount(),
          getOwnCpuTime().minus(startCpuTime).toNanos() / 1e3 / total.statementCount());
    }
    return Collections.max(runs, Comparator.comparingInt(List::size));
  }

  /** Repeats the committed transactions of {@code run} on one connection, without a check. */
  private static void measureSerialRun(String name, Target target, List<Step> run)
      throws InterruptedException {
    List<Step> schedule =
        Transactions.splitSteps(run).listTransactions().stream()
            .filter(Transaction::isCommitted)
            .flatMap(transaction -> transaction.stepIndexes().intStream().mapToObj(run::get))
            .filter(step -> !step.hasVerb(Verb.RESUME))
            .map(step -> new Step(1, step.action(), Reply.OK, 0))
            .toList();
    try (Instance instance = target.startInstance()) {
      long startNanos = System.nanoTime();
      int stepCount =
          ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE).steps().size();
      System.out.printf(
          Locale.ROOT,
          "%s on one connection: %.0f statements/s%n",
          name,
          stepCount * 1e9 / (System.nanoTime() - startNanos));
    }
  }

  private static Duration getOwnCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Returns a schedule of the size that shrinking and confirming replay. */
  private static List<Step> createWriteSkew(Campaign campaign) {
    List<Step> steps = new ArrayList<>();
    for (Verb verb : List.of(Verb.BEGIN, Verb.GET, Verb.PUT, Verb.COMMIT)) {
      for (int session = 1; session <= 2; session++) {
        Request request =
            switch (verb) {
              case BEGIN -> new Request(verb, campaign.isolation().toString(), "");
              case GET -> new Request(verb, "k" + (3 - session), "");
              case PUT -> new Request(verb, "k" + session, Integer.toString(session));
              default -> Request.COMMIT;
            };
        steps.add(new Step(session, request, verb == Verb.GET ? Reply.NIL : Reply.OK, 0));
      }
    }
    return steps;
  }
}
