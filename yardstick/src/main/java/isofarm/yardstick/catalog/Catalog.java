package isofarm.yardstick.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.standin.engine.Bug;
import isofarm.yardstick.engine.InjectedBug;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** Lists the bugs of each engine. */
public final class Catalog {
  /** Precedes the name of each of the stand-in's engines. */
  static final String STANDIN_PREFIX = "standin.";

  private Catalog() {}

  /** Returns the bugs that can be drawn for {@code engine}. */
  public static List<String> listBugs(String engine) {
    List<String> bugNames =
        listBugs().stream().filter(name -> name.startsWith(engine + "-")).toList();
    if (bugNames.isEmpty()) {
      throw new IllegalArgumentException("engine " + engine + " has no bugs; see `list`");
    }
    return bugNames;
  }

  /** Omits the bug that depends on the process, because attribution reuses processes. */
  public static List<String> listBugs() {
    var bugNames = new ArrayList<String>();
    Stream.of(InjectedBug.values()).map(InjectedBug::getName).forEach(bugNames::add);
    for (Bug bug : EnumSet.complementOf(EnumSet.of(Bug.PROCESS_COIN_TOSS))) {
      bugNames.add(STANDIN_PREFIX + bug.getEngine().getOptionName() + "-" + bug.getOptionName());
    }
    bugNames.addAll(NativeEngine.listTuningBugs());
    readMutants().forEach(mutant -> bugNames.add(mutant.name()));
    return bugNames;
  }

  /** Returns whether {@code bugName} takes effect with probability 0.5 each time it is reached. */
  public static boolean isCoinToss(String bugName) {
    return bugName.contains("-coin-toss");
  }

  public static List<ScreenedMutant> readMutants() {
    try (InputStream input = Catalog.class.getResourceAsStream("mutants.tsv")) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .map(ScreenedMutant::parseLine)
          .toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
