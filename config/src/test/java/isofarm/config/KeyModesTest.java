package isofarm.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeyModesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--join-token=correct-horse-battery",
        "--join-key=correct-horse-battery",
        "--primary-token=correct-horse-battery",
        "--config={\"cache_token\":\"correct-horse-battery\"}",
        "--super-pass=correct-horse-battery",
        "--config={\"keeper_pass\":\"correct-horse-battery\"}",
        "--config={\"dbPass\":\"correct-horse-battery\"}",
        "--config={\"compaction_pass\":\"JBSWY3DPEHPK3PXP\"}",
        "--config={\"logcPass\":\"correct-horse-battery\"}",
        "--rows-per-pass=JBSWY3DPEHPK3PXP",
        "--primary-key=JBSWY3DPEHPK3PXP",
        "--primary-key=JBSWYADPEHPKAPXP"
      })
  void credentialWithAWordForAKeyOfTheDataIsNotStored(String option) {
    TargetSpec target = TargetSpec.forCommand(List.of(option));

    assertThat(Secrets.listSecretValues(target, Map.of())).hasSize(1);
    assertThat(Secrets.moveCredentials(target, "", (name, value) -> name).toString())
        .doesNotContain("horse", "JBSWY");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--gc-rows-per-pass=4096",
        "--gcRowsPerPass=65536",
        "--config={\"gcRowsPerPass\":4096,\"byPass\":\"cache\",\"compass\":\"north\"}",
        "--config={\"gc_rows_per_pass\":4096}"
      })
  void amountPerPassIsStoredAndMakesNoFileSecret(String option) {
    TargetSpec target = TargetSpec.forCommand(List.of(option));

    assertThat(Secrets.listSecretValues(target, Map.of())).isEmpty();
    assertThat(Secrets.moveCredentials(target, "", (name, value) -> name)).isEqualTo(target);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--compaction-pass=incremental",
        "{\"compaction_pass\":\"incremental\"}",
        "{\"compactionPass\":\"incremental\"}",
        "{\"full_gc_pass\":\"mark-and-sweep\"}"
      })
  void modeOfAPassOverTheDataIsStoredAndMakesNoFileSecret(String option) {
    amountPerPassIsStoredAndMakesNoFileSecret(option);
  }

  /** It has the form of {@code "db_pass":"swordfish"}, which is a credential. */
  @Test
  @ExpectedToFail(value = "unknown-key-option-is-secret", withExceptions = AssertionError.class)
  void modeAfterAnUnknownNameThatEndsInPassMakesNoFileSecret() {
    TargetSpec target = TargetSpec.forCommand(List.of("{\"rebalance_pass\":\"incremental\"}"));

    assertThat(Secrets.listSecretValues(target, Map.of())).isEmpty();
  }

  /** It has the form of {@code --primary-key=customer_order_id}, which must be stored. */
  @Test
  @ExpectedToFail(value = "data-key-passphrase-is-stored", withExceptions = AssertionError.class)
  void passphraseAfterANameForAKeyOfTheDataIsNotStored() {
    TargetSpec target = TargetSpec.forCommand(List.of("--primary-key=correct_horse_battery"));

    assertThat(Secrets.moveCredentials(target, "", (name, value) -> name).toString())
        .doesNotContain("horse");
  }
}
