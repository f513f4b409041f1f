package isofarm.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** The wire protocol of a target. */
public enum Protocol {
  RESP,
  POSTGRESQL,
  MYSQL,
  MARIADB,
  H2,
  /** A child process that serves a JDBC database over the target protocol. */
  JDBC;

  /** Returns whether isofarm sends SQL text itself, and not target-protocol requests. */
  public boolean isSql() {
    return this != RESP && this != JDBC;
  }

  @JsonCreator
  public static Protocol parseName(String name) {
    return EnumNames.parseName(Protocol.class, "protocol", name);
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
