package isofarm.search;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Verb;
import isofarm.history.table.StepTabulator;
import isofarm.search.proxy.ClientProgram;
import isofarm.search.proxy.ProxySettings;
import isofarm.search.proxy.ProxySource;
import isofarm.target.Instance;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Executes one run whose workload is the campaign's client command. */
public final class ClientSeedRunner {
  /** A client decides its own length; these bounds only stop one that never exits. */
  private static final int DEFAULT_OPERATION_LIMIT = 500_000;

  private static final Duration MIN_TIME_LIMIT = Duration.ofMinutes(1);

  private ClientSeedRunner() {}

  static RunResult runSeed(
      Instance instance,
      Duration startTime,
      Campaign campaign,
      long seed,
      RunParameters parameters,
      RunListener listener)
      throws InterruptedException {
    List<String> command = campaign.search().clientCommand();
    ProxySettings settings =
        new ProxySettings(
            0,
            ClientProgram.takesSessionCount(command) ? parameters.sessionCount() : 0,
            false,
            ProxySettings.DEFAULT_IDLE_TIMEOUT,
            Objects.requireNonNullElse(campaign.search().operations(), DEFAULT_OPERATION_LIMIT));
    Duration timeLimit = Collections.max(List.of(parameters.timeLimit(), MIN_TIME_LIMIT));
    try (ProxySource proxy = new ProxySource(instance, campaign, seed, settings);
        ClientProgram program =
            new ClientProgram(command, campaign, seed, parameters.sessionCount(), proxy)) {
      RunResult result =
          SeedRunner.runClients(instance, startTime, campaign.model(), proxy, timeLimit, listener);
      program.checkExit(result.sightingCount() > 0);
      // Without this, a campaign that can check nothing would pass.
      String problem =
          result.sightingCount() > 0 ? null : describeUncheckedKeys(result, campaign.model());
      if (problem != null) {
        throw repeatsValue(result)
            ? new InvalidInputException(problem)
            : new InconclusiveException(problem);
      }
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a message about the keys that the checker had to exclude, or null if there are none.
   */
  public static @Nullable String describeUncheckedKeys(RunResult result, ConsistencyModel model) {
    List<String> warnings =
        Checker.checkHistory(StepTabulator.tabulateSteps(result.steps()), model, 1).omissions();
    return warnings.isEmpty()
        ? null
        : "the clients' history cannot be checked in full"
            + (repeatsValue(result) ? "; each value written to a key must be unique" : "")
            + ":\n  "
            + String.join("\n  ", warnings);
  }

  /** Returns whether the clients broke the rule to write each value to a key only once. */
  public static boolean repeatsValue(RunResult result) {
    Set<List<String>> writes = new HashSet<>();
    return result.steps().stream()
        .filter(step -> step.hasVerb(Verb.PUT) || step.hasVerb(Verb.APPEND))
        .anyMatch(step -> !writes.add(List.of(step.request().first(), step.request().second())));
  }
}
