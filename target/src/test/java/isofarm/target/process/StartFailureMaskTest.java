package isofarm.target.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import isofarm.config.TargetSpec;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartFailureMaskTest {
  @Test
  void missingDirectoryRevealsNoCredential(@TempDir Path directory) throws Exception {
    ObjectNode spec =
        Json.MAPPER.valueToTree(
            TargetSpec.forCommand(List.of("./server", "{port}", "--password=hidden-value")));
    spec.put("directory", directory.resolve("missing").toString());

    try (Target target =
        Targets.openTemporaryTarget(Json.MAPPER.convertValue(spec, TargetSpec.class))) {
      assertThatThrownBy(target::startInstance)
          .hasMessageContaining("--password={secret:")
          .hasMessageNotContaining("hidden-value");
    }
  }
}
