package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import isofarm.sandbox.disk.Disk;
import isofarm.sandbox.disk.LossPattern;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * A node with a disk, which executes operations of operations.c that are separated by semicolons.
 */
final class DiskScript {
  /** Each of these files has one page, which is durable. */
  private static final List<String> INITIAL_FILES = List.of("a", "b");

  final Node node;
  final Disk disk;
  final List<String> effects = new ArrayList<>();
  private final Sandbox sandbox;
  private final Path hostDirectory;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  DiskScript(Sandbox sandbox, Path program, String script) throws IOException {
    this.sandbox = sandbox;
    hostDirectory = Files.createTempDirectory(sandbox.getHostPath(Sandbox.DATA_ROOT), "data");
    createInitialFiles(hostDirectory);
    Path directory = Sandbox.DATA_ROOT.resolve(hostDirectory.getFileName());
    List<String> command = new ArrayList<>(List.of(program.toString()));
    Files.createDirectory(hostDirectory.resolveSibling(hostDirectory.getFileName() + "-tmp"));
    String operations =
        script.replace("$DATA", directory.toString()).replace("$TMP", directory + "-tmp");
    command.addAll(List.of(operations.split("; *", -1)));
    node =
        sandbox.addNode(
            new NodeOptions(command, Programs.ENVIRONMENT, directory, output::writeBytes));
    disk = node.attachDisk(directory);
  }

  static void createInitialFiles(Path directory) throws IOException {
    for (String name : INITIAL_FILES) {
      Files.writeString(directory.resolve(name), name.repeat(4096));
    }
  }

  Path getHostDirectory() {
    return hostDirectory;
  }

  /** Runs the script until it ends or for a virtual second, and returns its further output. */
  String runScript() throws Exception {
    if (!node.isRunning()) {
      node.start();
    }
    sandbox.runUntil(() -> !node.isRunning(), sandbox.getNanos() + SECOND);
    String text = output.toString(UTF_8).strip().replace("\n", "; ");
    output.reset();
    return text;
  }

  /** Returns {@link #describeFiles} after a power loss. */
  String losePower(LossPattern pattern) throws IOException {
    disk.schedulePowerLoss(pattern, effects::add);
    disk.recoverFiles();
    return describeFiles();
  }

  String readPermissions(String name) throws IOException {
    return PosixFilePermissions.toString(
        Files.getPosixFilePermissions(hostDirectory.resolve(name)));
  }

  /** Lists the files with their runs of equal bytes, as in {@code log=x10,_2}. "_" is a zero. */
  String describeFiles() throws IOException {
    return describeFiles(hostDirectory);
  }

  static String describeFiles(Path hostDirectory) throws IOException {
    StringJoiner text = new StringJoiner(" ");
    try (Stream<Path> paths = Files.walk(hostDirectory)) {
      for (Path path : paths.skip(1).sorted().toList()) {
        text.add(
            hostDirectory.relativize(path)
                + (Files.isRegularFile(path, NOFOLLOW_LINKS)
                    ? "=" + describeBytes(Files.readAllBytes(path))
                    : Files.isSymbolicLink(path) ? "@" : "/"));
      }
    }
    return text.toString().replaceAll("=([ab])4096(?= |$)", "=$1");
  }

  private static String describeBytes(byte[] bytes) {
    StringJoiner runs = new StringJoiner(",");
    int start = 0;
    for (int index = 1; index <= bytes.length; index++) {
      if (index == bytes.length || bytes[index] != bytes[start]) {
        runs.add((bytes[start] == 0 ? "_" : Character.toString(bytes[start])) + (index - start));
        start = index;
      }
    }
    return runs.toString();
  }
}
