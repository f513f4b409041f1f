package isofarm.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SecretsTest {
  private final Map<String, String> environment = new HashMap<>(Map.of("LICENSE", "hidden-$0"));
  private TargetSpec spec;

  @BeforeEach
  void readTarget(@TempDir Path directory) throws IOException {
    String campaign =
        """
        target:
          protocol: jdbc
          driver: driver.jar
          command: [./server, "{port}", --api-key, hidden-1, --token=hidden-2, "{secret:LICENSE}"]
          url: "jdbc:db://user:hidden-3@localhost:{port}/kv?password=hidden-4&ssl=false"
          settings: {user: SA, Password: hid, password_encryption: md5}
          env: {ANY_NAME: hidden-5, SYNC: "1", DATA: "{data_dir}"}
        isolation: serializable
        """;
    spec =
        CampaignFile.readCampaign(Files.writeString(directory.resolve("a.yaml"), campaign))
            .target();
  }

  @Test
  void hiddenTargetKeepsOnlyWhatIsNoSecret() {
    TargetSpec hidden = Secrets.hideSecrets(spec);

    assertThat(hidden.toString())
        .doesNotContain("hid")
        .contains(
            "user=SA",
            "=md5",
            "@localhost:{port}/kv",
            "&ssl=false",
            "DATA={data_dir}",
            "SYNC={secret:SYNC}");
    assertThat(Secrets.hideSecrets(hidden)).isEqualTo(hidden);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--auth-key",
        "--signing-key",
        "--requirepass",
        "--key",
        "--aes-key",
        "--hmac_key",
        "--pass",
        "--jwtKey",
        "--masterauth"
      })
  void valueOfAnyKeyOrPasswordIsHidden(String option) {
    for (List<String> words : List.of(List.of(option, "hidden"), List.of(option + "=hidden"))) {
      TargetSpec target = TargetSpec.forCommand(words);

      assertThat(Secrets.hideSecrets(target).toString()).doesNotContain("hidden");
      assertThat(Secrets.createLogMask(target, Map.of()).apply("got hidden"))
          .doesNotContain("hidden");
    }
  }

  @Test
  void keyDoesNotRenumberTheCredentialsOfStoredBuilds() {
    TargetSpec target =
        TargetSpec.forCommand(List.of("--ssl-key=tls/a.key", "--api-key=a", "--password=b"));

    assertThat(Secrets.hideSecrets(target).command())
        .containsExactly(
            "--ssl-key={secret:ISOFARM_CREDENTIAL_KEY_1}",
            "--api-key={secret:ISOFARM_CREDENTIAL_1}",
            "--password={secret:ISOFARM_CREDENTIAL_2}");
  }

  @Test
  void variableThatIsNamedLikeAKeyChangesNoNumberOfFormat5() {
    TargetSpec target =
        TargetSpec.forCommand(List.of("server"))
            .withEnvironment(
                new TreeMap<>(
                    Map.of(
                        "AUTH_KEY", "5f1c9a7e33b04d62", "CATALOG_URL", "postgres://u:hunter22@h")));

    assertThat(Secrets.moveCredentials(target, "", new HashMap<>()).env())
        .containsEntry("CATALOG_URL", "postgres://u:{secret:ISOFARM_CREDENTIAL_1}@h");
  }

  @ParameterizedTest
  @CsvSource({
    "--shard-key=customer_id, false",
    "--sort-key=createdAt, false",
    "--tls-key=certs/server1.key, false",
    "--cache-key=disabled, false",
    "--shard-key=customerID, false",
    "--defaultSortKey=createdAt, false",
    "'--config={\"bytes_per_token\":65536}', false",
    "--cluster-key=correct-horse-battery, true",
    "--super-key=correct-horse-battery, true",
    "--primary-key=C2y6yDjf5/R+ob0N8A7Cgv30VRDJIWEHLM, true",
    "'--config={\"bot_token\":\"correct-horse\"}', true",
    "--client-key=5f1c9a7e33b04d62, true",
    "--client-key=KqZvXpLrTw, true",
    "--auth-key=customer_id, true",
    "--vault-token=customer_id, true",
    "--password=customer_id, true"
  })
  void valueIsEitherStoredOrMakesAFileSecret(String option, boolean isSecret) {
    TargetSpec target = TargetSpec.forCommand(List.of(option));

    assertThat(Secrets.listSecretValues(target, Map.of())).hasSize(isSecret ? 1 : 0);
    assertThat(Secrets.moveCredentials(target, "", (name, value) -> name).equals(target))
        .isEqualTo(!isSecret);
    assertThat(Secrets.hideSecrets(target)).isNotEqualTo(target);
  }

  /** It has the form of {@code --cluster-key=shared_phrase}, which is a credential. */
  @Test
  @ExpectedToFail(value = "unknown-key-option-is-secret", withExceptions = AssertionError.class)
  void columnAfterAnUnknownKeyOptionMakesNoFileSecret() {
    TargetSpec target = TargetSpec.forCommand(List.of("--colocation-key=customer_id"));

    assertThat(Secrets.listSecretValues(target, Map.of())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"postgres, false", "operator, true"})
  void passwordThatEveryCaseShowsMakesNoFileSecret(String user, boolean isSecret) {
    TargetSpec target =
        TargetSpec.forCommand(
            List.of("--config={\"user\":\"%s\",\"password\":\"postgres\"}".formatted(user)));

    assertThat(Secrets.listSecretValues(target, Map.of())).hasSize(isSecret ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "--fencing-token={secret:ISOFARM_CREDENTIAL_1}, --fencing-token=off, true",
    "--password={secret:BASELINE_ISOFARM_CREDENTIAL_1}, --fencing-token=off, false",
    "--password={secret:MAIN_PASSWORD}, --fencing-token=off, false",
    "--password={secret:ISOFARM_CREDENTIAL_1}, --sort-key=id, false"
  })
  void onlyABuildOfFormat5MayInheritAMode(String stored, String tested, boolean expected) {
    assertThat(
            Secrets.mayInheritMode(
                TargetSpec.forCommand(List.of(stored)), TargetSpec.forCommand(List.of(tested))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"off, true", "KqZvXpL7Tw0r, false"})
  void buildOfFormat5MayInheritAShortMode(String value, boolean expected) {
    assertThat(List.of("--fencing-token=", "FENCING_TOKEN"))
        .allSatisfy(name -> assertThat(mayInheritValue(name, value)).isEqualTo(expected));
  }

  @Test
  @ExpectedToFail(
      value = "upgrade-gives-accepted-build-new-value",
      withExceptions = AssertionError.class)
  void buildOfFormat5MayInheritALongMode() {
    for (String name : List.of("--fencing-token=", "FENCING_TOKEN")) {
      assertThat(List.of("best-effort", "30000")).allMatch(value -> mayInheritValue(name, value));
    }
  }

  /** The stored target determines the build's id, under which its rejections count. */
  @ParameterizedTest
  @ValueSource(strings = {"test-cluster", "30000", "KqZvXpL7Tw0r"})
  void targetWithATokenIsStoredAsInFormat5(String value) {
    TargetSpec target =
        TargetSpec.forCommand(List.of("server", "--token=" + value))
            .withEnvironment(Map.of("CLUSTER_TOKEN", value));

    assertThat(Secrets.moveCredentials(target, "", (name, text) -> name))
        .isEqualTo(Secrets.moveCredentials(target, "", new HashMap<>()));
  }

  @Test
  @ExpectedToFail(value = "upgrade-changes-build-id", withExceptions = AssertionError.class)
  void targetWithAShortModeIsStoredAsInFormat5() {
    targetWithATokenIsStoredAsInFormat5("strict");
  }

  /** {@code name} is an option, or else a variable of {@code env}. */
  private static boolean mayInheritValue(String name, String value) {
    TargetSpec target =
        name.startsWith("--")
            ? TargetSpec.forCommand(List.of(name + value))
            : TargetSpec.forCommand(List.of("server")).withEnvironment(Map.of(name, value));
    Map<String, String> environment = new HashMap<>();
    TargetSpec tested =
        Secrets.moveCredentials(
            target,
            "",
            (variable, text) -> {
              environment.put(variable, text);
              return variable;
            });
    TargetSpec format5 = Secrets.moveCredentials(target, "", new HashMap<>());
    assertThat(Secrets.resolveReferences(format5, environment)).isEqualTo(target);
    assertThat(Secrets.resolveReferences(tested, environment)).isEqualTo(target);
    assertThat(Secrets.mayInheritMode(tested, tested)).isFalse();
    return Secrets.mayInheritMode(format5, tested);
  }

  @Test
  void modeThatIsNamedLikeAKeyGarblesNoLogAndMayHaveAlternatives() {
    TargetSpec target = TargetSpec.forCommand(List.of("--foreign-key=on", "--bypass=cache"));

    assertThat(Secrets.createLogMask(target, Map.of()).apply("cache on disk"))
        .isEqualTo("cache on disk");
    assertThat(Secrets.hasCredential("sort_key", "name")).isFalse();
    assertThat(Secrets.hasCredential("sort_key", "5f1c9a7e33b04d62")).isTrue();
    assertThat(Secrets.hasCredential("lock_token", "KqZvXpL7")).isTrue();
    assertThat(Secrets.hasCredential("api_key", "name")).isTrue();
  }

  @Test
  void movedCredentialsResolveToTheSameTarget() {
    TargetSpec expected = Secrets.resolveReferences(spec, environment);
    TargetSpec moved = Secrets.moveCredentials(spec, "", environment);

    assertThat(Secrets.resolveReferences(moved, environment)).isEqualTo(expected);
    assertThat(expected.command()).endsWith("hidden-$0");
    assertThatThrownBy(() -> Secrets.resolveReferences(spec, Map.of()))
        .hasMessageContaining("environment variable LICENSE is not set");
  }

  @Test
  void logMaskReplacesSecretsButNotFlags() {
    assertThat(
            Secrets.createLogMask(spec, environment)
                .apply("hidden-$0 hidden-3 hidden-5 hid hide 1"))
        .isEqualTo(
            "{secret:LICENSE} {secret:ISOFARM_CREDENTIAL_3} {secret:ANY_NAME} {secret:ISOFARM_CREDENTIAL_5} hide 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--password=k&hidden",
        "--token=z;hidden",
        "DB_PASSWORD=k7&hidden",
        "jdbc:db:file;password=k7&hidden;ssl=false",
        "jdbc:db://host/kv?password=k7;hidden&ssl=false",
        "--passphrase=two hidden",
        "--url=db://user:hidden/x@host/db",
        "db://user:a/hidden@b@host/db",
        "db://me@corp:hidden@host/db",
        "redis://:7/hidden@host",
        "jdbc:oracle:thin:scott/hidden@host/db",
        "jdbc:oracle:thin:scott/\"a@hidden\"@host/db",
        "jdbc:sqlserver://host;password={x}};hidden};ssl=false",
        "server \"--password=two hidden\""
      })
  void credentialWithPunctuationIsHiddenWhole(String word) {
    TargetSpec target = TargetSpec.forCommand(List.of("server", word));

    assertThat(Secrets.hideSecrets(target).toString()).doesNotContain("hidden");
    assertThat(
            Secrets.resolveReferences(
                Secrets.moveCredentials(target, "", environment), environment))
        .isEqualTo(target);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "db://me@host:5432/db",
        "db://me@host:{port}/db?owner=me@corp",
        "jdbc:oracle:thin:@//host:1521/db",
        "run reset-password now"
      })
  void wordWithoutCredentialStays(String word) {
    TargetSpec target = TargetSpec.forCommand(List.of("server", word));

    assertThat(Secrets.hideSecrets(target)).isEqualTo(target);
  }

  @Test
  void movedCredentialKeepsItsReference() {
    TargetSpec target = withEnvironment(Map.of("AUTH_TOKEN", "Bearer {secret:LICENSE}"));

    TargetSpec moved = Secrets.moveCredentials(target, "", environment);

    assertThat(Secrets.resolveReferences(moved, environment).env())
        .containsEntry("AUTH_TOKEN", "Bearer hidden-$0");
  }

  @ParameterizedTest
  @CsvSource({
    "hunter2, login hunter2 failed, login {secret:PIN} failed",
    "4821, 4821 48210, {secret:PIN} 48210",
    "7, PIN=7 of 7, PIN={secret:PIN} of 7",
    "error, fatal error: PIN=error, fatal error: PIN={secret:PIN}"
  })
  void logMaskReplacesShortEnvironmentValue(String value, String log, String expectedLog) {
    assertThat(Secrets.createLogMask(withEnvironment(Map.of("PIN", value)), environment).apply(log))
        .isEqualTo(expectedLog);
  }

  @Test
  void logMaskReplacesEnvironmentValueWithPlaceholder() {
    TargetSpec target = withEnvironment(Map.of("OPTIONS", "--requirepass hidden-7 --port {port}"));

    assertThat(
            Secrets.createLogMask(target, environment).apply("--requirepass hidden-7 --port 5000"))
        .isEqualTo("{secret:OPTIONS} 5000");
  }

  @ParameterizedTest
  @CsvSource({
    "p@ss word/1, p%40ss+word%2F1, {secret:KEY}",
    "p@ss word/1, p%40ss%20word%2F1, {secret:KEY}",
    "100%+p%40ssword, 100%+p@ssword, {secret:KEY}",
    "pass\"word, pass\\\"word, {secret:KEY}",
    "pass&word/1!, pass\\u0026word\\/1!, {secret:KEY}",
    "pass&word/1!, pass%26word%2f1!, {secret:KEY}",
    "pässword, p\\u00E4ssword, {secret:KEY}",
    "hidden-key, 68696464656E2D6B6579, {secret:KEY}",
    "hidden-key, aGlkZGVuLWtleQ==, {secret:KEY}==",
    "hidden-key, Basic dXNlcjpoaWRkZW4ta2V5, Basic dXNlcjpo{secret:KEY}",
    "1, 31 MQ==, 31 MQ=="
  })
  void logMaskReplacesEncodedSecret(String secret, String log, String expectedLog) {
    TargetSpec target = TargetSpec.forCommand(List.of("server", "{secret:KEY}"));

    assertThat(Secrets.createLogMask(target, Map.of("KEY", secret)).apply(log))
        .isEqualTo(expectedLog);
  }

  @ParameterizedTest
  @CsvSource({"k%2B%22", "k+\\\"", "k\\u002b\\u0022", "k%2b%22"})
  void logMaskReplacesLongEncodedSecret(String encodedPart) {
    logMaskReplacesEncodedSecret("k+\"".repeat(400), encodedPart.repeat(400), "{secret:KEY}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Da.b=1 ", "\\", "\\-", "%25", "%"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void logMaskDoesNotBacktrackOnAPrefixOfASecret(String part) {
    TargetSpec target = TargetSpec.forCommand(List.of("server", "{secret:KEY}"));
    for (int count : List.of(50, 1000)) {
      UnaryOperator<String> mask =
          Secrets.createLogMask(target, Map.of("KEY", "start" + part.repeat(count) + "end"));
      String plain = "start" + part.repeat(count);
      for (String log : List.of(plain, plain.replace("\\", "\\\\"), plain.replace("%", "%25"))) {
        assertThat(mask.apply(log + "other")).endsWith("other");
      }
    }
  }

  @Test
  void logMaskReplacesPlainBackslashesBesideEscapedPunctuation() {
    logMaskReplacesEncodedSecret("one\\\\two three", "one\\\\two%20three", "{secret:KEY}");
  }

  @Test
  void logMaskReplacesVeryLongSecretWithBackslashes() {
    String secret = "a\\\\/".repeat(5001) + "\\".repeat(600);

    logMaskReplacesEncodedSecret(secret, secret, "{secret:KEY}");
  }

  @Test
  void logMaskReplacesShortSecretInsideItsWord() {
    TargetSpec target = TargetSpec.forCommand(List.of("server", "-p{secret:PIN}"));

    assertThat(Secrets.createLogMask(target, Map.of("PIN", "abc12")).apply("server -pabc12"))
        .isEqualTo("server -p{secret:PIN}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DB_PASSWORD=hidden-one exec server",
        "API_TOKEN=another-one DB_PASSWORD=hidden-one exec server",
        "cd db; DB_PASSWORD='hidden-one' exec server",
        "cd db; DB_PASSWORD=hidden-one API_TOKEN='two hidden' exec server",
        "exec server --password hidden-one",
        "exec server --crypt_key=hidden-one",
        "exec server --encryptionKey=hidden-one",
        "exec server --master-key=hidden-one",
        "exec server -password hidden-one",
        "exec server --password \\\n  hidden-one",
        "exec server '--password=hidden-one --verbose'",
        "server --password hidden-one& wait",
        "server --password 'hidden-one'>log",
        "(server --password hidden-one)",
        "exec server --options user=a,password=hidden-one,db=b",
        "exec server '--password' 'hidden-one'",
        "exec server \"-password\" \"hidden-one\"",
        "eval 'DB_PASSWORD=hidden-one exec server'",
        "su -c 'DB_PASSWORD=hidden-one exec server'"
      })
  void passwordInShellScriptIsHiddenAndMasked(String script) {
    for (String option : List.of("-c", "-ec", "--command")) {
      TargetSpec target = TargetSpec.forCommand(List.of("sh", option, script));

      assertThat(Secrets.hideSecrets(target).toString()).doesNotContain("hidden");
      assertThat(Secrets.createLogMask(target, Map.of()).apply("got hidden-one."))
          .matches("got \\{secret:\\w+}.");
      TargetSpec moved = Secrets.moveCredentials(target, "", environment);
      assertThat(Secrets.createLogMask(moved, environment).apply("got hidden-one."))
          .matches("got \\{secret:\\w+}.");
    }
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "exec env 'PASSWORD=two hidden' server, two hidden",
        "exec env \"PASSWORD=two;hidden\" server, two;hidden",
        "exec server --password two\\ hidden, two hidden",
        "exec server --password 'it'\"'\"' hidden', it' hidden",
        "exec server --password 'it'\\''s hidden', it's hidden",
        "exec server --password \"ab\\\"c hidden\", ab\"c hidden",
        "exec server --password $'a\\'b hidden', a'b hidden",
        "exec server --password ab'c hidden'>log, abc hidden",
        "su -c 'login --password one' && server --token 'two hidden', two hidden",
        "(server --password two\\;hidden\\&3), two;hidden&3"
      })
  void quotedOrEscapedPasswordIsHiddenAndMaskedWhole(String script, String password) {
    TargetSpec target = TargetSpec.forCommand(List.of("sh", "-c", script));
    TargetSpec moved = Secrets.moveCredentials(target, "", environment);

    assertThat(moved.toString()).doesNotContain("hidden");
    assertThat(Secrets.hideSecrets(moved)).isEqualTo(moved);
    assertThat(Secrets.resolveReferences(moved, environment)).isEqualTo(target);
    assertThat(Secrets.createLogMask(target, Map.of()).apply(password)).matches("\\{secret:\\w+}");
    assertThat(Secrets.createLogMask(moved, environment).apply(password))
        .matches("\\{secret:\\w+}");
  }

  private TargetSpec withEnvironment(Map<String, String> variables) {
    ObjectNode tree = Json.MAPPER.valueToTree(spec);
    return Json.MAPPER.convertValue(tree.putPOJO("env", variables), TargetSpec.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--config={\"user\":\"a\",\"password\":\"Xq81mmTz40\"}",
        "serve \"{\\\"apiKey\\\": \\\"Xq81mmTz40\\\"}\"",
        "{db: {password: Xq81mmTz40}}",
        "host = a password = Xq81mmTz40",
        "PRAGMA key = 'Xq81mmTz40';",
        "Authorization: Bearer Xq81mmTz40",
        "--dsn=user:Xq81mmTz40@tcp(db)/test",
        "{\"pass\":\"Xq81mmTz40\"}",
        "{\"requirepass\":\"Xq81mmTz40\"}",
        "{\"masterauth\":\"Xq81mmTz40\"}",
        "{\"credentials\":\"Xq81mmTz40\"}",
        "{\"adminKey\":\"Xq81mmTz40\"}",
        "--key-hex=Xq81mmTz40",
        "--password1=Xq81mmTz40",
        "--secret-key-base=Xq81mmTz40"
      })
  void inlineCredentialIsHiddenAndRenumbersNoOther(String word) {
    TargetSpec target = TargetSpec.forCommand(List.of(word, "--password=b"));
    Map<String, String> environment = new HashMap<>();

    TargetSpec hidden = Secrets.moveCredentials(target, "", environment);

    assertThat(hidden.command())
        .containsExactly(
            word.replace("Xq81mmTz40", "{secret:ISOFARM_CREDENTIAL_KEY_1}"),
            "--password={secret:ISOFARM_CREDENTIAL_1}");
    assertThat(Secrets.hideSecrets(hidden)).isEqualTo(hidden);
    assertThat(Secrets.resolveReferences(hidden, environment)).isEqualTo(target);
    assertThat(Secrets.createLogMask(target, Map.of()).apply("got Xq81mmTz40"))
        .doesNotContain("Xq81");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"key\":\"id\",\"password\":null,\"secret\":{\"a\":1}}",
        "[ \"$token\" = x ]",
        "echo \"password: $VALUE\"",
        "https://token:{secret:A}@host/path",
        "{\"password\":\"{secret:A}\",\"token\":\"$B\"}",
        "{\"bypass\":\"cache\",\"password\":\"${a}\",\"secret\":\"$db_secret\"}",
        "password: {secret:A}",
        "u:{secret:A}@tcp(db:{port})/"
      })
  void inlineTextWithoutACredentialStays(String word) {
    TargetSpec target = TargetSpec.forCommand(List.of(word));

    assertThat(Secrets.hideSecrets(target)).isEqualTo(target);
  }

  @Test
  void inlinePasswordThatStartsWithADollarSignIsHidden() {
    TargetSpec target = TargetSpec.forCommand(List.of("{\"password\":\"$q81mmTz40\"}"));

    assertThat(Secrets.hideSecrets(target).command())
        .containsExactly("{\"password\":\"{secret:ISOFARM_CREDENTIAL_KEY_1}\"}");
  }
}
