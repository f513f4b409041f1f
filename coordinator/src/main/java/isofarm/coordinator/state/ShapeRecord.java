package isofarm.coordinator.state;

import java.util.ArrayList;
import java.util.List;

/** The durable findings of one shape in one campaign. */
@Stored
final class ShapeRecord {
  final List<String> findingIds = new ArrayList<>();
  long offerCount;
}
