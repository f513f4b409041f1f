package isofarm.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.GroupSummary;
import isofarm.base.Json;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Cause;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrongestModelsTest {
  /** The runs of the campaign have violated only the models with real-time order. */
  @ParameterizedTest
  @CsvSource({
    "READ_COMMITTED, []",
    "STRONG_SESSION_SNAPSHOT_ISOLATION, [serializable]",
    "STRONG_SNAPSHOT_ISOLATION, [strong-session-serializable]"
  })
  void noModelHoldsThatAProvedLossViolates(ConsistencyModel weakest, String expected) {
    FakeSource source = new FakeSource();
    source.publishCase(Cases.createCase("a", Cases.WRITE_SKEW), GroupStatus.NEW, false);
    source.groups.replaceAll(
        group ->
            Json.MAPPER.convertValue(
                Json.MAPPER
                    .<ObjectNode>valueToTree(group)
                    .put("description", "A read misses a write. " + Cause.describeLoss(weakest)),
                GroupSummary.class));
    ObjectNode report = Json.MAPPER.valueToTree(source.createReport());
    ((ObjectNode) report.get("summary")).put("model", "strict-serializable");

    assertThat(Json.MAPPER.convertValue(report, CampaignReport.class).findStrongestModels())
        .map(List::toString)
        .hasValue(expected);
  }
}
