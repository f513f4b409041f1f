package isofarm.je;

import com.sleepycat.je.Database;
import com.sleepycat.je.DatabaseConfig;
import com.sleepycat.je.Durability;
import com.sleepycat.je.Environment;
import com.sleepycat.je.EnvironmentConfig;
import com.sleepycat.je.JEVersion;
import com.sleepycat.je.LockConflictException;
import com.sleepycat.je.TransactionConfig;
import isofarm.shim.Feature;
import isofarm.shim.Shim;
import isofarm.shim.Store;
import isofarm.shim.Transaction;
import isofarm.shim.TransactionOptions;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** One JE database. Arguments: PORT DATA_DIRECTORY. */
public final class JeStore implements Store {
  private final Environment environment;
  private final Database database;

  private JeStore(File dataDirectory) {
    EnvironmentConfig config = new EnvironmentConfig().setAllowCreate(true).setTransactional(true);
    // JE's detector misses some deadlocks between inserts, which only this timeout ends.
    config.setLockTimeout(20, TimeUnit.MILLISECONDS);
    // A commit reaches the operating system, so it survives a kill but not a power loss.
    config.setDurability(Durability.COMMIT_WRITE_NO_SYNC);
    config.setConfigParam(EnvironmentConfig.FREE_DISK, "0");
    // Background work runs only as a scheduled task, so that schedules are repeatable.
    for (String daemon :
        List.of(
            EnvironmentConfig.ENV_RUN_IN_COMPRESSOR,
            EnvironmentConfig.ENV_RUN_CLEANER,
            EnvironmentConfig.ENV_RUN_CHECKPOINTER)) {
      config.setConfigParam(daemon, "false");
    }
    environment = new Environment(dataDirectory, config);
    database =
        environment.openDatabase(
            null, "kv", new DatabaseConfig().setAllowCreate(true).setTransactional(true));
  }

  public static void main(String[] arguments) throws IOException {
    Shim.serveStore(new JeStore(new File(arguments[1])), Integer.parseInt(arguments[0]));
  }

  @Override
  public String getBuild() {
    return "JE " + JEVersion.CURRENT_VERSION.getNumericVersionString();
  }

  @Override
  public Set<String> listLevels() {
    return Set.of("read-committed", "serializable");
  }

  @Override
  public Set<Feature> listFeatures() {
    return Set.of(
        Feature.WAITS, Feature.BATCH, Feature.DELETE, Feature.SCAN, Feature.LOCK, Feature.MAINTAIN);
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    TransactionConfig config =
        options.level().equals("serializable")
            ? new TransactionConfig().setSerializableIsolation(true)
            : new TransactionConfig().setReadCommitted(true);
    return new JeTransaction(database, environment.beginTransaction(null, config));
  }

  @Override
  public boolean isAbort(Exception exception) {
    return exception instanceof LockConflictException;
  }

  @Override
  public List<String> listTasks() {
    return List.of("compress");
  }

  @Override
  public void runTask(String taskName) {
    environment.compress();
  }
}
