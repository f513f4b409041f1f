package isofarm.sandbox.jvm;

import org.jspecify.annotations.Nullable;

/**
 * Declares what {@link JavaAgent} uses of sun.misc.Unsafe, whose name {@link AgentHost}
 * substitutes. A direct reference causes a compiler warning that cannot be suppressed.
 */
abstract class Unsafe {
  abstract int arrayBaseOffset(Class<?> arrayClass);

  abstract long allocateMemory(long size);

  abstract void freeMemory(long address);

  abstract void copyMemory(
      @Nullable Object source,
      long sourceOffset,
      @Nullable Object target,
      long targetOffset,
      long size);

  abstract byte getByte(long address);

  abstract int getInt(long address);

  abstract long getLong(long address);

  abstract int getIntVolatile(@Nullable Object base, long offset);

  abstract void putInt(long address, int value);

  abstract void putOrderedInt(@Nullable Object base, long offset, int value);

  abstract void putLongVolatile(@Nullable Object base, long offset, long value);
}
