package isofarm.history.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.base.Json;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionModeFormatTest {
  @Test
  void storesTheOwnModelButDoesNotSendIt() throws Exception {
    String json =
        "{\"session\":1,\"request\":[\"BEGIN\",\"snapshot-isolation\",\"read-only\"],\"model\":\"read-committed\",\"reply\":\"+OK\"}";

    Step step = Json.MAPPER.readValue(json, Step.class);

    assertThat(TransactionMode.fromRequest(step.request()))
        .isEqualTo(
            new TransactionMode("snapshot-isolation", true, ConsistencyModel.READ_COMMITTED));
    assertThat(Json.MAPPER.writeValueAsString(step)).isEqualTo(json);
    assertThat(StepCodec.decodeSteps(StepCodec.encodeSteps(List.of(step)))).containsExactly(step);
    assertThat(FormatVersion.chooseVersion(List.of(step))).isEqualTo(2);
  }

  @Test
  void refusesAnUnknownOption() {
    assertThatThrownBy(() -> Request.parseWords(List.of("BEGIN", "serializable", "deferred"), 0))
        .hasMessageContaining("optionally read-only, got 'deferred'");
  }
}
