package isofarm.target;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.Secrets;
import isofarm.config.SettingReader;
import isofarm.config.TargetSpec;
import isofarm.target.process.ProcessLauncher;
import isofarm.target.resp.RespInstanceFactory;
import isofarm.target.sandbox.SandboxLauncher;
import isofarm.target.sql.AttachedSqlServer;
import isofarm.target.sql.SqlInstanceFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the protocol adapter for a {@link TargetSpec}. */
public final class Targets {
  /** Long enough for a server that is stopped at a breakpoint. */
  private static final Duration ATTACHED_STATEMENT_TIMEOUT = Duration.ofDays(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(Targets.class);

  private Targets() {}

  /** Opens a target whose instances are under the system's temporary directory. */
  public static Target openTemporaryTarget(TargetSpec spec) {
    return openTarget(spec, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Opens a target whose instances have temporary directories under {@code workDirectory}. */
  public static Target openTarget(TargetSpec spec, Path workDirectory) {
    return openTarget(spec, workDirectory, false);
  }

  /**
   * Opens a target whose instances have directories under {@code workDirectory}.
   *
   * @param keepsData whether the directory and the log of an instance remain after it stops
   */
  public static Target openTarget(TargetSpec spec, Path workDirectory, boolean keepsData) {
    return openTarget(spec, new ProcessLauncher(spec, workDirectory, keepsData));
  }

  /** Opens a target with {@link ProcessLauncher#setBuildId}. */
  public static Target openBuild(TargetSpec spec, Path workDirectory, String buildId) {
    ProcessLauncher launcher = new ProcessLauncher(spec, workDirectory, false);
    launcher.setBuildId(buildId);
    return openTarget(spec, launcher);
  }

  /** Opens a target that keeps its data, and whose instances can write their core files. */
  public static Target openTargetForCores(TargetSpec spec, Path workDirectory) {
    ProcessLauncher launcher = new ProcessLauncher(spec, workDirectory, true);
    launcher.enableParentShell();
    return openTarget(spec, launcher);
  }

  /** Opens a temporary target with {@link ProcessLauncher#enableRedirection}. */
  public static Target openRedirectedTarget(TargetSpec spec) {
    ProcessLauncher launcher =
        new ProcessLauncher(spec, Path.of(System.getProperty("java.io.tmpdir")), false);
    launcher.enableRedirection();
    return openTarget(spec, launcher);
  }

  /** Opens a target that takes over {@code launcher}. */
  public static Target openTarget(TargetSpec spec, ProcessLauncher launcher) {
    SandboxLauncher sandboxes = new SandboxLauncher(launcher);
    JavaOptionsControl javaOptions = new JavaOptionsControl();
    // Settings such as a page size affect the template directory that a SQL factory keeps.
    Map<List<?>, InstanceFactory> sqlFactories = new ConcurrentHashMap<>();
    Function<TargetSpec, InstanceFactory> factories =
        selected -> {
          TargetSpec resolved = Secrets.resolveReferences(selected, System.getenv());
          return spec.protocol().isSql()
              ? sqlFactories.computeIfAbsent(
                  List.of(resolved.settings(), resolved.statementTimeout(), resolved.usesSandbox()),
                  unused ->
                      resolved.usesSandbox()
                          ? new SqlInstanceFactory(resolved, sandboxes)
                          : new SqlInstanceFactory(resolved, launcher))
              : javaOptions.createFactory(resolved, resolved.usesSandbox() ? sandboxes : launcher);
        };
    return new Target(
        spec, factories, sandboxes::close, new InstanceLimit(spec.getMaxInstanceCount()));
  }

  /**
   * Returns a target whose instances are connections to a server that the user started. Use one
   * instance at a time.
   *
   * @param resetsData whether each instance begins with RESET, which removes all of the server's
   *     keys
   */
  public static Target attachTarget(
      TargetSpec spec, InetSocketAddress address, boolean resetsData) {
    InstanceFactory factory =
        !spec.protocol().isSql()
            ? () ->
                RespInstanceFactory.attachInstance(address, ATTACHED_STATEMENT_TIMEOUT, resetsData)
            : new AttachedSqlServer(
                spec.protocol(),
                AttachedSqlServer.readEndpoint(spec.protocol(), address),
                ATTACHED_STATEMENT_TIMEOUT,
                resetsData);
    // With this limit a pool closes an idle instance, and its open transactions, before the next.
    return new Target(spec, unused -> factory, () -> {}, new InstanceLimit(1));
  }

  /**
   * Asks a temporary instance of {@code spec} for the Boolean setting {@code name}. A machine that
   * only submits campaigns may lack the server, and gets the declared value.
   */
  public static boolean querySetting(TargetSpec spec, String name) {
    try (ProcessLauncher launcher =
        new ProcessLauncher(spec, Path.of(System.getProperty("java.io.tmpdir")), false)) {
      return new SqlInstanceFactory(launcher.getSpec(), launcher).querySetting(name);
    } catch (InvalidInputException | InconclusiveException e) {
      LOGGER.warn(
          "cannot ask the server for {}, so target.settings decides the model: {}",
          name,
          e.getMessage());
      return SettingReader.DECLARED.isSettingEnabled(spec, name);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InconclusiveException("interrupted while reading " + name, e);
    }
  }
}
