package isofarm.target.sql.dialect;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Properties;

/**
 * The address of a SQL server and the account to use there.
 *
 * @param settings the campaign's settings, for a database that takes them from its clients
 */
public record Endpoint(
    InetSocketAddress address,
    String database,
    String user,
    String password,
    Map<String, String> settings) {
  /** Returns HOST:PORT. */
  public String formatAddress() {
    return address.getHostString() + ":" + address.getPort();
  }

  Properties createLoginProperties() {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    return properties;
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "database " + database + " at " + formatAddress() + " as user " + user;
  }
}
