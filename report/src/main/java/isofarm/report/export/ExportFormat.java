package isofarm.report.export;

import isofarm.base.EnumNames;
import isofarm.base.InvalidInputException;
import isofarm.config.Protocol;
import isofarm.history.finding.Case;
import java.util.List;

/** The forms in which a case runs without isofarm. */
public enum ExportFormat {
  PYTHON("py", "Python script"),
  JAVA("java", "Java program"),
  SQL("sql", "SQL script"),
  SPEC("spec", "isolationtester spec"),
  GO("go", "Go test"),
  RUST("rs", "Rust test"),
  CPP("cpp", "C++ test");

  private final String extension;
  private final String description;

  ExportFormat(String extension, String description) {
    this.extension = extension;
    this.description = description;
  }

  /** Returns the formats that a report has for {@code protocol}, the default first. */
  public static List<ExportFormat> listFormats(Protocol protocol) {
    return switch (protocol) {
      case RESP -> List.of(PYTHON);
      case JDBC -> List.of(JAVA);
      case POSTGRESQL -> List.of(SQL, SPEC);
      case MYSQL, MARIADB, H2 -> List.of(SQL);
    };
  }

  public String exportCase(Case exportedCase) {
    Protocol protocol = exportedCase.origin().target().protocol();
    List<ExportFormat> formats =
        protocol == Protocol.RESP ? List.of(PYTHON, GO, RUST, CPP) : listFormats(protocol);
    if (!formats.contains(this)) {
      throw new InvalidInputException(
          "format "
              + this
              + " does not apply to a case with protocol "
              + protocol
              + "; expected one of "
              + formats);
    }
    return switch (this) {
      case PYTHON -> PythonScript.renderScript(exportedCase);
      case JAVA -> JdbcProgram.renderProgram(exportedCase);
      case SQL -> SqlScript.renderScript(exportedCase);
      case GO, RUST, CPP -> RegressionTest.renderTest(exportedCase, extension);
      case SPEC -> IsolationSpec.renderSpec(exportedCase);
    };
  }

  public String getExtension() {
    return extension;
  }

  public String getDescription() {
    return description;
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
