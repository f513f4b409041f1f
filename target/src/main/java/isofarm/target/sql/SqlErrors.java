package isofarm.target.sql;

import isofarm.base.Texts;
import isofarm.target.ReplyMask;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes and discards JDBC errors. */
final class SqlErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlErrors.class);
  private static final int MAX_MESSAGE_LENGTH = 160;

  /** Drivers add a severity, a connection number, details or the statement to the message. */
  private static final Pattern DECORATION =
      Pattern.compile("^ERROR: |\\(conn=\\d+\\) |(?s)(; SQL statement:)?\n.*");

  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private SqlErrors() {}

  /** Returns the SQLSTATE and the server's message as one line of ASCII. */
  static String describeError(SQLException error, ReplyMask mask) {
    String message =
        DECORATION.matcher(mask.maskText(String.valueOf(error.getMessage()))).replaceAll("");
    String text = error.getSQLState() == null ? message : error.getSQLState() + " " + message;
    return UNPRINTABLE.matcher(Texts.keepHead(text, MAX_MESSAGE_LENGTH)).replaceAll("?");
  }

  /** Closes {@code connection}, whose server may be gone. */
  static void closeQuietly(Connection connection) {
    try {
      connection.close();
    } catch (SQLException e) {
      LOGGER.debug("cannot close a connection", e);
    }
  }
}
