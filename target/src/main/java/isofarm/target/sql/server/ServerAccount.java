package isofarm.target.sql.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The operating-system account of a server: the current one, or nobody if that is root, which
 * PostgreSQL refuses to run as.
 */
final class ServerAccount {
  private static final int NOBODY = 65_534;

  private static final List<String> SWITCH_USER =
      List.of("setpriv", "--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups");

  /** In ascending order of privilege. Docker's default capability set has only the second. */
  private static final List<String> PATH_CAPABILITIES = List.of("dac_read_search", "dac_override");

  private final List<String> commandPrefix;

  private ServerAccount(List<String> commandPrefix) {
    this.commandPrefix = commandPrefix;
  }

  /**
   * Returns the least privileged account that can reach all of {@code paths}. A path under a
   * private directory such as /root needs a capability.
   *
   * @param ownFile a file that this process created
   */
  static ServerAccount chooseAccount(Path ownFile, List<String> paths)
      throws IOException, InterruptedException {
    if (!belongsToRoot(ownFile)) {
      return new ServerAccount(List.of());
    }
    List<ServerAccount> candidates = new ArrayList<>(List.of(new ServerAccount(SWITCH_USER)));
    for (String capability : PATH_CAPABILITIES) {
      List<String> prefix = new ArrayList<>(SWITCH_USER);
      // Without this security bit, access(2) ignores the capabilities of a user other than root.
      prefix.add("--securebits=+no_setuid_fixup");
      prefix.addAll(List.of("--inh-caps=+" + capability, "--ambient-caps=+" + capability));
      candidates.add(new ServerAccount(prefix));
    }
    for (ServerAccount candidate : candidates) {
      if (candidate.canReachPaths(paths)) {
        return candidate;
      }
    }
    throw new IOException(
        "as root, isofarm runs SQL servers as user %d, which cannot reach all of %s"
            .formatted(NOBODY, paths));
  }

  private boolean canReachPaths(List<String> paths) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("stat", "--dereference", "--"));
    command.addAll(paths);
    return new ProcessBuilder(wrapCommand(command))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  /** The JDK's UnixSystem reports uid 0 for any user without a passwd entry, as in containers. */
  private static boolean belongsToRoot(Path file) throws IOException {
    return Files.getAttribute(file, "unix:uid").equals(0);
  }

  /** Makes {@code file}, which this process created, belong to the account. */
  static void transferOwnership(Path file) throws IOException {
    if (belongsToRoot(file)) {
      Files.setAttribute(file, "unix:uid", NOBODY);
      Files.setAttribute(file, "unix:gid", NOBODY);
    }
  }

  /** Returns a command that runs {@code command} under this account. */
  List<String> wrapCommand(List<String> command) {
    return Stream.concat(commandPrefix.stream(), command.stream()).toList();
  }
}
