package isofarm.target.sandbox;

import isofarm.config.TargetSpec;
import isofarm.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides where a target's own files appear in a sandbox, which has a private /tmp. */
final class GuestPaths {
  /** The path of a bundle differs between workers, and would change the execution. */
  private static final Path BUNDLE_DIRECTORY = Path.of("/tmp/bundle");

  private static final Pattern TEMPORARY_PATH =
      Pattern.compile("(?:/var)?/tmp/[^/:\\x00]+|/dev/shm/[^/:\\x00]+");

  private final TargetSpec spec;
  private final Path hostDirectory;

  /** {@code hostDirectory} is the working directory of native commands. */
  GuestPaths(TargetSpec spec, Path hostDirectory) {
    this.spec = spec;
    this.hostDirectory = hostDirectory;
  }

  Path getWorkingDirectory() {
    return spec.bundle() == null ? hostDirectory : BUNDLE_DIRECTORY;
  }

  List<String> relocateWords(List<String> words) {
    return words.stream()
        .map(
            word ->
                word.startsWith(hostDirectory + "/")
                    ? getWorkingDirectory() + word.substring(hostDirectory.toString().length())
                    : word)
        .toList();
  }

  /**
   * Adds the bundle, and each entry of the host's /tmp under which {@code words} or the environment
   * name a file. A program there may need its siblings too.
   */
  SandboxOptions addMounts(SandboxOptions options, List<String> words) {
    List<Path> sharedPaths =
        Stream.of(
                List.of(getWorkingDirectory().toString()),
                relocateWords(words),
                spec.env().values(),
                SandboxHost.createEnvironment().values())
            .flatMap(Collection::stream)
            .flatMap(word -> TEMPORARY_PATH.matcher(word).results())
            .map(match -> Path.of(match.group()))
            .toList();
    SandboxOptions shared = options.withSharedPaths(sharedPaths);
    return spec.bundle() == null ? shared : shared.withMount(hostDirectory, BUNDLE_DIRECTORY);
  }
}
