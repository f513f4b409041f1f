package isofarm.coordinator.setup;

import static java.util.Objects.requireNonNull;

import isofarm.api.status.Member;
import isofarm.base.DurableFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.base.LoopbackPorts;
import isofarm.replication.tls.CertificateAuthority;
import isofarm.replication.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates configuration directories. Existing tokens and certificates are never replaced. */
public final class ClusterInitializer {
  public static final int DEFAULT_API_PORT = 7400;
  public static final int DEFAULT_PEER_PORT = 7401;

  private static final int TOKEN_BYTES = 32;

  /** An id names a subdirectory, a certificate and a key, which must not be anything else. */
  private static final Pattern RESERVED_ID =
      Pattern.compile(
          "(?i)ca|\\.+|.*\\.(json|token|pem|key)|"
              + Stream.of(Role.values()).map(Role::toString).collect(Collectors.joining("|")));

  private static final SecureRandom RANDOM = new SecureRandom();

  private ClusterInitializer() {}

  /** Returns members {@code r1} to {@code rN} on loopback ports that are free now. */
  public static List<Member> allocateLoopbackMembers(int replicaCount) throws IOException {
    List<Member> members = new ArrayList<>();
    for (int number = 1; number <= replicaCount; number++) {
      members.add(
          new Member(
              "r" + number, "127.0.0.1", LoopbackPorts.reservePort(), LoopbackPorts.reservePort()));
    }
    return members;
  }

  /**
   * Writes {@code config} into {@code path} and generates the missing tokens and certificates. The
   * directory then serves every replica and every role.
   */
  public static ClusterDirectory initializeDirectory(Path path, ClusterConfig config)
      throws IOException {
    for (Member member : config.members()) {
      if (RESERVED_ID.matcher(member.id()).matches()) {
        throw new InvalidInputException(
            "replica id '"
                + member.id()
                + "' is reserved for another file of the configuration; choose another id");
      }
    }
    ClusterDirectory directory = new ClusterDirectory(createPrivateDirectory(path));
    CertificateAuthority authority = CertificateAuthority.openAuthority(path);
    for (Member member : config.members()) {
      if (!Files.exists(directory.getTlsFiles(member.id()).certificate())) {
        authority.issueCertificate(path, member.id(), List.of(member.host()));
      }
    }
    for (Role role : Role.values()) {
      if (!Files.exists(directory.getTokenFile(role))) {
        writeSecret(directory.getTokenFile(role), generateToken());
      }
    }
    DurableFiles.writeAtomically(
        path.resolve(ClusterDirectory.CONFIG_FILE),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(config));
    return directory;
  }

  /**
   * Writes a subdirectory for each replica and for each role, with only the secrets that its holder
   * needs.
   */
  public static void writeHostDirectories(ClusterDirectory source) throws IOException {
    for (Member member : source.readConfig().members()) {
      TlsFiles tls = source.getTlsFiles(member.id());
      List<Path> files = new ArrayList<>(List.of(tls.certificate(), tls.privateKey()));
      Stream.of(Role.values()).map(source::getTokenFile).forEach(files::add);
      copyFiles(source, member.id(), files);
    }
    for (Role role : Role.values()) {
      copyFiles(source, role.toString(), List.of(source.getTokenFile(role)));
    }
  }

  private static void copyFiles(ClusterDirectory source, String name, List<Path> secrets)
      throws IOException {
    Path target = createPrivateDirectory(source.path().resolve(name));
    List<Path> files = new ArrayList<>(secrets);
    files.add(source.getAuthorityFile());
    files.add(source.path().resolve(ClusterDirectory.CONFIG_FILE));
    for (Path file : files) {
      Files.copy(
          file,
          target.resolve(file.getFileName()),
          StandardCopyOption.REPLACE_EXISTING,
          StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  private static Path createPrivateDirectory(Path path) throws IOException {
    Files.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
    return Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static void writeSecret(Path file, String secret) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, secret + "\n");
    DurableFiles.syncPath(file);
  }
}
