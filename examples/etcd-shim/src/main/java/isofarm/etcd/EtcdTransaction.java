package isofarm.etcd;

import isofarm.shim.AbortedException;
import isofarm.shim.Transaction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.json.JSONArray;
import org.json.JSONObject;
import org.jspecify.annotations.Nullable;

/**
 * An optimistic transaction, since etcd has no interactive ones. It reads at the revision of its
 * first read and buffers its writes. One etcd transaction then applies them if no read has changed.
 */
final class EtcdTransaction implements Transaction {
  /** Starts every stored key, because etcd refuses an empty one. */
  static final byte[] KEY_PREFIX = {'k'};

  private final EtcdClient client;
  private final boolean readsLocally;
  private final List<Map<String, ?>> comparisons = new ArrayList<>();

  /** A null value deletes its key. */
  private final SortedMap<byte[], byte @Nullable []> writes =
      new TreeMap<>(Arrays::compareUnsigned);

  /** 0, which means the latest, before the first read. */
  private long revision;

  EtcdTransaction(EtcdClient client, boolean readsLocally) {
    this.client = client;
    this.readsLocally = readsLocally;
  }

  /** Returns the condition that no stored key in the range was put after {@code revision}. */
  static Map<String, ?> requireUnchanged(String start, String end, long revision) {
    return Map.of(
        "key",
        start,
        "range_end",
        end,
        "target",
        "MOD",
        "result",
        "LESS",
        "mod_revision",
        revision + 1);
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) throws IOException {
    return writes.containsKey(key)
        ? writes.get(key)
        : readRange(key, concatenateBytes(key, new byte[1])).get(key);
  }

  @Override
  public void scanRange(byte[] start, byte[] end, BiConsumer<byte[], byte[]> rows)
      throws IOException {
    SortedMap<byte[], byte[]> visibleRows = readRange(start, end);
    visibleRows.putAll(writes.subMap(start, end));
    visibleRows.values().removeIf(Objects::isNull);
    visibleRows.forEach(rows);
  }

  private SortedMap<byte[], byte[]> readRange(byte[] start, byte[] end) throws IOException {
    JSONObject response;
    try {
      response =
          client.postRequest(
              "kv/range",
              Map.of(
                  "key",
                  addPrefix(start),
                  "range_end",
                  addPrefix(end),
                  "revision",
                  revision,
                  "serializable",
                  readsLocally));
    } catch (IOException e) {
      throw new AbortedException("read failed");
    }
    if (revision == 0) {
      revision = response.getJSONObject("header").getLong("revision");
    }
    comparisons.add(requireUnchanged(addPrefix(start), addPrefix(end), revision));
    SortedMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    for (Object element : response.optJSONArray("kvs", new JSONArray())) {
      JSONObject row = (JSONObject) element;
      byte[] storedKey = Base64.getDecoder().decode(row.getString("key"));
      // The comparison of the range does not cover a key that is deleted meanwhile.
      comparisons.add(
          Map.of("key", row.getString("key"), "target", "MOD", "result", "GREATER", "mod_revision", 0));
      rows.put(
          Arrays.copyOfRange(storedKey, KEY_PREFIX.length, storedKey.length),
          Base64.getDecoder().decode(row.optString("value")));
    }
    return rows;
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    writes.put(key, value);
  }

  /** The commit's comparison makes the read and the write atomic. */
  @Override
  public void appendValue(byte[] key, byte[] suffix) throws IOException {
    byte[] value = getValue(key);
    writes.put(key, value == null ? suffix : concatenateBytes(value, suffix));
  }

  @Override
  public boolean deleteKey(byte[] key) {
    writes.put(key, null);
    return true;
  }

  @Override
  public void commitTransaction() throws IOException {
    if (writes.isEmpty()) {
      return;
    }
    List<Map<String, ?>> updates = new ArrayList<>();
    writes.forEach(
        (key, value) ->
            updates.add(
                value == null
                    ? Map.of("request_delete_range", Map.of("key", addPrefix(key)))
                    : Map.of(
                        "request_put",
                        Map.of("key", addPrefix(key), "value", EtcdClient.encodeBytes(value)))));
    JSONObject response =
        client.postRequest("kv/txn", Map.of("compare", comparisons, "success", updates));
    if (!response.optBoolean("succeeded")) {
      throw new AbortedException("comparison failed");
    }
  }

  @Override
  public void rollBackTransaction() {}

  private static String addPrefix(byte[] key) {
    return EtcdClient.encodeBytes(concatenateBytes(KEY_PREFIX, key));
  }

  private static byte[] concatenateBytes(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }
}
