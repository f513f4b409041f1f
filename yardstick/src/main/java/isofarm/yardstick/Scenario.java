package isofarm.yardstick;

import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.Catalog;
import isofarm.yardstick.catalog.ScreenedMutant;
import isofarm.yardstick.screening.MutantCombiner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** A kind of job. A job is a sequence of builds, one for each night. */
enum Scenario {
  /** One night with 3 to 7 bugs. */
  CAMPAIGN,
  /** The build of {@link #CAMPAIGN}, and then two nights with one more bug. */
  NIGHTS,
  /** One night with one bug. */
  ALONE,
  /** Three nights with the build of {@link #ALONE}. */
  REPEATED,
  /** One night without bugs. */
  CLEAN;

  private static final int MIN_BUG_COUNT = 3;
  private static final int MAX_BUG_COUNT = 7;

  List<String> listDefaultEngines() {
    return switch (this) {
      case CAMPAIGN, NIGHTS, CLEAN ->
          List.of("lsm", "sharded", "locking", "h2", "je", "standin.locking");
      case ALONE, REPEATED -> List.of("threaded", "standin.durable");
    };
  }

  List<Build> drawJob(String engine, int seed) throws IOException {
    var build = new Build(engine, List.of());
    // Any five consecutive seeds give each size once.
    int bugCount =
        MIN_BUG_COUNT + Math.floorMod(seed + engine.length(), MAX_BUG_COUNT - MIN_BUG_COUNT + 1);
    return switch (this) {
      case CLEAN -> List.of(build);
      case ALONE -> List.of(build.withBugs(drawBugs(engine, seed, 1)));
      case REPEATED -> Collections.nCopies(3, build.withBugs(drawBugs(engine, seed, 1)));
      case CAMPAIGN -> NIGHTS.drawJob(engine, seed).subList(0, 1);
      case NIGHTS -> {
        List<String> bugNames = drawBugs(engine, seed, bugCount + 1);
        Build changed = build.withBugs(bugNames);
        yield List.of(build.withBugs(bugNames.subList(0, bugNames.size() - 1)), changed, changed);
      }
    };
  }

  /** An engine's coin-toss bug is drawn first for an odd {@code seed}, and last for an even one. */
  private static List<String> drawBugs(String engine, int seed, int bugCount) throws IOException {
    var bugNames = new ArrayList<>(Catalog.listBugs(engine));
    Collections.shuffle(
        bugNames, new Random(new SplittableRandom(seed).nextLong() ^ engine.hashCode()));
    bugNames.sort(Comparator.comparing(name -> Catalog.isCoinToss(name) == (seed % 2 == 0)));
    List<ScreenedMutant> mutants =
        Catalog.readMutants().stream()
            .filter(mutant -> bugNames.contains(mutant.name()))
            .sorted(Comparator.comparingInt(mutant -> bugNames.indexOf(mutant.name())))
            .toList();
    return mutants.isEmpty()
        ? bugNames.stream().limit(bugCount).toList()
        : MutantCombiner.combineMutants(mutants, bugCount);
  }
}
