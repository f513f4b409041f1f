package isofarm.benchmarks.databases;

import static isofarm.config.IsolationLevel.READ_COMMITTED;
import static isofarm.config.IsolationLevel.REPEATABLE_READ;
import static isofarm.config.IsolationLevel.SERIALIZABLE;
import static isofarm.config.IsolationLevel.SNAPSHOT_ISOLATION;

import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.IsolationLevel;
import java.nio.file.Path;
import java.util.List;

/**
 * A real database.
 *
 * @param name its campaign file under examples/, without the extension
 */
record Database(String name, List<IsolationLevel> levels) {
  private static final List<IsolationLevel> SQL_LEVELS =
      List.of(READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE);

  static final List<Database> ALL =
      List.of(
          new Database("postgresql", SQL_LEVELS),
          new Database("postgresql-12.3", SQL_LEVELS),
          new Database("mysql", SQL_LEVELS),
          new Database("mariadb", SQL_LEVELS),
          new Database("mariadb-snapshot-isolation", SQL_LEVELS),
          new Database("h2", List.of(IsolationLevel.values())),
          new Database("rocksdb", List.of(READ_COMMITTED, SNAPSHOT_ISOLATION)),
          new Database("rocksdb-optimistic", List.of(READ_COMMITTED, SNAPSHOT_ISOLATION)),
          new Database("sqlite", List.of(SERIALIZABLE)));

  static Database parseName(String name) {
    return ALL.stream()
        .filter(database -> database.name.equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "unknown database '%s'; expected one of %s"
                        .formatted(name, ALL.stream().map(Database::name).toList())));
  }

  /** Reads the example in the repository, whose cli/build/isofarm is the product's home. */
  Campaign readExample() {
    Path root = Path.of(System.getProperty("isofarm.home"), "../../..").normalize();
    return CampaignFile.readCampaign(root.resolve("examples/" + name + ".yaml"));
  }
}
