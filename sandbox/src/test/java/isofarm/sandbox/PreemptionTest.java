package isofarm.sandbox;

import static isofarm.sandbox.RaceProgram.SUSPENSION_NANOS;
import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.sandbox.RaceProgram.Run;
import isofarm.sandbox.binary.Frame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.Preemption;
import isofarm.sandbox.preempt.SiteKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class PreemptionTest {
  private static final Set<SiteKind> ALL_KINDS = EnumSet.allOf(SiteKind.class);
  private static final Programs.Result CORRECT_RESULT = new Programs.Result(0, "2\n");

  @TempDir static Path directory;
  private static Path program;
  private static SandboxOptions options;

  @BeforeAll
  static void compilePrograms() throws Exception {
    Path library = compileVariant("library", "-shared", "-fPIC", "-g");
    program = compileVariant("default", "-DLIBRARY=\"" + library + "\"", "-g");
    options = SandboxOptions.ofSeed(1).withSharedPaths(List.of(directory));
  }

  private static Path compileVariant(String name, String... flags) throws Exception {
    return Programs.compileProgram(Files.createDirectory(directory.resolve(name)), "races", flags);
  }

  private static RaceProgram createProgram(Path path, String caseName) {
    return new RaceProgram(options, List.of(path.toString(), caseName));
  }

  @ParameterizedTest
  @CsvSource({
    "mutex, ATOMIC, store_counter",
    "mutex, AFTER_ATOMIC, increment_with_mutex",
    "blocked_signals, ATOMIC, store_counter",
    "atomic, ATOMIC, increment_with_atomic",
    "atomic, AFTER_ATOMIC, increment_with_atomic",
    "atomic_in_processes, ATOMIC, increment_with_atomic",
    "library, ATOMIC, increment_with_atomic",
    "system_call, SYSTEM_CALL, increment_with_call"
  })
  void oneHitLosesTheUpdateAndNamesItsFunction(String caseName, SiteKind kind, String function)
      throws Exception {
    for (long seed : RaceProgram.SEEDS) {
      assertOneLostUpdate(
          createProgram(program, caseName).withSeed(seed).tryAllHits(kind), function);
    }
  }

  @Test
  void libraryThatWasDeletedAfterItsLoadHasLocations() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Programs.startNode(sandbox, program.toString(), "deleted_library");
      sandbox.runFor(50 * MILLISECOND);
      List<Hit> hits = new ArrayList<>();

      sandbox.getPreemptions().armSelector(0, Set.of(SiteKind.ATOMIC), hit -> !hits.add(hit), 0);
      sandbox.runFor(SECOND);

      assertThat(hits)
          .flatExtracting(hit -> sandbox.getLocations().describeLocation(hit.location()))
          .extracting(Frame::function)
          .contains("increment_with_atomic");
    }
  }

  private static void assertOneLostUpdate(List<Run> runs, String function) {
    assertThat(runs).allMatch(run -> run.hit() != null);
    assertThat(runs).allMatch(run -> run.hasLostUpdate() || run.result().equals(CORRECT_RESULT));
    assertThat(runs.stream().filter(Run::hasLostUpdate))
        .singleElement()
        .satisfies(run -> assertThat(run.getApplicationFrame().function()).isEqualTo(function))
        .satisfies(run -> assertThat(run.hit().lockCount()).isZero());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mutex",
        "atomic",
        "atomic_in_processes",
        "library",
        "blocked_signals",
        "faulting_atomic",
        "remapped_code"
      })
  void observationDoesNotChangeTheExecution(String caseName) throws Exception {
    RaceProgram race = createProgram(program, caseName);
    List<Hit> hits = new ArrayList<>();

    Run observed = race.observeHits(ALL_KINDS, hits);

    assertThat(hits).extracting(Hit::kind).contains(SiteKind.ATOMIC, SiteKind.SYSTEM_CALL);
    assertThat(observed.result()).isEqualTo(CORRECT_RESULT);
    assertThat(observed).isEqualTo(race.runProgram(preemptions -> null));
  }

  @Test
  void memoryOfAnUnloadedLibraryGetsNoBreakpoint() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      sandbox.getPreemptions().armSelector(0, Set.of(SiteKind.SYSTEM_CALL), hit -> false, 0);
      Node node = Programs.startNode(sandbox, program.toString(), "unloaded_library");
      sandbox.runFor(50 * MILLISECOND);

      sandbox.getPreemptions().armSelector(0, Set.of(SiteKind.ATOMIC), hit -> false, 0);
      sandbox.runFor(SECOND);

      assertThat(node.getExitCode()).hasValue(0);
    }
  }

  @Test
  void locationRepeatsTheRunOfEachSelectedHit() throws Exception {
    RaceProgram race = createProgram(program, "mutex");
    List<Hit> hits = new ArrayList<>();
    race.observeHits(ALL_KINDS, hits);

    for (Hit hit : hits) {
      Run selected =
          race.runProgram(
              preemptions -> preemptions.armSelector(0, ALL_KINDS, hit::equals, SUSPENSION_NANOS));
      Run repeated = race.suspendAtHit(hit);

      assertThat(selected.hit()).isEqualTo(hit);
      assertThat(repeated.traceHash()).isEqualTo(selected.traceHash());
      assertThat(repeated.result()).isEqualTo(selected.result());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "plain_in_processes"})
  void racingAccessesAreLearnedAndOneLosesTheUpdate(String caseName) throws Exception {
    RaceProgram race =
        createProgram(
            compileVariant(caseName, "-g", caseName.equals("plain") ? "-O3" : "-Og"), caseName);
    race.observeHits(Set.of(SiteKind.SHARED_ACCESS), new ArrayList<>());

    List<Run> runs = race.tryAllHits(SiteKind.SHARED_ACCESS);

    assertThat(runs.stream().filter(Run::hasLostUpdate))
        .singleElement()
        .satisfies(
            run -> assertThat(run.getApplicationFrame().function()).isEqualTo("increment_plainly"));
  }

  @Test
  void drawnAccessLosesTheUpdateAndItsLocationRepeatsTheRun() throws Exception {
    RaceProgram race = createProgram(compileVariant("drawn", "-g", "-O0"), "plain");
    race.observeHits(Set.of(SiteKind.SHARED_ACCESS), new ArrayList<>());
    List<Run> runs = new ArrayList<>();

    while (runs.size() < 500 && runs.stream().noneMatch(Run::hasLostUpdate)) {
      runs.add(
          race.runProgram(
              preemptions ->
                  preemptions.armDrawnAccesses(0, runs.size(), hit -> true, SUSPENSION_NANOS)));
    }

    Run drawn = runs.get(runs.size() - 1);
    assertThat(drawn.hasLostUpdate()).isTrue();
    assertThat(drawn.getApplicationFrame().function()).isEqualTo("increment_plainly");
    assertThat(race.suspendAtHit(drawn.hit()).traceHash()).isEqualTo(drawn.traceHash());
  }

  @Test
  void accessesUnderACommonMutexAreNoSites() throws Exception {
    RaceProgram race = createProgram(program, "mutex");
    race.observeHits(Set.of(SiteKind.SHARED_ACCESS), new ArrayList<>());

    assertThat(race.tryAllHits(SiteKind.SHARED_ACCESS))
        .extracting(run -> run.getApplicationFrame().function())
        .doesNotContain("store_counter");
  }

  @Test
  void hitsShowTheHeldMutex() throws Exception {
    List<Hit> hits = new ArrayList<>();

    createProgram(program, "mutex").observeHits(Set.of(SiteKind.ATOMIC), hits);

    assertThat(hits).extracting(Hit::lockCount).containsExactly(0, 1, 0, 1, 0, 1, 0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pausing_lock", "yielding_lock"})
  void spinningWaiterIsIdleAndReproducible(String caseName) throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Preemption preemption =
          sandbox
              .getPreemptions()
              .armSelector(0, Set.of(SiteKind.ATOMIC), hit -> hit.lockCount() == 1, SECOND);
      Node node = Programs.startNode(sandbox, program.toString(), caseName);
      sandbox.runFor(50 * MILLISECOND);

      assertThat(sandbox.isIdle()).isTrue();
      assertThat(preemption.getState()).isEqualTo(Preemption.State.SUSPENDED);
      preemption.endPreemption();
      sandbox.runFor(10 * MILLISECOND);
      assertThat(node.getExitCode()).hasValue(0);
      assertThat(preemption.getState()).isEqualTo(Preemption.State.ENDED);
      assertThat(sandbox.getLearnedYieldPoints()).isEmpty();
    }
  }

  @Test
  void twoThreadsAreSuspendedUntilTheirOwnEnds() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Preemption first = armFirstAtomic(sandbox, SECOND);
      Preemption second = armFirstAtomic(sandbox, 2 * SECOND);
      Node node = Programs.startNode(sandbox, program.toString(), "atomic");

      sandbox.runFor(SECOND + SECOND / 2);
      assertThat(first.getState()).isEqualTo(Preemption.State.TIMED_OUT);
      assertThat(second.getState()).isEqualTo(Preemption.State.SUSPENDED);
      assertThat(second.getHit().threadId()).isNotEqualTo(first.getHit().threadId());
      assertThat(node.isRunning()).isTrue();
      sandbox.runFor(SECOND);
      assertThat(node.getExitCode()).hasValue(0);
    }
  }

  @Test
  void killEndsASuspensionAndAnArmedPreemptionOutlastsIt() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Preemption first = armFirstAtomic(sandbox, SECOND);
      Preemption second = armFirstAtomic(sandbox, SECOND);
      Node node = Programs.startNode(sandbox, program.toString(), "atomic");
      sandbox.runUntil(() -> first.getHit() != null, SECOND);

      node.kill();
      assertThat(first.getState()).isEqualTo(Preemption.State.KILLED);
      assertThat(sandbox.getLocations().describeLocation(first.getHit().location())).isNotEmpty();
      node.start();
      sandbox.runFor(2 * SECOND);

      assertThat(first.getState()).isEqualTo(Preemption.State.KILLED);
      assertThat(second.getHit().location()).isEqualTo(first.getHit().location());
      assertThat(node.getExitCode()).hasValue(0);
    }
  }

  private static Preemption armFirstAtomic(Sandbox sandbox, long maxDuration) {
    return sandbox
        .getPreemptions()
        .armSelector(0, Set.of(SiteKind.ATOMIC), hit -> true, maxDuration);
  }

  @Test
  void locationOfAnotherBuildIsNeverReached() throws Exception {
    Hit hit = findRace(program).hit();
    Path other = compileVariant("other", "-O2");

    Run run = createProgram(other, "mutex").suspendAtHit(hit);

    assertThat(run.hit()).isNull();
    assertThat(run.result()).isEqualTo(CORRECT_RESULT);
    try (Sandbox sandbox = Sandbox.create(options)) {
      Programs.startNode(sandbox, program.toString(), "mutex");
      Programs.startNode(sandbox, "/bin/sleep", "1");
      sandbox.runFor(5 * MILLISECOND);
      assertThat(sandbox.getLocations().isOwnLocation(hit.location())).isTrue();
      assertThat(sandbox.getLocations().isOwnLocation(findRace(other).hit().location())).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-gdwarf-4", "-gdwarf-5", "-O0", "-static", "-no-pie"})
  void framesIncludeInlinedFunctionsAndLines(String flag) throws Exception {
    Path variant = compileVariant(flag, "-g", flag);

    assertSourceFrames(findRace(variant).frames(), variant);
  }

  @Test
  void framesComeFromASeparateDebugFile() throws Exception {
    Path variant = compileVariant("separate", "-g");
    String commands =
        "objcopy --only-keep-debug races races.debug && strip races"
            + " && objcopy --add-gnu-debuglink=races.debug races";
    Programs.runNatively(variant.getParent(), List.of("sh", "-c", commands));

    assertSourceFrames(findRace(variant).frames(), variant);
  }

  private static void assertSourceFrames(List<Frame> frames, Path variant) throws Exception {
    Path source = variant.resolveSibling("races.c");
    List<Frame> own =
        frames.stream().filter(frame -> frame.file().equals(source.toString())).toList();
    assertThat(own)
        .extracting(Frame::function)
        .containsExactly("store_counter", "increment_with_mutex", "run_worker");
    assertThat(Files.readAllLines(source).get(own.get(1).line() - 1)).contains("line of the race");
  }

  @ParameterizedTest
  @CsvSource({"-g0, increment_with_mutex", "-s, races\\+0x[0-9a-f]+"})
  void framesWithoutDebugInformationHaveSymbolsOrOffsets(String flag, String function)
      throws Exception {
    Frame frame = findRace(compileVariant(flag, flag)).getApplicationFrame();

    assertThat(frame.function()).matches(function);
    assertThat(frame.line()).isZero();
  }

  private static Run findRace(Path path) throws Exception {
    return createProgram(path, "mutex").tryAllHits(SiteKind.ATOMIC).stream()
        .filter(Run::hasLostUpdate)
        .findFirst()
        .orElseThrow();
  }
}
