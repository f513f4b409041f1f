package isofarm.target.capture;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.target.InstanceLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recreates the files of an implicit bundle at their absolute paths below a new root, so that
 * relative paths between them hold.
 */
public final class RestoredBuild {
  /** An absolute path in a word, as in {@code --config=/a} or {@code /a.jar:/b/*}. */
  private static final Pattern ABSOLUTE_PATH = Pattern.compile("(?<=^|[:=,@]|^-[A-Za-z])/[^:=,*]+");

  private final BuildManifest manifest;
  private final Path directory;
  private final Path root;

  /** The copies of files, and the directories above them. */
  private final Set<Path> copies = new HashSet<>();

  private RestoredBuild(BuildManifest manifest, Path directory, Path root) {
    this.manifest = manifest;
    this.directory = directory;
    this.root = root;
  }

  /**
   * Returns the target that runs the stored build.
   *
   * @param content the unpacked bundle of {@code spec}
   * @param root an empty directory, which the caller deletes
   * @param limit also bounds the start that checks a build with pinned files
   * @throws InconclusiveException if a pinned file has changed
   */
  public static TargetSpec restoreBuild(
      TargetSpec spec, Path content, Path root, InstanceLimit limit)
      throws IOException, InterruptedException {
    BuildManifest manifest = BuildManifest.readManifest(content);
    Path directory = Path.of(spec.directory());
    List<BuildManifest.Entry> pinned =
        manifest.files().stream().filter(BuildManifest.Entry::isPinned).toList();
    for (BuildManifest.Entry file : pinned) {
      if (!file.isUnchanged(directory)) {
        throw describeChange(file.resolvePath(directory));
      }
    }
    TargetSpec restored = restoreFiles(spec, manifest, content, root);
    // A link or a pattern in an absolute path can lead to new files, although the old ones remain.
    if (pinned.stream().anyMatch(BuildManifest.Entry::isCopied)) {
      Map<Path, BuildManifest.Entry> files = new HashMap<>();
      manifest.files().forEach(file -> files.put(file.resolvePath(directory), file));
      for (Path path :
          EscapeCheck.listOriginals(
              spec, RecordedStart.recordStart(restored, limit), root, unused -> false)) {
        BuildManifest.Entry file = files.get(path);
        if (file == null
            ? !FileKinds.isCredential(path) && !FileKinds.isInSystemDirectory(path)
            : !file.isPinned() && !file.isUnchanged(directory)) {
          throw describeChange(path);
        }
      }
    }
    return restored;
  }

  private static InconclusiveException describeChange(Path file) {
    return new InconclusiveException(
        "the stored build reads %s, which has changed since; set target.bundle to store all of a build"
            .formatted(file));
  }

  static TargetSpec restoreFiles(TargetSpec spec, BuildManifest manifest, Path content, Path root)
      throws IOException {
    // A server that runs as another user must be able to reach its files.
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx--x--x"));
    RestoredBuild build = new RestoredBuild(manifest, Path.of(spec.directory()), root.toRealPath());
    build.createFiles(content);
    return build.relocateTarget(spec);
  }

  /** Links come last, so that no file is written through one. */
  private void createFiles(Path content) throws IOException {
    Map<Path, Path> links = new TreeMap<>();
    for (BuildManifest.Entry file : manifest.files()) {
      Path copy = getCopy(file.path());
      if (file.isCopied()) {
        Files.createDirectories(requireNonNull(copy.getParent()));
        Files.copy(content.resolve(Path.of(file.sha256()).getFileName()), copy);
        Files.setPosixFilePermissions(
            copy, PosixFilePermissions.fromString(file.isExecutable() ? "rwxr-xr-x" : "rw-r--r--"));
        for (Path path = copy; !path.equals(root); path = requireNonNull(path.getParent())) {
          copies.add(path);
        }
      } else if (file.isPinned() || file.isUnchanged(directory)) {
        links.put(copy, file.resolvePath(directory));
      }
    }
    for (String path : manifest.directories()) {
      Files.createDirectories(getCopy(path));
    }
    manifest
        .externalPaths()
        .forEach(path -> links.put(getCopy(path), directory.resolve(path).normalize()));
    manifest.links().forEach((path, target) -> links.put(getCopy(path), getCopy(target)));
    List<Path> created = new ArrayList<>();
    for (Map.Entry<Path, Path> link : links.entrySet()) {
      Path path = link.getKey();
      if (created.stream().noneMatch(path::startsWith)
          && !Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        Files.createDirectories(requireNonNull(path.getParent()));
        created.add(Files.createSymbolicLink(path, link.getValue()));
      }
    }
  }

  private Path getCopy(String path) {
    return Path.of(root.toString(), directory.resolve(path).normalize().toString());
  }

  private TargetSpec relocateTarget(TargetSpec spec) {
    TargetSpec relocated = spec.withLocation(getCopy(""), this::relocateWord);
    Map<String, String> environment = new TreeMap<>(spec.env());
    environment.replaceAll((name, value) -> relocateWord(value));
    // Each directory of the recorded and of the present PATH is searched in the copy first.
    String searchPath = getSearchPath(spec);
    List<String> copiedPath = new ArrayList<>();
    requireNonNullElse(manifest.programDirectories(), List.<String>of())
        .forEach(entry -> copiedPath.add(getCopy(entry).toString()));
    for (String entry : searchPath.split(":", -1)) {
      if (entry.startsWith("/") && holdsCopy(getCopy(entry))) {
        copiedPath.add(getCopy(entry).toString());
      }
    }
    if (manifest.programDirectories() == null) {
      copiedPath.addAll(
          listDirectories(file -> Files.isExecutable(file) && !FileKinds.isLibrary(file)));
    }
    prependPath(environment, "PATH", copiedPath, searchPath);
    prependPath(
        environment,
        "LD_LIBRARY_PATH",
        listDirectories(FileKinds::isLibrary),
        environment.getOrDefault(
            "LD_LIBRARY_PATH", System.getenv().getOrDefault("LD_LIBRARY_PATH", "")));
    return relocated.withEnvironment(environment);
  }

  static String getSearchPath(TargetSpec spec) {
    return spec.env().getOrDefault("PATH", System.getenv().getOrDefault("PATH", ""));
  }

  /** Returns the directories of the used copies that {@code filter} accepts. */
  private List<String> listDirectories(Predicate<Path> filter) {
    return manifest.files().stream()
        .filter(file -> file.isCopied() && file.isUsed())
        .map(file -> getCopy(file.path()))
        .filter(filter)
        .map(file -> String.valueOf(file.getParent()))
        .distinct()
        .toList();
  }

  private static void prependPath(
      Map<String, String> environment, String name, List<String> entries, String rest) {
    if (!entries.isEmpty()) {
      environment.put(name, String.join(":", entries) + (rest.isEmpty() ? "" : ":" + rest));
    }
  }

  private String relocateWord(String word) {
    return ABSOLUTE_PATH
        .matcher(word)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    (holdsCopy(getCopy(match.group())) ? root : "") + match.group()));
  }

  /** A link to a runtime counts if it lies among copies, as that of a virtual environment does. */
  private boolean holdsCopy(Path path) {
    try {
      Path parent = path.getParent();
      return copies.contains(path.toRealPath())
          || (Files.isSymbolicLink(path)
              && FileKinds.isInterpreter(path)
              && parent != null
              && copies.contains(parent.resolveSibling("pyvenv.cfg")));
    } catch (IOException e) {
      return false; // The bundle has nothing at this path.
    }
  }
}
