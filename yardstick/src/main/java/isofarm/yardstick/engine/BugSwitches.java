package isofarm.yardstick.engine;

import isofarm.yardstick.server.ServerOptions;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** The enabled bugs of one engine, and the commit count that activates the late ones. */
final class BugSwitches {
  /** The status that a shell reports for SIGABRT. */
  private static final int ABORT_STATUS = 134;

  private final Set<InjectedBug> enabledBugs = EnumSet.noneOf(InjectedBug.class);
  private final int commitThreshold;
  private long commitCount;

  BugSwitches(ServerOptions options) {
    commitThreshold = options.commitThreshold();
    for (InjectedBug bug : InjectedBug.values()) {
      if (options.bugNames().contains(bug.getName())) {
        enabledBugs.add(bug);
      }
    }
    if (enabledBugs.size() != options.bugNames().size()) {
      throw new IllegalArgumentException("unknown or repeated bug in " + options.bugNames());
    }
  }

  boolean isEnabled(InjectedBug bug) {
    return enabledBugs.contains(bug);
  }

  boolean isEnabledByCoinToss(InjectedBug bug) {
    return isEnabled(bug) && ThreadLocalRandom.current().nextBoolean();
  }

  boolean isEnabledAfterThreshold(InjectedBug bug) {
    return commitCount >= commitThreshold && isEnabled(bug);
  }

  /** Counts a commit that wrote at least one key. */
  void countCommit() {
    commitCount++;
  }

  void resetCommitCount() {
    commitCount = 0;
  }

  void crashIfEnabled(InjectedBug bug, String assertion) {
    if (isEnabled(bug)) {
      System.err.println("FATAL: assertion failed: " + assertion);
      Runtime.getRuntime().halt(ABORT_STATUS);
    }
  }
}
