package isofarm.sandbox.snapshot;

import isofarm.sandbox.error.SnapshotException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Access to any instance field through sun.misc.Unsafe. Reflection is refused the fields of
 * java.util.
 */
final class RawField {
  private static final Object UNSAFE = findUnsafe();
  private static final MethodHandle GET_OFFSET =
      findMethod("objectFieldOffset", long.class, Field.class);
  private static final MethodHandle GET_OBJECT =
      findMethod("getObject", Object.class, Object.class, long.class);
  private static final MethodHandle GET_LONG =
      findMethod("getLong", long.class, Object.class, long.class);
  private static final MethodHandle GET_INT =
      findMethod("getInt", int.class, Object.class, long.class);
  private static final MethodHandle GET_SHORT =
      findMethod("getShort", short.class, Object.class, long.class);
  private static final MethodHandle GET_BYTE =
      findMethod("getByte", byte.class, Object.class, long.class);
  private static final MethodHandle PUT_OBJECT =
      findMethod("putObject", void.class, Object.class, long.class, Object.class);
  private static final MethodHandle PUT_LONG =
      findMethod("putLong", void.class, Object.class, long.class, long.class);
  private static final MethodHandle PUT_INT =
      findMethod("putInt", void.class, Object.class, long.class, int.class);
  private static final MethodHandle PUT_SHORT =
      findMethod("putShort", void.class, Object.class, long.class, short.class);
  private static final MethodHandle PUT_BYTE =
      findMethod("putByte", void.class, Object.class, long.class, byte.class);

  private static final Map<Class<?>, Integer> PRIMITIVE_SIZES =
      Map.of(
          long.class,
          8,
          double.class,
          8,
          int.class,
          4,
          float.class,
          4,
          short.class,
          2,
          char.class,
          2,
          byte.class,
          1,
          boolean.class,
          1);

  private final long offset;

  /** In bytes; 0 for a reference. */
  private final int size;

  RawField(Field field) {
    size = PRIMITIVE_SIZES.getOrDefault(field.getType(), 0);
    try {
      offset = (long) GET_OFFSET.invokeExact(field);
    } catch (Throwable e) {
      throw new SnapshotException("cannot access " + field, e);
    }
  }

  private static Object findUnsafe() {
    try {
      Field field = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      field.setAccessible(true);
      return field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new SnapshotException("this JVM has no sun.misc.Unsafe", e);
    }
  }

  private static MethodHandle findMethod(
      String name, Class<?> resultType, Class<?>... parameterTypes) {
    try {
      return MethodHandles.lookup()
          .bind(UNSAFE, name, MethodType.methodType(resultType, parameterTypes));
    } catch (ReflectiveOperationException e) {
      throw new SnapshotException("sun.misc.Unsafe has no method " + name, e);
    }
  }

  /** Returns the reference, or the bits of a primitive as a boxed integer of its size. */
  @Nullable Object getValue(Object object) {
    try {
      return switch (size) {
        case 8 -> (Object) (long) GET_LONG.invokeExact(object, offset);
        case 4 -> (Object) (int) GET_INT.invokeExact(object, offset);
        case 2 -> (Object) (short) GET_SHORT.invokeExact(object, offset);
        case 1 -> (Object) (byte) GET_BYTE.invokeExact(object, offset);
        default -> (Object) GET_OBJECT.invokeExact(object, offset);
      };
    } catch (Throwable e) {
      throw new SnapshotException("cannot read a field of " + object.getClass(), e);
    }
  }

  /** Takes a result of {@link #getValue}. */
  void setValue(Object object, @Nullable Object value) {
    try {
      if (size == 0) {
        // A store costs a write barrier, and most references are unchanged.
        if ((Object) GET_OBJECT.invokeExact(object, offset) != value) {
          PUT_OBJECT.invokeExact(object, offset, value);
        }
      } else if (value instanceof Long bits) {
        PUT_LONG.invokeExact(object, offset, bits.longValue());
      } else if (value instanceof Integer bits) {
        PUT_INT.invokeExact(object, offset, bits.intValue());
      } else if (value instanceof Short bits) {
        PUT_SHORT.invokeExact(object, offset, bits.shortValue());
      } else if (value instanceof Byte bits) {
        PUT_BYTE.invokeExact(object, offset, bits.byteValue());
      }
    } catch (Throwable e) {
      throw new SnapshotException("cannot write a field of " + object.getClass(), e);
    }
  }
}
