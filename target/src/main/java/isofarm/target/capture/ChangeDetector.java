package isofarm.target.capture;

import isofarm.config.TargetSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a target which runs in place has other files than its implicit bundle, because they
 * were rebuilt, or differ between machines. Thread-safe.
 */
public final class ChangeDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeDetector.class);

  private final Path directory;
  private final List<BuildManifest.Entry> files;

  /** By path, the size and the modification time with which a file had the recorded content. */
  private final Map<String, List<Long>> verifiedAttributes = new HashMap<>();

  /** By symbolic link, its real target. */
  private final Map<Path, Path> links = new HashMap<>();

  private boolean hasChanged;

  /** {@code content} is the unpacked bundle of {@code spec}. */
  public ChangeDetector(TargetSpec spec, Path content) throws IOException {
    directory = Path.of(spec.directory());
    // Machines differ in the updates of their system libraries.
    BuildManifest manifest = BuildManifest.readManifest(content);
    files =
        manifest.files().stream()
            .filter(BuildManifest.Entry::isUsed)
            .filter(
                file ->
                    !FileKinds.isLibrary(file.resolvePath(directory))
                        || !FileKinds.isInSystemDirectory(file.resolvePath(directory)))
            .toList();
    manifest
        .links()
        .forEach(
            (link, target) ->
                links.put(
                    directory.resolve(link).normalize(), directory.resolve(target).normalize()));
    links
        .values()
        .removeIf(
            target ->
                FileKinds.isInSystemDirectory(target)
                    || files.stream()
                        .noneMatch(file -> file.resolvePath(directory).startsWith(target)));
  }

  /** Once this has returned true, it always does. */
  public synchronized boolean hasChangedFiles() {
    if (!hasChanged) {
      Optional<Path> changed =
          Stream.concat(
                  files.stream().filter(this::isChanged).map(file -> file.resolvePath(directory)),
                  links.keySet().stream().filter(this::isRedirected))
              .findFirst();
      changed.ifPresent(
          path -> LOGGER.warn("{} is not as it was submitted, so the build is unknown", path));
      hasChanged = changed.isPresent();
    }
    return hasChanged;
  }

  private boolean isChanged(BuildManifest.Entry entry) {
    File file = entry.resolvePath(directory).toFile();
    List<Long> attributes = List.of(file.length(), file.lastModified());
    return !attributes.equals(verifiedAttributes.put(entry.path(), attributes))
        && !entry.isUnchanged(directory);
  }

  private boolean isRedirected(Path link) {
    try {
      return !link.toRealPath().equals(links.get(link));
    } catch (IOException e) {
      return true;
    }
  }
}
