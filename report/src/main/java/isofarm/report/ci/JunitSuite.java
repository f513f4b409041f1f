package isofarm.report.ci;

import static isofarm.report.table.ControlCharacters.escapeLine;
import static isofarm.report.table.ControlCharacters.escapeLog;

import java.io.StringWriter;
import java.util.List;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** The tests of the campaign {@code name}, in JUnit's XML format. */
public record JunitSuite(String name, double elapsedSeconds, List<TestCase> tests) {
  /** The result of a test. */
  public enum Result {
    PASSED,
    FAILURE,
    ERROR,
    SKIPPED
  }

  /** One test. A passed one shows only its {@code detail}. */
  public record TestCase(String name, Result result, String message, String detail) {}

  public String renderXml() {
    StringWriter text = new StringWriter();
    try {
      writeSuite(XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text));
    } catch (XMLStreamException e) {
      throw new IllegalStateException("cannot write XML to a string", e);
    }
    return text + "\n";
  }

  private void writeSuite(XMLStreamWriter xml) throws XMLStreamException {
    String suiteName = "isofarm." + escapeLine(name);
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeCharacters("\n");
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", suiteName);
    xml.writeAttribute("tests", Integer.toString(tests.size()));
    xml.writeAttribute("failures", countResults(tests, Result.FAILURE));
    xml.writeAttribute("errors", countResults(tests, Result.ERROR));
    xml.writeAttribute("skipped", countResults(tests, Result.SKIPPED));
    xml.writeAttribute("time", String.format(Locale.ROOT, "%.3f", elapsedSeconds));
    for (TestCase test : tests) {
      xml.writeCharacters("\n");
      writeTest(xml, suiteName, test);
    }
    xml.writeCharacters("\n");
    xml.writeEndDocument();
    xml.close();
  }

  private static void writeTest(XMLStreamWriter xml, String suiteName, TestCase test)
      throws XMLStreamException {
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", suiteName);
    xml.writeAttribute("name", escapeLine(test.name()));
    if (test.result() == Result.PASSED) {
      xml.writeStartElement("system-out");
    } else {
      xml.writeStartElement(test.result().name().toLowerCase(Locale.ROOT));
      xml.writeAttribute("message", escapeLine(test.message()));
    }
    xml.writeCharacters(escapeLog(test.detail()));
    xml.writeEndElement();
    xml.writeEndElement();
  }

  private static String countResults(List<TestCase> tests, Result result) {
    return Long.toString(tests.stream().filter(test -> test.result() == result).count());
  }
}
