package isofarm.sandbox.namespace;

import static isofarm.sandbox.linux.Registers.RIP;
import static isofarm.sandbox.linux.Syscall.FORK;
import static isofarm.sandbox.linux.Syscall.MMAP;

import isofarm.sandbox.error.SandboxException;
import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.linux.Errno;
import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.Syscall;
import isofarm.sandbox.linux.Tracee;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Makes a stopped process, whose own code never runs again, execute system calls. */
final class CallInjector {
  /** Holds the arguments and the environment of a node. */
  private static final int SCRATCH_SIZE = 1 << 22;

  final Tracee tracee;
  private final long instructionAddress;
  private final long scratchAddress;
  private int scratchOffset;

  /** Overwrites the next instruction of {@code tracee} with a syscall instruction. */
  CallInjector(Tracee tracee) {
    this.tracee = tracee;
    instructionAddress = tracee.registers.getValue(RIP);
    tracee.replaceOpcode(instructionAddress, Tracee.SYSCALL_OPCODE);
    scratchAddress = requireCall(MMAP, 0, SCRATCH_SIZE, 3, 0x22 /* private, anonymous */, -1, 0);
  }

  private CallInjector(Tracee child, CallInjector parent) {
    tracee = child;
    instructionAddress = parent.instructionAddress;
    scratchAddress = parent.scratchAddress;
  }

  CallInjector forkProcess() {
    requireCall(FORK);
    return new CallInjector(tracee.takeChild(), this);
  }

  /** Returns the result or the negated error number. */
  long attemptCall(Syscall call, long... arguments) {
    return tracee.executeCall(instructionAddress, call, arguments);
  }

  long requireCall(Syscall call, long... arguments) {
    long result = attemptCall(call, arguments);
    if (Errno.isError(result)) {
      throw new SandboxException(call + ": " + Libc.strerror((int) -result));
    }
    return result;
  }

  /** Returns the address of a copy of {@code bytes} in the process. */
  long putBytes(byte[] bytes) {
    if (bytes.length > SCRATCH_SIZE - scratchOffset) {
      throw new UnsupportedTargetException(
          "a command and environment above " + SCRATCH_SIZE + " bytes");
    }
    long address = scratchAddress + scratchOffset;
    tracee.memory.writeBytes(address, bytes);
    scratchOffset += (bytes.length + 7) & ~7;
    return address;
  }

  long putString(Object text) {
    return putBytes((text + "\0").getBytes(StandardCharsets.UTF_8));
  }

  long putLongs(long... values) {
    ByteBuffer buffer = Libc.createStructure(Long.BYTES * values.length);
    buffer.asLongBuffer().put(values);
    return putBytes(Libc.getBytes(buffer));
  }

  /** Returns the address of an array like argv. */
  long putStrings(List<String> texts) {
    long[] addresses = new long[texts.size() + 1];
    for (int index = 0; index < texts.size(); index++) {
      addresses[index] = putString(texts.get(index));
    }
    return putLongs(addresses);
  }
}
