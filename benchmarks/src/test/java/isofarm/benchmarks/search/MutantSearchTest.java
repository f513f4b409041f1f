package isofarm.benchmarks.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.benchmarks.search.mutant.Fault;
import isofarm.benchmarks.search.mutant.MutantDriver;
import isofarm.benchmarks.search.mutant.Trigger;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SeedRunner;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.TargetFailureException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The mutants answer synchronously, so every statement count here is deterministic. */
class MutantSearchTest {
  private static final List<String> OPTIONAL_FEATURES =
      List.of("append", "delete", "scan", "lock", "maintain");

  @TempDir Path workDirectory;
  private int deleteCount;

  static Stream<String> listCorrectEngines() {
    return MutantSubjects.listMutants(List.of(Trigger.NEVER)).stream().map(Subject::name);
  }

  private TrialResult runTrial(String name, long statementLimit, List<String> disabledFeatures)
      throws InterruptedException, ExecutionException {
    List<Trigger> triggers =
        Stream.concat(Stream.of(Trigger.NEVER), Trigger.listTriggers().stream()).toList();
    Subject subject =
        MutantSubjects.listMutants(triggers).stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow();
    Trial.Goal goal = new Trial.Goal(1, statementLimit, false, disabledFeatures);
    return new Trial(subject, Variant.parseVariant("portfolio"), 1, goal).runTrial(workDirectory);
  }

  @ParameterizedTest
  @MethodSource("listCorrectEngines")
  void correctEngineGivesNoProof(String name) throws Exception {
    TrialResult result = runTrial(name, 20_000, List.of());

    assertThat(result.isMiss()).isTrue();
    assertThat(result.statistics().computeCommitRate()).isGreaterThan(0.5);
  }

  /** Each name needs another part of the generator. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "commit-misses-write/commits-after-other>100",
        "commit-misses-write/key-versions>64",
        "update-misses-write/open>15",
        "reads-newer-version/key-newer-versions>4",
        "commit-drops-write/own-access-index>32",
        "validation-misses-read/own-greatest-of-12-keys",
        "certifier-misses-edge/own-reads>24",
        "ignores-shared-lock/waiters>1",
        "ignores-exclusive-lock/own-after-empty",
        "reads-uncommitted/key-disconnect-meanwhile",
        "ignores-exclusive-lock/key-cancel-meanwhile",
        "commit-misses-write/other-read-committed",
        "snapshot-misses-own-commit/other-writes>24",
        "snapshot-misses-other-commit/other-writes>24",
        "commit-misses-write/equal-writes",
        "commit-misses-write/value-unchanged",
        "commit-misses-write/value-restored",
        "commit-drops-write/own-empty-value"
      })
  void findsBugWithoutOptionalFeatures(String name) throws Exception {
    assertThat(runTrial(name, 300_000, OPTIONAL_FEATURES).isMiss()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "commit-misses-write/other-DELETE",
        "reads-newer-version/maintenance-meanwhile",
        "validation-misses-read/own-scanned-rows>100",
        "ignores-exclusive-lock/other-GETFORUPDATE",
        "commit-misses-write/store-emptied",
        "certifier-misses-edge/own-declared-read-only",
        "commit-misses-write/appended-after-PUT",
        "reads-newer-version/appended-after-DELETE"
      })
  void findsBugInOptionalFeature(String name) throws Exception {
    assertThat(runTrial(name, 300_000, List.of()).isMiss()).isFalse();
  }

  /** Each name needs another kind of build-up. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "validation-misses-read/own-scanned-rows>2048",
        "commit-misses-write/key-versions>2048",
        "update-misses-write/commits-after-other>2048",
        "commit-misses-write/other-operations>2048",
        "commit-misses-write/open>128"
      })
  void findsBugAboveLargeThreshold(String name) throws Exception {
    assertThat(runTrial(name, 2_000_000, List.of()).isMiss()).isFalse();
  }

  @Test
  void reportsFailureThatFollowsAClearing() throws Exception {
    Driver mutant = new MutantDriver(Fault.COMMIT_MISSES_WRITE, Trigger.NEVER);
    InvocationHandler hangsAtDelete =
        (proxy, method, arguments) -> {
          if (method.getName().equals("sendRequest")
              && ((Request) arguments[1]).verb() == Verb.DELETE
              && deleteCount++ > 0) {
            throw TargetFailureException.forTimeout("DELETE", Duration.ofSeconds(1));
          }
          return method.invoke(mutant, arguments);
        };
    Map<String, List<Integer>> weights =
        Map.of("clearing", List.of(0, 1), "deletes", List.of(1, 0, 0));

    RunResult result =
        SeedRunner.runSeed(
            new Instance(
                (Driver)
                    Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {Driver.class}, hangsAtDelete)),
            Duration.ZERO,
            MutantSubjects.listMutants(List.of(Trigger.NEVER)).get(0).campaign(),
            1,
            new RunParameters(
                RunParameters.FORMAT,
                "portfolio",
                16,
                20_000,
                Duration.ofHours(1),
                RaceMode.NONE,
                0,
                weights,
                0),
            RunListener.NONE);

    assertThat(result.failure()).isInstanceOf(TargetFailure.Hang.class);
    assertThat(result.sightingCount()).isEqualTo(1);
  }
}
