package isofarm.yardstick.server;

import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** An open transaction. The server rolls it back after an {@link AbortedException}. */
public interface Transaction {
  @Nullable String getValue(String key) throws Exception;

  void putValue(String key, String value) throws Exception;

  void commitTransaction() throws Exception;

  void rollBackTransaction() throws Exception;

  default void appendValue(String key, String suffix) throws Exception {
    putValue(key, Objects.requireNonNullElse(getValue(key), "") + suffix);
  }

  default @Nullable String getValueForUpdate(String key) throws Exception {
    throw new UnsupportedOperationException("GETFORUPDATE");
  }

  default void deleteKey(String key) throws Exception {
    throw new UnsupportedOperationException("DELETE");
  }

  /** Reads the keys from {@code start} up to but excluding {@code end}, which is greater. */
  default SortedMap<String, String> scanRange(String start, String end) throws Exception {
    throw new UnsupportedOperationException("SCAN");
  }
}
