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
      ERR code 2101 "transaction too large" | ERR code 2101 "transaction too large"
      ERR code 4100 "page 17 is corrupt" at 12:30 | ERR code 4100 "page ? is corrupt" at ?
      ERR 8004: 17 rows | ERR 8004: ? rows
      ERR 17 rows are locked | ERR ? rows are locked
      UNKNOWN a.DbException: [1020] key 'k1' | UNKNOWN a.DbException: [1020] key ?
      ERR write failed (errno=5, offset=4096) | ERR write failed (errno=5, offset=?)
      ERR failed with error 251 on 127.0.0.1:4000 | ERR failed with error 251 on ?
      ERR commit failed: 2101 | ERR commit failed: 2101
      ERR put of k7 rejected with -30792, retry | ERR put of ? rejected with -30792, retry
      ERR a.StoreException(4100) | ERR a.StoreException(4100)
      ERR write failed (4096 bytes), failed 300 times | ERR write failed (? bytes), failed ? times
      ERR duplicate key (k)=(1234) in page [5678] | ERR duplicate key (k)=(?) in page [?]
      ERR bad: ORA-00600 in block 77 | ERR bad: ORA-00600 in block ?
      ERR {"code":14,"name":"Unavailable","rev":812} | ERR {"code":14,?:"Unavailable",?:?}
      """)
  void runSpecificValuesAreMasked(String text, String expected) {
    assertThat(ErrorTexts.maskValues(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "ERR transaction too large, true",
    "ERR max number of clients reached, true",
    "ERR Transaction exceeds byte limit, true",
    "ERR TXN_TOO_OLD, true",
    "UNKNOWN Transaction is timed-out!, true",
    "ERR the read timed out, false",
    "ERR offset 5000 exceeds the page, false",
    "ERR newPosition > limit, false"
  })
  void limitIsRecognized(String text, boolean expected) {
    assertThat(ErrorTexts.namesLimit(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "ERR key a has no base value, ERR key ? has no base value",
    "ERR bad row=a, ERR bad row=?",
    "ERR the key has a version, ERR the key has a version"
  })
  void keyOfTheStatementIsMaskedWithoutADigit(String text, String expected) {
    assertThat(ErrorTexts.maskValues(text, "a")).isEqualTo(expected);
  }

  @Test
  void longBinaryTextBecomesOneShortLine() {
    assertThat(ErrorTexts.maskValues("ERR \u001b\n" + "x".repeat(1 << 24)))
        .matches("ERR \\?x{155}");
  }

  @Test
  void errorCodesWithoutAMarkerStayDistinct() {
    assertThat(ErrorTexts.maskValues("ERR commit failed (2101)"))
        .isNotEqualTo(ErrorTexts.maskValues("ERR commit failed (4100)"));
  }
}
