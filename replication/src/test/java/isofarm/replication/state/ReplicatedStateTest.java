package isofarm.replication.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.replication.fixture.LedgerApplication;
import isofarm.replication.state.LogCommand.AdvanceEpoch;
import isofarm.replication.state.LogCommand.Barrier;
import isofarm.replication.state.LogCommand.Invoke;
import isofarm.replication.state.LogCommand.RegisterNonce;
import isofarm.replication.storage.SnapshotFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicatedStateTest {
  private static final Invoke WITH_RECEIPTS =
      new Invoke("finding".getBytes(UTF_8), new Receipts(Map.of("a", 11L, "b", 21L), 2, 0));

  private final LedgerApplication application = new LedgerApplication();
  private final ReplicatedState state = new ReplicatedState(application);

  @BeforeEach
  void registerNonces() {
    state.applyCommand(new RegisterNonce("a", ReplicatedState.NO_NONCE, 11));
    state.applyCommand(new RegisterNonce("b", ReplicatedState.NO_NONCE, 21));
  }

  @Test
  void receiptOfAnEarlierStartIsRejected() {
    state.applyCommand(new RegisterNonce("b", 21, 22));

    assertThat(state.applyCommand(WITH_RECEIPTS)).isInstanceOf(Outcome.StaleReceipts.class);
    assertThat(application.listEntries()).isEmpty();
  }

  @Test
  void receiptsExpireAfterTwoEpochs() {
    state.applyCommand(new AdvanceEpoch());
    assertThat(state.applyCommand(WITH_RECEIPTS)).isInstanceOf(Outcome.Applied.class);

    state.applyCommand(new AdvanceEpoch());
    assertThat(state.applyCommand(WITH_RECEIPTS)).isInstanceOf(Outcome.StaleReceipts.class);
  }

  @Test
  void delayedNonceOfAnEarlierStartIsIgnored() {
    state.applyCommand(new RegisterNonce("a", 11, 13));

    assertThat(state.applyCommand(new RegisterNonce("a", 11, 12)))
        .isEqualTo(new Outcome.CurrentNonce(13));
  }

  @Test
  void snapshotReplacesNoncesEpochAndApplication() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    state.writeState(new DataOutputStream(snapshot));
    List.of(WITH_RECEIPTS, new AdvanceEpoch(), new RegisterNonce("c", 0, 31))
        .forEach(state::applyCommand);

    state.readState(
        new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())),
        SnapshotFile.FORMAT_VERSION);

    assertThat(List.of(state.getNonce("a"), state.getNonce("c"), state.getEpoch()))
        .containsExactly(11L, ReplicatedState.NO_NONCE, 0L);
    assertThat(application.listEntries()).isEmpty();
  }

  @Test
  void codecPreservesEveryCommandAndRefusesAnUnknownFormat() throws IOException {
    List<LogCommand> commands =
        List.of(
            WITH_RECEIPTS,
            new Invoke(new byte[0], null),
            new RegisterNonce("a", 1, 2),
            new AdvanceEpoch(),
            new Barrier());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    LogCodec.writeBatch(commands, output);
    byte[] batch = output.toByteArray();

    assertThat(LogCodec.readBatch(new ByteArrayInputStream(batch)))
        .usingRecursiveComparison()
        .isEqualTo(commands);
    batch[0] = 9;
    assertThatThrownBy(() -> LogCodec.readBatch(new ByteArrayInputStream(batch)))
        .hasMessageContaining("format 9");
  }
}
