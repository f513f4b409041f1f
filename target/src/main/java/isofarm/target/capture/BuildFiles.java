package isofarm.target.capture;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import isofarm.base.InconclusiveException;
import isofarm.config.TargetSpec;
import isofarm.target.capture.RecordedStart.RunningProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.FilenameUtils;

/** Selects the files of a build from a recorded start. All its paths are real. */
final class BuildFiles {
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** A directory with more entries below it holds more than one program. */
  private static final int MAX_PROJECT_ENTRY_COUNT = 20_000;

  /** Above this size, the libraries of a directory are those of a whole installation. */
  private static final long MAX_SIBLING_BYTES = 64 << 20;

  private static final Set<String> CLASS_PATH_OPTIONS =
      Set.of("-cp", "-classpath", "--class-path", "-p", "--module-path");

  /** By variable, the types of the files that an interpreter loads from below its directories. */
  private static final Map<String, Set<String>> TYPES_BY_SEARCH_PATH =
      Map.of(
          "CLASSPATH", Set.of("class"),
          "NODE_PATH", Set.of("cjs", "js", "mjs", "node"),
          "PERL5LIB", Set.of("pm", "so"),
          "PYTHONPATH", Set.of("py", "so"),
          "RUBYLIB", Set.of("rb", "so"));

  /** The languages whose programs load modules from the directories below their own. */
  private static final Set<String> MODULE_TYPES =
      Set.of("cjs", "js", "lua", "mjs", "php", "pm", "py", "rb", "ts");

  private static final Pattern COMPILED_PYTHON =
      Pattern.compile("(.*)/__pycache__/([^/.]+)\\.[^/]*pyc");

  /** The files that the target has read, or that its command names. */
  final NavigableSet<Path> usedFiles = new TreeSet<>();

  /** Those, and the code that the target may load later. */
  final NavigableSet<Path> files = new TreeSet<>();

  /** The runtimes outside the system's directories, which the target may find by relative paths. */
  final NavigableSet<Path> runtimes = new TreeSet<>();

  /** The symbolic links that lead to all of these, with their real targets. */
  final SortedMap<Path, Path> links = new TreeMap<>();

  /** The directories below the working directory that the target lists or writes to. */
  final NavigableSet<Path> directories = new TreeSet<>();

  /** The files that a setting names by an absolute path, which a restored build does not change. */
  final Set<Path> settingFiles = new HashSet<>();

  /** The directories below the working directory that the target lists. */
  final NavigableSet<Path> listedDirectories = new TreeSet<>();

  private final RecordedStart start;
  private final Path workingDirectory;
  private final Predicate<Path> isExcluded;
  private final Set<Path> outputFiles = new HashSet<>();
  private int entryCount;

  BuildFiles(TargetSpec spec, RecordedStart start, Predicate<Path> isExcluded) throws IOException {
    this.start = start;
    this.isExcluded = isExcluded;
    workingDirectory = addLinks(Path.of(spec.directory()));
    for (Path path : start.writtenPaths()) {
      if (Files.exists(path) && !FileKinds.isVirtual(path)) {
        outputFiles.add(path.toFile().getCanonicalFile().toPath());
        addDirectory(requireNonNull(path.getParent()));
      }
    }
    addReadFiles();
    addNamedFiles(workingDirectory, listWords(spec));
    for (RunningProcess process : start.processes()) {
      addUsedFile(process.executable(), /* includesSystem= */ true);
      addNamedFiles(process.directory(), process.arguments());
    }
    addSettingFiles(spec);
    addApplicationImages();
    addSiblings();
    for (RunningProcess process : start.processes()) {
      addSearchPaths(process);
    }
  }

  /**
   * Returns the unopened files that the build names: its later code, and data files. Only the
   * former are in {@link #files}.
   */
  NavigableSet<Path> listNamedFiles(TargetSpec spec) throws IOException {
    List<Path> ownFiles = usedFiles.stream().filter(file -> !isSystemFile(file)).toList();
    Set<Path> candidates = new TreeSet<>(files);
    for (Path directory : ownFiles.stream().map(Path::getParent).distinct().toList()) {
      listData(requireNonNull(directory), /* isRecursive= */ false, candidates);
    }
    listData(workingDirectory, isProjectDirectory(workingDirectory), candidates);
    candidates.removeAll(usedFiles);
    List<String> words = listWords(spec);
    words.addAll(spec.env().values());
    words.addAll(spec.settings().values());
    return FileReferences.findNamedFiles(candidates, words, ownFiles);
  }

  private void listData(Path directory, boolean isRecursive, Set<Path> data) {
    for (File child : requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      Path path = child.toPath();
      if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
        if (child.canRead()
            && child.length() <= MAX_SIBLING_BYTES
            && !FileKinds.isCode(path)
            && !isOutput(path)
            && !isExcluded.test(path)) {
          data.add(path);
        }
      } else if (isRecursive && isSearchedDirectory(path)) {
        listData(path, isRecursive, data);
      }
    }
  }

  /**
   * The system's libraries can hold the engine of a native server, but not that of a script. A
   * server in a package's own directory needs that package's other programs and data.
   */
  private void addReadFiles() throws IOException {
    boolean isNative = false;
    Set<String> packageNames = new HashSet<>();
    for (RunningProcess process : start.processes()) {
      if (FileKinds.findRuntime(process.executable()).isEmpty()) {
        isNative = true;
        FileKinds.findPackageName(process.executable()).ifPresent(packageNames::add);
      }
    }
    for (Path path : start.readPaths()) {
      Matcher compiled = COMPILED_PYTHON.matcher(path.toString());
      if (compiled.matches()) {
        addUsedFile(Path.of(compiled.group(1), compiled.group(2) + ".py"), false);
      } else if (Files.isDirectory(path)) {
        addDirectory(path);
        Path listed = path.toFile().getCanonicalFile().toPath();
        // The working directory gains reports, and an interpreter lists it whatever it loads.
        if (listed.startsWith(workingDirectory) && !listed.equals(workingDirectory)) {
          listedDirectories.add(listed);
        }
      } else {
        addUsedFile(
            path,
            (isNative && FileKinds.isLibrary(path))
                || FileKinds.isProgramConfiguration(path)
                || FileKinds.findPackageName(path).filter(packageNames::contains).isPresent());
      }
    }
  }

  private static List<String> listWords(TargetSpec spec) {
    List<String> words = new ArrayList<>(spec.command());
    words.addAll(listSettingWords(spec));
    return words;
  }

  /** Returns the listed values of settings, and the words of the command that they give. */
  private static List<String> listSettingWords(TargetSpec spec) {
    List<String> words = new ArrayList<>();
    spec.alternatives()
        .forEach(
            (name, values) -> {
              String placeholder = "{setting:" + name + "}";
              for (String value : values) {
                words.add(value);
                spec.command().stream()
                    .filter(word -> word.contains(placeholder))
                    .forEach(word -> words.add(word.replace(placeholder, value)));
              }
            });
    return words;
  }

  /** The start of the copy has only the first value of each setting. */
  private void addSettingFiles(TargetSpec spec) throws IOException {
    for (String word : listSettingWords(spec)) {
      for (String name : word.split("[:=,]", -1)) {
        if (name.startsWith("/")) {
          addFile(Path.of(name), /* includesSystem= */ true).ifPresent(settingFiles::add);
        }
      }
    }
  }

  /** A JVM opens most files of its image only when it needs them. */
  private void addApplicationImages() throws IOException {
    for (RunningProcess process : start.processes()) {
      Optional<Path> image = JavaImages.findImage(process.executable());
      if (image.isPresent() && JavaImages.hasApplicationModules(image.get())) {
        for (File file : FileUtils.listFiles(image.get().toFile(), null, /* recursive= */ true)) {
          if (!file.toPath().startsWith(image.get().resolve("legal"))) {
            addUsedFile(file.toPath(), /* includesSystem= */ true);
          }
        }
      }
    }
  }

  private void addNamedFiles(Path directory, List<String> words) throws IOException {
    for (String word : words) {
      for (String name : word.split("[:=,]", -1)) {
        addUsedFile(directory.resolve(name), /* includesSystem= */ true);
      }
    }
  }

  private void addUsedFile(Path path, boolean includesSystem) throws IOException {
    addFile(path, includesSystem).ifPresent(usedFiles::add);
  }

  /** Returns the real path of {@code path}, if it is a file of the build. */
  private Optional<Path> addFile(Path path, boolean includesSystem) throws IOException {
    if (FileKinds.isVirtual(path) || !Files.isRegularFile(path) || !Files.isReadable(path)) {
      return Optional.empty();
    }
    Path file = path.toFile().getCanonicalFile().toPath();
    Optional<Path> runtime = FileKinds.findRuntime(file);
    if (runtime.isPresent() || (!includesSystem && isSystemFile(file))) {
      // The interpreter of a virtual environment is a link to that of the system.
      if (!FileKinds.isInSystemDirectory(path)) {
        runtimes.add(runtime.orElse(file));
        addLinks(path);
      }
      return Optional.empty();
    }
    if (isOutput(file) || FileKinds.isVirtual(file) || file.toString().contains("/.git/")) {
      return Optional.empty();
    }
    files.add(addLinks(path));
    return Optional.of(file);
  }

  /** A project can lie in a directory of the system, as is usual in containers. */
  private boolean isSystemFile(Path file) {
    return FileKinds.isInSystemDirectory(file)
        && !(FileKinds.isInSystemDirectory(workingDirectory) && file.startsWith(workingDirectory));
  }

  /** A file that was renamed into its place has only its modification time to show for it. */
  private boolean isOutput(Path file) {
    Instant modified = Instant.ofEpochMilli(file.toFile().lastModified());
    return outputFiles.contains(file)
        || (modified.isAfter(start.time()) && modified.isBefore(Instant.now()));
  }

  private void addDirectory(Path path) throws IOException {
    if (!FileKinds.isVirtual(path)
        && path.toFile().getCanonicalFile().toPath().startsWith(workingDirectory)) {
      directories.add(addLinks(path));
    }
  }

  /** Adds, beside and below each used file of code, the files of its type. */
  private void addSiblings() throws IOException {
    Set<List<Object>> visited = new HashSet<>();
    for (Path file : usedFiles) {
      Path directory = requireNonNull(file.getParent());
      String type = getType(file);
      if (!type.isEmpty()
          && FileKinds.isCode(file)
          && !isSystemFile(file)
          && visited.add(List.of(directory, type))) {
        List<Path> siblings = new ArrayList<>();
        boolean isProject = MODULE_TYPES.contains(type) && isProjectDirectory(directory);
        listCode(
            directory,
            child -> isProject || (type.equals("py") && Files.exists(child.resolve("__init__.py"))),
            siblings);
        siblings.removeIf(each -> !getType(each).equals(type));
        if (siblings.stream().mapToLong(each -> each.toFile().length()).sum()
            <= MAX_SIBLING_BYTES) {
          addFiles(siblings);
        }
      }
    }
  }

  private boolean isProjectDirectory(Path directory) {
    Deque<Path> pending = new ArrayDeque<>(List.of(directory));
    int count = 0;
    while (!pending.isEmpty() && count <= MAX_PROJECT_ENTRY_COUNT) {
      File[] children = pending.remove().toFile().listFiles();
      for (File child : requireNonNullElse(children, new File[0])) {
        count++;
        if (isSearchedDirectory(child.toPath())) {
          pending.add(child.toPath());
        }
      }
    }
    return count <= MAX_PROJECT_ENTRY_COUNT
        && !directory.equals(Path.of(System.getProperty("user.home")));
  }

  /** The exported scripts of a report change with every campaign. */
  private boolean isSearchedDirectory(Path path) {
    return Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
        && !path.toFile().isHidden()
        && !Files.exists(path.resolve("report.json"))
        && !isExcluded.test(path);
  }

  private static String getType(Path file) {
    return FileKinds.isLibrary(file) ? "so" : FilenameUtils.getExtension(file.toString());
  }

  private void addSearchPaths(RunningProcess process) throws IOException {
    for (int index = 1; index < process.arguments().size(); index++) {
      if (CLASS_PATH_OPTIONS.contains(process.arguments().get(index - 1))
          && process.executable().endsWith("java")) {
        addSearchPath(process.directory(), process.arguments().get(index), Set.of("class"));
      }
    }
    for (String variable : process.environment()) {
      String[] nameAndValue = variable.split("=", 2);
      Set<String> types = TYPES_BY_SEARCH_PATH.get(nameAndValue[0]);
      if (types != null && nameAndValue.length == 2) {
        addSearchPath(process.directory(), nameAndValue[1], types);
      }
    }
  }

  /** An entry is an archive, a directory, or a directory of jars if it ends with an asterisk. */
  private void addSearchPath(Path directory, String searchPath, Set<String> types)
      throws IOException {
    for (String name : searchPath.split(":", -1)) {
      boolean isWildcard = name.endsWith("*");
      Path entry = directory.resolve(name.replaceFirst("\\*$", ""));
      List<Path> code = new ArrayList<>();
      if (!name.isEmpty() && Files.isDirectory(entry) && !isSystemFile(entry.toRealPath())) {
        listCode(entry, unused -> !isWildcard, code);
      }
      code.removeIf(each -> !(isWildcard ? Set.of("jar") : types).contains(getType(each)));
      code.add(entry);
      addFiles(code);
    }
  }

  private void addFiles(List<Path> paths) throws IOException {
    for (Path path : paths) {
      var unused = addFile(path, /* includesSystem= */ false);
    }
  }

  /** Appends to {@code code}, and descends into the directories that {@code isPackage} accepts. */
  private void listCode(Path directory, Predicate<Path> isPackage, List<Path> code)
      throws IOException {
    for (File entry : requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      Path child = entry.toPath();
      if (++entryCount > MAX_ENTRY_COUNT) {
        throw new InconclusiveException(
            "the directories of its code have more than " + MAX_ENTRY_COUNT + " entries");
      }
      if (Files.isHidden(child)) {
        continue;
      }
      if (Files.isRegularFile(child) && FileKinds.isCode(child)) {
        code.add(child);
      } else if (isSearchedDirectory(child) && isPackage.test(child)) {
        listCode(child, isPackage, code);
      }
    }
  }

  /** Records the symbolic links on the absolute {@code path}, and returns its real path. */
  private Path addLinks(Path path) throws IOException {
    Path current = requireNonNull(path.getRoot());
    for (Path name : path) {
      Path next = current.resolve(name).normalize();
      if (Files.isSymbolicLink(next)) {
        current = addLinks(current.resolve(Files.readSymbolicLink(next)));
        links.put(next, current);
      } else {
        current = next;
      }
    }
    return current;
  }
}
