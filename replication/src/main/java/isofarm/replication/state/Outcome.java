package isofarm.replication.state;

/** The result of applying a {@link LogCommand}. */
public sealed interface Outcome {
  /** The command was applied; {@code result} is empty unless it came from the application. */
  record Applied(byte[] result) implements Outcome {}

  /** The application threw {@code exception}. */
  record Failed(RuntimeException exception) implements Outcome {}

  /** The command was not applied, because too few of its receipts are valid. */
  record StaleReceipts() implements Outcome {}

  /** The replica's nonce after a {@link LogCommand.RegisterNonce}, successful or not. */
  record CurrentNonce(long nonce) implements Outcome {}
}
