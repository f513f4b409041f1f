package isofarm.target.capture;

import isofarm.base.Json;
import isofarm.config.SecretHashes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * The index of an implicit bundle, whose other files are named by their SHA-256. A path is absolute
 * or relative to the target's directory.
 *
 * @param externalPaths the runtimes and credentials, which a restored build links to
 * @param links by symbolic link, its target
 * @param buildReplyHash that of the reply to BUILD. It only makes the bundle's hash differ if code
 *     that no recorded file shows has changed
 * @param programDirectories the entries of the recorded {@code PATH} that hold used files; null
 *     before format 6
 * @param choices by listed directory, its {@link Listings}; null before format 6
 */
record BuildManifest(
    List<Entry> files,
    List<String> externalPaths,
    Map<String, String> links,
    List<String> directories,
    String buildReplyHash,
    @Nullable List<String> programDirectories,
    @Nullable Map<String, List<String>> choices) {
  static final String FILE_NAME = "isofarm-build.json";
  private static final String SECRET_PREFIX = "pbkdf2:";

  /**
   * One file of the build.
   *
   * @param sha256 the result of {@link #hashFile} or {@link #hashSecretFile}
   * @param isCopied whether the bundle has its content; if not, a restored build links to the
   *     original while that is unchanged
   * @param isPinned whether the stored build reads the original, which must then have this hash
   * @param isUsed whether the first start read it, as opposed to code that it may load later
   */
  record Entry(
      String path,
      String sha256,
      boolean isExecutable,
      boolean isCopied,
      boolean isPinned,
      boolean isUsed) {

    Path resolvePath(Path directory) {
      return directory.resolve(path).normalize();
    }

    /** Returns whether the original file exists, with the recorded content. */
    boolean isUnchanged(Path directory) {
      try {
        Path file = resolvePath(directory);
        return sha256.equals(
            sha256.startsWith(SECRET_PREFIX) ? hashSecretFile(file, path) : hashFile(file));
      } catch (IOException e) {
        return false;
      }
    }
  }

  static BuildManifest readManifest(Path content) throws IOException {
    return Json.MAPPER.readValue(content.resolve(FILE_NAME).toFile(), BuildManifest.class);
  }

  /** The salt is the entry's {@code path}, because equal builds must have equal manifests. */
  static String hashSecretFile(Path file, String path) throws IOException {
    return SECRET_PREFIX + SecretHashes.hashSecret(hashFile(file), "isofarm " + path);
  }

  static String hashFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return DigestUtils.sha256Hex(input);
    }
  }
}
