package isofarm.checker.inference;

/** The index of a register to which no value is written twice. */
record UniqueValueIndex(KeyContext context) implements ValueIndex {
  @Override
  public int identifyResult(int read) {
    return context.history.getValue(read);
  }

  @Override
  public int findSource(int read) {
    return context.writeOfValue[identifyResult(read)];
  }

  @Override
  public boolean producesResult(int write, int read) {
    return context.history.getValue(write) == identifyResult(read);
  }
}
