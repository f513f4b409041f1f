package isofarm.yardstick;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import isofarm.yardstick.embedded.JeEngine;
import isofarm.yardstick.engine.InjectedBug;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides the bugs into the two parts, and names their builds. */
final class Catalog {
  /**
   * A bug whose name starts with its engine.
   *
   * @param cause equal for bugs with the same behavior, which share a part and never a build
   * @param stratum the set of bugs of which a third of the causes is reserved
   * @param isCombinable false if the bug can mask another, or be masked
   */
  record Bug(String name, String cause, String engine, String stratum, boolean isCombinable) {}

  static final String H2_WRITE_SKEW = "h2-write-skew";
  static final String ROCKSDB_BUG = "rocksdb-7.6.0";

  /** The engine name of all real bugs. They have no switch, and so no clean or combined build. */
  private static final String REAL = "real";

  private Catalog() {}

  static List<Bug> listBugs() {
    var bugs = new ArrayList<Bug>();
    for (InjectedBug bug : InjectedBug.values()) {
      String name = bug.getName();
      // The late bugs form a stratum of their own, so that each part has one.
      String engine = parseEngine(name);
      bugs.add(new Bug(name, name, engine, name.contains("-late-") ? "late" : engine, true));
    }
    for (String line : readMutantLines()) {
      String[] fields = line.split("\t", -1);
      bugs.add(
          new Bug(
              fields[0],
              fields[1],
              parseEngine(line),
              fields[1].contains("-race-") ? "race" : parseEngine(line),
              !line.endsWith("\talone")));
    }
    for (String name :
        List.of(H2_WRITE_SKEW, ROCKSDB_BUG, JeEngine.LOCK_WAIT_BUG, "duckdb-lost-update")) {
      bugs.add(new Bug(name, name, REAL, REAL, false));
    }
    return bugs;
  }

  /** Reserves the third of each stratum's causes whose names have the lowest hashes. */
  static List<Bug> listBugs(Part part) {
    var selected = new ArrayList<Bug>();
    for (List<Bug> stratum :
        listBugs().stream()
            .collect(groupingBy(Bug::stratum, LinkedHashMap::new, toList()))
            .values()) {
      List<List<Bug>> causes = groupByCause(stratum);
      int reservedCount = Math.round(causes.size() / 3f);
      (part == Part.RESERVED
              ? causes.subList(0, reservedCount)
              : causes.subList(reservedCount, causes.size()))
          .forEach(selected::addAll);
    }
    return selected;
  }

  /** Returns each bug of {@code part} alone, and then the combinations of 3 to 7. */
  static List<Build> listBuilds(Part part) {
    List<Bug> bugs = listBugs(part);
    var builds = new ArrayList<Build>();
    bugs.forEach(bug -> builds.add(Build.combineBugs(bug.engine(), List.of(bug.name()))));
    for (String engine : listSwitchableEngines()) {
      builds.addAll(
          combineCauses(
              engine,
              part,
              groupByCause(
                  bugs.stream()
                      .filter(Bug::isCombinable)
                      .filter(bug -> bug.engine().equals(engine))
                      .toList())));
    }
    return builds;
  }

  static List<Build> listCleanBuilds() {
    return listSwitchableEngines().stream()
        .map(engine -> Build.combineBugs(engine, List.of()))
        .toList();
  }

  /** Accepts a listed name, or the names of bugs of one engine joined by {@code +}. */
  static Build findBuild(String name) {
    String engine = parseEngine(name);
    List<String> bugNames = List.of(name.split("\\+", -1));
    long causeCount =
        listBugs().stream()
            .filter(bug -> bug.engine().equals(engine) && bugNames.contains(bug.name()))
            .map(Bug::cause)
            .distinct()
            .count();
    if (causeCount == bugNames.size()) {
      return Build.combineBugs(engine, bugNames);
    }
    return Stream.of(listCleanBuilds(), listBuilds(Part.DEVELOPMENT), listBuilds(Part.RESERVED))
        .flatMap(List::stream)
        .filter(build -> build.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "build "
                        + name
                        + " is neither listed nor a set of distinct bugs of one engine"));
  }

  private static List<String> listSwitchableEngines() {
    return listBugs().stream()
        .filter(bug -> !bug.engine().equals(REAL))
        .map(Bug::engine)
        .distinct()
        .toList();
  }

  /** Takes causes in rotation, and a cause's next bug on each pass, so that coverage is even. */
  private static List<Build> combineCauses(String engine, Part part, List<List<Bug>> causes) {
    var builds = new ArrayList<Build>();
    int position = 0;
    for (int size :
        IntStream.of(3, 5, 7)
            .map(limit -> Math.min(limit, causes.size()))
            .filter(count -> count >= 3)
            .distinct()
            .toArray()) {
      var bugNames = new ArrayList<String>();
      for (; bugNames.size() < size; position++) {
        List<Bug> equivalents = causes.get(position % causes.size());
        bugNames.add(equivalents.get(position / causes.size() % equivalents.size()).name());
      }
      builds.add(new Build(engine + "-" + part.getName() + "-" + size, engine, bugNames));
    }
    return builds;
  }

  /** Returns the bugs of each cause, ordered by the MD5 hash of the cause's name. */
  private static List<List<Bug>> groupByCause(List<Bug> bugs) {
    return bugs.stream().collect(groupingBy(Bug::cause)).values().stream()
        .sorted(
            Comparator.comparing(
                group -> UUID.nameUUIDFromBytes(group.get(0).cause().getBytes(UTF_8)).toString()))
        .toList();
  }

  private static List<String> readMutantLines() {
    try (InputStream input = Catalog.class.getResourceAsStream("mutants.tsv")) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static String parseEngine(String name) {
    return name.split("-", 2)[0];
  }
}
