package isofarm.sandbox.file;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The descriptors of a process that refer to emulated files. */
public final class DescriptorTable {
  private @Nullable VirtualFile[] files = new VirtualFile[64];
  private final BitSet closeOnExec = new BitSet();

  /** Returns null for a descriptor that is closed or belongs to the kernel. */
  public @Nullable VirtualFile findFile(int descriptor) {
    return descriptor >= 0 && descriptor < files.length ? files[descriptor] : null;
  }

  /** Replaces the file of {@code descriptor}. */
  public void setFile(int descriptor, @Nullable VirtualFile file, boolean isCloseOnExec) {
    if (descriptor >= files.length) {
      files = Arrays.copyOf(files, 2 * descriptor);
    }
    VirtualFile previous = files[descriptor];
    files[descriptor] = file;
    closeOnExec.set(descriptor, isCloseOnExec);
    if (file != null) {
      file.referenceCount++;
    }
    if (previous != null) {
      previous.referenceCount--;
      if (previous.referenceCount == 0) {
        previous.closeFile();
      }
    }
  }

  public void setCloseOnExec(int descriptor, boolean isCloseOnExec) {
    closeOnExec.set(descriptor, isCloseOnExec);
  }

  public DescriptorTable copyTable() {
    DescriptorTable copy = new DescriptorTable();
    for (int descriptor = 0; descriptor < files.length; descriptor++) {
      copy.setFile(descriptor, files[descriptor], closeOnExec.get(descriptor));
    }
    return copy;
  }

  /** Closes the descriptors from {@code first} to {@code last}, now or at the next execve. */
  public void closeRange(long first, long last, boolean waitsForExec) {
    for (long descriptor = first; descriptor <= last && descriptor < files.length; descriptor++) {
      setFile((int) descriptor, waitsForExec ? files[(int) descriptor] : null, true);
    }
  }

  /** Closes all descriptors, or for an execve those with FD_CLOEXEC. */
  public void closeFiles(boolean isExec) {
    for (int descriptor = 0; descriptor < files.length; descriptor++) {
      if (!isExec || closeOnExec.get(descriptor)) {
        setFile(descriptor, null, false);
      }
    }
  }
}
