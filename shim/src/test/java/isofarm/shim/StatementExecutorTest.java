package isofarm.shim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementExecutorTest {
  private final List<String> calls = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SCAN a z                 | scanRange a z
      SCAN a z reverse         | scanRange a z true 2147483647
      SCAN a z LIMIT 3         | scanRange a z false 3
      SCAN a z REVERSE limit 3 | scanRange a z true 3
      DELETERANGE a z          | deleteRange a z
      SAVEPOINT s1             | setSavepoint s1
      ROLLBACKTO s1            | rollBackToSavepoint s1
      PUTIF x 1 2              | putIfEqual x 1 2
      """)
  void passesTheArgumentsOfEachOperation(String request, String expectedCall) {
    StatementExecutor executor = new StatementExecutor(new RecordingStore(), 1, waiter -> {});
    for (String text : List.of("BEGIN serializable", request)) {
      List<String> words = List.of(text.split(" "));
      var unused =
          executor.executeStatement(
              Command.parseRequest(words, EnumSet.allOf(Feature.class), false), words);
    }
    assertThat(calls).containsExactly(expectedCall);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"REVERSE", "LIMIT 0", "LIMIT -1", "LIMIT", "LIMIT 1 REVERSE", "REVERSE LIMIT 1"})
  void refusesMalformedAndUnofferedScanOptions(String options) {
    List<String> words = List.of(("SCAN a z " + options).split(" "));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> Command.parseRequest(words, Set.of(Feature.SCAN, Feature.SCAN_LIMIT), false));
  }

  private final class RecordingStore implements Store {
    @Override
    public String getBuild() {
      return "recording-store";
    }

    @Override
    public Set<String> listLevels() {
      return Set.of("serializable");
    }

    @Override
    public Transaction beginTransaction(TransactionOptions options) {
      return (Transaction)
          Proxy.newProxyInstance(
              Transaction.class.getClassLoader(),
              new Class<?>[] {Transaction.class},
              (proxy, method, arguments) -> {
                calls.add(
                    Stream.of(arguments)
                        .filter(argument -> !(argument instanceof BiConsumer))
                        .map(
                            argument ->
                                " "
                                    + (argument instanceof byte[] bytes
                                        ? new String(bytes, ISO_8859_1)
                                        : argument))
                        .reduce(method.getName(), String::concat));
                return true;
              });
    }
  }
}
