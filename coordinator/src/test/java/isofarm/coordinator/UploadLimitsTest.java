package isofarm.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.finding.FindingUpload;
import isofarm.base.Json;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadLimitsTest {
  @TempDir Path root;

  @Test
  void findingAbove15MegabytesIsStored() throws Exception {
    Counterexample small = Samples.createLostUpdate(400);
    List<Step> steps = new ArrayList<>(small.steps());
    Random random = new Random(1);
    for (int index = 0; index < 400; index++) {
      byte[] value = new byte[45_000];
      random.nextBytes(value);
      Request write = new Request(Verb.PUT, "p" + index, Base64.getEncoder().encodeToString(value));
      steps.set(3 * index + 1, new Step(3, write, Reply.OK, 0));
    }
    FindingUpload upload =
        createUpload(Samples.createOrigin(1), new Counterexample(steps, small.failure()));
    assertThat(upload.finding().length).isGreaterThan(16_000_000);

    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      String campaignId = cluster.submitCampaign(Samples.createCampaign(Duration.ofHours(1)));
      String findingId = cluster.worker.uploadFinding(campaignId, upload);

      assertThat(cluster.worker.downloadFinding(findingId)).isEqualTo(upload.finding());
    }
  }

  @Test
  void deeplyNestedParametersAreRefused() throws Exception {
    JsonNode parameters = Json.MAPPER.readTree("[".repeat(900) + "]".repeat(900));
    RunOrigin origin = Samples.createOrigin(1);
    FindingUpload upload =
        createUpload(
            new RunOrigin(
                1, parameters, origin.build(), origin.target(), origin.isolation(), origin.model()),
            Samples.createLostUpdate(0));

    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      String campaignId = cluster.submitCampaign(Samples.createCampaign(Duration.ofHours(1)));

      assertThatThrownBy(() -> cluster.worker.uploadFinding(campaignId, upload))
          .isInstanceOfSatisfying(
              ApiException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID))
          .hasMessageContaining("nested");
    }
  }

  private static FindingUpload createUpload(RunOrigin origin, Counterexample counterexample) {
    ObjectNode upload =
        Json.MAPPER.valueToTree(Samples.createUpload("shape", 1, Samples.createLostUpdate(0)));
    upload.put("finding", FindingFormat.encodeFinding(new Finding(origin, counterexample)));
    return Json.MAPPER.convertValue(upload, FindingUpload.class);
  }

  @Test
  void settingThatNoCampaignListsIsRefused() throws Exception {
    ObjectNode target = Json.MAPPER.valueToTree(Samples.TARGET);
    target.putObject("settings").put("INIT", "CALL 1");
    target.putObject("alternatives").putArray("INIT").add("CALL 1");
    RunOrigin origin =
        Samples.createOrigin(1)
            .withTarget(Json.MAPPER.convertValue(target, TargetSpec.class), "build-1");
    FindingUpload upload = createUpload(origin, Samples.createLostUpdate(0));

    try (TestCluster cluster = new TestCluster(root, 1, false)) {
      String campaignId = cluster.submitCampaign(Samples.createCampaign(Duration.ofHours(1)));

      assertThatThrownBy(() -> cluster.worker.uploadFinding(campaignId, upload))
          .hasMessageContaining("setting INIT");
    }
  }
}
