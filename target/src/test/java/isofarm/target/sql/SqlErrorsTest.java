package isofarm.target.sql;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.target.ReplyMask;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SqlErrorsTest {
  @Test
  void secretIsMaskedBeforeTheMessageIsTruncated() {
    SQLException error = new SQLException("x".repeat(146) + " examplepassword", "XX000");
    ReplyMask mask = new ReplyMask(text -> text.replace("examplepassword", "*"));

    assertThat(SqlErrors.describeError(error, mask)).endsWith("x *");
  }
}
