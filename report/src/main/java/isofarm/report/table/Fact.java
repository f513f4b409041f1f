package isofarm.report.table;

/** One labeled value of a summary. */
public record Fact(String label, String value) {}
