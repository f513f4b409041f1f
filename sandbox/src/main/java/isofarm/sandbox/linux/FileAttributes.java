package isofarm.sandbox.linux;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * The permissions and the extended attributes of a regular file or a directory.
 *
 * @param userAttributes those of the namespace "user", with one character for each byte
 */
public record FileAttributes(int mode, Map<String, String> userAttributes) {
  private static final int PERMISSION_BITS = 07777;
  private static final int OWNER_READ = 0400;
  private static final int OWNER_READ_WRITE = 0600;

  /** XATTR_SIZE_MAX and XATTR_LIST_MAX. */
  private static final int MAX_SIZE = 1 << 16;

  /** Follows symbolic links. The caller must own {@code file}. */
  public static FileAttributes readAttributes(Path file) throws IOException {
    int mode = (Integer) Files.getAttribute(file, "unix:mode") & PERMISSION_BITS;
    Map<String, String> values = new TreeMap<>();
    if (Libc.listxattr(file.toString(), new byte[0], 0) > 0) {
      changeMode(file, mode, mode | OWNER_READ);
      byte[] bytes = new byte[MAX_SIZE];
      for (String name :
          decodeBytes(bytes, Libc.listxattr(file.toString(), bytes, MAX_SIZE)).split("\0", -1)) {
        if (name.startsWith("user.")) {
          values.put(
              name,
              decodeBytes(
                  bytes,
                  Libc.getxattr(file.toString(), encodeBytes(name + "\0"), bytes, MAX_SIZE)));
        }
      }
      changeMode(file, mode | OWNER_READ, mode);
    }
    return new FileAttributes(mode, values);
  }

  public void restoreAttributes(Path file) throws IOException {
    FileAttributes current = readAttributes(file);
    if (current.equals(this)) {
      return;
    }
    Files.setAttribute(file, "unix:mode", mode | OWNER_READ_WRITE);
    for (String name : current.userAttributes.keySet()) {
      requireSuccess(Libc.removexattr(file.toString(), encodeBytes(name + "\0")));
    }
    for (Map.Entry<String, String> entry : userAttributes.entrySet()) {
      byte[] value = encodeBytes(entry.getValue());
      requireSuccess(
          Libc.setxattr(
              file.toString(), encodeBytes(entry.getKey() + "\0"), value, value.length, 0));
    }
    Files.setAttribute(file, "unix:mode", mode);
  }

  /** A chmod to the same mode would update the change time. */
  private static void changeMode(Path file, int oldMode, int newMode) throws IOException {
    if (newMode != oldMode) {
      Files.setAttribute(file, "unix:mode", newMode);
    }
  }

  private static byte[] encodeBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  private static String decodeBytes(byte[] bytes, long length) throws IOException {
    requireSuccess(length);
    return new String(bytes, 0, (int) length, StandardCharsets.ISO_8859_1);
  }

  private static void requireSuccess(long result) throws IOException {
    if (result < 0) {
      throw new IOException("cannot access the extended attributes of a guest's file");
    }
  }
}
