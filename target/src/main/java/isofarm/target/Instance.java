package isofarm.target;

import isofarm.target.process.TargetProcess;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One running database. One thread uses an instance at a time. */
public final class Instance implements AutoCloseable {
  private final Driver driver;
  private final @Nullable TargetProcess process;

  /** Creates an instance of a database whose processes isofarm does not control. */
  public Instance(Driver driver) {
    this(driver, null);
  }

  public Instance(Driver driver, @Nullable TargetProcess process) {
    this.driver = driver;
    this.process = process;
  }

  public Driver getDriver() {
    return driver;
  }

  public TargetInfo getInfo() {
    return driver.getInfo();
  }

  /** See {@link Driver#resetData}. */
  public boolean resetData() throws InterruptedException {
    return driver.resetData();
  }

  /** Returns the end of the database's standard output and standard error. */
  public String readLog() {
    return process == null ? "" : process.readLog();
  }

  /** Returns the directory with the database's files, or null for an attached server. */
  public @Nullable Path getDataDirectory() {
    return process == null ? null : process.getDataDirectory();
  }

  /** Stops the database's processes and removes their directories. */
  @Override
  public void close() {
    driver.close();
    if (process != null) {
      process.close();
    }
  }
}
