package isofarm.target.syscall;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** A system call whose thread waits for an answer. Any thread may answer. */
public final class Notification {
  private static final int FLAG_CONTINUE = 1;
  private static final int FIRST_ARGUMENT_INDEX = 4;
  private static final int PATH_MAX = 4096;

  private final Listener listener;
  private final SystemCall call;

  /** A seccomp_notif: identifier, thread, call and architecture, program counter, arguments. */
  private final long[] words;

  Notification(Listener listener, SystemCall call, long[] words) {
    this.listener = listener;
    this.call = call;
    this.words = words;
  }

  public SystemCall getCall() {
    return call;
  }

  public int getThreadId() {
    return (int) words[1];
  }

  public long getArgument(int index) {
    return words[FIRST_ARGUMENT_INDEX + index];
  }

  /** Returns the file {@code name} in the caller's directory under /proc. */
  public Path getProcessFile(String name) {
    return Path.of("/proc/" + getThreadId() + "/" + name);
  }

  /** Parses a file under /proc whose lines have the form {@code key: value}. */
  public Map<String, String> readProcessFields(String name) throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line : Files.readString(getProcessFile(name), ISO_8859_1).split("\n", -1)) {
      int colonIndex = line.indexOf(':');
      if (colonIndex > 0) {
        fields.put(line.substring(0, colonIndex), line.substring(colonIndex + 1).strip());
      }
    }
    return fields;
  }

  public byte[] readMemory(long address, int byteCount) throws IOException {
    try (RandomAccessFile memory = openMemory()) {
      byte[] bytes = new byte[byteCount];
      memory.seek(address);
      memory.readFully(bytes);
      return bytes;
    }
  }

  /** Reads a NUL-terminated path in UTF-8. */
  public String readString(long address) throws IOException {
    try (RandomAccessFile memory = openMemory()) {
      byte[] bytes = new byte[PATH_MAX];
      memory.seek(address);
      // The read ends early at an unmapped page.
      int byteCount = memory.read(bytes);
      for (int length = 0; length < byteCount; length++) {
        if (bytes[length] == 0) {
          return new String(bytes, 0, length, UTF_8);
        }
      }
      throw new IOException("the string at address " + address + " has no terminator");
    }
  }

  public void writeMemory(long address, byte[] bytes) throws IOException {
    try (RandomAccessFile memory = openMemory()) {
      checkPending();
      memory.seek(address);
      memory.write(bytes);
    }
  }

  private RandomAccessFile openMemory() throws IOException {
    return new RandomAccessFile(getProcessFile("mem").toFile(), "rw");
  }

  /**
   * Proves that what was opened by the thread identifier belongs to the caller, not a successor.
   */
  void checkPending() throws IOException {
    if (!isPending()) {
      throw new IOException("thread " + getThreadId() + " has exited");
    }
  }

  /** Lets the kernel execute the call. */
  public void continueCall() {
    continueCall(listener, words);
  }

  static void continueCall(Listener listener, long[] words) {
    listener.sendResponse(words[0], 0, FLAG_CONTINUE);
  }

  /** Makes the call fail with {@code errno}, or return 0 if that is 0, without executing it. */
  public void completeCall(int errno) {
    listener.sendResponse(words[0], errno, 0);
  }

  /** Returns false once the call was answered or its thread was killed. */
  public boolean isPending() {
    return listener.isPending(words[0]);
  }
}
