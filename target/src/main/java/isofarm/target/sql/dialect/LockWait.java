package isofarm.target.sql.dialect;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A lock wait between the server's session identifiers. */
public record LockWait(long waiterId, long holderId) {
  /** Stands for a holder that the server does not name. JDBC also reads NULL as this value. */
  static final long UNKNOWN_HOLDER = 0;

  /** Runs a query whose columns are the waiter and the holder. */
  static List<LockWait> queryWaits(PreparedStatement query) throws SQLException {
    List<LockWait> waits = new ArrayList<>();
    try (ResultSet rows = query.executeQuery()) {
      while (rows.next()) {
        waits.add(new LockWait(rows.getLong(1), rows.getLong(2)));
      }
    }
    return waits;
  }
}
