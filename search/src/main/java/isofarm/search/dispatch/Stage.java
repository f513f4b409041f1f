package isofarm.search.dispatch;

import isofarm.search.strategy.RankedStrategy;
import isofarm.search.strategy.Strategy;
import isofarm.search.workload.Program;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * Programs that are scheduled together. The next stage starts when they have all finished, or when
 * this one is parked.
 *
 * @param concurrency the most programs that are admitted at once
 * @param reusesSessions whether a program takes the most recently used session
 * @param sleepMillis how long nothing is released before the stage's first statement
 */
public record Stage(
    Iterator<Program> programs,
    int concurrency,
    Strategy strategy,
    Injector injector,
    boolean reusesSessions,
    StageObserver observer,
    int sleepMillis) {
  public static Stage forSleep(int sleepMillis) {
    return new Stage(
        Collections.emptyIterator(),
        1,
        new RankedStrategy(),
        Injector.NONE,
        false,
        StageObserver.NONE,
        sleepMillis);
  }

  /** Returns a stage that runs {@code programs} one after another. */
  public static Stage forSerialPrograms(
      List<Program> programs, Injector injector, boolean reusesSessions) {
    return new Stage(
        programs.iterator(),
        1,
        new RankedStrategy(),
        injector,
        reusesSessions,
        StageObserver.NONE,
        0);
  }
}
