package isofarm.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import isofarm.shim.Feature;
import isofarm.shim.Shim;
import isofarm.shim.Store;
import isofarm.shim.Transaction;
import isofarm.shim.TransactionOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.Document;

/**
 * The shim of one node. Its driver finds the primary through the members' advertised addresses, so
 * the node's link faults apply to it. Arguments: {@code majority|1 PORT OWN_ADDRESS ALL_ADDRESSES}.
 */
public final class MongoStore implements Store {
  private static final Map<String, WriteConcern> WRITE_CONCERNS =
      Map.of("majority", WriteConcern.MAJORITY, "1", WriteConcern.W1);
  private static final String CLIENT_OPTIONS =
      "/?retryWrites=false&retryReads=false&heartbeatFrequencyMS=500"
          + "&serverSelectionTimeoutMS=2000&connectTimeoutMS=2000&socketTimeoutMS=2000";
  private static final int ALREADY_INITIALIZED = 23;
  private static final int NAMESPACE_EXISTS = 48;
  private static final int RETRY_MILLIS = 50;

  private final MongoClient client;
  private final WriteConcern writeConcern;
  private final MongoCollection<Document> collection;
  private String build = "";

  private MongoStore(String memberAddresses, WriteConcern writeConcern)
      throws InterruptedException {
    this.writeConcern = writeConcern;
    client =
        MongoClients.create(
            "mongodb://" + memberAddresses + CLIENT_OPTIONS + "&replicaSet=isofarm");
    MongoDatabase database = client.getDatabase("isofarm");
    collection = database.getCollection("rows");
    retryCall(
        () -> {
          ignoreError(NAMESPACE_EXISTS, () -> database.createCollection("rows"));
          Document buildInfo = database.runCommand(new Document("buildInfo", 1));
          build = "mongodb-" + buildInfo.getString("version") + "-w-" + writeConcern.getWObject();
        });
  }

  /** Listens only once the replica set has a primary. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    WriteConcern writeConcern = arguments.length == 4 ? WRITE_CONCERNS.get(arguments[0]) : null;
    if (writeConcern == null) {
      throw new IllegalArgumentException(
          "expected majority|1 PORT OWN_ADDRESS ALL_ADDRESSES, not " + List.of(arguments));
    }
    List<String> addresses = List.of(arguments[3].split(",", -1));
    if (addresses.get(0).equals(arguments[2])) {
      initiateReplicaSet(addresses);
    }
    Shim.serveStore(new MongoStore(arguments[3], writeConcern), Integer.parseInt(arguments[1]));
  }

  private static void initiateReplicaSet(List<String> addresses) throws InterruptedException {
    List<Document> members =
        addresses.stream()
            .map(address -> new Document("_id", addresses.indexOf(address)).append("host", address))
            .toList();
    Document settings =
        new Document("heartbeatIntervalMillis", 200).append("electionTimeoutMillis", 1000);
    Document configuration =
        new Document("_id", "isofarm").append("members", members).append("settings", settings);
    try (MongoClient firstMember =
        MongoClients.create(
            "mongodb://" + addresses.get(0) + CLIENT_OPTIONS + "&directConnection=true")) {
      retryCall(
          () ->
              ignoreError(
                  ALREADY_INITIALIZED,
                  () ->
                      firstMember
                          .getDatabase("admin")
                          .runCommand(new Document("replSetInitiate", configuration))));
    }
  }

  @Override
  public String getBuild() {
    return build;
  }

  @Override
  public Set<String> listLevels() {
    return Set.of("snapshot-isolation");
  }

  @Override
  public Set<Feature> listFeatures() {
    return Set.of(Feature.APPEND, Feature.DELETE, Feature.SCAN, Feature.RESET);
  }

  @Override
  public boolean isAbort(Exception exception) {
    return exception instanceof MongoException error
        && (error.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL)
            || error.getCode() == MongoTransaction.LIFETIME_EXCEEDED);
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    return startTransaction(writeConcern);
  }

  private MongoTransaction startTransaction(WriteConcern commitConcern) {
    ClientSession session =
        client.startSession(ClientSessionOptions.builder().causallyConsistent(false).build());
    session.startTransaction(
        com.mongodb.TransactionOptions.builder()
            .readConcern(ReadConcern.SNAPSHOT)
            .writeConcern(commitConcern)
            .build());
    return new MongoTransaction(session, collection);
  }

  /** In a transaction, an attempt that timed out cannot delete rows that are written later. */
  @Override
  public void removeAllKeys() throws InterruptedException {
    retryCall(
        () -> {
          try (ClientSession session = startTransaction(WriteConcern.MAJORITY).session()) {
            collection.deleteMany(session, new Document());
            session.commitTransaction();
          }
        });
  }

  private static void ignoreError(int errorCode, Runnable command) {
    try {
      command.run();
    } catch (MongoCommandException e) {
      if (e.getErrorCode() != errorCode) {
        throw e;
      }
    }
  }

  private static void retryCall(Runnable call) throws InterruptedException {
    while (true) {
      try {
        call.run();
        return;
      } catch (MongoException e) {
        System.err.println("mongodb-shim: retrying after " + e);
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }
}
