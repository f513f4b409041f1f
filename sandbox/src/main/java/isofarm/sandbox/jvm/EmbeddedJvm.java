package isofarm.sandbox.jvm;

import static isofarm.sandbox.linux.Registers.RDX;
import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Syscall.MMAP;

import isofarm.sandbox.binary.SymbolTable;
import isofarm.sandbox.code.ElfFile;
import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.guest.GuestProcess;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.linux.Errno;
import isofarm.sandbox.linux.MappedFile;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Tracee;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the agent to a JVM that a program creates through JNI, if a start script has removed
 * isofarm's option from the environment. A breakpoint at JNI_CreateJavaVM extends its options.
 */
public final class EmbeddedJvm {
  // The layout of JavaVMInitArgs and JavaVMOption in jni.h
  private static final int OPTION_COUNT_OFFSET = 4;
  private static final int OPTIONS_OFFSET = 8;
  private static final int IGNORE_UNRECOGNIZED_OFFSET = 16;
  private static final int ARGUMENTS_SIZE = 24;
  private static final int OPTION_SIZE = 16;

  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;

  private EmbeddedJvm() {}

  /** Called after {@code length} bytes of code at {@code offset} of {@code file} are mapped. */
  public static void prepareMapping(
      GuestThread thread, Path file, long address, long length, long offset) {
    GuestProcess process = thread.process;
    long entryOffset = process.lacksJavaOption ? findEntryOffset(file) : -1;
    if (entryOffset >= offset && entryOffset - offset < length) {
      process.jvmEntryAddress = address + entryOffset - offset;
      process.jvmEntryByte =
          thread.tracee.replaceCodeByte(process.jvmEntryAddress, Tracee.INT3_OPCODE);
    }
  }

  /** Returns the offset of JNI_CreateJavaVM in the target of the link {@code file}, or -1. */
  private static long findEntryOffset(Path file) {
    try {
      if (!Files.readSymbolicLink(file).endsWith("libjvm.so")) {
        return -1;
      }
      try (MappedFile mapping = new MappedFile(file, (int) Files.size(file), false)) {
        ElfFile library = new ElfFile(mapping.bytes);
        int address = new SymbolTable(library).findAddress("JNI_CreateJavaVM");
        return library.sections.stream()
            .filter(section -> section.containsCode(address, 1))
            .mapToLong(section -> section.offset() + address - section.address())
            .findFirst()
            .orElse(-1);
      }
    } catch (IOException | IndexOutOfBoundsException e) {
      return -1; // The mapping is anonymous, or the file has no valid section table.
    }
  }

  /** At a SIGTRAP, prepares the thread to continue. Returns false if it is at another address. */
  public static boolean passBreakpoint(GuestThread thread) {
    Tracee tracee = thread.tracee;
    long address = thread.process.jvmEntryAddress;
    if (address == 0) {
      return false;
    }
    tracee.loadRegisters();
    if (tracee.registers.getValue(RIP) - 1 != address) {
      return false;
    }
    // A process can create only one JVM.
    thread.process.jvmEntryAddress = 0;
    tracee.replaceCodeByte(address, thread.process.jvmEntryByte);
    try {
      String release = readRelease(tracee.hostTid, address);
      if (release != null) {
        tracee.registers.setValue(RDX, addOption(thread, tracee.registers.getValue(RDX), release));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    tracee.registers.setValue(RIP, address);
    tracee.storeRegisters();
    return true;
  }

  /**
   * Returns the file release of the runtime whose lib/server/libjvm.so is at {@code address}, or ""
   * if it has none. Returns null if it may then be unable to load an agent.
   */
  private static @Nullable String readRelease(int hostTid, long address) throws IOException {
    Path library =
        ProcFiles.readMappings(hostTid).stream()
            .filter(mapping -> mapping.containsAddress(address))
            .findFirst()
            .flatMap(mapping -> ProcFiles.parsePath(mapping.path()))
            .map(path -> ProcFiles.getPath(hostTid, "root" + path))
            .orElse(null);
    if (library == null) {
      return null;
    }
    Path file = library.resolveSibling("../../release");
    if (Files.isRegularFile(file) && Files.isReadable(file)) {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    }
    return Files.exists(library.resolveSibling("../libinstrument.so")) ? "" : null;
  }

  /** Returns the address of a JavaVMInitArgs like that at {@code arguments}, with the option. */
  private static long addOption(GuestThread thread, long arguments, String release)
      throws IOException {
    int count = thread.memory.readInt(arguments + OPTION_COUNT_OFFSET);
    long options = thread.memory.readLong(arguments + OPTIONS_OFFSET);
    List<String> texts = new ArrayList<>();
    for (long index = 0; index < count; index++) {
      texts.add(AgentHost.readText(thread, thread.memory.readLong(options + index * OPTION_SIZE)));
    }
    String existing = String.join("\0", texts);
    String option = AgentHost.prepareOption(thread, release, existing);
    if (option.isEmpty() || AgentHost.containsOption(existing)) {
      return arguments;
    }
    byte[] text = (option + "\0").getBytes(StandardCharsets.ISO_8859_1);
    int textOffset = ARGUMENTS_SIZE + (count + 1) * OPTION_SIZE;
    long copy =
        thread.executeCall(
            MMAP, 0, textOffset + text.length, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0);
    if (Errno.isError(copy)) {
      throw new SandboxException("mmap for the options of JNI_CreateJavaVM returned " + copy);
    }
    byte[] original = new byte[count * OPTION_SIZE];
    thread.memory.readBytes(options, original, 0, original.length);
    thread.memory.writeInt(copy, thread.memory.readInt(arguments));
    thread.memory.writeInt(copy + OPTION_COUNT_OFFSET, count + 1);
    thread.memory.writeLongs(
        copy + OPTIONS_OFFSET,
        copy + ARGUMENTS_SIZE,
        thread.memory.readLong(arguments + IGNORE_UNRECOGNIZED_OFFSET),
        copy + textOffset);
    thread.memory.writeBytes(copy + ARGUMENTS_SIZE + OPTION_SIZE, original);
    thread.memory.writeBytes(copy + textOffset, text);
    return copy;
  }
}
