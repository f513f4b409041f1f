package isofarm.target.sql.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class MysqlCodecTest {
  @Test
  void nullColumnIsAnEmptyCell() {
    String columnCount = "01000001" + "02";
    String columnDefinition = "01000002" + "03";
    String row = "03000004" + "016b" + "fb";
    String end = "07000005" + "fe000002000000";
    ByteBuffer input =
        ByteBuffer.wrap(
            HexFormat.of().parseHex(columnCount + columnDefinition.repeat(2) + row + end));

    assertThat(new MysqlCodec().decodeResult(input).cells()).containsExactly("k", "");
  }
}
