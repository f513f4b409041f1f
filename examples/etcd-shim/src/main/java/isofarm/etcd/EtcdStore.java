package isofarm.etcd;

import isofarm.shim.Feature;
import isofarm.shim.Shim;
import isofarm.shim.Store;
import isofarm.shim.Transaction;
import isofarm.shim.TransactionOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;

/** The shim of one member. Arguments: {@code linearizable|serializable PORT MEMBER_PORT}. */
public final class EtcdStore implements Store {
  private static final String RANGE_START = EtcdClient.encodeBytes(EtcdTransaction.KEY_PREFIX);
  private static final String RANGE_END = EtcdClient.encodeBytes(new byte[] {Byte.MAX_VALUE});
  private static final int RETRY_MILLIS = 20;

  private final EtcdClient client;
  private final String readMode;
  private final String version;

  private EtcdStore(EtcdClient client, String readMode) throws Exception {
    this.client = client;
    this.readMode = readMode;
    version =
        retryCall(() -> client.postRequest("maintenance/status", Map.of())).getString("version");
  }

  /** Listens only once the member serves clients, which it does after it has joined a quorum. */
  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3 || !Set.of("linearizable", "serializable").contains(arguments[0])) {
      throw new IllegalArgumentException(
          "expected linearizable|serializable PORT MEMBER_PORT, not " + List.of(arguments));
    }
    EtcdClient client = new EtcdClient(Integer.parseInt(arguments[2]));
    Shim.serveStore(new EtcdStore(client, arguments[0]), Integer.parseInt(arguments[1]));
  }

  @Override
  public String getBuild() {
    return "etcd-" + version + "-" + readMode;
  }

  @Override
  public Set<String> listLevels() {
    return Set.of("serializable");
  }

  @Override
  public Set<Feature> listFeatures() {
    return Set.of(Feature.APPEND, Feature.DELETE, Feature.SCAN, Feature.RESET, Feature.MAINTAIN);
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    return new EtcdTransaction(client, readMode.equals("serializable"));
  }

  /** The comparison keeps an attempt that timed out from deleting keys that are written later. */
  @Override
  public void removeAllKeys() throws Exception {
    Map<String, ?> deletion =
        Map.of("request_delete_range", Map.of("key", RANGE_START, "range_end", RANGE_END));
    retryCall(
        () -> {
          Map<String, ?> comparison =
              EtcdTransaction.requireUnchanged(RANGE_START, RANGE_END, readRevision());
          Map<String, ?> request =
              Map.of("compare", List.of(comparison), "success", List.of(deletion));
          if (!client.postRequest("kv/txn", request).optBoolean("succeeded")) {
            throw new IOException("a late commit changed a key");
          }
          return true;
        });
    runTask("compact");
  }

  @Override
  public List<String> listTasks() {
    return List.of("compact");
  }

  @Override
  public void runTask(String taskName) {
    try {
      client.postRequest("kv/compaction", Map.of("revision", readRevision()));
    } catch (IOException e) {
      // There is no quorum, or the revision is already compacted. Neither changes any key.
    }
  }

  private long readRevision() throws IOException {
    return client
        .postRequest("kv/range", Map.of("key", RANGE_START))
        .getJSONObject("header")
        .getLong("revision");
  }

  private static <T> T retryCall(Callable<T> call) throws Exception {
    while (true) {
      try {
        return call.call();
      } catch (IOException e) {
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }
}
