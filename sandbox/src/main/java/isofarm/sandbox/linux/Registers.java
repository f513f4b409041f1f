package isofarm.sandbox.linux;

import java.nio.ByteBuffer;

/** A struct user_regs_struct. The constants are byte offsets in it. */
public final class Registers {
  public static final int R14 = 8;
  public static final int RBP = 32;
  public static final int RBX = 40;
  public static final int RAX = 80;
  public static final int RCX = 88;
  public static final int RDX = 96;
  public static final int ORIG_RAX = 120;
  public static final int RIP = 128;

  public static final int EFLAGS = 144;
  public static final int RSP = 152;
  private static final int SIZE = 216;
  private static final int[] ARGUMENT_OFFSETS = {112, 104, 96, 56, 72, 64};

  private static final int[] NUMBERED_OFFSETS = {
    RAX, RCX, RDX, RBX, RSP, RBP, 104, 112, 72, 64, 56, 48, 24, 16, R14, 0
  };

  private final ByteBuffer values = Libc.allocateBuffer(SIZE);
  final long address = Libc.getAddress(values);

  /** Returns the offset of the general register with {@code number} in instruction encodings. */
  public static int getOffset(int number) {
    return NUMBERED_OFFSETS[number];
  }

  public long getValue(int offset) {
    return values.getLong(offset);
  }

  public void setValue(int offset, long value) {
    values.putLong(offset, value);
  }

  public long getArgument(int index) {
    return getValue(ARGUMENT_OFFSETS[index]);
  }

  /** Returns a copy that can be compared with {@code equals}. */
  public ByteBuffer copyValues() {
    return Libc.createStructure(SIZE).put(0, values, 0, SIZE);
  }

  void setArguments(long... arguments) {
    for (int index = 0; index < arguments.length; index++) {
      setValue(ARGUMENT_OFFSETS[index], arguments[index]);
    }
  }

  void copyFrom(Registers source) {
    values.put(0, source.values, 0, SIZE);
  }
}
