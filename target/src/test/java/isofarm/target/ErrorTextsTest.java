package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorTextsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      ERR XX002 index "kv_pkey" has a zero page at block 17 | ERR XX002 index ? has a zero page at block ?
      ERR can't read key 'a b' (txn=0x7f3a) | ERR can't read key ? (txn=?)
      ERR cannot open /tmp/target-a/data/log | ERR cannot open ?
      ERR list k:12 is 1, 2, 3, at node-7 | ERR list ? is ? at ?
      ERR internal error | ERR internal error
      """)
  void runSpecificValuesAreMasked(String text, String expected) {
    assertThat(ErrorTexts.maskValues(text)).isEqualTo(expected);
  }

  @Test
  void longBinaryTextBecomesOneShortLine() {
    assertThat(ErrorTexts.maskValues("ERR \u001b\n" + "x".repeat(1 << 24)))
        .matches("ERR \\?x{155}");
  }
}
