package isofarm.standin.storage;

import java.util.List;

/** The files of one node. Tests substitute an in-memory implementation that injects crashes. */
public interface Disk {
  List<String> listFileNames();

  /** Returns the content of the file, which is empty if the file is absent. */
  byte[] readFile(String fileName);

  /** Appends to the file, creating it if absent. A crash may leave any prefix of {@code bytes}. */
  void appendBytes(String fileName, byte[] bytes);

  /** Creates or replaces the file atomically. */
  void replaceFile(String fileName, byte[] content);

  void deleteFile(String fileName);
}
