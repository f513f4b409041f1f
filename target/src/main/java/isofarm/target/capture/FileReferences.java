package isofarm.target.capture;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.FilenameUtils;

/** Finds the files whose names occur in a build, and which it may therefore open later. */
final class FileReferences {
  private static final long MAX_SCANNED_BYTES = 16 << 20;

  private static final Pattern WORD = Pattern.compile("[\\w.-]+");

  /** The modules that a program loads by the name of their directory. */
  private static final Set<String> PACKAGE_MODULES = Set.of("__init__", "index", "init");

  private final Map<String, List<Path>> candidatesByName = new HashMap<>();
  private final NavigableSet<Path> namedFiles = new TreeSet<>();
  private final Deque<Path> unscannedFiles = new ArrayDeque<>();

  private FileReferences() {}

  /**
   * Returns those of {@code candidates} that {@code words} or {@code usedFiles} name, directly or
   * through other code.
   */
  static NavigableSet<Path> findNamedFiles(
      Collection<Path> candidates, List<String> words, Collection<Path> usedFiles)
      throws IOException {
    FileReferences references = new FileReferences();
    candidates.forEach(references::addCandidate);
    words.forEach(references::scanText);
    references.unscannedFiles.addAll(usedFiles);
    while (!references.unscannedFiles.isEmpty() && !references.candidatesByName.isEmpty()) {
      Path file = references.unscannedFiles.remove();
      try {
        if (Files.size(file) <= MAX_SCANNED_BYTES) {
          references.scanText(new String(Files.readAllBytes(file), ISO_8859_1));
        }
      } catch (NoSuchFileException e) {
        references.namedFiles.remove(file);
      }
    }
    return references.namedFiles;
  }

  /** A module is named without its extension. */
  private void addCandidate(Path file) {
    String name = String.valueOf(file.getFileName());
    if (FileKinds.isCode(file)) {
      name = FilenameUtils.getBaseName(name);
      name = PACKAGE_MODULES.contains(name) ? file.toFile().getParentFile().getName() : name;
    }
    candidatesByName.computeIfAbsent(name, unused -> new ArrayList<>()).add(file);
  }

  private void scanText(String text) {
    Matcher matcher = WORD.matcher(text);
    while (matcher.find()) {
      String word = matcher.group();
      addNamedFiles(word);
      if (word.indexOf('.') >= 0) {
        List.of(word.split("\\.", -1)).forEach(this::addNamedFiles);
      }
    }
  }

  private void addNamedFiles(String name) {
    List<Path> files = candidatesByName.remove(name);
    if (files != null) {
      namedFiles.addAll(files);
      files.stream().filter(FileKinds::isCode).forEach(unscannedFiles::add);
    }
  }
}
