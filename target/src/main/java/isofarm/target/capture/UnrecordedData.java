package isofarm.target.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import isofarm.config.Secrets;
import isofarm.config.TargetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Completes a {@link RestoredBuild} with the data files that its target opens later than the
 * recording. Only a file with the path and content that it had at the submission belongs to that
 * build; any other could give it a later build's bug. The submission therefore has a digest of each
 * such file. The digests are no part of the build's id, which a log file must not change.
 */
public final class UnrecordedData {
  // The working directory can be a whole repository. The files nearest to it come first.
  private static final int MAX_ENTRY_COUNT = 2_000;
  private static final long MAX_BYTE_COUNT = 64 << 20;

  /** A worker's limits are larger by this factor, so that added files displace no submitted one. */
  private static final int WORKER_LIMIT_FACTOR = 4;

  /** Base64 characters. A changed file matches one of 2,000 digests with a probability of 1e-11. */
  private static final int DIGEST_LENGTH = 8;

  private UnrecordedData() {}

  /**
   * Returns the concatenated digests of the data files that the implicit bundle {@code content}
   * lacks. A file that looks secret has none, because a digest would confirm a guess of it.
   */
  public static String computeDigests(TargetSpec spec, Path content, Predicate<Path> isExcluded)
      throws IOException {
    BuildManifest manifest = BuildManifest.readManifest(content);
    Path root = getOriginalRoot(spec, manifest);
    Set<Path> recordedPaths =
        Stream.of(
                manifest.files().stream().map(BuildManifest.Entry::path).toList(),
                manifest.externalPaths(),
                manifest.links().keySet())
            .flatMap(paths -> paths.stream())
            .map(path -> Path.of(spec.directory()).resolve(path).normalize())
            .collect(Collectors.toSet());
    Set<String> secrets = Secrets.listSecretValues(spec, System.getenv());
    return listDataFiles(root, isExcluded.or(recordedPaths::contains), 1).parallelStream()
        .filter(file -> isPublic(file, root, secrets))
        .map(UnrecordedData::computeDigest)
        .flatMap(Optional::stream)
        .collect(Collectors.joining());
  }

  /** Copies the data files that {@code copy} lacks and that have one of {@code digests}. */
  public static void copyUnchangedFiles(
      TargetSpec spec, TargetSpec copy, Path content, String digests) throws IOException {
    Set<String> submitted = new HashSet<>();
    for (int end = DIGEST_LENGTH; end <= digests.length(); end += DIGEST_LENGTH) {
      submitted.add(digests.substring(end - DIGEST_LENGTH, end));
    }
    if (submitted.isEmpty()) {
      return;
    }
    Predicate<Path> isUnchanged =
        file -> computeDigest(file).filter(submitted::contains).isPresent();
    Path originalRoot = getOriginalRoot(spec, BuildManifest.readManifest(content));
    Path copyRoot = Path.of(copy.directory()).toRealPath();
    Predicate<Path> isRestored =
        entry -> {
          Path path = copyRoot.resolve(originalRoot.relativize(entry));
          return Files.exists(path, NOFOLLOW_LINKS) && !Files.isDirectory(path, NOFOLLOW_LINKS);
        };
    for (Path file : listDataFiles(originalRoot, isRestored, WORKER_LIMIT_FACTOR)) {
      if (isUnchanged.test(file)) {
        copyFile(file, copyRoot.resolve(originalRoot.relativize(file)), isUnchanged);
      }
    }
  }

  /** A link to the working directory may lead to another one by now. */
  private static Path getOriginalRoot(TargetSpec spec, BuildManifest manifest) {
    return Path.of(spec.directory()).resolve(manifest.directories().get(0)).normalize();
  }

  private static List<Path> listDataFiles(Path root, Predicate<Path> isExcluded, int limitFactor) {
    List<Path> files = new ArrayList<>();
    long remainingBytes = MAX_BYTE_COUNT * limitFactor;
    Queue<Path> entries = new ArrayDeque<>(listSortedEntries(root));
    for (int count = 0; count < MAX_ENTRY_COUNT * limitFactor && !entries.isEmpty(); count++) {
      Path entry = entries.remove();
      if (entry.toFile().isHidden() || !TestedBuild.isData(entry) || isExcluded.test(entry)) {
        continue;
      }
      long length = entry.toFile().length();
      if (Files.isDirectory(entry)) {
        entries.addAll(listSortedEntries(entry));
      } else if (Files.isRegularFile(entry) && length <= Math.min(remainingBytes, MAX_BYTE_COUNT)) {
        remainingBytes -= length;
        files.add(entry);
      }
    }
    return files;
  }

  private static List<Path> listSortedEntries(Path directory) {
    return TestedBuild.listEntries(directory).stream().sorted().toList();
  }

  private static boolean isPublic(Path file, Path root, Set<String> secrets) {
    try {
      return !FileKinds.isCredential(file) && !FileKinds.mayHoldSecret(file, root, secrets);
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Returns nothing if {@code file} cannot be read. If only its owner may read it, its inode and
   * change time stand for its content, which the digest must not reveal.
   */
  private static Optional<String> computeDigest(Path file) {
    try {
      String version =
          FileKinds.isPrivate(file)
              ? new TreeMap<>(Files.readAttributes(file, "unix:ino,ctime")).toString()
              : BuildManifest.hashFile(file);
      byte[] hash = DigestUtils.sha256((file + "\0" + version).getBytes(UTF_8));
      return Optional.of(Base64.getEncoder().encodeToString(hash).substring(0, DIGEST_LENGTH));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Unlike a link, a copy does not change when the next build is installed. */
  private static void copyFile(Path file, Path copy, Predicate<Path> isUnchanged)
      throws IOException {
    Files.createDirectories(requireNonNull(copy.getParent()));
    try {
      Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
    } catch (IOException e) {
      if (isUnchanged.test(file)) {
        throw e;
      }
    }
    if (!isUnchanged.test(file)) {
      Files.deleteIfExists(copy);
    }
  }
}
