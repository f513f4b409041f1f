package isofarm.standin;

import isofarm.standin.storage.Disk;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An in-memory disk that can crash its node inside a write. */
final class MemoryDisk implements Disk {
  /** Unwinds the stack of the crashed node. */
  static final class CrashException extends RuntimeException {}

  /** If positive, the number of the write that crashes, counted from now. */
  int crashCountdown;

  private final Map<String, ByteArrayOutputStream> files = new TreeMap<>();

  @Override
  public List<String> listFileNames() {
    return List.copyOf(files.keySet());
  }

  @Override
  public byte[] readFile(String fileName) {
    return files.getOrDefault(fileName, new ByteArrayOutputStream()).toByteArray();
  }

  @Override
  public void appendBytes(String fileName, byte[] bytes) {
    ByteArrayOutputStream file =
        files.computeIfAbsent(fileName, name -> new ByteArrayOutputStream());
    int prefixLength = file.size() % (bytes.length + 1);
    file.write(bytes, 0, prefixLength);
    countWrite();
    file.write(bytes, prefixLength, bytes.length - prefixLength);
  }

  @Override
  public void replaceFile(String fileName, byte[] content) {
    deleteFile(fileName);
    files.computeIfAbsent(fileName, name -> new ByteArrayOutputStream()).writeBytes(content);
  }

  @Override
  public void deleteFile(String fileName) {
    countWrite();
    files.remove(fileName);
  }

  private void countWrite() {
    if (crashCountdown > 0 && --crashCountdown == 0) {
      throw new CrashException();
    }
  }
}
