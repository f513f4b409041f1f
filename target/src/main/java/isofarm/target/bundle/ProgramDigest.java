package isofarm.target.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.config.TargetSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.FileUtils;

/**
 * Identifies a build without a bundle by the contents of its files: the executables and libraries
 * that its processes map, the files that their command lines name, the files beside those and in
 * the working directory, and the code on an interpreter's search path. An unrelated file only makes
 * an unchanged build count as changed.
 */
public final class ProgramDigest {
  private static final int DIGIT_COUNT = 16;
  private static final long MAX_SIBLING_BYTES = 64 << 20;

  /** A line of {@code /proc/PID/maps} with execute permission; the group is its path. */
  private static final Pattern CODE_MAPPING = Pattern.compile("(?m)^\\S+ ..x. [^/\\n]*(/.*)$");

  /**
   * An entry of {@code /proc/PID/environ} with an interpreter's search path, which is the group.
   */
  private static final Pattern SEARCH_PATH =
      Pattern.compile("(?:^|\0)(?:CLASSPATH|NODE_PATH|PERL5LIB|PYTHONPATH|RUBYLIB)=([^\0]+)");

  private static final Pattern CODE_NAME =
      Pattern.compile(".*\\.(class|egg|jar|[cm]?js|pm|py|rb|ts|whl|zip)");
  private static final Pattern IGNORED_NAME = Pattern.compile("\\..*|.*\\.(log|out|err|pid|md)");
  private static final Pattern CAMPAIGN_KEY = Pattern.compile("\\btarget\"?:");

  private final Set<File> files = new HashSet<>();

  private ProgramDigest() {}

  /**
   * Returns the digest of the running instance of {@code spec} that has {@code processIds}.
   *
   * @param startTime precedes the instance's start; a file modified after it is the target's output
   */
  public static String computeDigest(TargetSpec spec, List<Long> processIds, Instant startTime) {
    ProgramDigest digest = new ProgramDigest();
    File directory = new File(spec.directory());
    digest.addDirectory(directory, /* isRecursive= */ false);
    // A launcher script that calls exec is in no process's command line.
    digest.addCommand(directory, spec.command());
    for (long processId : processIds) {
      File process = new File("/proc/" + processId);
      CODE_MAPPING
          .matcher(readText(new File(process, "maps")))
          .results()
          .forEach(match -> digest.files.add(new File(match.group(1))));
      digest.addCommand(
          new File(process, "cwd"), List.of(readText(new File(process, "cmdline")).split("\0")));
      SEARCH_PATH
          .matcher(readText(new File(process, "environ")))
          .results()
          .flatMap(match -> Stream.of(match.group(1).replace("*", ".").split(":", -1)))
          .filter(name -> !name.isEmpty())
          .forEach(name -> digest.addCode(resolveFile(new File(process, "cwd"), name)));
    }
    Set<String> checksums = new TreeSet<>();
    digest.files.stream()
        .filter(file -> file.isFile() && file.lastModified() < startTime.toEpochMilli())
        .forEach(file -> checksums.add(computeChecksum(file)));
    return DigestUtils.sha256Hex(checksums.toString()).substring(0, DIGIT_COUNT);
  }

  private void addCommand(File directory, List<String> words) {
    boolean isClassPath = false;
    for (String word : words) {
      for (String name : word.replace("/*", "/").split("[:=]", -1)) {
        File file = resolveFile(directory, name);
        if (isClassPath && file.isDirectory()) {
          addDirectory(file, /* isRecursive= */ true);
        } else if (file.isFile() && !IGNORED_NAME.matcher(file.getName()).matches()) {
          files.add(file);
          Stream.ofNullable(file.getParentFile())
              .filter(parent -> !isSystemDirectory(parent))
              .forEach(parent -> addDirectory(parent, /* isRecursive= */ false));
        }
      }
      isClassPath = List.of("-cp", "-classpath", "--class-path").contains(word);
    }
  }

  /** Python packages are traversed even without {@code isRecursive}. */
  private void addDirectory(File directory, boolean isRecursive) {
    for (File file : Stream.ofNullable(directory.listFiles()).flatMap(Stream::of).toList()) {
      if (file.isDirectory()) {
        if (!FileUtils.isSymlink(file) && (isRecursive || new File(file, "__init__.py").exists())) {
          addDirectory(file, isRecursive);
        }
      } else if (file.isFile()
          && file.length() <= MAX_SIBLING_BYTES
          && !IGNORED_NAME.matcher(file.getName()).matches()
          && !isCampaignFile(file)) {
        files.add(file);
      }
    }
  }

  /** Omits the exported scripts of a report, which change with every campaign. */
  private void addCode(File file) {
    if (file.isFile() && CODE_NAME.matcher(file.getName()).matches()) {
      files.add(file);
    } else if (!file.getName().equals("exports")
        || !new File(file.getParentFile(), "report.json").exists()) {
      Stream.ofNullable(file.listFiles())
          .flatMap(Stream::of)
          .filter(child -> !child.isHidden() && (child.isFile() || !FileUtils.isSymlink(child)))
          .forEach(this::addCode);
    }
  }

  private static File resolveFile(File directory, String name) {
    return name.startsWith("/") ? new File(name) : new File(directory, name);
  }

  private static boolean isSystemDirectory(File directory) {
    return directory.getPath().matches("(/usr(/local)?)?/s?bin|/etc|/tmp|/usr/share/java");
  }

  private static boolean isCampaignFile(File file) {
    return file.getName().matches(".*\\.ya?ml") && CAMPAIGN_KEY.matcher(readText(file)).find();
  }

  /** Returns the empty string if {@code file} is unreadable, as after the exit of its process. */
  private static String readText(File file) {
    try {
      return new String(Files.readAllBytes(file.toPath()), UTF_8);
    } catch (IOException e) {
      return "";
    }
  }

  /** The modification time replaces the checksum of an unreadable file. */
  private static String computeChecksum(File file) {
    try {
      return file.length() + ":" + FileUtils.checksum(file, new CRC32C()).getValue();
    } catch (IOException | IllegalArgumentException e) {
      return file.length() + ":" + file.lastModified();
    }
  }
}
