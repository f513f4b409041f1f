package isofarm.replication.tls;

import java.security.Provider;
import org.conscrypt.Conscrypt;

/**
 * A replica's TLS and digests. Those of the JDK are fast only after optimizing compilation; see
 * journal/coordinator-cold-start.md.
 */
public final class NativeCrypto {
  public static final Provider PROVIDER = Conscrypt.newProvider();

  private NativeCrypto() {}
}
