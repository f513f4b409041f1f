package isofarm.benchmarks.search;

import isofarm.base.EnumNames;
import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.SearchSettings;
import isofarm.history.run.RunParameters;
import isofarm.search.SearchGuide;
import isofarm.search.swarm.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A search configuration, written as a strategy with optional modifiers: {@code
 * portfolio/no-steering/race/scans=1:0:0}. The last form replaces a swarm parameter's weights.
 */
record Variant(
    String name,
    String strategy,
    boolean isSteered,
    boolean isRaced,
    Map<String, List<Integer>> weights) {
  static Variant parseVariant(String text) {
    List<String> words = List.of(text.split("/"));
    SearchGuide.validateStrategy(words.get(0));
    Map<String, List<Integer>> weights = new TreeMap<>();
    for (String word : words.subList(1, words.size())) {
      String[] sides = word.split("=", 2);
      if (sides.length == 2) {
        weights.put(
            EnumNames.parseName(Parameter.class, "swarm parameter", sides[0]).toString(),
            Arrays.stream(sides[1].split(":")).map(Integer::valueOf).toList());
      } else if (!word.equals("no-steering") && !word.equals("race")) {
        throw new InvalidInputException("unknown modifier '" + word + "' in variant " + text);
      }
    }
    return new Variant(
        text, words.get(0), !words.contains("no-steering"), words.contains("race"), weights);
  }

  Campaign configureCampaign(Campaign campaign, List<String> disabledFeatures) {
    SearchSettings search = campaign.search();
    return campaign.withSearch(
        new SearchSettings(
            search.sessions(),
            strategy,
            isRaced ? 1.0 : 0.0,
            search.operations(),
            Stream.concat(search.disabledFeatures().stream(), disabledFeatures.stream()).toList(),
            search.clientCommand()));
  }

  RunParameters configureRun(RunParameters parameters) {
    Map<String, List<Integer>> merged = new TreeMap<>(isSteered ? parameters.weights() : Map.of());
    merged.putAll(weights);
    return new RunParameters(
        parameters.format(),
        parameters.strategy(),
        parameters.sessionCount(),
        parameters.operationCount(),
        parameters.timeLimit(),
        parameters.races(),
        parameters.spanLimit(),
        merged,
        parameters.sleepMillis());
  }
}
