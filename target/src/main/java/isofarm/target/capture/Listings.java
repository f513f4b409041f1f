package isofarm.target.capture;

import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FilenameUtils;

/**
 * Describes a directory among whose entries a target chooses, such as {@code conf.d} or {@code
 * releases}. Only the entries of a used type count, so that a log file changes nothing.
 */
final class Listings {
  private static final String DIRECTORY_TYPE = "/";

  private Listings() {}

  /** Returns the entries of {@code directory} that have the type of one on a used path. */
  static List<String> listChoices(Path directory, Collection<Path> usedFiles) {
    return listEntries(
        directory,
        usedFiles.stream()
            .filter(file -> file.startsWith(directory))
            .map(
                file ->
                    directory.equals(file.getParent()) ? getType(file.toString()) : DIRECTORY_TYPE)
            .collect(Collectors.toSet()));
  }

  /** Returns whether {@code directory} has a further entry of a type of {@code choices}. */
  static boolean hasAddedChoice(Path directory, List<String> choices) {
    return !listAddedChoices(directory, choices).isEmpty();
  }

  /** Returns the entries of {@code directory} that have a type of {@code choices} and are new. */
  static List<Path> listAddedChoices(Path directory, List<String> choices) {
    Set<String> types = choices.stream().map(Listings::getType).collect(Collectors.toSet());
    Set<String> recordedNames = Set.copyOf(choices);
    return listEntries(directory, types).stream()
        .filter(name -> !recordedNames.contains(name))
        .map(directory::resolve)
        .toList();
  }

  /** The name of a directory ends with a slash. */
  private static List<String> listEntries(Path directory, Set<String> types) {
    return Stream.of(requireNonNullElse(directory.toFile().listFiles(), new File[0]))
        .filter(entry -> !entry.isHidden() && !entry.getName().equals("__pycache__"))
        .map(entry -> entry.getName() + (entry.isDirectory() ? DIRECTORY_TYPE : ""))
        .filter(name -> types.contains(getType(name)))
        .sorted()
        .toList();
  }

  private static String getType(String name) {
    return name.endsWith(DIRECTORY_TYPE) ? DIRECTORY_TYPE : FilenameUtils.getExtension(name);
  }
}
