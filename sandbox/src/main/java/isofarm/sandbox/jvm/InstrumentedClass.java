package isofarm.sandbox.jvm;

import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;

/** A class with a call of {@link JavaAgent#reachSite} before each of its sites. */
public final class InstrumentedClass {
  private static final int MAX_CACHE_SIZE = 100_000;

  /** By the length and the checksum of the original bytes. */
  private static final Map<Long, SoftReference<InstrumentedClass>> CACHE = new HashMap<>();

  public final String name;
  public final String checksum;
  public final List<JavaSite> sites;

  /** The volatile fields and synchronized methods that the class declares. */
  public final Set<String> synchronizingMembers;

  /** The fields that it declares as neither final nor volatile. */
  public final List<String> plainFields;

  /** The fields that the class assigns outside its initializers. */
  public final Set<String> assignedFields;

  /** Empty if the class stays as it is. */
  final byte[] bytes;

  InstrumentedClass(
      String name,
      String checksum,
      List<JavaSite> sites,
      Set<String> synchronizingMembers,
      List<String> plainFields,
      Set<String> assignedFields,
      byte[] bytes) {
    this.name = name;
    this.checksum = checksum;
    this.sites = sites;
    this.synchronizingMembers = synchronizingMembers;
    this.plainFields = plainFields;
    this.assignedFields = assignedFields;
    this.bytes = bytes;
  }

  static InstrumentedClass instrumentClass(byte[] original) {
    CRC32C checksum = new CRC32C();
    checksum.update(original);
    long key = (long) original.length << 32 | checksum.getValue();
    synchronized (CACHE) {
      SoftReference<InstrumentedClass> reference = CACHE.get(key);
      InstrumentedClass result = reference == null ? null : reference.get();
      if (result == null) {
        result = SiteInserter.insertSites(original, (int) checksum.getValue());
        if (CACHE.size() >= MAX_CACHE_SIZE) {
          CACHE.clear();
        }
        CACHE.put(key, new SoftReference<>(result));
      }
      return result;
    }
  }
}
