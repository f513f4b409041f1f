package isofarm.search.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.shim.Feature;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SettingsSamplerTest {
  @Test
  void laterOperationsChangeNoOtherDraw() {
    Set<Feature> earlierFeatures = EnumSet.range(Feature.APPEND, Feature.BATCH);
    List<Parameter> laterParameters =
        Parameter.ALL.subList(Parameter.REVERSE_SCANS.ordinal(), Parameter.ALL.size());
    SettingsSampler earlier = new SettingsSampler(Map.of(), earlierFeatures, new SeededRandom(1));
    SettingsSampler later =
        new SettingsSampler(Map.of(), EnumSet.allOf(Feature.class), new SeededRandom(1));
    Set<Parameter> drawnParameters = EnumSet.noneOf(Parameter.class);
    for (int round = 0; round < 1000; round++) {
      RoundSpec expected = earlier.drawRoundSpec();
      RoundSpec actual = later.drawRoundSpec();
      assertThat(actual.seed()).isEqualTo(expected.seed());
      assertThat(actual.settings().withFirstLevels(laterParameters).toMap())
          .isEqualTo(expected.settings().toMap());
      laterParameters.stream().filter(actual.settings()::isEnabled).forEach(drawnParameters::add);
    }
    assertThat(drawnParameters).containsExactlyElementsOf(laterParameters);
  }
}
