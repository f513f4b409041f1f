package isofarm.sandbox.binary;

import java.nio.ByteBuffer;

/** The variable-length integers of DWARF and Go. */
final class Leb128 {
  private Leb128() {}

  static int readUnsigned(ByteBuffer input) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
