package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.history.step.SandboxSteps;
import isofarm.target.process.TemporaryDirectory;
import isofarm.target.resp.RespInstanceFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes isofarm's JAVA_TOOL_OPTIONS from the environment of a command that starts only without
 * it. Each JVM confirms that variable in its first line of output, which breaks a script that
 * parses {@code java -version} (journal/bug-version-check-never-starts.md). Thread-safe.
 */
final class JavaOptionsControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(JavaOptionsControl.class);

  /** The sandbox then passes its agent as an argument, which prints nothing. */
  private static final List<String> REMOVING_PREFIX =
      List.of("/usr/bin/env", "-u", TemporaryDirectory.JAVA_OPTIONS);

  /** The starts with the variable that must fail after one without it has succeeded. */
  private static final int CONTROL_START_COUNT = 5;

  /** The kinds of start, each of which gets other options. */
  private enum StartKind {
    NATIVE,
    SANDBOX,
    SANDBOX_WITH_AGENT
  }

  /** Has no entry before the first successful start of a kind. */
  private final Map<StartKind, Boolean> needsRemovalByKind = new ConcurrentHashMap<>();

  InstanceFactory createFactory(TargetSpec spec, Launcher launcher) {
    InstanceFactory plain = new RespInstanceFactory(spec, launcher, List.of());
    if (spec.jdbc() != null
        || spec.env().containsKey(TemporaryDirectory.JAVA_OPTIONS)
        || System.getenv(TemporaryDirectory.JAVA_OPTIONS) != null) {
      return plain;
    }
    InstanceFactory removing = new RespInstanceFactory(spec, launcher, REMOVING_PREFIX);
    return new InstanceFactory() {
      @Override
      public Instance startInstance() throws InterruptedException {
        return startInstance(new StartSeed(0));
      }

      @Override
      public Instance startInstance(StartSeed seed) throws InterruptedException {
        return startWithControl(getKind(spec, seed), seed, plain, removing);
      }
    };
  }

  private static StartKind getKind(TargetSpec spec, StartSeed seed) {
    if (!spec.usesSandbox()) {
      return StartKind.NATIVE;
    }
    return SandboxSteps.usesAgent(SandboxSteps.getStartSeed(seed.value()))
        ? StartKind.SANDBOX_WITH_AGENT
        : StartKind.SANDBOX;
  }

  private Instance startWithControl(
      StartKind kind, StartSeed seed, InstanceFactory plain, InstanceFactory removing)
      throws InterruptedException {
    if (!needsRemovalByKind.getOrDefault(kind, false)) {
      try {
        Instance instance = plain.startInstance(seed);
        needsRemovalByKind.putIfAbsent(kind, false);
        return instance;
      } catch (InconclusiveException e) {
        if (isPlainExit(e) && !needsRemovalByKind.containsKey(kind)) {
          runControl(kind, seed, plain, removing);
        }
        if (!needsRemovalByKind.getOrDefault(kind, false)) {
          throw e;
        }
      }
    }
    return removing.startInstance(seed);
  }

  private static boolean isPlainExit(InconclusiveException error) {
    return error instanceof StartExitException
        || (error instanceof StartCrashException crash && crash.isPlainExit());
  }

  /** Decides nothing if the command does not start without the variable either. */
  private void runControl(
      StartKind kind, StartSeed seed, InstanceFactory plain, InstanceFactory removing)
      throws InterruptedException {
    if (!canStart(removing, seed)) {
      return;
    }
    boolean needsRemoval = true;
    for (int offset = 1; needsRemoval && offset <= CONTROL_START_COUNT; offset++) {
      needsRemoval = !canStart(plain, seed.varyStart(offset));
    }
    if (needsRemovalByKind.putIfAbsent(kind, needsRemoval) == null && needsRemoval) {
      LOGGER.debug("kind={} of start succeeds only without JAVA_TOOL_OPTIONS", kind);
    }
  }

  private static boolean canStart(InstanceFactory factory, StartSeed seed)
      throws InterruptedException {
    try {
      factory.startInstance(seed.withRealStart(true)).close();
      return true;
    } catch (InconclusiveException e) {
      return false;
    }
  }
}
