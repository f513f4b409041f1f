package isofarm.replication;

import isofarm.replication.tls.NativeCrypto;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The SHA-256 hash that identifies a blob.
 *
 * @param hex 64 lowercase hexadecimal digits
 */
public record BlobHash(String hex) {
  private static final Pattern FORMAT = Pattern.compile("[0-9a-f]{64}");

  public BlobHash {
    if (!isValidHex(hex)) {
      throw new IllegalArgumentException(
          "blob hash must be 64 lowercase hexadecimal digits: " + hex);
    }
  }

  /** Returns whether {@code text} has the format of {@link #hex}. */
  public static boolean isValidHex(String text) {
    return FORMAT.matcher(text).matches();
  }

  /** Returns the hash of {@code content}. */
  public static BlobHash computeHash(byte[] content) {
    return fromDigest(createDigest().digest(content));
  }

  /** Converts the 32 bytes of a SHA-256 digest. */
  public static BlobHash fromDigest(byte[] digest) {
    return new BlobHash(HexFormat.of().formatHex(digest));
  }

  /** Returns a new SHA-256 digest. */
  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256", NativeCrypto.PROVIDER);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(NativeCrypto.PROVIDER + " does not provide SHA-256", e);
    }
  }

  @Override
  public String toString() {
    return hex;
  }
}
