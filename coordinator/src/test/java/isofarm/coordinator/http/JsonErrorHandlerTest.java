package isofarm.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonErrorHandlerTest {
  @ParameterizedTest
  @CsvSource({"400, false", "414, false", "408, true", "499, true", "503, true"})
  void requestThatTheServerHasEndedCanBeRepeated(int status, boolean isRetryable) {
    assertThat(JsonErrorHandler.describeStatus(status).code().isRetryable()).isEqualTo(isRetryable);
  }
}
