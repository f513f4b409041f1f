package isofarm.sandbox.guest;

import static isofarm.sandbox.linux.OpenFlags.O_RDWR;
import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Registers.RSP;
import static isofarm.sandbox.linux.Syscall.CLOSE;
import static isofarm.sandbox.linux.Syscall.MMAP;
import static isofarm.sandbox.linux.Syscall.OPEN;

import com.sun.jna.Pointer;
import isofarm.sandbox.error.SandboxUnavailableException;
import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.MappedFile;
import isofarm.sandbox.linux.Memory;
import isofarm.sandbox.linux.Tracee;
import isofarm.sandbox.namespace.InitProcess;
import isofarm.sandbox.namespace.PrivateMounts;
import isofarm.sandbox.time.NodeClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;

/**
 * A file that the supervisor and every guest map. It holds the virtual time, and a copy of the vDSO
 * whose symbols point to code that reads this time, so that a clock read causes no stop.
 */
public final class SharedPage {
  /** In a range that AddressSanitizer and ThreadSanitizer leave to the application. */
  private static final long GUEST_ADDRESS = 0x7e90_0000_0000L;

  // Data and code use separate pages, since a store near code flushes the pipeline.
  private static final int TIME_OFFSET = 0;
  private static final int WALL_OFFSET = 8;
  private static final int BUDGET_OFFSET = 16;
  private static final int PROCESSOR_OFFSET = 96;
  private static final int SCRATCH_OFFSET = 0x100;
  private static final int CODE_OFFSET = 0x1000;
  private static final int DISPLACED_CODE_OFFSET = 0x1f00;
  private static final int VDSO_OFFSET = 0x2000;
  static final int FUTEX_COUNTS_OFFSET = 0x7000;
  private static final int AGENT_REQUEST_OFFSET = 0xe0;
  private static final int CALLERS_OFFSET = 0xe8;
  private static final int SITE_WORD_OFFSET = 0xf0;

  public static final long NO_CALLERS = 1;

  /** The value of an armed site in the table. */
  private static final byte WATCHED_WORD_DISTANCE = 8;

  private static final int SITE_TABLE_OFFSET = 0x10000;
  public static final int SITE_TABLE_SIZE = 1 << 17;
  private static final int FILE_SIZE = SITE_TABLE_OFFSET + SITE_TABLE_SIZE;

  // The addresses that the agent of a JVM uses
  public static final long AGENT_REQUEST_ADDRESS = GUEST_ADDRESS + AGENT_REQUEST_OFFSET;
  public static final long CALLERS_ADDRESS = GUEST_ADDRESS + CALLERS_OFFSET;
  public static final long SITE_TABLE_ADDRESS = GUEST_ADDRESS + SITE_TABLE_OFFSET;
  public static final long SITE_WORD_ADDRESS = GUEST_ADDRESS + SITE_WORD_OFFSET;
  public static final long WATCHED_SITE_WORD_ADDRESS = SITE_WORD_ADDRESS + WATCHED_WORD_DISTANCE;

  /** A syscall instruction in every guest. */
  public static final long SYSCALL_ADDRESS = GUEST_ADDRESS + CODE_OFFSET + 0x4e;

  /** The virtual time, which is followed by the wall clock's offset and the remaining reads. */
  public static final long TIME_ADDRESS = GUEST_ADDRESS + TIME_OFFSET;

  /** A cpuid instruction in every guest. */
  public static final long CPUID_ADDRESS = GUEST_ADDRESS + CODE_OFFSET + 0xad;

  /** The entry of the fast path of {@link SocketBuffer}. */
  public static final long BUFFERED_CALL_ADDRESS = GUEST_ADDRESS + CODE_OFFSET + 0xaf;

  static final long BUFFERED_CALL_FAULT_ADDRESS = GUEST_ADDRESS + CODE_OFFSET + 0x1ab;

  /** Memory for the arguments and results of the calls that the supervisor makes in a guest. */
  public static final long SCRATCH_ADDRESS = GUEST_ADDRESS + SCRATCH_OFFSET;

  public static final int SCRATCH_SIZE = CODE_OFFSET - SCRATCH_OFFSET;

  /** Executable memory for one instruction of a guest and a jump. */
  public static final long DISPLACED_CODE_ADDRESS = GUEST_ADDRESS + DISPLACED_CODE_OFFSET;

  public static final int DISPLACED_CODE_SIZE = 48;

  /** After this many reads without a stop, a read makes the system call. That ends spin loops. */
  private static final int READ_BUDGET = 2000;

  /** The machine code of src/main/asm/guest.s. */
  private static final String CODE =
      "83ff0777448d47fe83f801763c48ff0dfcefffff7833488305e2efffff32488b05dbefffff85ff740583"
          + "ff057507480305d3efffff31d2b900ca9a3b48f7f14889064889560831c0c3b8e40000000f05c34885f6"
          + "740748c706000000004885ff741c4889fe31ffe894ffffff488b460831d2b9e803000048f7f148894608"
          + "31c0c3574883ec104889e631ffe870ffffff585a5f4885ff7403488907c3e959010000cccccccccccccc"
          + "cccccccccc0fa23dca0000000f84020100003b3d58efffff0f85f30000004885d20f84ea000000488935"
          + "72efffff48893d73efffff85c0745e83f82d744b83f801741683f82c0f85c500000041f7c2bf3fffff0f"
          + "85b8000000483b1530efffff0f87ab000000488d3debae00004889d1f3a448c70513efffff0000000048"
          + "891514efffff4889d0eb7641f7c2bfffffff757f4d85c0757a488b0deaeeffff482b0ddbeeffff743148"
          + "39d1480f47ca48890dfbeeffff4889f7488d35996e0000480335baeefffff3a4488b05e1eeffff480105"
          + "aaeeffffeb2731c985c0410f45ca0b0d8eeeffff850d8ceeffff7423c70580eeffff0000000048c7c0f5"
          + "ffffff4983c302488b3596eeffff488b3d97eeffff41ffe381fe8100000075f540f6c70375ef89f8c1e8"
          + "0a31f825fc0f0000488d0d235e0000833c0100b8ca00000075d148ff0d21eeffff78c831c04983c30241"
          + "ffe38b0560eeffff4885ff7402890731c04885f674028906c3";

  private static final Map<String, Integer> FUNCTION_OFFSETS =
      Map.of("clock_gettime", 0, "gettimeofday", 0x51, "time", 0x81, "getcpu", 0x9c);

  public static final Path FILE = PrivateMounts.SUPERVISOR_DIRECTORY.resolve("clock");
  private static final int AT_RANDOM = 25;
  private static final int AT_SYSINFO_EHDR = 33;
  private static final int SECTION_HEADER_SIZE = 64;
  private static final int SYMBOL_SIZE = 24;

  private final MappedFile file;
  final ByteBuffer mapping;

  /** The time of the instance at which the published CLOCK_MONOTONIC was 0. */
  private long monotonicStartTime;

  SharedPage(InitProcess init) throws IOException {
    if (Libc.getauxval(AT_SYSINFO_EHDR) == 0) {
      throw new SandboxUnavailableException("the sandbox needs a kernel that provides a vDSO");
    }

    Path path = Files.write(init.getHostPath(FILE), new byte[FILE_SIZE]);
    file = new MappedFile(path, FILE_SIZE, true);
    mapping = file.bytes;
    mapping.put(CODE_OFFSET, HexFormat.of().parseHex(CODE));
    copyVdso();
  }

  private void copyVdso() {
    Pointer vdso = new Pointer(Libc.getauxval(AT_SYSINFO_EHDR));
    int tableStart = (int) vdso.getLong(0x28);
    int tableEnd = tableStart + SECTION_HEADER_SIZE * vdso.getShort(0x3c);
    mapping.put(VDSO_OFFSET, vdso.getByteArray(0, tableEnd));
    for (int section = tableStart; section < tableEnd; section += SECTION_HEADER_SIZE) {
      if (vdso.getInt(section + 4L) != 11 /* SHT_DYNSYM */) {
        continue;
      }
      long strings =
          vdso.getLong(tableStart + (long) SECTION_HEADER_SIZE * vdso.getInt(section + 40L) + 24);
      int start = (int) vdso.getLong(section + 24L);
      int end = start + (int) vdso.getLong(section + 32L);
      for (int symbol = start; symbol < end; symbol += SYMBOL_SIZE) {
        Integer offset =
            FUNCTION_OFFSETS.get(
                vdso.getString(strings + vdso.getInt(symbol)).replace("__vdso_", ""));
        if (offset != null) {
          mapping.putLong(VDSO_OFFSET + symbol + 8, (long) CODE_OFFSET + offset - VDSO_OFFSET);
        } else if ((vdso.getByte(symbol + 4L) & 0xf) == 2 /* STT_FUNC */) {
          // For an undefined symbol, such as getrandom, the caller uses the system call.
          mapping
              .putShort(VDSO_OFFSET + symbol + 6, (short) 0)
              .putLong(VDSO_OFFSET + symbol + 8, 0);
        }
      }
    }
  }

  /** After execve, maps the file and rewrites AT_SYSINFO_EHDR and the bytes of AT_RANDOM. */
  public static void prepareProgram(GuestThread thread) {
    Tracee tracee = thread.tracee;
    Memory memory = tracee.memory;
    long entry = tracee.registers.getValue(RIP);
    long stack = tracee.registers.getValue(RSP);
    int originalOpcode = tracee.replaceOpcode(entry, Tracee.SYSCALL_OPCODE);
    memory.writeBytes(stack - 256, (FILE + "\0").getBytes(StandardCharsets.UTF_8));
    long descriptor = tracee.executeCall(entry, OPEN, stack - 256, O_RDWR);
    long address =
        tracee.executeCall(
            entry, MMAP, GUEST_ADDRESS, FILE_SIZE, 7, 0x11 /* shared, fixed */, descriptor, 0);
    if (address != GUEST_ADDRESS) {
      throw new UnsupportedTargetException(
          "a program that is not for x86-64, or cannot open " + FILE);
    }
    tracee.executeCall(entry, CLOSE, descriptor);
    tracee.replaceOpcode(entry, originalOpcode);

    // The stack holds argc, argv, the environment and the auxiliary vector.
    long cursor = stack + Long.BYTES * (memory.readLong(stack) + 2);
    while (memory.readLong(cursor) != 0) {
      cursor += Long.BYTES;
    }
    for (cursor += Long.BYTES; memory.readLong(cursor) != 0; cursor += 2 * Long.BYTES) {
      long type = memory.readLong(cursor);
      if (type == AT_RANDOM) {
        memory.writeBytes(memory.readLong(cursor + Long.BYTES), thread.choices.generateBytes(16));
      } else if (type == AT_SYSINFO_EHDR) {
        memory.writeLongs(cursor + Long.BYTES, GUEST_ADDRESS + VDSO_OFFSET);
      }
    }
  }

  /** Returns the guest address of a copy of {@code bytes} that is valid until the next call. */
  public long putScratchBytes(byte[] bytes) {
    Objects.checkFromIndexSize(0, bytes.length, SCRATCH_SIZE);
    mapping.put(SCRATCH_OFFSET, bytes);
    return SCRATCH_ADDRESS;
  }

  /** Sets the result of getcpu in the vDSO. */
  public void storeProcessor(int processor) {
    mapping.putInt(PROCESSOR_OFFSET, processor);
  }

  public void putDisplacedCode(byte[] code) {
    mapping.put(DISPLACED_CODE_OFFSET, code);
  }

  /** Returns the guest address of the agent's request since the last call, or 0. */
  public long takeAgentRequest() {
    long address = mapping.getLong(AGENT_REQUEST_OFFSET);
    mapping.putLong(AGENT_REQUEST_OFFSET, 0);
    return address;
  }

  /**
   * Makes the agent record the callers at each later armed site. Returns the address of its latest
   * record, or a value of at most {@link #NO_CALLERS}.
   */
  public long requestCallers() {
    long address = mapping.getLong(CALLERS_OFFSET);
    mapping.putLong(CALLERS_OFFSET, NO_CALLERS);
    return address;
  }

  /** Returns the identifier of the last armed site that was reached since the last call, or 0. */
  public int takeSiteId() {
    int id = mapping.getInt(SITE_WORD_OFFSET + WATCHED_WORD_DISTANCE);
    mapping.putInt(SITE_WORD_OFFSET + WATCHED_WORD_DISTANCE, 0);
    return id;
  }

  /** Sites with equal slots are armed together. */
  public static int getSiteSlot(int id) {
    return id & (SITE_TABLE_SIZE - 1);
  }

  public void setSiteArmed(int id, boolean isArmed) {
    mapping.put(SITE_TABLE_OFFSET + getSiteSlot(id), isArmed ? WATCHED_WORD_DISTANCE : 0);
  }

  public long putScratchString(String text) {
    return putScratchBytes((text + "\0").getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Publishes the clock of the node whose thread runs next. */
  public void storeTime(NodeClock clock) {
    long time = clock.getValue(NodeClock.CLOCK_MONOTONIC);
    monotonicStartTime = clock.monotonic.getTime() - time;
    mapping
        .putLong(TIME_OFFSET, time)
        .putLong(WALL_OFFSET, clock.getValue(NodeClock.CLOCK_REALTIME) - time)
        .putLong(BUDGET_OFFSET, READ_BUDGET);
  }

  /** Changes the time of the thread that is running, without renewing its budget of reads. */
  public void updateTime(long time) {
    mapping.putLong(TIME_OFFSET, time - monotonicStartTime);
  }

  /** Returns the time, which each clock read of a guest has advanced. */
  public long loadTime() {
    return mapping.getLong(TIME_OFFSET) + monotonicStartTime;
  }

  /** No method may be called afterwards. */
  void unmapFile() {
    file.close();
  }
}
