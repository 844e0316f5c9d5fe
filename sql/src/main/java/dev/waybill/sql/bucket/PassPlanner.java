package dev.waybill.sql.bucket;

import dev.waybill.sql.bucket.LayoutSelection.Choice;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides layouts that do not fit on the disks together into passes, which take turns. Each layout
 * is in consecutive passes, so it is filled only once. A query belongs to the pass that saves it
 * most, and shuffles its other tables itself.
 */
public final class PassPlanner {
  private final List<QueryDemands> queries;
  private final double maxBytes;

  private PassPlanner(List<QueryDemands> queries, double maxBytes) {
    this.queries = queries;
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the passes in their order. Each has one layout, or layouts of at most {@code maxBytes}.
   */
  public static List<LayoutSelection> planPasses(
      LayoutSelection layouts, List<QueryDemands> queries, double maxBytes) {
    if (layouts.sumBucketBytes() <= maxBytes) {
      return List.of(layouts);
    }
    List<LayoutSelection> passes = new ArrayList<>();
    List<Choice> unused = new ArrayList<>(layouts.choices());
    List<QueryDemands> remaining = queries;
    while (!unused.isEmpty()) {
      LayoutSelection pass =
          new PassPlanner(remaining, maxBytes)
              .planPass(unused, passes.isEmpty() ? List.of() : passes.getLast().choices());
      if (pass.choices().isEmpty()) {
        break;
      }
      passes.add(pass);
      unused.removeAll(pass.choices());
      remaining =
          Lists.filter(remaining, query -> pass.sumSavings(query) < layouts.sumSavings(query));
    }
    return passes;
  }

  /** Starts with the best of {@code unused}, and adds the layouts that its readers need most. */
  private LayoutSelection planPass(List<Choice> unused, List<Choice> previous) {
    LayoutSelection pass = addBestChoice(LayoutSelection.EMPTY, unused, queries);
    List<QueryDemands> readers = selectReaders(pass);
    List<Choice> candidates = Lists.union(unused, previous);
    for (List<QueryDemands> beneficiaries : List.of(readers, queries)) {
      for (int size = 0; size < pass.choices().size(); ) {
        size = pass.choices().size();
        pass = addBestChoice(pass, candidates, beneficiaries);
      }
    }
    return pass;
  }

  private List<QueryDemands> selectReaders(LayoutSelection pass) {
    return Lists.filter(queries, query -> pass.sumSavings(query) > 0);
  }

  /** Returns {@code pass} itself if no candidate fits and saves anything. */
  private LayoutSelection addBestChoice(
      LayoutSelection pass, List<Choice> candidates, List<QueryDemands> beneficiaries) {
    LayoutSelection best = pass;
    double bestSaving = beneficiaries.stream().mapToDouble(pass::sumSavings).sum();
    for (Choice candidate : candidates) {
      LayoutSelection extended = pass.withChoices(List.of(candidate));
      if (pass.choices().isEmpty() || extended.sumBucketBytes() <= maxBytes) {
        double saving = beneficiaries.stream().mapToDouble(extended::sumSavings).sum();
        if (saving > bestSaving) {
          best = extended;
          bestSaving = saving;
        }
      }
    }
    return best;
  }
}
