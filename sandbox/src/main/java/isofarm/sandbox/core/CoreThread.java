package isofarm.sandbox.core;

import java.nio.ByteBuffer;

/**
 * The registers of one stopped thread.
 *
 * @param tid the thread id in the process's own PID namespace
 * @param registers a struct user_regs_struct
 * @param floatRegisters a struct user_fpregs_struct
 */
public record CoreThread(int tid, ByteBuffer registers, ByteBuffer floatRegisters) {
  public static final int REGISTERS_SIZE = 216;
  public static final int FLOAT_REGISTERS_SIZE = 512;
}
