package isofarm.sandbox.snapshot;

import isofarm.sandbox.error.SnapshotException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fields of the supervisor's Java objects. They are restored in place, so identity hash codes
 * and the references in lambdas stay valid.
 *
 * <p>It covers what is reachable through the sandbox's own classes, arrays, heap buffers and the
 * collections of java.util. So state that several instances share must be static, or in the package
 * {@code binary}, or in a collection of java.util.concurrent.
 */
final class HeapImage {

  /** These hold resources of the host, or caches of all instances. */
  private static final Set<String> OMITTED_PACKAGES =
      Set.of(
          "isofarm.sandbox.linux",
          "isofarm.sandbox.namespace",
          "isofarm.sandbox.binary",
          "isofarm.sandbox.snapshot");

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return createLayout(type);
        }
      };

  /** The assignable fields of a class, and the constant ones of a record or a lambda. */
  private record Layout(List<RawField> slots, List<Field> constantFields) {}

  private final List<Runnable> assignments = new ArrayList<>();

  HeapImage(Object root) {
    Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pendingObjects = new ArrayDeque<>(List.of(root));
    Consumer<@Nullable Object> visitor =
        object -> {
          if (object != null && isSaved(object) && visitedObjects.add(object)) {
            pendingObjects.add(object);
          }
        };
    while (!pendingObjects.isEmpty()) {
      Object object = pendingObjects.remove();
      if (object.getClass().isArray()) {
        saveArray(object, visitor);
      } else {
        saveFields(object, visitor);
      }
    }
  }

  private static boolean isSaved(Object object) {
    String packageName = object.getClass().getPackageName();
    return object.getClass().isArray()
        || (object instanceof ByteBuffer buffer && !buffer.isDirect())
        || (!(object instanceof Enum)
            && (packageName.equals("java.util")
                || (packageName.startsWith("isofarm.sandbox")
                    && !OMITTED_PACKAGES.contains(packageName))));
  }

  private static Layout createLayout(Class<?> leafType) {
    Layout layout = new Layout(new ArrayList<>(), new ArrayList<>());
    for (Class<?> type = leafType; type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        if (!type.isHidden() && !type.isRecord()) {
          layout.slots().add(new RawField(field));
        } else if (!field.getType().isPrimitive() && field.trySetAccessible()) {
          layout.constantFields().add(field);
        }
      }
    }
    return layout;
  }

  private void saveArray(Object array, Consumer<@Nullable Object> visitor) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    assignments.add(() -> System.arraycopy(copy, 0, array, 0, length));
    if (array instanceof Object[] elements) {
      Arrays.asList(elements).forEach(visitor);
    }
  }

  private void saveFields(Object object, Consumer<@Nullable Object> visitor) {
    Layout layout = LAYOUTS.get(object.getClass());
    for (Field field : layout.constantFields()) {
      try {
        visitor.accept(field.get(object));
      } catch (IllegalAccessException e) {
        throw new SnapshotException("cannot read " + field, e);
      }
    }
    for (RawField field : layout.slots()) {
      Object value = field.getValue(object);
      visitor.accept(value);
      assignments.add(() -> field.setValue(object, value));
    }
  }

  void restoreObjects() {
    assignments.forEach(Runnable::run);
  }
}
