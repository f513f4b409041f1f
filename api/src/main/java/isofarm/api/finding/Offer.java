package isofarm.api.finding;

import java.util.List;

/** The shapes of a run's sightings. */
public record Offer(List<Shape> shapes) {}
