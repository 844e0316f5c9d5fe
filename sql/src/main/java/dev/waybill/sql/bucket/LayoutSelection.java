package dev.waybill.sql.bucket;

import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.sql.rewrite.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The chosen layouts of a run. Sizes are estimates of disk space. */
public record LayoutSelection(List<Choice> choices) {
  public static final LayoutSelection EMPTY = new LayoutSelection(List.of());

  /**
   * One layout.
   *
   * @param bucketBytes the size of its cached and new buckets
   */
  public record Choice(BucketOffer offer, double bucketBytes) {}

  /** Returns a selection in which {@code newChoices} replace the choices of the same layouts. */
  public LayoutSelection withChoices(List<Choice> newChoices) {
    Map<BucketLayout, Choice> choicesByLayout = new LinkedHashMap<>();
    Stream.concat(choices.stream(), newChoices.stream())
        .forEach(choice -> choicesByLayout.put(choice.offer().layout(), choice));
    return new LayoutSelection(List.copyOf(choicesByLayout.values()));
  }

  public List<BucketOffer> listOffers() {
    return Lists.map(choices, Choice::offer);
  }

  public Optional<BucketOffer> findOffer(BucketDemand demand) {
    return choices.stream().map(Choice::offer).filter(demand::isServedBy).findFirst();
  }

  public double sumBucketBytes() {
    return choices.stream().mapToDouble(Choice::bucketBytes).sum();
  }

  /** Returns what {@code query} saves with these layouts. */
  public double sumSavings(QueryDemands query) {
    return query.demands().stream()
        .filter(demand -> findOffer(demand).isPresent())
        .mapToDouble(BucketDemand::saving)
        .sum();
  }

  public LayoutSelection filterChoices(Predicate<Choice> filter) {
    return new LayoutSelection(Lists.filter(choices, filter));
  }
}
