package isofarm.mongodb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Sorts;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import isofarm.shim.Transaction;
import java.util.List;
import java.util.function.BiConsumer;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * A multi-document transaction. A row is a document {@code {_id, value}} of strings with one
 * character for each byte, which MongoDB orders as the protocol orders bytes.
 */
record MongoTransaction(ClientSession session, MongoCollection<Document> collection)
    implements Transaction {
  /** The error code of an operation that transactionLifetimeLimitSeconds interrupts. */
 static final int LIFETIME_EXCEEDED = 290;

private static final UpdateOptions UPSERT = new UpdateOptions().upsert(true);

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    Document row = collection.find(session, matchKey(key)).first();
    return row == null ? null : getBytes(row, "value");
  }

  @Override
  public void scanRange(byte[] start, byte[] end, BiConsumer<byte[], byte[]> rows) {
    Bson range =
        Filters.and(Filters.gte("_id", decodeBytes(start)), Filters.lt("_id", decodeBytes(end)));
    collection
        .find(session, range)
        .sort(Sorts.ascending("_id"))
        .forEach(row -> rows.accept(getBytes(row, "_id"), getBytes(row, "value")));
  }

  /**
   * The counter changes the row even if its value is equal; otherwise MongoDB skips the write and
   * its conflict check.
   */
  @Override
  public void putValue(byte[] key, byte[] value) {
    Bson update =
        Updates.combine(Updates.set("value", decodeBytes(value)), Updates.inc("put_count", 1));
    collection.updateOne(session, matchKey(key), update, UPSERT);
  }

  @Override
  public void appendValue(byte[] key, byte[] suffix) {
    List<Document> parts =
        List.of(
            new Document("$ifNull", List.of("$value", "")),
            new Document("$literal", decodeBytes(suffix)));
    collection.updateOne(
        session,
        matchKey(key),
        List.of(Updates.set("value", new Document("$concat", parts))),
        UPSERT);
  }

  @Override
  public boolean deleteKey(byte[] key) {
    return collection.deleteOne(session, matchKey(key)).getDeletedCount() > 0;
  }

  @Override
  public void commitTransaction() {
    try {
      session.commitTransaction();
    } catch (MongoException e) {
      if (e.getCode() == LIFETIME_EXCEEDED) { throw new IllegalStateException("the lifetime limit interrupted a commit", e); }
// The driver also labels its own timeouts, but only a server knows that a commit failed.
      if (!(e instanceof MongoCommandException)) {
        e.removeLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL);
      }
      throw e;
    }
    session.close();
  }

  /** Closing a session aborts its transaction. */
  @Override
  public void rollBackTransaction() {
    session.close();
  }

  /** Every call ends by a timeout, and an interrupt could keep the abort from being sent. */
  @Override
  public void cancelStatement(Thread thread) {}

  private static Bson matchKey(byte[] key) {
    return Filters.eq(decodeBytes(key));
  }

  private static String decodeBytes(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  private static byte[] getBytes(Document row, String fieldName) {
    return row.getString(fieldName).getBytes(ISO_8859_1);
  }
}
