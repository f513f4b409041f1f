package isofarm.target.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotPolicyTest {
  private final SnapshotPolicy policy = new SnapshotPolicy();

  @Test
  void onlyAVerifiedTargetIsRestored() {
    assertThat(policy.needsSnapshot()).isFalse();
    assertThat(policy.needsSnapshot()).isTrue();
    assertThat(policy.beginVerification()).isTrue();
    assertThat(policy.beginVerification()).isFalse();
    policy.finishVerification(false);
    assertThat(policy.allowsRestore()).isFalse();

    assertThat(policy.beginVerification()).isTrue();
    policy.finishVerification(true);

    assertThat(policy.allowsRestore()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"a, a, a, false", "b, a, a, true", "c, a, b, false"})
  void restoredTraceMustEqualThatOfTwoRealStarts(
      String restored, String first, String second, boolean isDisabled) {
    policy.compareTrace(1, true, restored);
    policy.compareTrace(2, true, "another replay");
    policy.compareTrace(1, false, first);
    policy.compareTrace(1, false, second);

    assertThat(policy.isDisabled()).isEqualTo(isDisabled);
  }
}
