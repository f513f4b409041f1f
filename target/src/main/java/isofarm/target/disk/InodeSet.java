package isofarm.target.disk;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** A set of files by inode. An open descriptor keeps each inode number from being reused. */
final class InodeSet {
  private static final int O_CLOEXEC = 02000000;

  /** Needs no permission on the file. */
  private static final int O_PATH = 010000000;

  static {
    Native.register(InodeSet.class, Platform.C_LIBRARY_NAME);
  }

  private final Map<Object, Integer> descriptorsByInode = new HashMap<>();

  /** The size at which the descriptors of deleted files are closed, which frees their space. */
  private int pruningSize;

  private static native int open(String path, int flags);

  private static native int close(int descriptor);

  boolean containsInode(Object inode) {
    return descriptorsByInode.containsKey(inode);
  }

  void addFile(Path path, Object inode) throws IOException {
    if (containsInode(inode)) {
      return;
    }
    if (descriptorsByInode.size() >= pruningSize) {
      removeDeletedFiles();
      pruningSize = 2 * descriptorsByInode.size();
    }
    int descriptor = open(path.toString(), O_PATH | O_CLOEXEC);
    if (descriptor < 0) {
      throw new IOException("cannot open " + path + ": errno " + Native.getLastError());
    }
    descriptorsByInode.put(inode, descriptor);
  }

  private void removeDeletedFiles() throws IOException {
    for (Iterator<Integer> descriptors = descriptorsByInode.values().iterator();
        descriptors.hasNext(); ) {
      int descriptor = descriptors.next();
      if (Files.getAttribute(getDescriptorPath(descriptor), "unix:nlink").equals(0)) {
        descriptors.remove();
        close(descriptor);
      }
    }
  }

  List<Path> listPaths() {
    return descriptorsByInode.values().stream().map(InodeSet::getDescriptorPath).toList();
  }

  private static Path getDescriptorPath(int descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  void removeAllFiles() {
    descriptorsByInode.values().forEach(InodeSet::close);
    descriptorsByInode.clear();
  }
}
