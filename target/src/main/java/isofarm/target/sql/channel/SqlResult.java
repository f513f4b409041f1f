package isofarm.target.sql.channel;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one SQL text.
 *
 * @param cells the columns of all returned rows, with one byte in each character; NULL is empty
 * @param affectedRowCount the rows that its statements inserted, updated or deleted
 * @param error why a statement failed or the connection was lost; null on success
 */
public record SqlResult(List<String> cells, long affectedRowCount, @Nullable SQLException error) {
  static SqlResult forError(SQLException error) {
    return new SqlResult(List.of(), 0, error);
  }
}
