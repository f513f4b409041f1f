package isofarm.search.dispatch;

import isofarm.search.strategy.Strategy;
import isofarm.search.workload.Program;
import java.util.Iterator;

/**
 * Programs that are scheduled together. The next stage starts when they have all finished, or when
 * this one is parked.
 *
 * @param concurrency the most programs that are admitted at once
 * @param reusesSessions whether a program takes the most recently used session
 */
public record Stage(
    Iterator<Program> programs,
    int concurrency,
    Strategy strategy,
    Injector injector,
    boolean reusesSessions,
    StageObserver observer) {}
