package isofarm.standin.replicated;

import isofarm.standin.storage.RecordReader;
import isofarm.standin.storage.RecordWriter;
import java.util.HashMap;
import java.util.Map;

/** The result of an {@link Operation}. Only that of a read has a version and rows. */
record OperationResult(Status status, long version, Map<String, String> rows) {
  static final OperationResult OK = new OperationResult(Status.OK, 0, Map.of());
  static final OperationResult ABORTED = new OperationResult(Status.ABORTED, 0, Map.of());
  static final OperationResult LOCKED = new OperationResult(Status.LOCKED, 0, Map.of());
  static final OperationResult TIMEOUT = new OperationResult(Status.TIMEOUT, 0, Map.of());

  /** How an operation ended. */
  enum Status {
    OK,
    ABORTED,
    /** The operation met a prepared transaction. The leader repeats it instead of responding. */
    LOCKED,
    /** The caller got no response. The operation may still take effect. */
    TIMEOUT
  }

  boolean isOk() {
    return status == Status.OK;
  }

  boolean isTimeout() {
    return status == Status.TIMEOUT;
  }

  static OperationResult readFrom(RecordReader input) {
    OperationResult result =
        new OperationResult(Status.values()[input.readInt()], input.readLong(), new HashMap<>());
    for (int rowCount = input.readInt(); rowCount > 0; rowCount--) {
      result.rows.put(input.readString(), input.readString());
    }
    return result;
  }

  RecordWriter writeTo(RecordWriter output) {
    output.writeInt(status.ordinal()).writeLong(version).writeInt(rows.size());
    for (Map.Entry<String, String> row : rows.entrySet()) {
      output.writeString(row.getKey()).writeString(row.getValue());
    }
    return output;
  }
}
